package manager

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func (s *clusterService) ListLimits(ctx context.Context, _ *emptypb.Empty) (*gangpb.ListLimitsResponse, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, _ pki.Identity) (*gangpb.ListLimitsResponse, error) {
		return &gangpb.ListLimitsResponse{Statuses: core.ListLimits()}, nil
	})
}

func (s *clusterService) SetLimits(ctx context.Context, request *gangpb.Limits) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error { return core.SetLimits(request, caller.Name) })
}

func (s *clusterService) RemoveLimits(ctx context.Context, subject *gangpb.LimitSubject) (*emptypb.Empty, error) {
	return command(ctx, s.manager, func(core *leader.Core, caller pki.Identity) error { return core.RemoveLimits(subject, caller.Name) })
}

func (s *clusterService) GetUsage(ctx context.Context, request *gangpb.GetUsageRequest) (*gangpb.GetUsageResponse, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, _ pki.Identity) (*gangpb.GetUsageResponse, error) {
		return core.GetUsage(request), nil
	})
}
