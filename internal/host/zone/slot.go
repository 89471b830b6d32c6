package zone

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// maxTasksPerGroup stops a fork bomb, and is far above the threads of a rank or a batch job.
const maxTasksPerGroup = 4096

// Slot is the CPUs and memory of one VM in the reserved zone.
type Slot struct {
	zones       *Zones
	indexes     []int // into cpuLayout.reserved
	memoryBytes uint64
	// pool is nil if memoryBytes is also the slot's limit.
	pool        *MemoryPool
	group       processGroup
	isLent      atomic.Bool
	isNoisy     atomic.Bool
	serviceTime atomic.Int64 // in nanoseconds
	releaseOnce sync.Once
	// memoryNodes is where localizeMemory has last moved the slot's memory.
	memoryNodes string
	// foreignTime belongs to loadMonitor.mu.
	foreignTime time.Duration
	// These belong to updateWeights.
	weightControl weightControl
	weight        int
}

// Reserve takes the quietest free CPUs and memoryBytes of memory, or returns ErrExhausted.
func (z *Zones) Reserve(cpuCount int, memoryBytes uint64) (*Slot, error) {
	return z.reserveSlot(cpuCount, memoryBytes, nil)
}

func (z *Zones) reserveSlot(cpuCount int, memoryBytes uint64, pool *MemoryPool) (*Slot, error) {
	z.pinMu.RLock()
	slot, err := z.allocateSlot(cpuCount, memoryBytes, pool, z.monitor.getNoiseByCPU())
	if err != nil {
		z.pinMu.RUnlock()
		return nil, fmt.Errorf("reserve %d CPUs and %d bytes on host %s: %w", cpuCount, memoryBytes, z.config.Name, err)
	}
	err = slot.createCgroup()
	z.pinMu.RUnlock()
	z.updateExtension()
	if err != nil {
		slot.Release()
		return nil, fmt.Errorf("create the cgroup of a slot on host %s: %w", z.config.Name, err)
	}
	return slot, nil
}

func (z *Zones) allocateSlot(cpuCount int, memoryBytes uint64, pool *MemoryPool, noiseByCPU map[int]float64) (*Slot, error) {
	if cpuCount < 1 || memoryBytes == 0 {
		return nil, errors.New("both must be positive")
	}
	z.mu.Lock()
	defer z.mu.Unlock()
	var free []int
	for index, isTaken := range z.isTaken {
		if !isTaken {
			free = append(free, index)
		}
	}
	if freeBytes := z.config.ReservedMemoryBytes - z.usedBytes; cpuCount > len(free) || memoryBytes > freeBytes {
		return nil, fmt.Errorf("%d CPUs and %d bytes are free: %w", len(free), freeBytes, ErrExhausted)
	}
	layout := z.layout.Load()
	slot := &Slot{zones: z, memoryBytes: memoryBytes, pool: pool}
	state := coreState{layout: *layout, topology: z.topology, noiseByCPU: noiseByCPU, taken: z.listTakenCPUsLocked(layout)}
	slot.indexes = state.selectIndexes(free, cpuCount)
	for _, index := range slot.indexes {
		z.isTaken[index] = true
	}
	z.usedBytes += memoryBytes
	z.groupCount++
	slot.group.cgroup = z.getSlotParent(pool).getChild(slotPrefix + strconv.Itoa(z.groupCount))
	z.slots[slot] = struct{}{}
	return slot, nil
}

