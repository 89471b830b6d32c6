package leader

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// stopTimeout is the wall time, without outages, that a coordinator has to begin acting on a stop request. Once it has,
	// the leader sets no timeout, because saving takes as long as the data requires.
	stopTimeout = 30 * time.Second
	// batchStopTimeout is the time that a host has to end a batch job, its grace period included.
	batchStopTimeout = time.Minute
	// runTimeSaveInterval is how often the running time of a job with a time limit is stored.
	runTimeSaveInterval = 30 * time.Second
	// UploadTimeout is how long a job waits for its input after the client last renewed the upload.
	UploadTimeout = 15 * time.Second

	exitCodeFailure   = 1
	exitCodeRefused   = 3
	exitCodeTimeLimit = 124 // as with timeout(1)
	exitCodeCanceled  = 143 // 128 + SIGTERM
)

func (c *Core) failJob(j *job, kind gangpb.CauseKind, reason string) {
	c.endJob(j, &gangpb.JobResult{State: stateFailed, ExitCode: exitCodeFailure, Reason: reason, Cause: &gangpb.Cause{Kind: kind}})
}

// endJob puts the job in its final state, in one transaction with earlierEvents. Its checkpoint becomes
// its output. Unless it succeeded, it also keeps the newest state from which it can run.
func (c *Core) endJob(j *job, result *gangpb.JobResult, earlierEvents ...*gangpb.Event) {
	// A batch job that changed no file commits its input again. It must expire although nobody waits for it.
	retained := j.GetRetainedCheckpoint()
	isUnchanged := j.isBatch() && retained.GetGeneration().GetIncarnation() == 0 && bytes.Equal(j.GetCheckpoint().GetDirectory().GetReference(), retained.GetDirectory().GetReference())
	if j.GetRetainedCheckpoint().IsOutput() {
		// The job was resumed, and has saved nothing since.
		j.exchangeCheckpoints()
	}
	if result.GetState() == stateSucceeded {
		j.dropResumePoint()
	}
	c.releaseJob(j, endTriggers[result.GetState()], joinClauses("; ", truncateText(result.GetReason(), maxReasonLength-maxAdviceLength), c.adviseResumption(j, result)))
	j.ExitCode, j.EndTime, j.Cause = result.GetExitCode(), timestamppb.New(c.now), result.GetCause()
	hasOutput := j.GetState() != stateCanceled && j.GetCheckpoint().GetId() > 0
	j.HasUnfetchedOutput, j.HasOnlyLogs = hasOutput && !isUnchanged, hasOutput && isUnchanged
	j.record.PreviousHosts, j.PreemptedBy = nil, ""
	j.requestDelivery()
	c.saveJob(j, append(earlierEvents, &gangpb.Event{
		Type:    gangpb.EventJobEnded,
		Message: joinClauses(": ", fmt.Sprintf("job %s %s", j.GetId(), j.GetState().FormatName()), j.GetReason()),
		Numbers: map[string]float64{"exit_code": float64(j.GetExitCode())},
		Labels:  map[string]string{"state": j.GetState().FormatName()},
	})...)
}

// adviseResumption returns the command that continues a job that fails by no fault of its program, or "".
func (c *Core) adviseResumption(j *job, result *gangpb.JobResult) string {
	remaining, isLimited := c.getRemainingTime(j)
	switch resumePoint := j.getResumePoint(); {
	case result.GetState() != stateFailed || j.isBatch() || !isRestorable(resumePoint):
		return ""
	case result.GetCause().GetKind() == gangpb.CauseMemoryLimit:
		return fmt.Sprintf("`gang resume %s --memory-per-rank SIZE` continues it", j.GetId())
	case j.resumesBeforeFailure(result.GetCause()):
		return cmp.Or(j.explainAmbiguousResumption(result.GetCause()), fmt.Sprintf("`gang resume %s` continues it from checkpoint %d, before a task failed, unless --newest is given", j.GetId(), j.GetPreOomCheckpoint().GetId()))
	case result.GetCause().GetKind() == gangpb.CauseStalled && j.explainPreStallRefusal() == "":
		return fmt.Sprintf("`gang resume %s --before-stall` continues it from checkpoint %d", j.GetId(), j.GetPreStallCheckpoint().GetId())
	case isLimited && remaining == 0:
		return fmt.Sprintf("`gang resume %s --time-limit DURATION` continues it", j.GetId())
	case j.GetRetainedCheckpoint() == nil && len(resumePoint.GetRanks()) > 0:
		return fmt.Sprintf("`gang resume %s` tries checkpoint %d again", j.GetId(), resumePoint.GetId())
	}
	return ""
}

// endStoppedJob ends a placed job with its stop request, although cause has kept its coordinator from
// saving the output.
func (c *Core) endStoppedJob(j *job, cause string) {
	result := proto.CloneOf(j.GetStopRequest())
	result.Reason += "; " + j.GetCheckpoint().DescribeUnsavedOutput(cause)
	c.endJob(j, result)
}

// isRepeatingStop reports whether the job recovers only to be stopped again.
func (j *job) isRepeatingStop() bool {
	return j.GetState() == stateRecovering && j.GetStopRequest().GetIsRepeated()
}

// canRepeatStop reports whether the job's checkpoint is the cut before its stop, and it has restarts left. A batch job gets SIGTERM at most once.
func (j *job) canRepeatStop() bool {
	request := j.GetStopRequest()
	hasStopCut := request.GetIsRepeated() || j.record.GetStopCutIncarnation() == j.GetIncarnation()
	return request != nil && !request.GetIsForced() && hasStopCut && !j.isBatch() && !j.GetCheckpoint().IsOutput() && j.record.GetFailureCount() < MaxFailureCount
}

