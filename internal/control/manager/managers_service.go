package manager

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state"
)

// This file has the calls of gangpb.Cluster that list and change the managers.

const joinPollInterval = 100 * time.Millisecond

// callMembership runs change on the leader, and returns the managers after it.
func (s *clusterService) callMembership(ctx context.Context, change func(*request, state.Membership) error) (*gangpb.ListManagersResponse, error) {
	r, err := s.manager.beginRequest(ctx)
	if err != nil {
		return nil, err
	}
	membership, err := r.store.GetMembership()
	if err != nil {
		return nil, err
	}
	response := &gangpb.ListManagersResponse{}
	if err = change(r, membership); err == nil {
		response.Managers, err = membership.ListManagers(ctx)
	}
	if _, isRefusal := status.FromError(err); errors.Is(err, state.ErrNotLeader) {
		return nil, errNotLeader
	} else if !isRefusal {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return response, err
}

func (s *clusterService) ListManagers(ctx context.Context, _ *emptypb.Empty) (*gangpb.ListManagersResponse, error) {
	return s.callMembership(ctx, func(*request, state.Membership) error { return nil })
}

func (s *clusterService) AddManager(ctx context.Context, added *gangpb.AddManagerRequest) (*gangpb.ListManagersResponse, error) {
	name := added.GetName()
	if err := leader.ValidateName("name", name); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "cannot add a manager: %v", err)
	}
	return s.callMembership(ctx, func(r *request, membership state.Membership) error {
		isAdded, err := membership.AddManager(ctx, name, added.GetPeerAddress())
		if err == nil && isAdded {
			err = s.manager.recordManagerChange(r, name, true)
		}
		if err != nil {
			return err
		}
		return retry.Poll(ctx, joinPollInterval, func() (bool, error) { return r.hasManagerJoined(membership, name) })
	})
}

func (r *request) hasManagerJoined(membership state.Membership, name string) (bool, error) {
	if r.driver.ctx.Err() != nil {
		return false, errNotLeader
	}
	managers, err := membership.ListManagers(r.ctx)
	if err != nil {
		return false, err
	}
	index := slices.IndexFunc(managers, func(manager *gangpb.ManagerStatus) bool { return manager.GetName() == name })
	if index < 0 {
		return false, status.Errorf(codes.Aborted, "manager %s was removed before it had joined", name)
	}
	return managers[index].GetState() == gangpb.ManagerState_MANAGER_STATE_FOLLOWER || managers[index].GetState() == gangpb.ManagerState_MANAGER_STATE_LEADER, nil
}

func (s *clusterService) RemoveManager(ctx context.Context, removed *gangpb.RemoveManagerRequest) (*gangpb.ListManagersResponse, error) {
	return s.callMembership(ctx, func(r *request, membership state.Membership) error {
		// The removal has several steps, which the end of the call must not interrupt.
		if err := membership.RemoveManager(context.WithoutCancel(ctx), removed.GetName()); err != nil {
			return err
		}
		return s.manager.recordManagerChange(r, removed.GetName(), false)
	})
}

func (m *manager) recordManagerChange(r *request, name string, isAdded bool) error {
	return r.execute(r.ctx, func(core *leader.Core) error {
		core.RecordManagerChange(r.caller.Name, name, isAdded, m.hasOtherManagers())
		return nil
	})
}

func (m *manager) hasOtherManagers() bool {
	if set := m.witness.GetManagerSet(); set != nil {
		return len(set.GetManagers()) > 1
	}
	return len(m.config.Peers) > 1 || len(m.config.EtcdEndpoints) > 0
}

// listManagerAddresses returns what clients and agents must learn. It is empty while the managers are those of their setting peers.
func (m *manager) listManagerAddresses() []string {
	return m.witness.GetManagerSet().ListAddresses()
}
