package leader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// ResumeJob is UpdateJob with only resume set.
func (c *Core) ResumeJob(caller pki.Identity, reference string) error {
	return c.UpdateJob(caller, &gangpb.UpdateJobRequest{Job: reference, Resume: true})
}

// UpdateJob changes the job's settings. With resume it also queues a job that is suspended or
// resumable, and leaves the state of one that is queued or has resumed as it is.
func (c *Core) UpdateJob(caller pki.Identity, request *gangpb.UpdateJobRequest) error {
	j, err := c.findOwnJob(caller, request.GetJob())
	if err != nil {
		return err
	}
	if err := cmp.Or(checkUpdatable(j, request.GetResume()), checkResumptionBeforeStall(j, request), checkResumptionBeforeFailure(j, request)); err != nil {
		return err
	}
	spec := buildUpdatedSpec(j.GetSpec(), request)
	if j.GetAwaitsDependencies() && j.GetState().IsFinal() {
		c.followRequeues(spec)
		if failure := c.chains.explainFailedDependency(spec); failure != "" {
			return status.Errorf(codes.FailedPrecondition, "cannot resume job %s: %s", j.GetId(), failure)
		}
	}
	isResumed := request.GetResume() && (j.GetState() == stateSuspended || j.GetState().IsFinal())
	hasAdminPriority := j.record.GetHasAdminPriority()
	if request.Priority != nil {
		hasAdminPriority = caller.Role == pki.RoleAdmin
	}
	if request.GetResume() && j.isPlaced() && j.record.GetResumedIncarnation() != j.GetIncarnation() {
		// A suspension whose caller has gone may still commit.
		j.record.ResumedIncarnation = j.GetIncarnation()
		c.saveJob(j)
	}
	if !isResumed && proto.Equal(spec, j.GetSpec()) && hasAdminPriority == j.record.GetHasAdminPriority() {
		return nil
	}
	if len(request.GetOutputIdentities()) > 0 {
		if _, err := NormalizeSpec(spec); err != nil {
			return convertSpecError(err)
		}
	}
	if err := c.checkUpdatedSpec(j, spec); err != nil {
		return err
	}
	if !proto.Equal(spec.GetTimeLimit(), j.GetSpec().GetTimeLimit()) {
		j.record.IsWarned, j.record.TimeLimitExtension = false, nil
	}
	j.Spec, j.record.HasAdminPriority = spec, hasAdminPriority
	if isResumed {
		if request.IsBeforeFailure != nil && !request.GetIsBeforeFailure() {
			j.PreOomCheckpoint = nil
		}
		if c.requeueJob(j); request.GetIsBeforeFailure() && j.GetPreOomCheckpoint() != nil {
			j.retainCheckpointAsOutput()
			j.revertToPreFailureCheckpoint()
		}
	}
	if request.GetIsBeforeStall() && j.GetPreStallCheckpoint() != nil {
		j.retainCheckpointAsOutput()
		j.revertToPreStallCheckpoint()
	}
	c.saveJob(j)
	return nil
}

func checkUpdatable(j *job, resume bool) error {
	operation := "update"
	if resume {
		operation = "resume"
	}
	switch {
	case j.isPlaced() && j.GetStopRequest() != nil || j.isRepeatingStop():
		return status.Errorf(codes.FailedPrecondition, "cannot %s job %s: it is ending; `gang wait %[2]s` returns once it has", operation, j.GetId())
	case j.isReplaced():
		return status.Errorf(codes.FailedPrecondition, "cannot %s job %s: it has been requeued as job %s", operation, j.GetId(), j.GetSpec().GetSlurm().GetNextRunId())
	case j.GetState() == stateUploading && resume:
		return newStateError(operation, j)
	case !j.GetState().IsFinal() || resume && j.isResumable():
		return nil
	case j.isResumable():
		return status.Errorf(codes.FailedPrecondition, "cannot update job %s in state %s; `gang resume` continues it with new limits", j.GetId(), j.GetState().FormatName())
	case !resume || j.GetState() == stateSucceeded:
		return newStateError(operation, j)
	}
	return status.Errorf(codes.FailedPrecondition, "cannot resume job %s in state %s: it has no complete checkpoint", j.GetId(), j.GetState().FormatName())
}

func buildUpdatedSpec(current *gangpb.JobSpec, request *gangpb.UpdateJobRequest) *gangpb.JobSpec {
	spec := proto.CloneOf(current)
	if request.TimeLimit != nil {
		if spec.TimeLimit = request.GetTimeLimit(); spec.GetTimeLimit().AsDuration() == 0 {
			spec.TimeLimit = nil
		}
	}
	if request.Priority != nil {
		spec.Priority = request.GetPriority()
	}
	if identities := request.GetOutputIdentities(); len(identities) > 0 {
		spec.OutputIdentities = identities
	}
	if request.MemoryBytesPerRank != nil {
		spec.MemoryBytesPerRank = request.GetMemoryBytesPerRank()
		for _, program := range spec.GetPrograms() {
			program.MemoryBytesPerRank = 0
		}
	}
	return spec
}

