// Package zone divides a host between a reserved zone, for ranks, and a commodity zone, for batch
// work. It uses cgroups beneath the agent's own where it can, and otherwise CPU affinity,
// SCHED_IDLE, I/O priority and SIGSTOP. docs/zones.md lists the mechanisms.
//
// Invariants:
//   - The slots that are not released hold at most Config.ReservedCPUCount CPUs and
//     Config.ReservedMemoryBytes bytes, and no entry of the reserved CPU list belongs to two.
//   - Every cgroup is recorded in the state directory before it is created.
//
// Lock order: Zones.extensionMu; Zones.pinMu or Zones.memoryMu; loadMonitor.mu, partition.mu or throttle.mu; agentThreads.mu; Zones.mu.
package zone

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const maintenanceInterval = 200 * time.Millisecond

// ErrExhausted means that the reserved zone has too few free CPUs or too little free memory.
var ErrExhausted = errors.New("reserved zone exhausted")

// Config describes one host.
type Config struct {
	Name string
	// CPUs lists the host's CPUs. The first cores that have ReservedCPUCount CPUs are the reserved zone, and the
	// rest are the commodity zone. Entries repeat when cores are shared.
	CPUs                []int
	ReservedCPUCount    int
	ReservedMemoryBytes uint64
	// StagingMemoryBytes is what the agent holds of checkpoints. The commodity zone does not get it.
	StagingMemoryBytes uint64
	// SharedCPUs means that ranks, of this host or of another on the machine, share cores.
	SharedCPUs bool
	// NeighborCgroups are those of other schedulers that a throttle may limit, by their paths as in /proc/PID/cgroup.
	NeighborCgroups []string
	StateDirectory  string
	Logger          *slog.Logger
}

// Zones is the two zones of one host. It is safe for concurrent use.
type Zones struct {
	config   Config
	topology topology
	// home is the layout at the start. layout is the current one, which re-pinning permutes.
	home      cpuLayout
	layout    atomic.Pointer[cpuLayout]
	cgroups   *cgroupTree
	partition partition
	// external is the processes of other schedulers.
	external *BatchGroup
	// neighborCgroups are those of Config.NeighborCgroups, and originals their limits from before a throttle.
	neighborCgroups []*BatchGroup
	originals       originalLimits
	// isExtended is set while batch jobs have all CPUs. It changes with extensionMu held, and pinMu held exclusively.
	isExtended  atomic.Bool
	extensionMu sync.Mutex
	isolation   []*gangpb.Isolation
	// The results of probeIsolation. The last two are empty without their mechanism.
	hasQuota       bool
	limitedDisks   []string
	cacheDirectory string

	// reservedWeight belongs to updateWeights.
	reservedWeight int

	counters hostCounters
	monitor  loadMonitor
	speed    speedMonitor
	agent    agentThreads

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// pinMu is held exclusively to change the layout, and shared to create, fill or remove a group.
	pinMu sync.RWMutex
	// memoryMu serializes balanceBatchMemory.
	memoryMu sync.Mutex

	mu          sync.Mutex
	isTaken     []bool // by index into layout.reserved
	usedBytes   uint64
	slots       map[*Slot]struct{}
	batchGroups map[*BatchGroup]struct{}
	groupCount  int // makes cgroup names unique
	// releasedBatchTime is the CPU time of the batch groups that no longer exist.
	releasedBatchTime time.Duration
	// leftTimes is when a rank last left each CPU for its noise.
	leftTimes map[int]time.Time
}

// Open creates the zones, after removing what a killed predecessor left in the same state
// directory. A mechanism that the system lacks is not an error: ListIsolation reports it.
func Open(config Config) (*Zones, error) {
	return openZones(config, findHierarchies(), readTopology(cpuDirectory, config.CPUs), resctrlRoot)
}

func openZones(config Config, hierarchies []hierarchy, machine topology, resctrlDirectory string) (*Zones, error) {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	layout, err := divideCPUs(config, machine)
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
		config: config, topology: machine, home: layout, isTaken: make([]bool, len(layout.reserved)),
		slots: map[*Slot]struct{}{}, batchGroups: map[*BatchGroup]struct{}{}, leftTimes: map[int]time.Time{},
	}
	z.layout.Store(&layout)
	z.originals.settings = map[string][]savedSetting{}
	if err := z.openNeighborCgroups(hierarchies); err != nil {
		return nil, fmt.Errorf("open zones of host %s: %w", config.Name, err)
	}
	if z.cgroups, err = createCgroupTree(config, layout, hierarchies); err != nil {
		return nil, fmt.Errorf("open zones of host %s: %w", config.Name, err)
	}
	z.agent.zones, z.monitor.zones = z, z
	z.external = z.buildBatchGroup(stragglerpb.UnregisteredWork, z.cgroups.external)
	z.isolation = z.probeIsolation(resctrlDirectory)
	z.counters.open()
	z.monitor.update()
	z.ctx, z.cancel = context.WithCancel(context.Background())
	z.startTask(maintenanceInterval, z.maintainLayout)
	// Moving gibibytes takes seconds, which must not delay the other task.
	z.startTask(maintenanceInterval, z.localizeMemory)
	z.startTask(maintenanceInterval, z.balanceBatchMemory)
	return z, nil
}

// startTask calls task once in each interval, until Close.
func (z *Zones) startTask(interval time.Duration, task func()) {
	z.tasks.Go(func() {
		for {
			select {
			case <-z.ctx.Done():
				return
			case <-cadence.After(interval):
				task()
			}
		}
	})
}

func (z *Zones) maintainLayout() {
	z.updateExtension()
	z.restoreLayout(z.mayReturn)
	z.updateWeights(time.Now(), z.monitor.hasCompetition)
	z.pinMu.RLock()
	defer z.pinMu.RUnlock()
	z.updatePartition()
}

// Close kills the processes that remain in slots and batch groups, and removes the cgroups.
// Processes of other schedulers leave the commodity zone and keep running.
func (z *Zones) Close() {
	z.cancel()
	z.tasks.Wait()
	for _, batch := range z.listNeighbors() {
		batch.close()
		batch.group.cpuCounter.close()
	}
	if err := z.partition.dissolve(); err != nil {
		z.config.Logger.Warn("cannot dissolve the partition of the reserved CPUs", "error", err)
	}
	z.counters.close()
	if err := RemoveLeftovers(z.config.StateDirectory); err != nil {
		z.config.Logger.Warn("cannot remove cgroups", "error", err)
	}
}

// GetHousekeepingCPUs returns the CPUs for the agent's own work: those outside the reserved zone,
// or all CPUs if there are none.
func (z *Zones) GetHousekeepingCPUs() []int { return slices.Clone(z.layout.Load().commodity) }

// ListCPUs returns Config.CPUs with those of the reserved zone first, as they were before any re-pinning.
func (z *Zones) ListCPUs() []int {
	if !z.home.isDedicated {
		return z.config.CPUs
	}
	return slices.Concat(z.home.reserved, subtractSet(z.config.CPUs, z.home.reserved))
}

// GetCommodityBytes returns the memory of the commodity zone.
func (z *Zones) GetCommodityBytes() uint64 { return z.cgroups.commodityBytes }

// ListIsolation returns each mechanism and whether it is in force. Callers must not modify it.
func (z *Zones) ListIsolation() []*gangpb.Isolation { return z.isolation }
