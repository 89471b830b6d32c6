package manager

import (
	"context"
	"sync"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// controlService implements gangpb.ControlServer. An agent acts as the host that its certificate names.
type controlService struct {
	gangpb.UnimplementedControlServer
	manager *manager
	// refusedInstances maps a host name to the instance ID of its agent whose refusal was logged.
	refusedInstances sync.Map
}

func (s *controlService) ReportStarted(ctx context.Context, request *gangpb.ReportStartedRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		return core.ReportStarted(caller.Name, request)
	})
}

func (s *controlService) PlanCheckpoint(ctx context.Context, request *gangpb.PlanCheckpointRequest) (*gangpb.CheckpointPlan, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, caller pki.Identity) (*gangpb.CheckpointPlan, error) {
		return core.PlanCheckpoint(caller.Name, request)
	})
}

func (s *controlService) CommitCheckpoint(ctx context.Context, request *gangpb.CommitCheckpointRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		return core.CommitCheckpoint(caller.Name, request)
	})
}

func (s *controlService) ReserveMigration(ctx context.Context, request *gangpb.ReserveMigrationRequest) (*gangpb.ReserveMigrationResponse, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, caller pki.Identity) (*gangpb.ReserveMigrationResponse, error) {
		return core.ReserveMigration(caller.Name, request)
	})
}

func (s *controlService) FinishMigration(ctx context.Context, request *gangpb.FinishMigrationRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		return core.FinishMigration(caller.Name, request)
	})
}

func (s *controlService) RequestRestart(ctx context.Context, request *gangpb.RequestRestartRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		return core.RequestRestart(caller.Name, request)
	})
}

func (s *controlService) EndJob(ctx context.Context, request *gangpb.EndJobRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		return core.EndJob(caller.Name, request)
	})
}

func (s *controlService) ReportDamagedCopy(ctx context.Context, request *gangpb.ReportDamagedCopyRequest) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		return core.ReportDamagedCopy(caller.Name, request)
	})
}

func (s *controlService) CallForJob(ctx context.Context, request *gangpb.CallForJobRequest) (*gangpb.JobCallResult, error) {
	return callCoreAfterStartup(ctx, s.manager, func(core *leader.Core, caller pki.Identity) (*gangpb.JobCallResult, error) {
		return core.CallForJob(caller.Name, request)
	})
}

func (s *controlService) PublishEvents(ctx context.Context, batch *gangpb.EventBatch) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error {
		core.PublishEvents(caller.Name, batch)
		return nil
	})
}