// checkUpdatedSpec refuses settings under which the job could not make progress.
func (c *Core) checkUpdatedSpec(j *job, spec *gangpb.JobSpec) error {
	if err := validateAmounts(spec); err != nil {
		return convertSpecError(err)
	}
	if limit, runTime := spec.GetTimeLimit(), c.getRunTime(j); limit != nil && limit.AsDuration() <= runTime && !j.startsOver() {
		return status.Errorf(codes.FailedPrecondition, "job %s has run for %v, so a time limit of %v is used up; --time-limit takes a higher total, or 0 for no limit",
			j.GetId(), runTime.Round(time.Second), limit.AsDuration())
	}
	hasHigherLimit := slices.ContainsFunc(j.GetSpec().GetPrograms(), func(program *gangpb.Program) bool {
		return spec.GetMemoryBytesPerRank() > j.GetSpec().GetMemoryLimit(program)
	}) && !slices.ContainsFunc(spec.GetPrograms(), func(program *gangpb.Program) bool { return program.GetMemoryBytesPerRank() > 0 })
	switch current := j.GetSpec().GetMemoryBytesPerRank(); {
	case j.GetCause().GetKind() == gangpb.CauseMemoryLimit && (!hasHigherLimit || spec.GetMemoryBytesPerRank() < current):
		return status.Errorf(codes.FailedPrecondition, "job %s exceeded its memory limit of %s, and would again; resume it with a higher --memory-per-rank",
			j.GetId(), humanize.IBytes(current))
	case spec.GetMemoryBytesPerRank() == current:
		return nil
	case j.isBatch():
		return newBatchError("change the memory of", j)
	case j.isPlaced() || j.GetState() == stateRecovering:
		// The ledger and the hosts' slots hold the current size (P4).
		return status.Errorf(codes.FailedPrecondition, "cannot change the memory of job %s in state %s; `gang suspend` it first", j.GetId(), j.GetState().FormatName())
	}
	request := c.buildRequest(j)
	request.Demand, request.KeepSpare = computeDemand(spec), true
	if len(j.getResumePoint().GetRanks()) > 0 {
		request.CPUClass = proto.String(j.record.GetCpuClass())
	}
	return c.checkCanEverFit(request)
}

// requeueJob returns a suspended or ended job to the queue. The caller saves it.
func (c *Core) requeueJob(j *job) {
	if j.GetState().IsFinal() {
		j.movePublicationToCheckpoint()
	}
	if j.GetCheckpoint().IsOutput() {
		j.exchangeCheckpoints()
	}
	j.dropInputLog()
	if j.resumesBeforeFailure(j.GetCause()) {
		j.retainCheckpointAsOutput()
		j.revertToPreFailureCheckpoint()
	}
	if j.startsOver() {
		j.Signals, j.record.RunTime, j.record.IsWarned = nil, nil, false
	}
	j.Ranks, j.Coordinator = nil, ""
	c.changeJobState(j, triggerRequeue)
	j.waitingSince, j.RequeueTime = c.uptime, timestamppb.New(c.now)
	j.Reason, j.ExitCode, j.EndTime, j.StopRequest = "", 0, nil, nil
	j.HasUnfetchedOutput, j.Cause, j.OutputDelivery, j.PreemptedBy = false, nil, nil, ""
	j.HasOnlyLogs, j.IsFetchedElsewhere, j.ClientConflict = false, false, ""
	c.tasks.resetTask(&j.task)
	j.record.FailureCount, j.record.SuspectHosts = 0, nil
}

// movePublicationToCheckpoint precedes the resume of an ended job. That may continue from an earlier checkpoint, so only its
// directory server can tell which of the published files are still the job's versions.
func (j *job) movePublicationToCheckpoint() {
	published := j.GetPublication()
	isWritten := j.IsDelivered() && len(j.GetOutputDelivery().GetWarnings()) == 0 || j.GetFetchedCheckpointId() == j.GetCheckpoint().GetId()
	if isWritten && !j.IsOutputUnwritten() && !published.GetIsPartial() {
		published = &gangpb.Publication{Sequence: math.MaxUint64}
	}
	if j.Publication = nil; j.MayPublish() && j.GetCheckpoint() != nil && published != nil {
		j.Checkpoint = copyShallow(j.GetCheckpoint())
		j.Checkpoint.Publication = &gangpb.Publication{Sequence: published.GetSequence(), UnwrittenPaths: published.GetUnwrittenPaths(), UnwrittenSequence: published.GetUnwrittenSequence()}
	}
}

// retainCheckpointAsOutput precedes a resume from an earlier checkpoint. A job that ended without saving an output had its
// checkpoint as that, which may be in its live bases.
func (j *job) retainCheckpointAsOutput() {
	if j.GetRetainedCheckpoint() == nil {
		j.RetainedCheckpoint = copyShallow(j.GetCheckpoint())
		j.RetainedCheckpoint.Ranks, j.RetainedCheckpoint.HostFiles = nil, nil
	}
}
