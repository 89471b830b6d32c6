package leader

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// maxCheckpointBytes keeps a job's record, which has up to four checkpoints, within one message.
const maxCheckpointBytes = 12 << 20

// CommitCheckpoint implements gangpb.ControlServer.CommitCheckpoint for the agent on host caller.
func (c *Core) CommitCheckpoint(caller string, request *gangpb.CommitCheckpointRequest) error {
	if request.GetJob().GetIncarnation() == 0 {
		return c.commitInput(caller, request)
	}
	if c.isCommitted(request) {
		return nil
	}
	j, err := c.findIncarnation(caller, request.GetJob())
	if err != nil {
		return err
	}
	if err := cmp.Or(validateSuccession(j, request), c.validateHolders(j, request.GetCheckpoint(), acceptsOneCopy(request)), c.checkHoldersAreUp(j, request.GetCheckpoint()),
		c.checkHandoverFits(j, request.GetContinuation())); err != nil {
		return status.Errorf(codes.Aborted, "commit checkpoint %d of job %s: %v", request.GetCheckpoint().GetId(), j.GetId(), err)
	}
	j.retainPreFailureCheckpoint(request.GetCheckpoint())
	j.retainPreStallCheckpoint(request.GetCheckpoint())
	if !request.GetCheckpoint().IsOutput() {
		j.RetainedCheckpoint = nil
	} else if !j.GetCheckpoint().IsOutput() {
		j.RetainedCheckpoint = j.GetCheckpoint()
	}
	j.measureChanges(request.GetCheckpoint())
	c.setDiskWaitReason(j, "")
	c.setCheckpoint(j, request.GetCheckpoint())
	j.record.FailureCount, j.record.SuspectHosts, j.cut = 0, nil, nil
	j.record.LinkFailureCount, j.record.BrokenLinks = 0, nil
	c.continueJob(j, request)
	return nil
}

// isCommitted reports whether request repeats the commit of the job's checkpoint.
func (c *Core) isCommitted(request *gangpb.CommitCheckpointRequest) bool {
	j := c.jobsByID[request.GetJob().GetJobId()]
	if j == nil {
		return false
	}
	current, proposed := j.GetCheckpoint(), request.GetCheckpoint()
	return current.GetId() == proposed.GetId() && current.GetGeneration().Compare(proposed.GetGeneration()) == 0 &&
		current.GetGeneration().GetIncarnation() == request.GetJob().GetIncarnation()
}

// commitInput submits a job. If a client uploads twice, the first input stands.
func (c *Core) commitInput(caller string, request *gangpb.CommitCheckpointRequest) error {
	j, err := c.findUpload(caller, request.GetJob().GetJobId())
	if err != nil || j.GetState() != stateUploading {
		return err
	}
	input := request.GetCheckpoint()
	if input.GetId() != 0 || input.GetGeneration().Compare(nil) != 0 || len(input.GetRanks()) > 0 {
		return status.Errorf(codes.Aborted, "commit input of job %s: expected ID 0, the zero generation and no rank images", j.GetId())
	}
	if err := cmp.Or(c.validateCopies(j, input), c.checkSharedInputs(j)); err != nil {
		return status.Errorf(codes.Aborted, "commit input of job %s: %v", j.GetId(), err)
	}
	c.setCheckpoint(j, input)
	j.UnconfirmedOutputTime = cmp.Or(c.findUnconfirmedOutputTime(j.GetSpec()), j.GetUnconfirmedOutputTime())
	if isSharedInput(j.Job) {
		c.finishSharedInput(j)
	} else {
		c.submitJob(j)
	}
	return nil
}

func (c *Core) setCheckpoint(j *job, checkpoint *gangpb.Checkpoint) {
	inputMemoryBytes := cmp.Or(checkpoint.GetInputMemoryBytes(), j.GetCheckpoint().GetInputMemoryBytes())
	j.Checkpoint, j.record.SurplusCopies = proto.CloneOf(checkpoint), nil
	j.Checkpoint.CommitTime, j.Checkpoint.InputMemoryBytes = timestamppb.New(c.now), inputMemoryBytes
	for _, image := range iterateImages(j.Checkpoint) {
		image.LostHolders = nil
	}
}

