package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/destination"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/nodepaths"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/manager"
)

const minCertificateLifetime = 10 * time.Second

// Manager holds the settings of `gang manager`.
type Manager struct {
	Process
	ListenAddress     string
	PeerListenAddress string
	// AdvertiseHost is the host in the administrator's configuration. The default is the host of
	// ListenAddress, or else the machine's name.
	AdvertiseHost string
	// Peers has an entry NAME=HOST:PORT for every manager, or none for a single manager.
	Peers         []string
	EtcdEndpoints []string
	// AuthorityDirectory defaults to "authority" in the data directory.
	AuthorityDirectory string
	// CreatesAuthority marks the first manager of several. A single manager needs no mark.
	CreatesAuthority bool
	// CertificateLifetime is that of the certificates that this manager issues to nodes.
	CertificateLifetime config.Duration
	// FailureTimeout and EvictionTimeout apply to the whole cluster while this manager leads.
	FailureTimeout, EvictionTimeout config.Duration
	// PreemptingUsers may preempt the jobs of other users while this manager leads.
	PreemptingUsers []string
	// OutboundNetworks are the destinations that each job may reach which is submitted while this manager leads.
	OutboundNetworks []string
	// SharedPaths are absolute directories that all hosts share.
	SharedPaths []string
}

// Run serves until ctx ends.
func (m Manager) Run(ctx context.Context) error {
	peers, err := m.parsePeers()
	if err != nil {
		return err
	}
	lifetime := cmp.Or(time.Duration(m.CertificateLifetime), pki.DefaultNodeLifetime)
	if lifetime < minCertificateLifetime || lifetime > pki.MaxLifetime {
		return fmt.Errorf("certificate-lifetime is %v, expected %v to %v", lifetime, minCertificateLifetime, pki.MaxLifetime)
	}
	failureTimeout := cmp.Or(time.Duration(m.FailureTimeout), liveness.DefaultTimeout)
	if err := liveness.ValidateTimeout(failureTimeout); err != nil {
		return err
	}
	if _, err := destination.Parse(m.OutboundNetworks); err != nil {
		return fmt.Errorf("--outbound-networks: %w", err)
	}
	if err := pathname.CheckSharedPaths(m.SharedPaths); err != nil {
		return err
	}
	evictionTimeout := cmp.Or(time.Duration(m.EvictionTimeout), liveness.DefaultEvictionTimeout)
	if err := liveness.ValidateEvictionTimeout(evictionTimeout); err != nil {
		return err
	}
	return m.run(ctx, func(onReady func()) error {
		authority, err := m.openAuthority(peers)
		if err != nil {
			return err
		}
		if m.AuthorityDirectory != "" {
			if err := nodepaths.RegisterSecretFile(filepath.Join(m.AuthorityDirectory, pki.AuthorityKeyFile)); err != nil && os.Geteuid() == 0 {
				m.Logger.Warn("agents of this machine need --hide for the authority directory", "error", err)
			}
		}
		credentials, err := ensureCredentials(authority, m.DataDirectory, pki.Identity{Role: pki.RoleManager, Name: m.Name}, lifetime)
		if err != nil {
			return err
		}
		registry, err := m.startServices(ctx, credentials, func(_ context.Context, signingRequest []byte) ([]byte, error) {
			return authority.SignRequest(signingRequest, credentials.GetIdentity(), lifetime)
		})
		if err != nil {
			return err
		}
		return manager.Run(ctx, manager.Config{
			Name:                 m.Name,
			DataDirectory:        m.DataDirectory,
			Credentials:          credentials,
			CredentialsDirectory: GetCredentialsDirectory(m.DataDirectory),
			Authority:            authority,
			CertificateLifetime:  lifetime,
			FailureTimeout:       failureTimeout,
			EvictionTimeout:      evictionTimeout,
			PreemptingUsers:      m.PreemptingUsers,
			OutboundNetworks:     m.OutboundNetworks,
			SharedPaths:          m.SharedPaths,
			Metrics:              registry,
			ListenAddress:        m.ListenAddress,
			AdvertiseHost:        m.AdvertiseHost,
			PeerListenAddress:    m.PeerListenAddress,
			Peers:                peers,
			EtcdEndpoints:        m.EtcdEndpoints,
			Version:              m.Version,
			Logger:               m.Logger,
			OnReady:              onReady,
		})
	})
}

