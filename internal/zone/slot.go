package zone

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
)

// maxTasksPerGroup stops a fork bomb, and is far above the threads of a rank or a batch job.
const maxTasksPerGroup = 4096

// Slot is the CPUs and memory of one VM in the reserved zone.
type Slot struct {
	zones       *Zones
	indexes     []int // into cpuLayout.reserved
	cpus        []int
	memoryBytes uint64
	group       processGroup
	releaseOnce sync.Once
}

// Reserve takes the quietest free CPUs and memoryBytes of memory, or returns ErrExhausted.
func (z *Zones) Reserve(cpuCount int, memoryBytes uint64) (*Slot, error) {
	slot, err := z.allocateSlot(cpuCount, memoryBytes, z.monitor.getNoiseByCPU())
	if err != nil {
		return nil, fmt.Errorf("reserve %d CPUs and %d bytes on host %s: %w", cpuCount, memoryBytes, z.config.Name, err)
	}
	if err := slot.createCgroup(); err != nil {
		slot.Release()
		return nil, fmt.Errorf("create the cgroup of a slot on host %s: %w", z.config.Name, err)
	}
	return slot, nil
}

func (z *Zones) allocateSlot(cpuCount int, memoryBytes uint64, noiseByCPU map[int]float64) (*Slot, error) {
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
	// Rounding keeps the order of CPUs that differ only by measurement error.
	getNoise := func(index int) float64 { return math.Round(5 * noiseByCPU[z.layout.reserved[index]]) }
	slices.SortStableFunc(free, func(a, b int) int { return cmp.Compare(getNoise(a), getNoise(b)) })

	slot := &Slot{zones: z, indexes: free[:cpuCount], memoryBytes: memoryBytes}
	for _, index := range slot.indexes {
		z.isTaken[index] = true
		slot.cpus = append(slot.cpus, z.layout.reserved[index])
	}
	if !z.layout.isDedicated {
		// The kernel balances ranks that share cores better than a fixed assignment does.
		slot.cpus = z.layout.reserved
	}
	slot.cpus = toSet(slot.cpus)
	z.usedBytes += memoryBytes
	z.groupCount++
	slot.group.cgroup = z.cgroups.reserved.getChild(slotPrefix + strconv.Itoa(z.groupCount))
	z.slots[slot] = struct{}{}
	return slot, nil
}

func (s *Slot) createCgroup() error {
	group, err := s.group.cgroup.create()
	if err != nil {
		return err
	}
	// ListIsolation reports a limit that this host cannot apply.
	_ = group.setCPUs(s.cpus)
	_ = group.limitMemory(s.memoryBytes)
	_ = group.protectMemory(s.memoryBytes)
	_ = group.limitTasks(maxTasksPerGroup)
	return nil
}

// Attach moves a process into the slot. Its later children inherit the slot.
func (s *Slot) Attach(pid int) error {
	if err := errors.Join(s.group.attach(pid, s.cpus), s.zones.agent.resetPriority(pid)); err != nil {
		return fmt.Errorf("attach process %d to the slot on CPUs %v: %w", pid, s.cpus, err)
	}
	return nil
}

// GetCPUs returns the CPUs on which the slot's processes run. If they are shared, that is all
// reserved CPUs of the host.
func (s *Slot) GetCPUs() []int { return slices.Clone(s.cpus) }

// IsDedicated reports whether no other rank runs on the slot's CPUs.
func (s *Slot) IsDedicated() bool { return s.zones.layout.isDedicated }

// WasOOMKilled reports whether the kernel has killed a process of the slot for lack of memory.
func (s *Slot) WasOOMKilled() bool { return s.group.countOOMKills() > 0 }

// Release frees the slot. The caller has reaped its VM. Further calls do nothing.
func (s *Slot) Release() {
	s.releaseOnce.Do(func() {
		z := s.zones
		s.ReclaimCPUs()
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
