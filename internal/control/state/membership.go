package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Raft silently drops a change of members that follows an election or another change too closely, and etcd then
// waits for it as long as the context permits. So each change has peerRequestTimeout, and is repeated.

const maxManagerCount = 7

// Membership lists and changes the managers, on the one that leads. An error with a gRPC status is a refusal. After any
// other, a part of the change may have taken effect, and repeating the call completes it.
type Membership interface {
	ListManagers(ctx context.Context) ([]*gangpb.ManagerStatus, error)
	// AddManager lets the manager join like one with an empty disk. It does not wait for that.
	AddManager(ctx context.Context, name, peerAddress string) (isAdded bool, err error)
	// RemoveManager, asked to remove this manager, hands the leadership over and returns ErrNotLeader.
	RemoveManager(ctx context.Context, name string) error
}

// GetMembership returns an error with a gRPC status if etcd is external.
func (s *Store) GetMembership() (Membership, error) {
	if member, isEmbedded := s.backend.(*embedded); isEmbedded {
		return member, nil
	}
	return nil, status.Error(codes.FailedPrecondition, "managers with an external etcd have no list of members: start or stop one, and edit `managers` of the agents and clients")
}

// IsSoleVoter reports whether this manager's embedded member decides alone, so that only hosts can tell whether its disk is old.
func (s *Store) IsSoleVoter() bool {
	member, isEmbedded := s.backend.(*embedded)
	return isEmbedded && member.isSoleVoter()
}

func (e *embedded) isSoleVoter() bool {
	return !slices.ContainsFunc(e.server.Cluster().Members(), func(member *membership.Member) bool {
		return member.ID != e.server.MemberID() && !member.IsLearner
	})
}

// isVoter replaces server.IsLearner, which panics once the member has been removed.
func isVoter(server *etcdserver.EtcdServer) bool {
	member := server.Cluster().Member(server.MemberID())
	return member != nil && !member.IsLearner
}

func isSoleMember(server *etcdserver.EtcdServer) bool {
	members := server.Cluster().Members()
	return len(members) == 1 && members[0].ID == server.MemberID()
}

// ListManagers implements Membership.
func (e *embedded) ListManagers(ctx context.Context) (statuses []*gangpb.ManagerStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	set, _, err := loadManagerSet(ctx, e.client, e.config)
	if err != nil {
		return nil, err
	}
	// A leader that is removed next must first be able to announce the manager that has just joined.
	if err := e.config.Witness.ObserveManagerSet(set); err != nil {
		return nil, err
	}
	list, err := e.client.MemberList(ctx)
	if err != nil {
		return nil, fmt.Errorf("list members: %w", err)
	}
	var ready []string
	if e.peers != nil {
		ready = e.peers.queryPhases(ctx, set)[phaseReady]
	}
	for _, manager := range set.GetManagers() {
		hasVote := slices.ContainsFunc(list.Members, func(member *etcdserverpb.Member) bool { return isMemberOf(member, manager) && !member.IsLearner })
		entry := &gangpb.ManagerStatus{Name: manager.GetName(), PeerAddress: manager.GetPeerAddress()}
		switch {
		case manager.GetName() == e.config.Name:
			entry.State = gangpb.ManagerState_MANAGER_STATE_LEADER
		case manager.GetIsJoining():
			entry.State = gangpb.ManagerState_MANAGER_STATE_JOINING
		case hasVote && slices.Contains(ready, manager.GetPeerAddress()):
			entry.State = gangpb.ManagerState_MANAGER_STATE_FOLLOWER
		}
		statuses = append(statuses, entry)
	}
	return statuses, nil
}

func getMemberAddress(member *etcdserverpb.Member) string {
	return strings.TrimPrefix(member.PeerURLs[0], "https://")
}

// isMemberOf also compares the address, because a member that has never started has no name.
func isMemberOf(member *etcdserverpb.Member, manager *gangpb.Manager) bool {
	return member.Name == manager.GetName() || getMemberAddress(member) == manager.GetPeerAddress()
}

// removeMember removes the manager's member, if it has one, and returns the address of every other member by name.
func removeMember(ctx context.Context, client *clientv3.Client, manager *gangpb.Manager) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, peerRequestTimeout)
	defer cancel()
	// The read is linearizable, so it proves that there is a quorum.
	list, err := client.MemberList(ctx)
	if err != nil {
		return nil, fmt.Errorf("list members: %w", err)
	}
	others := map[string]string{}
	for _, member := range list.Members {
		if address := getMemberAddress(member); !isMemberOf(member, manager) {
			others[cmp.Or(member.Name, address)] = address
		} else if _, err := client.MemberRemove(ctx, member.ID); err != nil {
			return nil, fmt.Errorf("remove member %s: %w", manager.GetName(), err)
		}
	}
	return others, nil
}