// stopJob ends the job with result: through its coordinator, which can save the output, if it has one.
// A cancellation replaces the request of a time limit, and a forced one replaces any other.
func (c *Core) stopJob(j *job, result *gangpb.JobResult) {
	switch current := j.GetStopRequest(); {
	case j.isRepeatingStop() && !result.GetIsForced():
		result.IsRepeated, j.StopRequest = true, result
		c.saveJob(j)
	case !j.isPlaced():
		c.endJob(j, result)
	case current == nil:
		j.stopRequestedAt = c.uptime
		fallthrough
	case current.GetState() != stateCanceled || result.GetIsForced() && !current.GetIsForced():
		result.IsRepeated, j.StopRequest = current.GetIsRepeated() && !result.GetIsForced(), result
		c.saveJob(j)
	}
}

func (c *Core) enforceDeadlines() {
	for _, j := range c.jobs {
		remaining, isLimited := c.getRemainingTime(j)
		switch {
		case j.GetState() == stateUploading && c.hasReached(j.waitingSince+UploadTimeout):
			c.failJob(j, gangpb.CauseUploadTimeout, fmt.Sprintf("the input was not uploaded: the client has been silent for %v", UploadTimeout))
		case !j.isPlaced():
			if j.isRepeatingStop() && c.hasReached(j.stopRequestedAt+stopTimeout) {
				c.endStoppedJob(j, j.GetReason())
			}
		case j.GetStopRequest() != nil:
			c.enforceStopRequest(j)
		case isLimited && j.GetState() == stateRunning && c.hasReached(c.uptime+remaining):
			reason := fmt.Sprintf("the job exceeded its time limit of %v", j.GetSpec().GetTimeLimit().AsDuration())
			c.stopJob(j, &gangpb.JobResult{State: stateFailed, ExitCode: exitCodeTimeLimit, Reason: reason, Cause: &gangpb.Cause{Kind: gangpb.CauseTimeLimit}})
		case isLimited && j.GetState() == stateRunning && c.uptime-j.savedAt >= runTimeSaveInterval:
			c.saveJob(j)
		}
	}
}

func (c *Core) enforceStopRequest(j *job) {
	timeout := stopTimeout
	if j.isBatch() {
		timeout = batchStopTimeout
	}
	// A batch job tries to save its output without limit, so only a forced cancellation ends that.
	isSaving := j.progress.GetIsEnding() && (!j.isBatch() || !j.GetStopRequest().GetIsForced())
	if !isSaving && c.hasReached(j.stopRequestedAt+timeout) {
		c.endStoppedJob(j, fmt.Sprintf("host %s did not end the job within %v", j.GetCoordinator(), timeout))
	}
}

// EndJob implements gangpb.ControlServer.EndJob for the agent on host caller.
func (c *Core) EndJob(caller string, request *gangpb.EndJobRequest) error {
	if j := c.jobsByID[request.GetJob().GetJobId()]; j != nil && j.GetState().IsFinal() && j.GetIncarnation() == request.GetJob().GetIncarnation() {
		return nil
	}
	j, err := c.findIncarnation(caller, request.GetJob())
	if err != nil {
		return err
	}
	if !request.GetResult().GetState().IsFinal() {
		return status.Errorf(codes.Aborted, "end job %s: state %s is not final", j.GetId(), request.GetResult().GetState().FormatName())
	}
	c.endJob(j, request.GetResult())
	return nil
}

// getResumePoint returns the saved state from which the job would run next, or nil if it has none.
func (j *job) getResumePoint() *gangpb.Checkpoint {
	if j.resumesBeforeFailure(j.GetCause()) {
		return j.GetPreOomCheckpoint()
	}
	if j.GetCheckpoint().IsOutput() {
		return j.GetRetainedCheckpoint()
	}
	return j.GetCheckpoint()
}

// dropResumePoint leaves the job only its output.
func (j *job) dropResumePoint() {
	j.RetainedCheckpoint, j.PreOomCheckpoint, j.PreStallCheckpoint = nil, nil, nil
	if j.GetCheckpoint() != nil {
		j.Checkpoint.Ranks, j.Checkpoint.HostFiles = nil, nil
	}
}

// exchangeCheckpoints gives both checkpoints the same ID, so that the job's ID never decreases and
// clients can tell its successive outputs apart.
func (j *job) exchangeCheckpoints() {
	j.RetainedCheckpoint.Id = j.GetCheckpoint().GetId()
	j.Checkpoint, j.RetainedCheckpoint = j.GetRetainedCheckpoint(), j.GetCheckpoint()
}

// isResumable reports whether the job has ended and can run again.
func (j *job) isResumable() bool {
	return j.keepsResumePoint() && isRestorable(j.getResumePoint())
}

// keepsResumePoint is isResumable, except that it also holds while an image has no holder. A host may still return with it.
func (j *job) keepsResumePoint() bool {
	return j.GetState().IsFinal() && j.GetState() != stateSucceeded && !j.isReplaced() && j.getResumePoint() != nil
}

// isRestorable reports whether checkpoint exists, and every image of it has a copy.
func isRestorable(checkpoint *gangpb.Checkpoint) bool {
	return checkpoint != nil && !slices.ContainsFunc(checkpoint.ListImages(), func(image *gangpb.SavedImage) bool { return len(image.GetHolders()) == 0 })
}
