package manager

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// clusterService implements gangpb.ClusterServer. Its calls that change jobs are in job_operations.go.
type clusterService struct {
	gangpb.UnimplementedClusterServer
	manager *manager
}

// errLeaderStarting makes callCoreAfterStartup try again.
var errLeaderStarting = errors.New("agents are still connecting to the new leader")

// callCoreAfterStartup is callCore for an answer that depends on which hosts are up.
func callCoreAfterStartup[Reply proto.Message](ctx context.Context, m *manager, apply func(*leader.Core, pki.Identity) (Reply, error)) (Reply, error) {
	for {
		reply, err := callCore(ctx, m, func(core *leader.Core, caller pki.Identity) (none Reply, err error) {
			if core.IsStarting() {
				return none, errLeaderStarting
			}
			return apply(core, caller)
		})
		if !errors.Is(err, errLeaderStarting) {
			return reply, err
		}
		time.Sleep(leader.TickInterval)
	}
}

func (s *clusterService) CreateJob(ctx context.Context, request *gangpb.CreateJobRequest) (*gangpb.CreateJobResponse, error) {
	return callCoreAfterStartup(ctx, s.manager, func(core *leader.Core, caller pki.Identity) (*gangpb.CreateJobResponse, error) {
		return core.CreateJob(caller, request)
	})
}

func (s *clusterService) RenewUpload(ctx context.Context, request *gangpb.JobRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		return core.RenewUpload(caller, request.GetJob())
	})
}

func (s *clusterService) GetJob(ctx context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, caller pki.Identity) (*gangpb.Job, error) {
		return core.GetJob(caller, request.GetJob())
	})
}

func (s *clusterService) WatchJob(request *gangpb.JobRequest, stream gangpb.Cluster_WatchJobServer) error {
	r, err := s.manager.beginRequest(stream.Context())
	if err != nil {
		return err
	}
	job, err := r.getJob(request.GetJob())
	if err != nil {
		return err
	}
	return r.watch(r.ctx, job.GetId(), func() (bool, error) {
		current, err := r.getJob(job.GetId())
		if err != nil {
			return false, err
		}
		return false, stream.Send(current)
	})
}

func (s *clusterService) ListJobs(ctx context.Context, request *gangpb.ListJobsRequest) (*gangpb.ListJobsResponse, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, _ pki.Identity) (*gangpb.ListJobsResponse, error) {
		return &gangpb.ListJobsResponse{Jobs: core.ListJobs(request.GetActiveOnly())}, nil
	})
}

func (s *clusterService) ListJobSummaries(ctx context.Context, request *gangpb.ListJobSummariesRequest) (*gangpb.ListJobSummariesResponse, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, _ pki.Identity) (*gangpb.ListJobSummariesResponse, error) {
		return &gangpb.ListJobSummariesResponse{Jobs: core.ListJobSummaries(request)}, nil
	})
}

func (s *clusterService) ConfirmOutput(ctx context.Context, request *gangpb.ConfirmOutputRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		return core.ConfirmOutput(caller, request)
	})
}

func (s *clusterService) ListRelatedOutputs(ctx context.Context, request *gangpb.ListRelatedOutputsRequest) (*gangpb.ListRelatedOutputsResponse, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, caller pki.Identity) (*gangpb.ListRelatedOutputsResponse, error) {
		return core.ListRelatedOutputs(caller, request)
	})
}

func (s *clusterService) RemoveJob(ctx context.Context, request *gangpb.JobRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		if request.GetInitialState() != nil && core.WasRemoved(request.GetJob()) {
			return nil
		}
		return core.RemoveJob(caller, request.GetJob())
	})
}

func (s *clusterService) ListHosts(ctx context.Context, _ *emptypb.Empty) (*gangpb.ListHostsResponse, error) {
	return callCoreAfterStartup(ctx, s.manager, func(core *leader.Core, _ pki.Identity) (*gangpb.ListHostsResponse, error) {
		return &gangpb.ListHostsResponse{Hosts: core.ListHosts(), SharedPaths: s.manager.config.SharedPaths}, nil
	})
}

func (s *clusterService) DrainHost(ctx context.Context, request *gangpb.HostRequest) (*gangpb.Host, error) {
	r, err := s.manager.beginRequest(ctx)
	if err != nil {
		return nil, err
	}
	name := request.GetHost()
	if err := r.execute(ctx, func(core *leader.Core) error { return core.SetDraining(name, true) }); err != nil {
		return nil, err
	}
	var host *gangpb.Host
	err = r.await(ctx, anyChange, func(core *leader.Core) (isDone bool, err error) {
		drain, err := core.GetDrain(name)
		if err != nil {
			return false, err
		}
		if drain == statepb.Drain_DRAIN_NONE {
			return false, status.Errorf(codes.Aborted, "host %s was undrained before its drain completed", name)
		}
		host, err = core.GetHost(name)
		return drain == statepb.Drain_DRAIN_COMPLETE, err
	})
	if err != nil {
		return nil, err
	}
	return host, nil
}

func (s *clusterService) StartDrain(ctx context.Context, request *gangpb.StartDrainRequest) (*gangpb.ListHostsResponse, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, caller pki.Identity) (*gangpb.ListHostsResponse, error) {
		hosts, err := core.StartDrain(caller.Name, request)
		return &gangpb.ListHostsResponse{Hosts: hosts}, err
	})
}

func (s *clusterService) UndrainHost(ctx context.Context, request *gangpb.HostRequest) (*gangpb.Host, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, _ pki.Identity) (*gangpb.Host, error) {
		if err := core.SetDraining(request.GetHost(), false); err != nil {
			return nil, err
		}
		return core.GetHost(request.GetHost())
	})
}

func (s *clusterService) RemoveHost(ctx context.Context, request *gangpb.HostRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, _ pki.Identity) error {
		return core.RemoveHost(request.GetHost())
	})
}

func (s *clusterService) ListEvents(request *gangpb.ListEventsRequest, stream gangpb.Cluster_ListEventsServer) error {
	r, err := s.manager.beginRequest(stream.Context())
	if err != nil {
		return err
	}
	var job *gangpb.Job
	if request.GetJob() != "" {
		if job, err = r.getJob(request.GetJob()); err != nil {
			return err
		}
	}
	sequence := request.GetAfterSequence()
	if startTime := request.GetStartTime(); startTime != nil && sequence == 0 {
		err := r.execute(r.ctx, func(core *leader.Core) error {
			sequence = core.FindSequenceBefore(startTime.AsTime())
			return nil
		})
		if err != nil {
			return err
		}
	}
	return r.watch(r.ctx, anyChange, func() (bool, error) {
		for {
			batch := &gangpb.EventBatch{}
			err := r.execute(r.ctx, func(core *leader.Core) error {
				batch.Events, sequence = core.ListEvents(job.GetId(), sequence)
				return nil
			})
			if err != nil || len(batch.GetEvents()) == 0 {
				return !request.GetFollow(), err
			}
			if err := stream.Send(batch); err != nil {
				return false, err
			}
		}
	})
}
