package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/agent"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/label"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/host/machine"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// DefaultStopTimeout is below TimeoutStopSec of the systemd unit.
const DefaultStopTimeout = 10 * time.Minute

// Agent holds the settings of `gang agent`. Zero values select defaults that suit the machine.
type Agent struct {
	Process
	Rack                string
	Labels              []string
	Managers            []string
	ListenAddress       string
	StreamListenAddress string
	AdvertiseHost       string
	// JoinToken, or the contents of JoinTokenFile, is used only while the agent has no credentials.
	JoinToken        string
	JoinTokenFile    string
	CPUs             config.CPUList
	ReservedCPUCount config.Count
	ReservedMemory   config.Size
	StagingMemory    config.Size
	// StorageBandwidth is in bytes per second.
	StorageBandwidth config.Size
	SharedCPUs       bool
	// NeighborCgroups are those of other schedulers that the agent may throttle.
	NeighborCgroups []string
	// HiddenPaths are absolute. The data directory is always hidden.
	HiddenPaths []string
	// HealthCheck is a shell command.
	HealthCheck         string
	HealthCheckInterval config.Duration
	// StopTimeout bounds the handover of the host's jobs at a stop, which IsStopImmediate may skip.
	StopTimeout     config.Duration
	IsStopImmediate func() bool
	// CleanUp makes Run remove the zones of an agent that has died, instead of starting one.
	CleanUp bool
}

// Run serves until ctx ends. It re-executes the process once, in a private mount namespace.
func (a Agent) Run(ctx context.Context) error {
	if a.CleanUp {
		return a.removeZones()
	}
	if len(a.Managers) == 0 {
		return errors.New("no manager address: set --managers HOST:PORT, or `managers: [HOST:PORT]` in the file of --config")
	}
	if !machine.IsPrivileged() {
		return errors.New("an agent needs CAP_SYS_ADMIN, CAP_NET_ADMIN and CAP_SYS_PTRACE: run it as root, or start a local cluster with `gang up`")
	}
	if err := sandbox.EnterPrivateMountNamespace(); err != nil {
		return err
	}
	if err := a.applyDefaults(); err != nil {
		return err
	}
	return a.run(ctx, func(onReady func()) error {
		credentials, err := a.obtainCredentials(ctx)
		if err != nil {
			return err
		}
		registry, err := a.startServices(ctx, credentials, func(ctx context.Context, signingRequest []byte) ([]byte, error) {
			return a.requestRenewal(ctx, credentials, signingRequest)
		})
		if err != nil {
			return err
		}
		go releaseIdleMemory(ctx)
		return agent.Run(ctx, agent.Config{
			Metrics:               registry,
			Name:                  a.Name,
			Rack:                  a.Rack,
			Labels:                a.Labels,
			DataDirectory:         a.DataDirectory,
			Credentials:           credentials,
			Managers:              a.Managers,
			ListenAddress:         a.ListenAddress,
			StreamListenAddress:   a.StreamListenAddress,
			AdvertiseHost:         a.AdvertiseHost,
			CPUs:                  a.CPUs,
			ReservedCPUCount:      int(a.ReservedCPUCount),
			ReservedMemoryBytes:   uint64(a.ReservedMemory),
			StagingMemoryBytes:    uint64(a.StagingMemory),
			StorageBytesPerSecond: uint64(a.StorageBandwidth),
			SharedCPUs:            a.SharedCPUs,
			HiddenPaths:           append(slices.Clone(a.HiddenPaths), a.DataDirectory),
			NeighborCgroups:       a.NeighborCgroups,
			HealthCheck:           a.HealthCheck,
			HealthCheckInterval:   time.Duration(a.HealthCheckInterval),
			GetStopTimeout:        a.getStopTimeout,
			Version:               a.Version,
			Logger:                a.Logger,
			OnReady:               onReady,
		})
	})
}

func (a Agent) getStopTimeout() time.Duration {
	if a.IsStopImmediate != nil && a.IsStopImmediate() {
		return 0
	}
	return time.Duration(a.StopTimeout)
}

