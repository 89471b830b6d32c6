// Package zone divides a host between a reserved zone, for ranks, and a commodity zone, for batch
// work. It uses cgroups beneath the agent's own where it can, and otherwise CPU affinity,
// SCHED_IDLE, I/O priority and SIGSTOP. docs/zones.md lists the mechanisms.
//
// Invariants:
//   - The slots that are not released hold at most Config.ReservedCPUCount CPUs and
//     Config.ReservedMemoryBytes bytes, and no entry of the reserved CPU list belongs to two.
//   - Every cgroup is recorded in the state directory before it is created.
//
// Lock order: loadMonitor.mu or throttle.mu, then Zones.mu or agentThreads.mu.
package zone

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// ErrExhausted means that the reserved zone has too few free CPUs or too little free memory.
var ErrExhausted = errors.New("reserved zone exhausted")

// Config describes one host.
type Config struct {
	Name string
	// CPUs lists the host's CPUs. The first ReservedCPUCount entries are the reserved zone, and the
	// rest are the commodity zone. Entries repeat when cores are shared.
	CPUs                []int
	ReservedCPUCount    int
	ReservedMemoryBytes uint64
	// StagingMemoryBytes is what the agent holds of checkpoints. The commodity zone does not get it.
	StagingMemoryBytes uint64
	// SharedCPUs means that ranks, of this host or of another on the machine, share cores.
	SharedCPUs     bool
	StateDirectory string
	Logger         *slog.Logger
}

// Zones is the two zones of one host. It is safe for concurrent use.
type Zones struct {
	config    Config
	layout    cpuLayout
	cgroups   *cgroupTree
	isolation []*gangpb.Isolation
	throttle  throttle
	counters  hostCounters
	monitor   loadMonitor
	signals   signalMonitor
	agent     agentThreads

	mu          sync.Mutex
	isTaken     []bool // by index into layout.reserved
	usedBytes   uint64
	slots       map[*Slot]struct{}
	batchGroups map[*BatchGroup]struct{}
	groupCount  int // makes cgroup names unique
	// releasedBatchTime is the CPU time of the batch groups that no longer exist.
	releasedBatchTime time.Duration
}

// Open creates the zones, after removing what a killed predecessor left in the same state
// directory. A mechanism that the system lacks is not an error: ListIsolation reports it.
func Open(config Config) (*Zones, error) {
	return openZones(config, findHierarchies(), resctrlRoot)
}

func openZones(config Config, hierarchies []hierarchy, resctrlDirectory string) (*Zones, error) {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	layout, err := divideCPUs(config)
	if err == nil {
		err = os.MkdirAll(config.StateDirectory, 0o755)
	}
	if err != nil {
		return nil, fmt.Errorf("open zones of host %s: %w", config.Name, err)
	}
	if err := RemoveLeftovers(config.StateDirectory); err != nil {
		config.Logger.Warn("cannot remove the previous agent's cgroups", "error", err)
	}
	z := &Zones{
		config: config, layout: layout, isTaken: make([]bool, len(layout.reserved)),
		slots: map[*Slot]struct{}{}, batchGroups: map[*BatchGroup]struct{}{},
	}
	if z.cgroups, err = createCgroupTree(config, layout, hierarchies); err != nil {
		return nil, fmt.Errorf("open zones of host %s: %w", config.Name, err)
	}
	z.throttle.zones, z.monitor.zones = z, z
	z.isolation = z.probeIsolation(resctrlDirectory)
	z.counters.open()
	z.monitor.update()
	z.signals.previous = z.readHost()
	return z, nil
}

// Close kills the processes that remain in slots and batch groups, and removes the cgroups.
// Processes of other schedulers leave the commodity zone and keep running.
func (z *Zones) Close() {
	z.throttle.stop()
	z.counters.close()
	if err := RemoveLeftovers(z.config.StateDirectory); err != nil {
		z.config.Logger.Warn("cannot remove cgroups", "error", err)
	}
}

// GetHousekeepingCPUs returns the CPUs for the agent's own work: those outside the reserved zone,
// or all CPUs if there are none.
func (z *Zones) GetHousekeepingCPUs() []int { return slices.Clone(z.layout.commodity) }

// ListIsolation returns each mechanism and whether it is in force. Callers must not modify it.
func (z *Zones) ListIsolation() []*gangpb.Isolation { return z.isolation }
