package manager

import (
	"cmp"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gang-cluster/gang/internal/base/pki"
)

// Config describes one manager.
type Config struct {
	// Name is unique among the cluster's managers.
	Name string
	// DataDirectory holds the embedded etcd member.
	DataDirectory string
	// Credentials have the manager role.
	Credentials *pki.Credentials
	// CredentialsDirectory holds the files of Credentials, which etcd reads by path.
	CredentialsDirectory string
	// Authority signs the certificates of joining hosts and of users. Without it, this manager
	// refuses those calls.
	Authority *pki.Authority
	// CertificateLifetime is that of the agents' certificates. Zero means pki.DefaultNodeLifetime.
	CertificateLifetime time.Duration
	// FailureTimeout is the silence after which a host is suspected. Zero means liveness.DefaultTimeout.
	FailureTimeout time.Duration
	// EvictionTimeout is the longest wait for a suspected host. Zero means liveness.DefaultEvictionTimeout.
	EvictionTimeout time.Duration
	// PreemptingUsers may preempt the jobs of other users, as administrators may.
	PreemptingUsers []string
	// OutboundNetworks are the destinations that every job may reach.
	OutboundNetworks []string
	// SharedPaths are directories that all hosts share. Each is a root of every job that is submitted where it is shared too.
	SharedPaths []string
	// Metrics, if set, receives the manager's metrics.
	Metrics prometheus.Registerer
	// ListenAddress receives the calls of clients and agents.
	ListenAddress string
	// AdvertiseHost is where they reach it. The default is the host of ListenAddress, or else that of the peer address.
	AdvertiseHost string
	// PeerListenAddress receives the traffic of the other managers' etcd members.
	PeerListenAddress string
	// Peers maps each manager's name, this one's included, to its etcd peer address. It is empty
	// for a single manager. Once a manager has been added or removed, only an empty disk needs it.
	Peers map[string]string
	// EtcdEndpoints selects an external etcd instead of the embedded one.
	EtcdEndpoints []string
	Version       string
	Logger        *slog.Logger
	// OnReady is called once, when this manager serves calls and the cluster has a leader.
	OnReady func()
}

// getClientAddress returns state.Config.ClientAddress.
func (c Config) getClientAddress() string {
	host, port, _ := net.SplitHostPort(c.ListenAddress) // The manager listens there already.
	if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	return net.JoinHostPort(cmp.Or(c.AdvertiseHost, host), port)
}
