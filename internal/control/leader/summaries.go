package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

const (
	maxSummaryReasonLength    = 256
	maxSummaryDirectoryLength = 1024
)

// ListJobSummaries implements gangpb.ClusterServer.ListJobSummaries.
func (c *Core) ListJobSummaries(request *gangpb.ListJobSummariesRequest) []*gangpb.JobSummary {
	isRequested := map[uint64]bool{}
	for _, number := range request.GetNumbers() {
		isRequested[number] = number != 0
	}
	var summaries []*gangpb.JobSummary
	for _, j := range c.jobs {
		switch {
		case isSharedInput(j.Job) || !c.isCurrentRun(j):
		case request.GetActiveOnly() && c.hasEnded(j):
		case len(isRequested) == 0 || isRequested[j.GetNumber()] || isRequested[j.GetSpec().GetSlurm().GetArray().GetJobNumber()]:
			summaries = append(summaries, c.buildSummary(j))
		}
	}
	return summaries
}

func (c *Core) buildSummary(j *job) *gangpb.JobSummary {
	saved := j.saved.GetJob()
	spec := saved.GetSpec()
	directory := spec.GetWorkingDirectory()
	if spec.GetSlurm() != nil {
		directory = cmp.Or(spec.GetPrograms()[0].GetWorkingDirectory(), directory)
	}
	summary := &gangpb.JobSummary{
		Id: saved.GetId(), Number: saved.GetNumber(), Name: spec.GetName(), Owner: saved.GetOwner(),
		State: saved.GetState(), Cause: saved.GetCause().GetKind(), ExitCode: saved.GetExitCode(), WaitCause: j.getWaitCause(),
		Reason:     truncateText(joinClauses("; ", saved.GetReason(), j.waitReason, j.explainUnwrittenOutput(), j.explainAwaitedClient()), maxSummaryReasonLength),
		SubmitTime: saved.GetSubmitTime().GetSeconds(), StartTime: saved.GetStartTime().GetSeconds(),
		EndTime: saved.GetEndTime().GetSeconds(), BeginTime: spec.GetBeginTime().GetSeconds(),
		RunSeconds: int64(c.getRunTime(j) / time.Second), TimeLimitSeconds: spec.GetTimeLimit().GetSeconds(),
		RankCount: uint32(spec.CountRanks()), VmCount: uint32(spec.CountVMs()),
		CpusPerRank: spec.GetCpusPerRank(), MemoryBytesPerRank: spec.GetMemoryBytesPerRank(), Priority: spec.GetPriority(),
		WorkingDirectory: directory[:min(len(directory), maxSummaryDirectoryLength)], Slurm: spec.GetSlurm(),
		IsCompleting:       !c.hasEnded(j) && (saved.GetState().IsFinal() || saved.GetStopRequest() != nil),
		HasUnwrittenOutput: j.explainUnwrittenOutput() != "",
	}
	if holdsHosts(saved) {
		summary.Hosts = slices.Compact(slices.Sorted(slices.Values(listRankHosts(saved))))
	}
	return summary
}

func (j *job) getWaitCause() gangpb.WaitCause {
	switch {
	case j.isPlaced() || j.GetState().IsFinal() || j.GetState() == stateUploading:
		return gangpb.WaitCause_WAIT_CAUSE_NONE
	case j.GetState() == stateSuspended && !j.isPreempted():
		return gangpb.WaitCause_WAIT_CAUSE_SUSPENDED
	case j.GetAwaitsDependencies():
		return gangpb.WaitCause_WAIT_CAUSE_DEPENDENCY
	case j.waitsForLimit() && j.isBatch():
		return gangpb.WaitCause_WAIT_CAUSE_BATCH_JOB_LIMIT
	case j.waitsForLimit():
		return gangpb.WaitCause_WAIT_CAUSE_CPU_LIMIT
	}
	return cmp.Or(j.deferral, gangpb.WaitCause_WAIT_CAUSE_RESOURCES)
}

// explainUnwrittenOutput returns why the files of an ended job are in conflict, or missing although hosts were to write them, or "".
func (j *job) explainUnwrittenOutput() string {
	delivery := j.GetOutputDelivery()
	if index := slices.IndexFunc(delivery.GetWarnings(), dirformat.IsConflict); index >= 0 {
		return "its output has a " + delivery.GetWarnings()[index]
	}
	if conflict := j.GetClientConflict(); conflict != "" {
		return "its output has a " + conflict
	}
	if delivery == nil || j.IsDeliveryPending() || !j.GetHasUnfetchedOutput() && !j.GetIsFetchedElsewhere() {
		return ""
	}
	return joinClauses(": ", "its output is not written", joinClauses("; ", append([]string{delivery.GetReason()}, delivery.GetWarnings()...)...))
}