// selectIndexes returns count of the free indexes into the reserved CPUs. It prefers, in this order, one
// NUMA node, quiet CPUs, cores that no other slot uses, and the node with the fewest CPUs in use.
func (s coreState) selectIndexes(free []int, count int) (selected []int) {
	freeCounts, takenCounts := map[int]int{}, map[int]int{}
	for _, index := range free {
		freeCounts[s.topology.nodes[s.layout.reserved[index]]]++
	}
	for _, cpu := range s.taken {
		takenCounts[s.topology.nodes[cpu]]++
	}
	var cpus []int
	getCost := func(index int) []int {
		cpu := s.layout.reserved[index]
		node := s.topology.nodes[cpu]
		spansNodes := freeCounts[node] < count
		if len(cpus) > 0 {
			spansNodes = node != s.topology.nodes[cpus[0]]
		}
		// Rounding keeps the order of CPUs that differ only by measurement error.
		noise := int(math.Round(5 * s.getNoise(cpu)))
		return []int{toCost(spansNodes), noise, toCost(s.topology.sharesCore(cpu, s.taken)), takenCounts[node]}
	}
	for range count {
		index := slices.MinFunc(subtractSet(free, selected), func(a, b int) int { return slices.Compare(getCost(a), getCost(b)) })
		selected, cpus = append(selected, index), append(cpus, s.layout.reserved[index])
	}
	return selected
}

func (z *Zones) listTakenCPUsLocked(layout *cpuLayout) (cpus []int) {
	for index, isTaken := range z.isTaken {
		if isTaken {
			cpus = append(cpus, layout.reserved[index])
		}
	}
	return cpus
}

func (z *Zones) listSlots() []*Slot {
	z.mu.Lock()
	defer z.mu.Unlock()
	return slices.Collect(maps.Keys(z.slots))
}

func (s *Slot) createCgroup() error {
	group, err := s.group.cgroup.create()
	if err != nil {
		return err
	}
	// ListIsolation reports a limit that this host cannot apply.
	_ = group.setCPUs(s.GetCPUs())
	limited := group
	if s.pool == nil {
		_ = group.limitMemory(s.memoryBytes)
	} else {
		limited = s.pool.cgroup
		group.disableSwap()
	}
	_ = group.protectMemory(s.memoryBytes)
	_ = group.limitTasks(maxTasksPerGroup)
	s.group.mu.Lock()
	defer s.group.mu.Unlock()
	s.group.oomEvents, s.group.limited = watchOOMEvents(limited), limited
	return nil
}

// Attach moves a process into the slot. Its later children inherit the slot.
func (s *Slot) Attach(pid int) error {
	s.zones.pinMu.RLock()
	defer s.zones.pinMu.RUnlock()
	if err := errors.Join(s.group.attach(pid, s.GetCPUs()), s.zones.agent.resetPriority(pid)); err != nil {
		return fmt.Errorf("attach process %d to the slot on CPUs %v: %w", pid, s.GetCPUs(), err)
	}
	return nil
}

// GetCPUs returns the CPUs on which the slot's processes run. If they are shared, that is all
// reserved CPUs of the host.
func (s *Slot) GetCPUs() []int { return s.zones.layout.Load().listSlotCPUs(s.indexes) }

// ListProcesses returns the PIDs of the slot's processes.
func (s *Slot) ListProcesses() []int { return s.group.listProcesses() }

// IsDedicated reports whether no other rank runs on the slot's CPUs.
func (s *Slot) IsDedicated() bool { return s.zones.home.isDedicated }

// WasOOMKilled reports whether the kernel has killed a process of the slot for lack of memory.
func (s *Slot) WasOOMKilled() bool { return s.group.countOOMKills() > 0 }

// WasKilledBelowLimit reports whether the memory that was lacking was the host's, and not the slot's.
func (s *Slot) WasKilledBelowLimit() bool { return s.group.wasKilledBelowLimit() }

// Release frees the slot. The caller has reaped its VM. Further calls do nothing.
func (s *Slot) Release() {
	s.releaseOnce.Do(func() {
		z := s.zones
		s.ReclaimCPUs()
		z.pinMu.RLock()
		defer z.pinMu.RUnlock()
		if err := s.group.remove(); err != nil {
			z.config.Logger.Warn("cannot remove the cgroup of a slot", "error", err)
		}
		z.mu.Lock()
		defer z.mu.Unlock()
		for _, index := range s.indexes {
			z.isTaken[index] = false
		}
		z.usedBytes -= s.memoryBytes
		delete(z.slots, s)
	})
}
