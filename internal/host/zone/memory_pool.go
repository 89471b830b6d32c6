package zone

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
)

// MemoryPool is one memory limit for several slots, such as those of a job script's node. It is their parent cgroup
// in the hierarchy that has the memory controller.
type MemoryPool struct {
	zones  *Zones
	cgroup cgroup
	// weight belongs to updateWeights.
	weight int
}

// NewMemoryPool returns a pool whose slots may use limitBytes together. That must be the sum of their reservations.
// The caller releases it after them.
func (z *Zones) NewMemoryPool(limitBytes uint64) (*MemoryPool, error) {
	z.mu.Lock()
	z.groupCount++
	name := poolPrefix + strconv.Itoa(z.groupCount)
	z.mu.Unlock()
	group, err := z.cgroups.reserved.selectControllers(controllerMemory).getChild(name).create()
	pool := &MemoryPool{zones: z, cgroup: group}
	if err != nil {
		return nil, fmt.Errorf("create the cgroup of a memory pool on host %s: %w", z.config.Name, errors.Join(err, pool.Release()))
	}
	// ListIsolation reports a controller or a limit that this host lacks.
	_ = group.delegateControllers()
	_ = group.limitMemory(limitBytes)
	_ = group.protectMemory(limitBytes)
	return pool, nil
}

// Reserve is Zones.Reserve for a slot whose memory limit is the pool's.
func (p *MemoryPool) Reserve(cpuCount int, memoryBytes uint64) (*Slot, error) {
	return p.zones.reserveSlot(cpuCount, memoryBytes, p)
}

// Release removes the pool's cgroup.
func (p *MemoryPool) Release() (err error) {
	for _, h := range p.cgroup {
		err = errors.Join(err, removeCgroup(h.directory))
	}
	return err
}

// getSlotParent returns the parent of a slot in the pool, which may be nil.
func (z *Zones) getSlotParent(pool *MemoryPool) cgroup {
	parent := slices.Clone(z.cgroups.reserved)
	for index, h := range parent {
		if pool != nil && slices.Contains(h.controllers, controllerMemory) {
			parent[index] = pool.cgroup[0]
		}
	}
	return parent
}
