// Package localcluster starts and stops a cluster on one machine, with one process per node.
//
// The data directory holds cluster.json (the Layout), client.yaml, the authority, and one
// directory per node with its credentials, lock and log. A node runs if and only if a process
// holds the lock of its directory, so there is no process ID file to become stale.
package localcluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/destination"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/host/machine"
)

const (
	layoutFileName = "cluster.json"
	layoutVersion  = 1

	defaultHostCount = 4
	maxHostCount     = 2000
	maxHostCPUCount  = 1024
	// With fewer CPUs per host than minExclusiveCPUCount, hosts share CPUs by default, and each
	// counts sharedCPUCount of them, sharedReservedCPUCount reserved.
	minExclusiveCPUCount   = 4
	sharedCPUCount         = 6
	sharedReservedCPUCount = 4
	// minMemoryPerCPU holds two ranks of the default size, so that CPUs are the limit even on a small machine.
	minMemoryPerCPU = 1 << 30

	// Ports lie below Linux's ephemeral range, so no outgoing connection takes one while its node is down.
	minPort, maxPort   = 10000, 32768
	portsPerNode       = 2
	maxAddressAttempts = 16
)

// Options are the flags of `gang up`. A zero value selects the stored setting, or the default.
type Options struct {
	HostCount           config.Count    `json:"hosts"`
	ManagerCount        config.Count    `json:"managers"`
	HostCPUCount        config.Count    `json:"host_cpus"`
	ReservedCPUCount    config.Count    `json:"reserved_cpus"`
	ReservedMemory      config.Size     `json:"reserved_memory"`
	StagingMemory       config.Size     `json:"staging_memory"`
	StorageBandwidth    config.Size     `json:"storage_bandwidth"`
	Labels              []string        `json:"labels,omitzero"`
	RackCount           config.Count    `json:"racks,omitzero"`
	NeighborCgroups     []string        `json:"neighbor_cgroups,omitzero"`
	HealthCheck         string          `json:"health_check,omitzero"`
	HealthCheckInterval config.Duration `json:"health_check_interval,omitzero"`
	FailureTimeout      config.Duration `json:"failure_timeout,omitzero"`
	EvictionTimeout     config.Duration `json:"eviction_timeout,omitzero"`
	SharedPaths         []string        `json:"shared_paths,omitempty"`
	OutboundNetworks    []string        `json:"outbound_networks,omitempty"`
}

func (o Options) merge(stored Options) Options {
	if o.SharedPaths == nil {
		o.SharedPaths = stored.SharedPaths
	}
	if o.NeighborCgroups == nil {
		o.NeighborCgroups = stored.NeighborCgroups
	}
	if o.Labels == nil {
		o.Labels = stored.Labels
	}
	if o.OutboundNetworks == nil {
		o.OutboundNetworks = stored.OutboundNetworks
	}
	return Options{
		OutboundNetworks:    o.OutboundNetworks,
		SharedPaths:         o.SharedPaths,
		HostCount:           cmp.Or(o.HostCount, stored.HostCount, defaultHostCount),
		ManagerCount:        cmp.Or(o.ManagerCount, stored.ManagerCount, 1),
		HostCPUCount:        cmp.Or(o.HostCPUCount, stored.HostCPUCount),
		ReservedCPUCount:    cmp.Or(o.ReservedCPUCount, stored.ReservedCPUCount),
		ReservedMemory:      cmp.Or(o.ReservedMemory, stored.ReservedMemory),
		StagingMemory:       cmp.Or(o.StagingMemory, stored.StagingMemory),
		StorageBandwidth:    cmp.Or(o.StorageBandwidth, stored.StorageBandwidth),
		Labels:              o.Labels,
		RackCount:           cmp.Or(o.RackCount, stored.RackCount),
		NeighborCgroups:     o.NeighborCgroups,
		HealthCheck:         cmp.Or(o.HealthCheck, stored.HealthCheck),
		HealthCheckInterval: cmp.Or(o.HealthCheckInterval, stored.HealthCheckInterval),
		FailureTimeout:      cmp.Or(o.FailureTimeout, stored.FailureTimeout),
		EvictionTimeout:     cmp.Or(o.EvictionTimeout, stored.EvictionTimeout),
	}
}