// validateSuccession checks that the request holds a whole cut that follows the job's checkpoint.
func validateSuccession(j *job, request *gangpb.CommitCheckpointRequest) error {
	current, proposed := j.GetCheckpoint(), request.GetCheckpoint()
	generation := proposed.GetGeneration()
	isEnd := request.GetContinuation() == gangpb.Continuation_CONTINUATION_END
	// A job that is stopping saves its directory alone, so that the files before its last messages are published.
	hasResult := isEnd || request.GetContinuation() == gangpb.Continuation_CONTINUATION_RUN && request.GetResult() != nil
	mayOmitRanks := hasResult || j.isBatch() && request.GetContinuation() == gangpb.Continuation_CONTINUATION_RUN
	switch rankCount := len(proposed.GetRanks()); {
	case proposed.GetId() != current.GetId()+1:
		return fmt.Errorf("expected ID %d", current.GetId()+1)
	case generation.GetIncarnation() != j.GetIncarnation() || generation.Compare(current.GetGeneration()) <= 0:
		return fmt.Errorf("generation %d.%d is not a new one of incarnation %d", generation.GetIncarnation(), generation.GetOperation(), j.GetIncarnation())
	case generation.Compare(j.record.GetAbortedGeneration()) <= 0:
		return fmt.Errorf("operation %d was aborted", generation.GetOperation())
	case rankCount != len(j.GetRanks()) && (!mayOmitRanks || rankCount != 0):
		return fmt.Errorf("it has %d rank images, expected %d", rankCount, len(j.GetRanks()))
	case proposed.GetLogs() == nil:
		return errors.New("it has no image of the logs")
	case hasResult && !request.GetResult().GetState().IsFinal():
		return fmt.Errorf("state %s of its result is not final", request.GetResult().GetState().FormatName())
	case gangpb.Continuation_name[int32(request.GetContinuation())] == "":
		return fmt.Errorf("continuation %d is unknown", request.GetContinuation())
	}
	return nil
}

// validateCopies enforces P1: each image is in the current stores of two hosts.
func (s *hostSet) validateCopies(j *job, checkpoint *gangpb.Checkpoint) error {
	return s.validateHolders(j, checkpoint, false)
}

// acceptsOneCopy reports whether request has the output of a job that must end, and would otherwise lose it. Only
// its volumes may have one copy, because a resume from the job's last checkpoint reads the output's directory.
func acceptsOneCopy(request *gangpb.CommitCheckpointRequest) bool {
	return request.GetContinuation() == gangpb.Continuation_CONTINUATION_END && request.GetResult().GetState() != stateSucceeded && request.GetCheckpoint().IsOutput()
}

func (s *hostSet) validateHolders(j *job, checkpoint *gangpb.Checkpoint, acceptsOneCopy bool) error {
	if checkpoint.GetDirectory() == nil {
		return errors.New("it has no image of the job directory")
	}
	if size := proto.Size(checkpoint); size > maxCheckpointBytes {
		return fmt.Errorf("its record has %d bytes, above the limit of %d", size, maxCheckpointBytes)
	}
	for name, image := range iterateImages(checkpoint) {
		hosts := listHolderHosts(image)
		for index, holder := range image.GetHolders() {
			if !s.isCurrentStore(holder) {
				return fmt.Errorf("%s is in store %q, which host %q does not have", name, holder.GetStoreId(), holder.GetHost())
			}
			if slices.Index(hosts, holder.GetHost()) != index {
				return fmt.Errorf("%s lists host %s twice", name, holder.GetHost())
			}
		}
		if len(hosts) < s.countRequiredCopies(j.GetSpec()) && (len(hosts) == 0 || !acceptsOneCopy || !slices.Contains(checkpoint.GetDirectoryVolumes(), image)) {
			return fmt.Errorf("%s has holder count %d, expected at least %d", name, len(hosts), s.countRequiredCopies(j.GetSpec()))
		}
	}
	return nil
}

// checkHoldersAreUp keeps a cut that has lost a copy during its save from replacing a checkpoint that repairs have kept whole.
// The coordinator vouches for the job's own hosts, which the leader may suspect only because they have lost the managers.
func (s *hostSet) checkHoldersAreUp(j *job, checkpoint *gangpb.Checkpoint) error {
	isUsed := countNames(append(listRankHosts(j.Job), j.GetCoordinator()))
	isLost := func(h *host) bool { return h.isDown() || h.isSuspected() && isUsed[h.name] == 0 }
	for name, image := range iterateImages(checkpoint) {
		if host := s.findHostName(listHolderHosts(image), isLost); host != "" {
			return fmt.Errorf("%s is on host %s, which does not answer", name, host)
		}
	}
	return nil
}

