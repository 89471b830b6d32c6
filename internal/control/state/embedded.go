package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"github.com/gang-cluster/gang/internal/base/retry"
)

// ErrStopped means that the embedded member has stopped by itself, as after a disk error.
var ErrStopped = errors.New("the embedded etcd member has stopped")

const (
	pollInterval = 10 * time.Millisecond

	// singlePeerAddress is recorded for a single manager without one, which neither listens on it nor dials it.
	singlePeerAddress = "localhost:2380"
)

// embedded is this manager's member of the managers' own etcd cluster. The manager leads while its
// member is the Raft leader, so a failover takes one election and no lease has to expire.
type embedded struct {
	config Config
	// peers is nil for a single manager without a peer address.
	peers  *peerService
	server *etcdserver.EtcdServer
	// client calls the member directly. There is no client port.
	client *clientv3.Client

	stopMaintenance func()
	maintenance     sync.WaitGroup
	// removalMu makes the check of a removal's quorum see the earlier removals.
	removalMu sync.Mutex
}

func openEmbedded(ctx context.Context, config Config) (backend, error) {
	e := &embedded{config: config, stopMaintenance: func() {}}
	var err error
	if len(config.Peers) > 0 || config.Witness.GetManagerSet() != nil {
		err = e.startWithPeers(ctx)
	} else {
		err = e.start(ctx, newCluster, map[string]string{config.Name: e.getPeerAddress()})
	}
	if err != nil {
		e.close()
		return nil, fmt.Errorf("start etcd member %s in %s: %w", config.Name, config.Directory, err)
	}
	maintenanceContext, cancel := context.WithCancel(context.Background())
	e.stopMaintenance = cancel
	e.maintenance.Go(func() { e.compactOnGrowth(maintenanceContext) })
	e.maintenance.Go(func() { e.defragmentPeriodically(maintenanceContext) })
	e.maintenance.Go(func() { e.recordRevisionsPeriodically(maintenanceContext) })
	return e, nil
}

func (e *embedded) getPeerAddress() string {
	return cmp.Or(e.config.getKnownManagers().FindManager(e.config.Name).GetPeerAddress(), singlePeerAddress)
}

func formatPeerURL(address string) url.URL {
	return url.URL{Scheme: "https", Host: address}
}

// start runs the member, and returns once it votes in a cluster that has a quorum. The arguments
// matter only if the directory holds no member yet.
func (e *embedded) start(ctx context.Context, state clusterState, members map[string]string) error {
	server, err := etcdserver.NewServer(e.buildServerConfig(state, members))
	if err != nil {
		return err
	}
	server.Start()
	e.server, e.client = server, v3client.New(server)
	if e.peers != nil {
		e.peers.attach(server, e.client)
	}
	select {
	case <-server.ReadyNotify():
	case <-server.StoppingNotify():
		return ErrStopped
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	// The leader refuses the promotion until the learner has caught up.
	return pollUntil(ctx, server, func() bool {
		if isVoter(server) {
			return true
		}
		attempt, cancel := context.WithTimeout(ctx, peerRequestTimeout)
		defer cancel()
		_, _ = server.PromoteMember(attempt, uint64(server.MemberID()))
		return false
	})
}

// pollUntil waits for a state of the member of which etcd gives no notification.
func pollUntil(ctx context.Context, server *etcdserver.EtcdServer, condition func() bool) error {
	return retry.Poll(ctx, pollInterval, func() (bool, error) {
		select {
		case <-server.StoppingNotify():
			return false, ErrStopped
		default:
			return condition(), nil
		}
	})
}

func (e *embedded) getClient() *clientv3.Client { return e.client }

func (e *embedded) awaitLeadership(ctx context.Context, resign func()) error {
	server := e.server
	isLeader := func() bool { return server.Leader() == server.MemberID() }
	if err := pollUntil(ctx, server, isLeader); err != nil {
		return err
	}
	go func() {
		_ = pollUntil(ctx, server, func() bool { return !isLeader() })
		resign()
	}()
	return e.clearQuotaAlarms(ctx)
}

// transferLeadership selects the voting member that has been connected longest. Despite its name, etcd's method stops nothing.
func (e *embedded) transferLeadership() error {
	return e.server.TryTransferLeadershipOnShutdown()
}

func (e *embedded) stopMember() {
	if e.server == nil {
		return
	}
	// The peers are served until the member has handed over its leadership.
	e.server.Stop()
	if e.peers != nil {
		e.peers.detach()
	}
	_ = e.client.Close()
}

func (e *embedded) close() {
	e.stopMaintenance()
	e.maintenance.Wait()
	e.stopMember()
	if e.peers != nil {
		e.peers.close()
	}
}