// AddManager implements Membership.
func (e *embedded) AddManager(ctx context.Context, name, peerAddress string) (isAdded bool, err error) {
	if err := validatePeerAddress(peerAddress); err != nil {
		return false, status.Errorf(codes.InvalidArgument, "cannot add manager %s: %v", name, err)
	}
	if e.peers == nil {
		return false, status.Errorf(codes.FailedPrecondition,
			"cannot add manager %s: manager %s has no peer address; set `peers: [%[2]s=HOST:7401]` for it and restart it, which restarts no job", name, e.config.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return e.updateManagerSet(ctx, func(set *gangpb.ManagerSet) error {
		for _, other := range set.GetManagers() {
			if hasName, hasAddress := other.GetName() == name, other.GetPeerAddress() == peerAddress; hasName && hasAddress {
				return nil
			} else if hasName || hasAddress {
				return status.Errorf(codes.AlreadyExists, "cannot add manager %s at %s: the cluster has manager %s at %s", name, peerAddress, other.GetName(), other.GetPeerAddress())
			}
		}
		if len(set.GetManagers()) >= maxManagerCount {
			return status.Errorf(codes.FailedPrecondition, "cannot add manager %s: the cluster has reached the limit of %d managers", name, maxManagerCount)
		}
		set.Managers = append(set.Managers, &gangpb.Manager{Name: name, PeerAddress: peerAddress, IsJoining: true})
		slices.SortFunc(set.Managers, func(a, b *gangpb.Manager) int { return strings.Compare(a.GetName(), b.GetName()) })
		return nil
	})
}

func validatePeerAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	portNumber, _ := strconv.ParseUint(port, 10, 16)
	parsed, err := url.Parse("https://" + address)
	if err != nil || parsed.Host != address || host == "" || net.ParseIP(host).IsUnspecified() || strconv.FormatUint(portNumber, 10) != port || portNumber == 0 {
		return fmt.Errorf("peer address %q is not a HOST:PORT that the other managers can reach", address)
	}
	return nil
}

// RemoveManager implements Membership.
func (e *embedded) RemoveManager(ctx context.Context, name string) error {
	e.removalMu.Lock()
	defer e.removalMu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	statuses, err := e.ListManagers(ctx)
	if err != nil {
		return err
	}
	removed, err := checkRemoval(statuses, name)
	if err != nil {
		return err
	}
	if name == e.config.Name {
		return errors.Join(ErrNotLeader, e.transferLeadership())
	}
	// The member goes first: a manager that is in the set and has no member can rejoin, but a member that is not in the set cannot start.
	if _, err := removeMember(ctx, e.client, removed); err != nil {
		return err
	}
	_, err = e.updateManagerSet(ctx, func(set *gangpb.ManagerSet) error {
		set.Managers = slices.DeleteFunc(set.Managers, func(manager *gangpb.Manager) bool { return manager.GetName() == name })
		return nil
	})
	if err == nil {
		// It may have rejoined meanwhile. replaceMember notices a later attempt.
		_, err = removeMember(ctx, e.client, removed)
	}
	return err
}

// checkRemoval returns the named manager, if a majority of the other voters is up.
func checkRemoval(statuses []*gangpb.ManagerStatus, name string) (removed *gangpb.Manager, err error) {
	var down []string
	voterCount := 0
	for _, entry := range statuses {
		if entry.GetName() == name {
			removed = &gangpb.Manager{Name: name, PeerAddress: entry.GetPeerAddress()}
		} else if entry.GetState() != gangpb.ManagerState_MANAGER_STATE_JOINING {
			if voterCount++; entry.GetState() == gangpb.ManagerState_MANAGER_STATE_DOWN {
				down = append(down, entry.GetName())
			}
		}
	}
	switch {
	case removed == nil:
		return nil, status.Errorf(codes.NotFound, "manager %q does not exist", name)
	case voterCount == 0:
		return nil, status.Errorf(codes.FailedPrecondition, "cannot remove manager %s: no other manager votes", name)
	case 2*len(down) >= voterCount:
		return nil, status.Errorf(codes.FailedPrecondition, "cannot remove manager %s: the other %d would have no quorum, with %s down; first start or remove those that are down",
			name, voterCount, strings.Join(down, ", "))
	}
	return removed, nil
}

// updateOwnPeerURL gives etcd the address of a single manager, which may have had none, for the members that join later.
func (e *embedded) updateOwnPeerURL(ctx context.Context) error {
	peerURL := formatPeerURL(e.getPeerAddress())
	return pollUntil(ctx, e.server, func() bool {
		if !isSoleMember(e.server) || e.server.Cluster().Members()[0].PeerURLs[0] == peerURL.String() {
			return true
		}
		attempt, cancel := context.WithTimeout(ctx, peerRequestTimeout)
		defer cancel()
		if _, err := e.client.MemberUpdate(attempt, uint64(e.server.MemberID()), []string{peerURL.String()}); err != nil {
			e.config.Logger.Warn("storing the peer address will be repeated", "error", err)
		}
		return false
	})
}
