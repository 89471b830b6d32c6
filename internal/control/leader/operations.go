package leader

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// Operation is a user's request that the job's coordinator carries out.
type Operation string

// The operations, as verbs for error messages.
const (
	OperationCheckpoint Operation = "checkpoint"
	OperationMigrate    Operation = "migrate"
	OperationSuspend    Operation = "suspend"
)

// Coordinator is where to send an operation.
type Coordinator struct {
	Job     *gangpb.JobIncarnation
	Address string
}

// AuthorizeControl returns the ID of the job that reference names, if caller may control it.
func (c *Core) AuthorizeControl(caller pki.Identity, reference string) (string, error) {
	j, err := c.findOwnJob(caller, reference)
	if err != nil {
		return "", err
	}
	return j.GetId(), nil
}

// FindCoordinator returns the coordinator that can carry out operation. While the job is starting
// or restarting, it returns nil and no error.
func (c *Core) FindCoordinator(caller pki.Identity, reference string, operation Operation) (*Coordinator, error) {
	j, err := c.findOwnJob(caller, reference)
	switch {
	case err != nil:
		return nil, err
	case operation == OperationMigrate && j.GetMigration() != nil:
		// It may be an earlier attempt of the same request.
		return nil, nil
	case j.GetState() == stateRunning:
		return &Coordinator{Job: j.buildFence(), Address: c.hostsByName[j.GetCoordinator()].getAddress().GetControl()}, nil
	case j.isPlaced() || j.GetState() == stateRecovering:
		return nil, nil
	default:
		return nil, newStateError(string(operation), j)
	}
}

func newBatchError(operation string, j *job) error {
	return status.Errorf(codes.FailedPrecondition, "cannot %s job %s: it is a batch job", operation, j.GetId())
}

// IsPlaced reports whether the incarnation still holds its hosts.
func (c *Core) IsPlaced(incarnation *gangpb.JobIncarnation) bool {
	j := c.jobsByID[incarnation.GetJobId()]
	return j != nil && j.isPlaced() && j.GetIncarnation() == incarnation.GetIncarnation()
}

// HasStartedSince reports whether the job has begun an incarnation after initial.
func (c *Core) HasStartedSince(jobID string, initial *gangpb.InitialJobState) bool {
	j := c.jobsByID[jobID]
	return j != nil && j.GetIncarnation() > initial.GetIncarnation()
}

// CheckNoRollback returns an error if the job has lost work that it had done in state initial, and has not ended.
func (c *Core) CheckNoRollback(jobID string, initial *gangpb.InitialJobState) error {
	j := c.jobsByID[jobID]
	if j == nil || j.GetState().IsFinal() || initial.GetState() != stateRunning || j.record.GetRolledBackIncarnation() < initial.GetIncarnation() {
		return nil
	}
	if j.GetState() == stateSuspended {
		return status.Errorf(codes.Aborted, "job %s is suspended at checkpoint %d, but it went back to an earlier checkpoint first, so `gang resume` repeats the work since that one",
			jobID, j.GetCheckpoint().GetId())
	}
	return status.Errorf(codes.Aborted, "job %s went back to an earlier checkpoint before the requested one was confirmed", jobID)
}

// CheckMigration tests a user's request against the running job. It reports isDone if the rank is on
// the requested destination, or without one, if it has left its initial host.
func (c *Core) CheckMigration(caller pki.Identity, request *gangpb.MigrateRankRequest) (isDone bool, err error) {
	j, err := c.findOwnJob(caller, request.GetJob())
	if err != nil {
		return false, err
	}
	rank := request.GetRank()
	if rankCount := j.GetSpec().CountRanks(); int(rank) >= rankCount {
		return false, status.Errorf(codes.InvalidArgument, "job %s has no rank %d: its ranks are 0 to %d", j.GetId(), rank, rankCount-1)
	}
	if request.GetDestination() != "" {
		if _, err := c.findHost(request.GetDestination()); err != nil {
			return false, err
		}
	}
	if j.GetState() != stateRunning || j.GetMigration() != nil {
		return false, nil
	}
	host, initialHost := j.FindRankHost(rank), request.GetInitialState().GetRankHost()
	if host == request.GetDestination() || request.GetDestination() == "" && initialHost != "" && host != initialHost {
		return true, nil
	}
	if _, err := c.selectDestinations(j, j.GetSpec().ListVMs(rank), request.GetDestination(), nil); err != nil {
		return false, status.Errorf(codes.ResourceExhausted, "cannot migrate rank %d of job %s: %v", rank, j.GetId(), err)
	}
	return false, nil
}

// CancelJob starts to end the job. It does nothing to a finished job.
func (c *Core) CancelJob(caller pki.Identity, reference string) error {
	return c.cancelJob(caller, reference, false)
}

// KillJob is CancelJob without a last checkpoint or a grace period.
func (c *Core) KillJob(caller pki.Identity, reference string) error {
	return c.cancelJob(caller, reference, true)
}

func (c *Core) cancelJob(caller pki.Identity, reference string, isForced bool) error {
	j, err := c.findOwnJob(caller, reference)
	if err == nil && (!j.GetState().IsFinal() || j.isStoppedByDependency()) {
		c.stopJob(j, &gangpb.JobResult{
			State: stateCanceled, ExitCode: exitCodeCanceled, Reason: "canceled by " + caller.Name, IsForced: isForced,
			Cause: &gangpb.Cause{Kind: gangpb.CauseCanceled},
		})
	}
	return err
}

// RestartJob ends the job's incarnation, unless the job waits for its next one already.
func (c *Core) RestartJob(caller pki.Identity, reference string) error {
	j, err := c.findOwnJob(caller, reference)
	switch {
	case err != nil:
		return err
	case j.isPlaced() && j.GetCheckpoint().IsOutput() && j.GetStopRequest() == nil:
		return status.Errorf(codes.FailedPrecondition, "cannot restart job %s: it has published files since its last checkpoint; `gang checkpoint` it first", j.GetId())
	case j.GetStopRequest() != nil && j.isPlaced():
		return status.Errorf(codes.FailedPrecondition, "cannot restart job %s: it is ending", j.GetId())
	case j.isPlaced():
		c.restartJob(j, &gangpb.Cause{Kind: gangpb.CauseRequested}, caller.Name+" requested a restart")
	case j.GetState() != stateRecovering:
		return newStateError("restart", j)
	}
	return nil
}

// SuspendWaitingJob suspends the job if it holds no hosts, and reports whether the job is suspended.
// A placed job is suspended by its coordinator.
func (c *Core) SuspendWaitingJob(caller pki.Identity, reference string) (isSuspended bool, err error) {
	j, err := c.findOwnJob(caller, reference)
	if err != nil {
		return false, err
	}
	if j.isRepeatingStop() {
		return false, status.Errorf(codes.FailedPrecondition, "cannot suspend job %s: it is ending", j.GetId())
	}
	if j.isSuspendRequested = j.isPlaced(); j.GetPreemptedBy() != "" || j.record.GetResumedIncarnation() != 0 {
		// It must not resume by itself.
		j.PreemptedBy, j.waitReason, j.record.ResumedIncarnation = "", "", 0
		c.saveJob(j)
	}
	if !j.isPlaced() && (j.GetState() == stateQueued || j.GetState() == stateRecovering) {
		c.suspendJob(j)
	}
	return j.GetState() == stateSuspended, nil
}

// EndSuspendRequest lets the job be preempted again after SuspendWaitingJob.
func (c *Core) EndSuspendRequest(jobID string) {
	if j := c.jobsByID[jobID]; j != nil {
		j.isSuspendRequested = false
		c.requestReconcile()
	}
}
