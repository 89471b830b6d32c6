package leader

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A stalled job goes on saving checkpoints, and a restart uses only the newest. The last one from before the stall
// is kept beside it, for a user who resumes the job after its end.

// MinStallTimeout leaves hosts the time to see whether a rank works within its MPI call.
const MinStallTimeout = 10 * time.Second

// retainPreStallCheckpoint precedes the commit of next.
func (j *job) retainPreStallCheckpoint(next *gangpb.Checkpoint) {
	switch {
	case next.IsOutput():
	case !next.GetMayBeStalled():
		j.PreStallCheckpoint = nil
	case !next.GetContinuesStall():
		j.PreStallCheckpoint = j.GetCheckpoint()
	}
	// The record finds a checkpoint by its generation.
	if j.PreStallCheckpoint == j.PreOomCheckpoint {
		j.PreStallCheckpoint = nil
	}
}

// explainPreStallRefusal returns why the job cannot continue from before its stall once it has ended, or "".
func (j *job) explainPreStallRefusal() string {
	switch checkpoint := j.GetPreStallCheckpoint(); {
	case checkpoint == nil:
		return "it keeps no checkpoint from before a stall"
	case !isRestorable(checkpoint):
		return fmt.Sprintf("checkpoint %d is not complete any more", checkpoint.GetId())
	case j.GetPublication().GetCheckpointId() > checkpoint.GetId():
		return fmt.Sprintf("the files of checkpoint %d, which follows checkpoint %d, were published", j.GetPublication().GetCheckpointId(), checkpoint.GetId())
	}
	return ""
}

// checkResumptionBeforeStall accepts a request without is_before_stall.
func checkResumptionBeforeStall(j *job, request *gangpb.UpdateJobRequest) error {
	refusal := j.explainPreStallRefusal()
	switch {
	case !request.GetIsBeforeStall():
		return nil
	case !request.GetResume():
		return status.Error(codes.InvalidArgument, "is_before_stall requires resume")
	case refusal == "" && !j.GetState().IsFinal():
		refusal = fmt.Sprintf("it is %s; `gang cancel` it first", j.GetState().FormatName())
	case refusal == "":
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "cannot resume job %s from before its stall: %s", j.GetId(), refusal)
}

// revertToPreStallCheckpoint follows requeueJob. It keeps the job's checkpoint ID, as exchangeCheckpoints does.
func (j *job) revertToPreStallCheckpoint() {
	j.PreStallCheckpoint.Id = j.GetCheckpoint().GetId()
	j.Checkpoint, j.PreStallCheckpoint = j.GetPreStallCheckpoint(), nil
	if !j.GetCheckpoint().GetFollowsOomKill() {
		j.PreOomCheckpoint = nil
	}
}
