package manager

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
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

// jobChange is the request of a call that changes a job.
type jobChange interface {
	GetJob() string
	GetInitialState() *gangpb.InitialJobState
}

// jobRequest is a call that changes the job with this id.
type jobRequest struct {
	*request
	id           string
	initialState *gangpb.InitialJobState
}

// operate resolves the job once, so that a newer job of the same name is not affected, runs
// operation on it, and returns the job.
func (s *clusterService) operate(ctx context.Context, message jobChange, operation func(jobRequest) error) (*gangpb.Job, error) {
	call, err := s.manager.beginRequest(ctx)
	if err != nil {
		return nil, err
	}
	r := jobRequest{request: call}
	err = call.execute(ctx, func(core *leader.Core) (err error) {
		if r.id, err = core.AuthorizeControl(call.caller, message.GetJob()); err != nil {
			return err
		}
		job, err := core.GetJob(call.caller, r.id)
		migration, _ := message.(*gangpb.MigrateRankRequest)
		r.initialState = cmp.Or(message.GetInitialState(), job.BuildInitialState(migration.GetRank()))
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := operation(r); err != nil {
		return nil, err
	}
	return r.getJob(r.id)
}

// changeJob applies change to the job, and returns it when it is in a state that isDone accepts.
func (s *clusterService) changeJob(ctx context.Context, message jobChange, change func(*leader.Core, jobRequest) error, isDone func(gangpb.JobState) bool) (*gangpb.Job, error) {
	return s.operate(ctx, message, func(r jobRequest) error {
		if err := r.execute(ctx, func(core *leader.Core) error { return change(core, r) }); err != nil {
			return err
		}
		var state gangpb.JobState
		err := r.await(ctx, r.id, func(core *leader.Core) (bool, error) {
			job, err := core.GetJob(r.caller, r.id)
			state = job.GetState()
			return isDone(state), err
		})
		// A restore stops every job, so it undoes a resumption or restart in any case.
		if update, isUpdate := message.(*gangpb.UpdateJobRequest); err == nil && (state == gangpb.JobState_JOB_STATE_CANCELED || isUpdate && !update.GetResume()) {
			return r.waitForRecordCopy()
		}
		return err
	})
}

func isSteady(state gangpb.JobState) bool {
	return state != gangpb.JobState_JOB_STATE_STARTING && state != gangpb.JobState_JOB_STATE_RECOVERING
}

func (s *clusterService) CancelJob(ctx context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.changeJob(ctx, request, func(core *leader.Core, r jobRequest) error { return core.CancelJob(r.caller, r.id) }, gangpb.JobState.IsFinal)
}

func (s *clusterService) KillJob(ctx context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.changeJob(ctx, request, func(core *leader.Core, r jobRequest) error { return core.KillJob(r.caller, r.id) }, gangpb.JobState.IsFinal)
}

func (s *clusterService) UpdateJob(ctx context.Context, request *gangpb.UpdateJobRequest) (*gangpb.Job, error) {
	update := func(core *leader.Core, r jobRequest) error {
		wasStopped := r.initialState.GetState().IsFinal() || r.initialState.GetState() == gangpb.JobState_JOB_STATE_SUSPENDED
		if request.GetResume() && wasStopped && core.HasStartedSince(r.id, r.initialState) {
			return nil
		}
		resolved := proto.CloneOf(request)
		resolved.Job = r.id
		return core.UpdateJob(r.caller, resolved)
	}
	return s.changeJob(ctx, request, update, func(state gangpb.JobState) bool { return !request.GetResume() || isSteady(state) })
}

func (s *clusterService) RestartJob(ctx context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	restart := func(core *leader.Core, r jobRequest) error {
		if core.HasStartedSince(r.id, r.initialState) {
			return nil
		}
		return core.RestartJob(r.caller, r.id)
	}
	return s.changeJob(ctx, request, restart, isSteady)
}

// ResumeJob returns a job that has no room in the queued state.
func (s *clusterService) ResumeJob(ctx context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.UpdateJob(ctx, &gangpb.UpdateJobRequest{Job: request.GetJob(), Resume: true, InitialState: request.GetInitialState()})
}

func (s *clusterService) CheckpointJob(ctx context.Context, message *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.operate(ctx, message, func(r jobRequest) error {
		return r.delegate(r.id, delegation{
			operation: leader.OperationCheckpoint,
			check:     func(core *leader.Core) (bool, error) { return false, core.CheckNoRollback(r.id, r.initialState) },
			send:      sendCheckpoint(gangpb.Continuation_CONTINUATION_RUN),
		})
	})
}

func (s *clusterService) SuspendJob(ctx context.Context, message *gangpb.JobRequest) (*gangpb.Job, error) {
	return s.operate(ctx, message, func(r jobRequest) error {
		defer r.post(func(core *leader.Core) { core.EndSuspendRequest(r.id) })
		err := r.delegate(r.id, delegation{
			operation: leader.OperationSuspend,
			check:     func(core *leader.Core) (bool, error) { return core.SuspendWaitingJob(r.caller, r.id) },
			send:      sendCheckpoint(gangpb.Continuation_CONTINUATION_SUSPEND),
		})
		if err != nil {
			return err
		}
		return r.execute(ctx, func(core *leader.Core) error { return core.CheckNoRollback(r.id, r.initialState) })
	})
}

func sendCheckpoint(continuation gangpb.Continuation) sendFunc {
	return func(ctx context.Context, agent gangpb.AgentClient, job *gangpb.JobIncarnation) (*emptypb.Empty, error) {
		return agent.Checkpoint(ctx, &gangpb.CheckpointRequest{Job: job, Continuation: continuation})
	}
}

func (s *clusterService) MigrateRank(ctx context.Context, message *gangpb.MigrateRankRequest) (*gangpb.Job, error) {
	return s.operate(ctx, message, func(r jobRequest) error {
		resolved := &gangpb.MigrateRankRequest{Job: r.id, Rank: message.GetRank(), Destination: message.GetDestination(), InitialState: r.initialState}
		return r.delegate(r.id, delegation{
			operation: leader.OperationMigrate,
			check:     func(core *leader.Core) (bool, error) { return core.CheckMigration(r.caller, resolved) },
			send: func(ctx context.Context, agent gangpb.AgentClient, job *gangpb.JobIncarnation) (*emptypb.Empty, error) {
				return agent.Migrate(ctx, &gangpb.MigrateRequest{Job: job, Ranks: []uint32{message.GetRank()}, Destination: message.GetDestination()})
			},
		})
	})
}

func (s *clusterService) SignalJob(ctx context.Context, message *gangpb.SignalJobRequest) (*emptypb.Empty, error) {
	_, err := s.operate(ctx, message, func(r jobRequest) error {
		request := &gangpb.SignalJobRequest{Job: r.id, Signal: message.GetSignal(), RequestId: message.GetRequestId(), Target: message.GetTarget()}
		return r.await(r.ctx, r.id, func(core *leader.Core) (bool, error) { return core.SignalJob(r.caller, request) })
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