// countRequiredCopies lets a cluster of one host run batch jobs.
func (s *hostSet) countRequiredCopies(spec *gangpb.JobSpec) int {
	if spec.GetKind() != gangpb.JobKind_JOB_KIND_MPI && len(s.hosts) == 1 {
		return 1
	}
	return requiredCopyCount
}

// continueJob saves the job, in one transaction with what the continuation does to it.
func (c *Core) continueJob(j *job, request *gangpb.CommitCheckpointRequest) {
	var events []*gangpb.Event
	if len(j.GetCheckpoint().GetRanks()) > 0 {
		events = append(events, newCommitEvent(j.GetCheckpoint()))
	}
	if request.GetContinuation().EndsIncarnation() && len(j.GetCheckpoint().GetRanks()) > 0 {
		j.savedIncarnation = j.GetIncarnation()
	}
	switch continuation := request.GetContinuation(); {
	case !continuation.EndsIncarnation():
		if continuation == gangpb.Continuation_CONTINUATION_STOP {
			j.record.StopCutIncarnation = j.GetIncarnation()
		}
		if request.GetResult() != nil && j.GetStopRequest() == nil {
			// It cannot restart any more, so a fault ends it with this result.
			j.StopRequest, j.stopRequestedAt = request.GetResult(), c.uptime
		}
		c.saveJob(j, events...)
	case continuation == gangpb.Continuation_CONTINUATION_END:
		c.endJob(j, request.GetResult(), events...)
	case j.GetStopRequest() != nil && (j.GetStopRequest().GetIsForced() || j.isBatch()):
		c.endJob(j, j.GetStopRequest(), events...)
	case j.GetStopRequest() != nil:
		// The request came too late for the coordinator, so the ranks restart from this cut to get SIGTERM.
		j.StopRequest = proto.CloneOf(j.GetStopRequest())
		j.StopRequest.IsRepeated, j.stopRequestedAt = true, c.uptime
		c.restartJob(j, &gangpb.Cause{Kind: gangpb.CauseRequested}, "the job restarts with no work lost to get SIGTERM", events...)
	case continuation == gangpb.Continuation_CONTINUATION_SUSPEND:
		c.suspendJob(j, events...)
		if j.GetPreemptedBy() == "" && j.record.GetResumedIncarnation() == j.GetIncarnation() {
			c.requeueJob(j)
			c.saveJob(j)
		}
	default:
		c.restartJob(j, &gangpb.Cause{Kind: gangpb.CauseDrain}, "the job moves to other hosts with no work lost", events...)
	}
}

func (c *Core) suspendJob(j *job, earlierEvents ...*gangpb.Event) {
	reason := ""
	if j.GetState() == stateRecovering && j.record.GetRolledBackIncarnation() == j.GetIncarnation() {
		reason = fmt.Sprintf("the work since checkpoint %d was rolled back: %s", j.GetCheckpoint().GetId(), j.GetReason())
	}
	c.releaseJob(j, triggerSuspend, reason)
	c.saveJob(j, append(earlierEvents, &gangpb.Event{
		Type:    gangpb.EventJobSuspended,
		Message: fmt.Sprintf("job %s suspended at checkpoint %d", j.GetId(), j.GetCheckpoint().GetId()),
		Numbers: map[string]float64{"checkpoint": float64(j.GetCheckpoint().GetId())},
	})...)
}

func newCommitEvent(checkpoint *gangpb.Checkpoint) *gangpb.Event {
	event := &gangpb.Event{
		Type:    gangpb.EventCheckpointCommitted,
		Message: fmt.Sprintf("checkpoint %d saved %s of new data", checkpoint.GetId(), humanize.IBytes(checkpoint.GetStoredBytes())),
		Numbers: map[string]float64{
			"checkpoint":    float64(checkpoint.GetId()),
			"incarnation":   float64(checkpoint.GetGeneration().GetIncarnation()),
			"stored_bytes":  float64(checkpoint.GetStoredBytes()),
			"pause_seconds": checkpoint.GetPause().AsDuration().Seconds(),
		},
	}
	if checkpoint.GetCutTime() != nil {
		event.Numbers["duration_seconds"] = checkpoint.GetCommitTime().AsTime().Sub(checkpoint.GetCutTime().AsTime()).Seconds()
	}
	return event
}
