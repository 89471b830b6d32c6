package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	"github.com/gang-cluster/gang/internal/pki"
)

// ErrStopped means that the embedded member has stopped by itself, as after a disk error.
var ErrStopped = errors.New("the embedded etcd member has stopped")

const (
	pollInterval = 10 * time.Millisecond

	// A member with no peers elects itself, so its timeouts only delay the start.
	heartbeatMilliseconds       = 100
	electionMilliseconds        = 1000
	singleHeartbeatMilliseconds = 20
	singleElectionMilliseconds  = 100

	// Nothing watches or reads old revisions, and a job's record is large, so little history is kept.
	compactionPeriod   = "1m"
	snapshotEntryCount = 1000
	catchUpEntryCount  = 500
	quotaBytes         = 4 << 30
	defragmentInterval = 10 * time.Minute
	defragmentMinBytes = 256 << 20

	// singlePeerAddress is recorded for a single manager, which neither listens on it nor dials it.
	singlePeerAddress = "localhost:2380"
)

// embedded is this manager's member of the managers' own etcd cluster. The manager leads while its
// member is the Raft leader, so a failover takes one election and no lease has to expire.
type embedded struct {
	config Config
	// peers is nil for a single manager.
	peers *peerService
	etcd  *embed.Etcd
	// client calls the member directly. There is no client port.
	client *clientv3.Client

	stopMaintenance func()
	maintenance     sync.WaitGroup
}

func openEmbedded(ctx context.Context, config Config) (backend, error) {
	e := &embedded{config: config, stopMaintenance: func() {}}
	var err error
	if len(config.Peers) > 1 {
		err = e.startWithPeers(ctx)
	} else {
		err = e.start(ctx, embed.ClusterStateFlagNew, map[string]string{config.Name: e.getPeerAddress()})
	}
	if err != nil {
		e.close()
		return nil, fmt.Errorf("start etcd member %s in %s: %w", config.Name, config.Directory, err)
	}
	maintenanceContext, cancel := context.WithCancel(context.Background())
	e.stopMaintenance = cancel
	e.maintenance.Go(func() { e.defragmentPeriodically(maintenanceContext) })
	e.maintenance.Go(func() { e.recordRevisionsPeriodically(maintenanceContext) })
	return e, nil
}

func (e *embedded) getPeerAddress() string {
	return cmp.Or(e.config.Peers[e.config.Name], singlePeerAddress)
}

func formatPeerURL(address string) url.URL {
	return url.URL{Scheme: "https", Host: address}
}

func (e *embedded) buildEtcdConfig(clusterState string, members map[string]string) *embed.Config {
	config := embed.NewConfig()
	config.Name, config.Dir = e.config.Name, e.config.Directory
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(e.config.Logger).WithOptions(zap.Hooks(e.noteOutdatedLog)))
	// peerService serves the peers, and nothing serves clients.
	config.ListenPeerUrls, config.ListenClientUrls, config.AdvertiseClientUrls = nil, nil, nil
	config.AdvertisePeerUrls = []url.URL{formatPeerURL(e.getPeerAddress())}
	config.ClusterState, config.InitialClusterToken = clusterState, e.config.Credentials.GetAuthorityFingerprint()
	var entries []string
	for name, address := range members {
		peerURL := formatPeerURL(address)
		entries = append(entries, name+"="+peerURL.String())
	}
	config.InitialCluster = strings.Join(entries, ",")
	config.TickMs, config.ElectionMs = singleHeartbeatMilliseconds, singleElectionMilliseconds
	if e.peers != nil {
		config.TickMs, config.ElectionMs = heartbeatMilliseconds, electionMilliseconds
		config.PeerTLSInfo = etcdtransport.TLSInfo{
			CertFile:      filepath.Join(e.config.CredentialsDirectory, pki.CertificateFile),
			KeyFile:       filepath.Join(e.config.CredentialsDirectory, pki.KeyFile),
			TrustedCAFile: filepath.Join(e.config.CredentialsDirectory, pki.AuthorityFile),
			ServerName:    pki.GetServerName(pki.RoleManager),
		}
	}
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, compactionPeriod
	config.SnapshotCount, config.SnapshotCatchUpEntries = snapshotEntryCount, catchUpEntryCount
	config.QuotaBackendBytes = quotaBytes
	// etcd's check refuses changes for 5 s after any peer reconnects. The only changes made here
	// replace a member that is not running, which cannot cost the quorum.
	config.StrictReconfigCheck = false
	config.MaxLearners = max(len(e.config.Peers)/2, 1)
	return config
}

// start runs the member, and returns once it votes in a cluster that has a quorum. The arguments
// matter only if the directory holds no member yet.
func (e *embedded) start(ctx context.Context, clusterState string, members map[string]string) error {
	etcd, err := embed.StartEtcd(e.buildEtcdConfig(clusterState, members))
	if err != nil {
		return err
	}
	e.etcd, e.client = etcd, v3client.New(etcd.Server)
	if e.peers != nil {
		e.peers.attach(etcd, e.client)
	}
	select {
	case <-etcd.Server.ReadyNotify():
	case <-etcd.Server.StoppingNotify():
		return ErrStopped
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	// The leader refuses the promotion until the learner has caught up.
	return pollUntil(ctx, etcd.Server, func() bool {
		if !etcd.Server.IsLearner() {
			return true
		}
		attempt, cancel := context.WithTimeout(ctx, peerRequestTimeout)
		defer cancel()
		_, _ = etcd.Server.PromoteMember(attempt, uint64(etcd.Server.MemberID()))
		return false
	})
}

// pollUntil waits for a state of the member of which etcd gives no notification.
func pollUntil(ctx context.Context, server *etcdserver.EtcdServer, condition func() bool) error {
	for {
		select {
		case <-server.StoppingNotify():
			return ErrStopped
		default:
		}
		if condition() {
			return nil
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func (e *embedded) getClient() *clientv3.Client { return e.client }

func (e *embedded) awaitLeadership(ctx context.Context, resign func()) error {
	server := e.etcd.Server
	isLeader := func() bool { return server.Leader() == server.MemberID() }
	if err := pollUntil(ctx, server, isLeader); err != nil {
		return err
	}
	go func() {
		_ = pollUntil(ctx, server, func() bool { return !isLeader() })
		resign()
	}()
	return nil
}

// defragmentPeriodically returns disk space after a burst of writes. etcd reuses free pages, so a
// steady load needs none. The member stalls meanwhile, for as long as it takes to copy the live data.
func (e *embedded) defragmentPeriodically(ctx context.Context) {
	for sleep(ctx, defragmentInterval) == nil {
		database := e.etcd.Server.Backend()
		if freeBytes := database.Size() - database.SizeInUse(); freeBytes < max(defragmentMinBytes, 3*database.SizeInUse()) {
			continue
		}
		if err := e.etcd.Server.Defragment(); err != nil {
			e.config.Logger.Warn("defragmenting etcd failed", "error", err)
		}
	}
}

func (e *embedded) stopMember() {
	if e.etcd == nil {
		return
	}
	// The peers are served until the member has handed over its leadership.
	e.etcd.Close()
	if e.peers != nil {
		e.peers.detach()
	}
	_ = e.client.Close()
	e.etcd, e.client = nil, nil
}

func (e *embedded) close() {
	e.stopMaintenance()
	e.maintenance.Wait()
	e.stopMember()
	if e.peers != nil {
		e.peers.close()
	}
}
