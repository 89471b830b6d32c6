package manager

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// coordinatorRetryDelay is the wait before an operation is sent again to a coordinator that was
// unreachable, or whose incarnation is ending.
const coordinatorRetryDelay = 100 * time.Millisecond

func (r *request) getJob(reference string) (*gangpb.Job, error) {
	var job *gangpb.Job
	err := r.execute(r.ctx, func(core *leader.Core) (err error) {
		job, err = core.GetJob(r.caller, reference)
		return err
	})
	if err != nil {
		return nil, err
	}
	return job, nil
}

// operate resolves reference once, so that a newer job of the same name is not affected, runs
// operation on the job with that ID, and returns the job.
func (s *clusterService) operate(ctx context.Context, reference string, operation func(r *request, id string) error) (*gangpb.Job, error) {
	r, err := s.manager.beginRequest(ctx)
	if err != nil {
		return nil, err
	}
	var id string
	err = r.execute(ctx, func(core *leader.Core) (err error) {
		id, err = core.AuthorizeControl(r.caller, reference)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := operation(r, id); err != nil {
		return nil, err
	}
	return r.getJob(id)
}

// changeJob applies change to the job, and returns it when it is in a state that isDone accepts.
func (s *clusterService) changeJob(ctx context.Context, reference string, change func(*leader.Core, pki.Identity, string) error, isDone func(gangpb.JobState) bool) (*gangpb.Job, error) {
	return s.operate(ctx, reference, func(r *request, id string) error {
		if err := r.execute(ctx, func(core *leader.Core) error { return change(core, r.caller, id) }); err != nil {
			return err
		}
		return r.await(ctx, id, func(core *leader.Core) (bool, error) {
			job, err := core.GetJob(r.caller, id)
			return isDone(job.GetState()), err
		})
	})
}

func isSteady(state gangpb.JobState) bool {
	return state != gangpb.JobState_JOB_STATE_STARTING && state != gangpb.JobState_JOB_STATE_RECOVERING
}

func (s *clusterService) CancelJob(ctx context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.changeJob(ctx, request.GetJob(), (*leader.Core).CancelJob, gangpb.JobState.IsFinal)
}

func (s *clusterService) KillJob(ctx context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.changeJob(ctx, request.GetJob(), (*leader.Core).KillJob, gangpb.JobState.IsFinal)
}

func (s *clusterService) UpdateJob(ctx context.Context, request *gangpb.UpdateJobRequest) (*gangpb.Job, error) {
	update := func(core *leader.Core, caller pki.Identity, id string) error {
		resolved := proto.CloneOf(request)
		resolved.Job = id
		return core.UpdateJob(caller, resolved)
	}
	return s.changeJob(ctx, request.GetJob(), update, func(state gangpb.JobState) bool { return !request.GetResume() || isSteady(state) })
}

func (s *clusterService) RestartJob(ctx context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.changeJob(ctx, request.GetJob(), (*leader.Core).RestartJob, isSteady)
}

// ResumeJob returns a job that has no room in the queued state.
func (s *clusterService) ResumeJob(ctx context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.changeJob(ctx, request.GetJob(), (*leader.Core).ResumeJob, isSteady)
}

func (s *clusterService) CheckpointJob(ctx context.Context, message *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.operate(ctx, message.GetJob(), func(r *request, id string) error {
		return r.delegate(id, delegation{operation: leader.OperationCheckpoint, send: sendCheckpoint(gangpb.Continuation_CONTINUATION_RUN)})
	})
}

func (s *clusterService) SuspendJob(ctx context.Context, message *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.operate(ctx, message.GetJob(), func(r *request, id string) error {
		return r.delegate(id, delegation{
			operation: leader.OperationSuspend,
			check:     func(core *leader.Core) (bool, error) { return core.SuspendWaitingJob(r.caller, id) },
			send:      sendCheckpoint(gangpb.Continuation_CONTINUATION_SUSPEND),
		})
	})
}

func sendCheckpoint(continuation gangpb.Continuation) sendFunc {
	return func(ctx context.Context, agent gangpb.AgentClient, job *gangpb.JobIncarnation) (*emptypb.Empty, error) {
		return agent.Checkpoint(ctx, &gangpb.CheckpointRequest{Job: job, Continuation: continuation})
	}
}

func (s *clusterService) MigrateRank(ctx context.Context, message *gangpb.MigrateRankRequest) (*gangpb.Job, error) {
	return s.operate(ctx, message.GetJob(), func(r *request, id string) error {
		resolved := &gangpb.MigrateRankRequest{Job: id, Rank: message.GetRank(), Destination: message.GetDestination()}
		return r.delegate(id, delegation{
			operation: leader.OperationMigrate,
			check:     func(core *leader.Core) (bool, error) { return core.CheckMigration(r.caller, resolved) },
			send: func(ctx context.Context, agent gangpb.AgentClient, job *gangpb.JobIncarnation) (*emptypb.Empty, error) {
				return agent.Migrate(ctx, &gangpb.MigrateRequest{Job: job, Ranks: []uint32{message.GetRank()}, Destination: message.GetDestination()})
			},
		})
	})
}

func (s *clusterService) SignalJob(ctx context.Context, message *gangpb.SignalJobRequest) (*emptypb.Empty, error) {
	_, err := s.operate(ctx, message.GetJob(), func(r *request, id string) error {
		return r.delegate(id, delegation{
			operation: leader.OperationSignal,
			// Only a batch job's signal is left to send.
			check: func(core *leader.Core) (bool, error) {
				return core.SignalJob(r.caller, &gangpb.SignalJobRequest{Job: id, Signal: message.GetSignal(), RequestId: message.GetRequestId()})
			},
			send: func(ctx context.Context, agent gangpb.AgentClient, job *gangpb.JobIncarnation) (*emptypb.Empty, error) {
				return agent.Signal(ctx, &gangpb.SignalRequest{Job: job, Signal: message.GetSignal()})
			},
		})
	})
	return &emptypb.Empty{}, err
}

type sendFunc func(context.Context, gangpb.AgentClient, *gangpb.JobIncarnation) (*emptypb.Empty, error)

// delegation is an operation that a job's coordinator carries out.
type delegation struct {
	operation leader.Operation
	// check, if not nil, runs before each attempt, and reports whether the operation is done.
	check func(*leader.Core) (isDone bool, err error)
	send  sendFunc
}

// delegate waits until the job runs and sends the operation to its coordinator. If that incarnation
// ends first, it continues with the next.
func (r *request) delegate(id string, work delegation) error {
	for {
		var coordinator *leader.Coordinator
		err := r.await(r.ctx, id, func(core *leader.Core) (isDone bool, err error) {
			if work.check != nil {
				if isDone, err = work.check(core); isDone || err != nil {
					return isDone, err
				}
			}
			coordinator, err = core.FindCoordinator(r.caller, id, work.operation)
			return coordinator != nil, err
		})
		if err != nil || coordinator == nil {
			return err
		}
		err = r.callCoordinator(coordinator, work.send)
		if !r.isWorthRepeating(coordinator, err) {
			return err
		}
		time.Sleep(coordinatorRetryDelay)
	}
}

// isWorthRepeating reports whether err came from the loss of the coordinator, and is not its answer.
func (r *request) isWorthRepeating(coordinator *leader.Coordinator, err error) bool {
	if err == nil || status.Code(err) == codes.Unavailable {
		return err != nil
	}
	return r.execute(r.ctx, func(core *leader.Core) error {
		if core.IsPlaced(coordinator.Job) {
			return err
		}
		return nil
	}) == nil
}

// callCoordinator cancels the call when the incarnation or the term ends, because a paused agent
// would never answer it.
func (r *request) callCoordinator(coordinator *leader.Coordinator, send sendFunc) error {
	agent, err := r.getAgent(coordinator.Address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	go func() {
		defer cancel()
		_ = r.await(ctx, coordinator.Job.GetJobId(), func(core *leader.Core) (bool, error) { return !core.IsPlaced(coordinator.Job), nil })
	}()
	_, err = send(ctx, agent, coordinator.Job)
	if err != nil && r.driver.ctx.Err() != nil {
		return errNotLeader
	}
	return err
}