// removeZones lifts the limits from other schedulers' processes. On cgroup v2, systemd cannot start the
// agent again while such a process keeps a zone, and with it the unit's controllers, in use.
func (a Agent) removeZones() error {
	lock, err := LockDirectory(a.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return zone.ReleaseOwnCgroup(agent.GetZoneDirectory(a.DataDirectory))
}

func (a *Agent) applyDefaults() (err error) {
	if a.Labels, err = label.Normalize(a.Labels); err != nil {
		return fmt.Errorf("--labels: %w", err)
	}
	if len(a.CPUs) == 0 {
		if a.CPUs, err = machine.ListCPUs(); err != nil {
			return err
		}
	}
	a.ReservedCPUCount = cmp.Or(a.ReservedCPUCount, config.Count(machine.GetDefaultReservedCPUCount(len(a.CPUs))))
	if int(a.ReservedCPUCount) > len(a.CPUs) {
		return fmt.Errorf("reserved-cpus is %d, but the host has only the CPUs %v", a.ReservedCPUCount, a.CPUs)
	}
	memoryBytes, err := machine.GetMemoryBytes()
	if err != nil {
		return err
	}
	a.ReservedMemory = cmp.Or(a.ReservedMemory, config.Size(machine.GetDefaultReservedMemory(memoryBytes)))
	a.StagingMemory = cmp.Or(a.StagingMemory, config.Size(machine.GetDefaultStagingMemory(memoryBytes, uint64(a.ReservedMemory))))
	if uint64(a.ReservedMemory+a.StagingMemory) > memoryBytes {
		a.Logger.Warn("the reserved zone and its staging memory exceed the machine's memory, so admitted ranks can run out of it",
			"reserved_memory", a.ReservedMemory, "staging_memory", a.StagingMemory, "memory", config.Size(memoryBytes))
	}
	if a.AdvertiseHost == "" {
		a.AdvertiseHost, err = findAdvertiseHost(a.ListenAddress, slices.Concat(a.Managers, agent.ReadManagerAddresses(a.DataDirectory, a.Logger)))
	}
	return err
}

// findAdvertiseHost returns the host of listenAddress, or else the address that routes to the first of
// managers that has a route.
func findAdvertiseHost(listenAddress string, managers []string) (string, error) {
	host, _, err := net.SplitHostPort(listenAddress)
	if err != nil {
		return "", fmt.Errorf("parse listen address: %w", err)
	}
	if host != "" && !net.ParseIP(host).IsUnspecified() {
		return host, nil
	}
	// Connecting a UDP socket selects a route and sends nothing.
	var conn net.Conn
	for _, manager := range managers {
		if conn, err = net.Dial("udp", manager); err == nil {
			break
		}
	}
	if err != nil {
		return "", fmt.Errorf("find this host's address (set --advertise-host instead): %w", err)
	}
	defer conn.Close()
	host, _, err = net.SplitHostPort(conn.LocalAddr().String())
	return host, err
}

func (a *Agent) obtainCredentials(ctx context.Context) (*pki.Credentials, error) {
	directory := GetCredentialsDirectory(a.DataDirectory)
	credentials, err := pki.LoadCredentials(directory)
	if err == nil {
		if identity := credentials.GetIdentity(); identity.Role != pki.RoleAgent || identity.Name != a.Name {
			return nil, fmt.Errorf("%s holds the credentials of %s %s, expected agent %s", directory, identity.Role, identity.Name, a.Name)
		}
	}
	if pki.IsExpired(err) {
		a.Logger.Warn("the certificate is not valid now; joining again, which needs `gang token --host "+a.Name+"`", "error", err)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return credentials, err
	}
	token := a.JoinToken
	if a.JoinTokenFile != "" {
		contents, err := os.ReadFile(a.JoinTokenFile)
		if err != nil {
			return nil, fmt.Errorf("read join token: %w", err)
		}
		token = string(contents)
	}
	if token == "" {
		return nil, fmt.Errorf("%s holds no valid credentials: create a token with `gang token`, and pass it with --join-token-file or --join-token", directory)
	}
	if credentials, err = a.joinCluster(ctx, a.Managers, agent.ReadManagerAddresses(a.DataDirectory, a.Logger), token); err != nil {
		return nil, err
	}
	return credentials, credentials.Save(directory)
}

func (a *Agent) requestRenewal(ctx context.Context, credentials *pki.Credentials, signingRequest []byte) (certificateDER []byte, err error) {
	conn, err := transport.DialLeader(a.Managers, credentials)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	conn.SetManagers(agent.ReadManagerAddresses(a.DataDirectory, a.Logger))
	issued, err := gangpb.NewMembershipClient(conn).RenewCertificate(ctx, &gangpb.RenewCertificateRequest{SigningRequest: signingRequest})
	return issued.GetCertificate(), err
}
