package state

import (
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
	"golang.org/x/crypto/bcrypt"

	"github.com/gang-cluster/gang/internal/base/pki"
)

const (
	// A member with no peers elects itself, so its timeouts only delay the start.
	heartbeatMilliseconds       = 100
	electionTicks               = 10
	singleHeartbeatMilliseconds = 20
	singleElectionTicks         = 5

	// Nothing watches or reads old revisions, and a job's record is large, so little history is kept.
	compactionPeriod   = time.Minute
	snapshotEntryCount = 1000
	catchUpEntryCount  = 500
	// The leader limits the records. etcd's quota would also refuse the writes that begin a term or end a job.
	noQuota = -1
)

// clusterState tells a member without data whether it founds its cluster or joins it.
type clusterState int

const (
	newCluster clusterState = iota
	existingCluster
)

// buildServerConfig describes a member without listeners: peerService serves the peers, and nothing
// serves clients. It takes the place of etcd's package embed, whose initializer dumps the routing
// table in every process and blocks while the kernel's rtnl lock is contended.
func (e *embedded) buildServerConfig(state clusterState, members map[string]string) etcdconfig.ServerConfig {
	config := newDefaultServerConfig()
	config.Name, config.DataDir = e.config.Name, e.config.Directory
	config.Logger = newEtcdLogger(e.config.Logger).WithOptions(zap.Hooks(e.recordOutdatedLog))
	config.PeerURLs = types.URLs{formatPeerURL(e.getPeerAddress())}
	config.NewCluster, config.InitialClusterToken = state == newCluster, e.config.Credentials.GetAuthorityFingerprint()
	config.InitialPeerURLsMap = types.URLsMap{}
	for name, address := range members {
		config.InitialPeerURLsMap[name] = types.URLs{formatPeerURL(address)}
	}
	config.TickMs, config.ElectionTicks = singleHeartbeatMilliseconds, singleElectionTicks
	if e.peers != nil {
		config.TickMs, config.ElectionTicks = heartbeatMilliseconds, electionTicks
		config.PeerTLSInfo = etcdtransport.TLSInfo{
			CertFile:      filepath.Join(e.config.CredentialsDirectory, pki.CertificateFile),
			KeyFile:       filepath.Join(e.config.CredentialsDirectory, pki.KeyFile),
			TrustedCAFile: filepath.Join(e.config.CredentialsDirectory, pki.AuthorityFile),
			ServerName:    pki.GetServerName(pki.RoleManager),
		}
	}
	config.AutoCompactionMode, config.AutoCompactionRetention = v3compactor.ModePeriodic, compactionPeriod
	config.SnapshotCount, config.SnapshotCatchUpEntries = snapshotEntryCount, catchUpEntryCount
	config.QuotaBackendBytes = noQuota
	// etcd's check refuses changes for 5 s after any peer reconnects. A replacement concerns a member that
	// is not running, a promotion one that has caught up, and checkRemoval guards the quorum.
	config.StrictReconfigCheck = false
	// Each member tests this limit as it applies a change, so it must be the same on all.
	config.MaxLearners = maxManagerCount
	return config
}

// newDefaultServerConfig returns the defaults of the etcd command that apply without listeners.
func newDefaultServerConfig() etcdconfig.ServerConfig {
	return etcdconfig.ServerConfig{
		MaxSnapFiles:                5,
		MaxWALFiles:                 5,
		BackendFreelistType:         bolt.FreelistMapType,
		InitialElectionTickAdvance:  true,
		PreVote:                     true,
		MaxTxnOps:                   128,
		MaxRequestBytes:             3 << 19,
		AuthToken:                   "simple",
		BcryptCost:                  uint(bcrypt.DefaultCost),
		TokenTTL:                    300,
		CompactHashCheckTime:        time.Minute,
		DowngradeCheckTime:          5 * time.Second,
		WarningApplyDuration:        100 * time.Millisecond,
		WarningUnaryRequestDuration: 300 * time.Millisecond,
		V2Deprecation:               etcdconfig.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate("gang", nil),
		Metrics:                     "basic",
	}
}
