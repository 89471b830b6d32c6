package zone

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/proctree"
)

const (
	// agentNice gives the agent 9 times the CPU weight of a rank. Ranks that share a CPU with it poll
	// while they wait for it.
	agentNice = -10
	// minAgentProcessorCount keeps heartbeats from queueing behind checkpoint work in the Go scheduler.
	minAgentProcessorCount = 4
)

// agentThreads keeps the threads of this process off the CPUs of running ranks.
type agentThreads struct {
	mu sync.Mutex
	// housekeeping is nil unless the threads are confined.
	housekeeping []int
	// lent holds the slots whose CPUs the threads may use too.
	lent map[*Slot]struct{}
	// recentlyLent holds the CPUs of slots that were in lent since the last takeLentCPUs.
	recentlyLent []int
	// guestNice is the nice value that the process had before it raised its priority.
	guestNice int
}

// ConfineAgent raises the CPU priority of the calling process. If the host has CPUs of its own
// outside the reserved zone, it also confines the process to them and to those that slots lend.
// After an error, whatever succeeded stays in force.
func (z *Zones) ConfineAgent() error {
	a := &z.agent
	a.mu.Lock()
	defer a.mu.Unlock()
	priorityErr := a.raisePriorityLocked()
	if !z.layout.isDedicated || z.layout.zonesOverlap {
		return priorityErr
	}
	// An explicit value also stops the runtime from following the affinity mask.
	runtime.GOMAXPROCS(max(len(toSet(z.config.CPUs)), minAgentProcessorCount))
	a.housekeeping, a.lent = z.layout.commodity, map[*Slot]struct{}{}
	return errors.Join(priorityErr, a.applyAffinityLocked())
}

func (a *agentThreads) raisePriorityLocked() error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return fmt.Errorf("get the nice value: %w", err)
	}
	a.guestNice = int(attributes.Nice)
	nice := min(a.guestNice, agentNice)
	if err := forEachOwnThread(func(id int) error { return unix.Setpriority(unix.PRIO_PROCESS, id, nice) }); err != nil {
		return fmt.Errorf("set the nice value to %d: %w", nice, err)
	}
	// With autogrouping, sessions compete as groups, and each VM is a session.
	if session, err := unix.Getsid(0); err == nil && session == os.Getpid() {
		_ = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(nice)), 0) // The kernel may lack it.
	}
	return nil
}

// resetPriority gives a child of the agent the nice value that it would have had without ConfineAgent.
func (a *agentThreads) resetPriority(pid int) error {
	a.mu.Lock()
	nice := a.guestNice
	a.mu.Unlock()
	return forEachThread(pid, func(id int) error {
		attributes, err := unix.SchedGetAttr(id, 0)
		if err != nil || int(attributes.Nice) >= nice {
			return err
		}
		return unix.Setpriority(unix.PRIO_PROCESS, id, nice)
	})
}

func (a *agentThreads) setLent(slot *Slot, isLent bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, wasLent := a.lent[slot]; a.housekeeping == nil || wasLent == isLent {
		return nil
	}
	if isLent {
		a.lent[slot] = struct{}{}
	} else {
		delete(a.lent, slot)
		a.recentlyLent = toSet(append(a.recentlyLent, slot.cpus...))
	}
	return a.applyAffinityLocked()
}

func (a *agentThreads) listLentCPUsLocked() []int {
	var cpus []int
	for slot := range a.lent {
		cpus = append(cpus, slot.cpus...)
	}
	return cpus
}

// takeLentCPUs returns the reserved CPUs that the agent could use since the previous call.
func (a *agentThreads) takeLentCPUs() []int {
	a.mu.Lock()
	defer a.mu.Unlock()
	cpus := append(a.listLentCPUsLocked(), a.recentlyLent...)
	a.recentlyLent = nil
	return cpus
}

func (a *agentThreads) applyAffinityLocked() error {
	cpus := slices.Concat(a.housekeeping, a.listLentCPUsLocked())
	set := newCPUSet(cpus)
	if err := forEachOwnThread(func(id int) error { return unix.SchedSetaffinity(id, set) }); err != nil {
		return fmt.Errorf("set the agent's affinity to CPUs %v: %w", cpus, err)
	}
	return nil
}

// forEachOwnThread also covers threads that start meanwhile, which may inherit the old setting.
func forEachOwnThread(apply func(threadID int) error) error {
	visited := map[int]bool{}
	for previousCount := -1; previousCount < len(visited); {
		previousCount = len(visited)
		for _, id := range proctree.ListThreads(os.Getpid()) {
			if visited[id] {
				continue
			}
			visited[id] = true
			if err := apply(id); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// LendCPUs lets the agent use the slot's CPUs, because its VM is frozen or has not started.
func (s *Slot) LendCPUs() { s.setLent(true) }

// ReclaimCPUs ends LendCPUs. It returns once no thread of the agent is on the slot's CPUs.
func (s *Slot) ReclaimCPUs() { s.setLent(false) }

func (s *Slot) setLent(isLent bool) {
	if err := s.zones.agent.setLent(s, isLent); err != nil {
		s.zones.config.Logger.Warn("cannot move the agent's threads", "error", err)
	}
}