// Validate checks the options that are set.
func (o Options) Validate() error {
	switch {
	case o.ManagerCount > 5 || o.ManagerCount > 0 && o.ManagerCount%2 == 0:
		return fmt.Errorf("--managers is %d, expected 1, 3 or 5", o.ManagerCount)
	case o.HostCount > maxHostCount:
		return fmt.Errorf("--hosts is %d, expected at most %d", o.HostCount, maxHostCount)
	case max(o.HostCPUCount, o.ReservedCPUCount) > maxHostCPUCount:
		return fmt.Errorf("--host-cpus is %d and --reserved-cpus is %d, expected at most %d", o.HostCPUCount, o.ReservedCPUCount, maxHostCPUCount)
	case o.HostCPUCount > 0 && o.ReservedCPUCount > o.HostCPUCount:
		return fmt.Errorf("--reserved-cpus is %d, which exceeds --host-cpus %d", o.ReservedCPUCount, o.HostCPUCount)
	}
	for _, entry := range o.Labels {
		if _, _, err := parseLabelEntry(entry); err != nil {
			return fmt.Errorf("--labels: %w", err)
		}
	}
	if _, err := destination.Parse(o.OutboundNetworks); err != nil {
		return fmt.Errorf("--outbound-networks: %w", err)
	}
	if err := pathname.CheckSharedPaths(o.SharedPaths); err != nil {
		return err
	}
	if err := liveness.ValidateTimeout(cmp.Or(time.Duration(o.FailureTimeout), liveness.DefaultTimeout)); err != nil {
		return err
	}
	return liveness.ValidateEvictionTimeout(cmp.Or(time.Duration(o.EvictionTimeout), liveness.DefaultEvictionTimeout))
}

// Layout is the stored description of a local cluster.
type Layout struct {
	Version int     `json:"version"`
	Options Options `json:"options"`
	// Address is a loopback address of this cluster alone, and FirstPort starts its range of ports.
	Address   netip.Addr `json:"address"`
	FirstPort int        `json:"first_port"`
	// UsesNamespace is set if the nodes run in a user and network namespace.
	UsesNamespace bool      `json:"uses_namespace"`
	Resources     Resources `json:"resources"`
}

// Resources is the division of the machine among the hosts.
type Resources struct {
	MachineCPUs      []int       `json:"machine_cpus"`
	HostCPUCount     int         `json:"host_cpus"`
	ReservedCPUCount int         `json:"reserved_cpus"`
	ReservedMemory   config.Size `json:"reserved_memory"`
	SharesCPUs       bool        `json:"shares_cpus"`
}

func divideResources(options Options, machineCPUs []int, memoryBytes uint64) Resources {
	hostCount := int(options.HostCount)
	r := Resources{MachineCPUs: machineCPUs, HostCPUCount: int(options.HostCPUCount), ReservedCPUCount: int(options.ReservedCPUCount)}
	switch exclusiveCount := len(machineCPUs) / hostCount; {
	case r.HostCPUCount > 0:
	case r.ReservedCPUCount > 0:
		r.HostCPUCount = max(r.ReservedCPUCount+1, exclusiveCount)
	case exclusiveCount >= minExclusiveCPUCount:
		r.HostCPUCount = exclusiveCount
	default:
		r.HostCPUCount, r.ReservedCPUCount = sharedCPUCount, sharedReservedCPUCount
	}
	r.ReservedCPUCount = cmp.Or(r.ReservedCPUCount, machine.GetDefaultReservedCPUCount(r.HostCPUCount))
	r.SharesCPUs = hostCount*r.HostCPUCount > len(machineCPUs)
	defaultMemory := max(machine.GetDefaultReservedMemory(memoryBytes/uint64(hostCount)), uint64(r.ReservedCPUCount)*minMemoryPerCPU)
	r.ReservedMemory = cmp.Or(options.ReservedMemory, config.Size(defaultMemory))
	return r
}

// listHostCPUs returns the CPUs of a host. Shared lists overlap so that the reserved CPUs of all
// hosts together cover the machine evenly.
func (r Resources) listHostCPUs(hostIndex int) config.CPUList {
	stride := r.HostCPUCount
	if r.SharesCPUs {
		stride = r.ReservedCPUCount
	}
	cpus := make(config.CPUList, r.HostCPUCount)
	for index := range cpus {
		cpus[index] = r.MachineCPUs[(hostIndex*stride+index)%len(r.MachineCPUs)]
	}
	return cpus
}

// pickAddress chooses the cluster's address and ports. Probing alone cannot keep clusters that
// start at once, or a stopped cluster and a new one, off each other's ports; a random one of 16
// million loopback addresses does.
func (l *Layout) pickAddress() (err error) {
	portCount := portsPerNode * int(l.Options.ManagerCount+l.Options.HostCount)
	for range maxAddressAttempts {
		l.Address = netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), byte(1 + rand.IntN(254))})
		l.FirstPort = minPort + rand.IntN(maxPort-minPort-portsPerNode*(maxHostCount+5))
		if err = l.probePorts(portCount); err == nil {
			return nil
		}
	}
	return fmt.Errorf("find %d free loopback ports: %w", portCount, err)
}

func (l *Layout) probePorts(portCount int) error {
	for offset := range portCount {
		listener, err := net.Listen("tcp", l.getAddress(offset))
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

func (l *Layout) getAddress(portOffset int) string {
	return netip.AddrPortFrom(l.Address, uint16(l.FirstPort+portOffset)).String()
}

func readLayout(directory string) (*Layout, error) {
	path := filepath.Join(directory, layoutFileName)
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	layout := &Layout{}
	if err := json.Unmarshal(contents, layout); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if layout.Version != layoutVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, layout.Version, layoutVersion)
	}
	return layout, nil
}

func (l *Layout) write(directory string) error {
	contents, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, layoutFileName), append(contents, '\n'))
}
