package leader

import (
	"fmt"

	"github.com/gang-cluster/gang/api/gangpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A script may go on for any time after a step's task has failed, or the kernel has killed one of its programs at the memory
// limit, and fail only then. It may also tolerate that. So the job keeps saving checkpoints, and also keeps the last one from
// before the failure, in Job.pre_oom_checkpoint.

// A failure within failureMergeIntervalCount checkpoint intervals of the kept checkpoint may be a consequence of the earlier
// failure, as in a clean-up step, and does not replace that checkpoint.
const failureMergeIntervalCount = 2

// retainPreFailureCheckpoint precedes the commit of next.
func (j *job) retainPreFailureCheckpoint(next *gangpb.Checkpoint) {
	current, kept := j.GetCheckpoint(), j.GetPreOomCheckpoint()
	followsFailure := next.GetFollowsOomKill() || next.GetTaskFailureCount() > current.GetTaskFailureCount()
	sinceKept := current.GetTimeAccount().GetRunTime() - kept.GetTimeAccount().GetRunTime()
	switch {
	case !followsFailure || current.GetFollowsOomKill() || current.IsOutput():
	case isRestorable(kept) && sinceKept <= failureMergeIntervalCount*j.GetSpec().GetCheckpointInterval().AsDuration():
	case next.IsOutput():
		j.PreOomCheckpoint = nil // The job retains current anyway.
	default:
		j.PreOomCheckpoint = current
	}
}

// resumesBeforeFailure reports whether a job that has ended with cause may have done so because of a failure that its later checkpoints include.
// A job that has changed the queue since has tolerated that failure.
func (j *job) resumesBeforeFailure(cause *gangpb.Cause) bool {
	kept := j.GetPreOomCheckpoint()
	followsTaskFailure := max(j.GetCheckpoint().GetTaskFailureCount(), j.GetRetainedCheckpoint().GetTaskFailureCount()) > kept.GetTaskFailureCount()
	return (cause.GetKind() == gangpb.CauseMemoryLimit || cause.GetKind() == gangpb.CauseRankFailed && followsTaskFailure) && isRestorable(kept) && !j.hasCalledSince(kept)
}

// explainAmbiguousResumption returns why the user must select the checkpoint of a job that has ended with cause, or "".
// The earlier checkpoint undoes published files, and the newest may repeat the job's failure.
func (j *job) explainAmbiguousResumption(cause *gangpb.Cause) string {
	if !j.resumesBeforeFailure(cause) || j.record.GetPublishedFileCheckpointId() <= j.GetPreOomCheckpoint().GetId() {
		return ""
	}
	return fmt.Sprintf("`gang resume %s --before-failure` undoes files published since a process failed; --newest continues after it", j.GetId())
}

// checkResumptionBeforeFailure accepts a request without is_before_failure, unless its default checkpoint would undo published files.
func checkResumptionBeforeFailure(j *job, request *gangpb.UpdateJobRequest) error {
	switch ambiguity := j.explainAmbiguousResumption(j.GetCause()); {
	case request.IsBeforeFailure == nil && request.GetResume() && !request.GetIsBeforeStall() && j.GetState().IsFinal() && ambiguity != "":
		return status.Errorf(codes.FailedPrecondition, "cannot resume job %s without a choice of its checkpoint: %s", j.GetId(), ambiguity)
	case request.IsBeforeFailure == nil:
		return nil
	case !request.GetResume() || request.GetIsBeforeStall():
		return status.Error(codes.InvalidArgument, "is_before_failure requires resume, and excludes is_before_stall")
	case request.GetIsBeforeFailure() && (!j.GetState().IsFinal() || !isRestorable(j.GetPreOomCheckpoint())):
		return status.Errorf(codes.FailedPrecondition, "cannot resume job %s from before a failure: it has not ended, or keeps no such checkpoint", j.GetId())
	}
	return nil
}

// revertToPreFailureCheckpoint keeps the job's checkpoint ID, as exchangeCheckpoints does.
func (j *job) revertToPreFailureCheckpoint() {
	j.PreOomCheckpoint.Id = j.GetCheckpoint().GetId()
	j.Checkpoint, j.PreOomCheckpoint, j.PreStallCheckpoint = j.GetPreOomCheckpoint(), nil, nil
	if spec := j.GetSpec(); j.GetCheckpoint().GetTimeAccount().GetUnpausedTime() < spec.GetTimeLimit().AsDuration()-spec.GetWarningSignal().GetLeadTime().AsDuration() {
		j.record.IsWarned = false // Only the discarded checkpoints include the warning signal.
	}
}