func (m Manager) parsePeers() (map[string]string, error) {
	peers := map[string]string{}
	for _, entry := range m.Peers {
		name, address, _ := strings.Cut(strings.TrimSpace(entry), "=")
		if _, _, err := net.SplitHostPort(address); err != nil || name == "" || peers[name] != "" {
			return nil, fmt.Errorf("peer %q does not have the form NAME=HOST:PORT with a unique name", entry)
		}
		peers[name] = address
	}
	if len(peers) > 0 && peers[m.Name] == "" {
		return nil, fmt.Errorf("peers %v have no entry for this manager, whose name is %q", m.Peers, m.Name)
	}
	return peers, nil
}

func (m Manager) openAuthority(peers map[string]string) (*pki.Authority, error) {
	directory := GetAuthorityDirectory(m.DataDirectory, m.AuthorityDirectory)
	authority, err := pki.LoadAuthority(directory)
	// Agents would exit on meeting the new cluster, and clients would find no jobs in it.
	if err == nil && len(peers) == 1 && !m.CreatesAuthority && manager.HasNoRecords(m.DataDirectory) {
		return nil, fmt.Errorf("%s holds no records of the cluster whose authority is in %s, and peers names no other manager: "+
			"list every manager in peers, or use `gang restore`, or start a new cluster with --init", m.DataDirectory, directory)
	}
	if errors.Is(err, fs.ErrNotExist) && (m.AuthorityDirectory == "" || m.CreatesAuthority) {
		if !m.CreatesAuthority && (len(peers) > 1 || len(m.EtcdEndpoints) > 0) {
			return nil, fmt.Errorf("%s holds no authority: start a new cluster's first manager with --init, and copy that directory from it to the others", directory)
		}
		authority, err = pki.CreateAuthority(directory)
	}
	if err != nil {
		return nil, err
	}
	return authority, m.ensureAdminConfig(authority, peers)
}

func (m Manager) ensureAdminConfig(authority *pki.Authority, peers map[string]string) error {
	path := filepath.Join(m.DataDirectory, config.ClientFileName)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	managers, err := m.listClientAddresses(peers)
	if err != nil {
		return err
	}
	m.Logger.Info("writing the administrator's configuration", "path", path, "managers", managers)
	return WriteAdminConfig(authority, m.DataDirectory, managers, uint32(os.Getuid()), uint32(os.Getgid()))
}

// listClientAddresses assumes that all managers listen on the same port.
func (m Manager) listClientAddresses(peers map[string]string) ([]string, error) {
	host, port, err := net.SplitHostPort(m.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("parse listen address: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		if host, err = os.Hostname(); err != nil {
			return nil, err
		}
	}
	if len(peers) == 0 {
		return []string{net.JoinHostPort(cmp.Or(m.AdvertiseHost, host), port)}, nil
	}
	var addresses []string
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		host, _, _ := net.SplitHostPort(peers[name])
		addresses = append(addresses, net.JoinHostPort(host, port))
	}
	return addresses, nil
}

// WriteAdminConfig writes a client configuration for the calling user, as an administrator, into
// dataDirectory. Jobs that it submits run with uid and gid.
func WriteAdminConfig(authority *pki.Authority, dataDirectory string, managers []string, uid, gid uint32) error {
	identity := pki.Identity{Role: pki.RoleAdmin, Name: "admin", UID: uid, GID: gid, IssueTimeNanoseconds: time.Now().UnixNano()}
	if current, err := user.Current(); err == nil {
		identity.Name = current.Username
	}
	credentials, err := authority.IssueCredentials(identity, pki.MaxLifetime)
	if err != nil {
		return err
	}
	client := config.NewClient(managers, credentials)
	client.DataDirectory = dataDirectory
	contents, err := client.Encode()
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dataDirectory, config.ClientFileName), contents)
}

// EnsureCredentials returns the credentials in a node's data directory, and first issues new
// ones unless it has valid credentials from authority for identity.
func EnsureCredentials(authority *pki.Authority, dataDirectory string, identity pki.Identity) (*pki.Credentials, error) {
	return ensureCredentials(authority, dataDirectory, identity, pki.DefaultNodeLifetime)
}

func ensureCredentials(authority *pki.Authority, dataDirectory string, identity pki.Identity, lifetime time.Duration) (*pki.Credentials, error) {
	directory := GetCredentialsDirectory(dataDirectory)
	credentials, err := pki.LoadCredentials(directory)
	if err == nil && credentials.GetIdentity().HasSameHolder(identity) && credentials.GetAuthorityFingerprint() == authority.GetFingerprint() {
		return credentials, nil
	}
	identity.IssueTimeNanoseconds = time.Now().UnixNano()
	if credentials, err = authority.IssueCredentials(identity, lifetime); err != nil {
		return nil, err
	}
	return credentials, credentials.Save(directory)
}
