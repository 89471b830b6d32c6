package zone

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

const (
	// agentNice gives the agent 9 times the CPU weight of a rank. Ranks that share a CPU with it poll
	// while they wait for it.
	agentNice = -10
	// minAgentProcessorCount keeps heartbeats from queueing behind checkpoint work in the Go scheduler.
	minAgentProcessorCount = 4
	// A thread that noise has preempted keeps its Go processor. With starvedProcessorFactor times as many, others
	// use the time that noise leaves on the remaining CPUs (journal/cheaper-moves.md).
	starvedProcessorFactor = 3
)

// agentThreads keeps the threads of this process off the CPUs of running ranks, except for service threads.
type agentThreads struct {
	zones *Zones
	// serviceTime is the sum of Slot.AddServiceTime, in nanoseconds.
	serviceTime atomic.Int64

	mu         sync.Mutex
	isConfined bool
	// starvationCount counts the calls of BeginStarvation that have not ended.
	starvationCount int
	// recentlyLent holds the CPUs of slots that have ended their lending since the last takeLentCPUs.
	recentlyLent []int
	// guestNice is the nice value that the process had before it raised its priority.
	guestNice int
}

// ConfineAgent raises the CPU priority of the calling process. If the host has CPUs of its own
// outside the reserved zone, it also confines the process to those of batch jobs and to those that slots lend.
// It starts the probes of the host's speed. After an error, whatever succeeded stays in force.
func (z *Zones) ConfineAgent() error {
	a := &z.agent
	a.mu.Lock()
	defer a.mu.Unlock()
	priorityErr := a.raisePriorityLocked()
	z.startTask(speedProbeInterval, z.speed.probe)
	if z.home.checkExclusive() != nil {
		return priorityErr
	}
	// An explicit value also stops the runtime from following the affinity mask.
	a.applyProcessorCountLocked()
	a.isConfined = true
	return errors.Join(priorityErr, a.applyAffinityLocked())
}

func (a *agentThreads) applyProcessorCountLocked() {
	count := max(len(toSet(a.zones.config.CPUs)), minAgentProcessorCount)
	if a.starvationCount > 0 {
		count *= starvedProcessorFactor
	}
	runtime.GOMAXPROCS(count)
}

// BeginStarvation prepares a confined agent for bulk work on CPUs that noise mostly takes, until the call of end.
func (z *Zones) BeginStarvation() (end func()) {
	a := &z.agent
	addCount := func(change int) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.starvationCount += change; a.isConfined {
			a.applyProcessorCountLocked()
		}
	}
	addCount(+1)
	return func() { addCount(-1) }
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

// recordReclaim makes the next takeLentCPUs include cpus.
func (a *agentThreads) recordReclaim(cpus []int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.recentlyLent = toSet(append(a.recentlyLent, cpus...))
}

func (a *agentThreads) listLentCPUsLocked() (cpus []int) {
	for _, slot := range a.zones.listSlots() {
		if slot.isLent.Load() {
			cpus = append(cpus, slot.GetCPUs()...)
		}
	}
	return cpus
}

// takeLentCPUs returns the reserved CPUs that the agent could use since the previous call.
func (a *agentThreads) takeLentCPUs() []int {
	a.mu.Lock()
	defer a.mu.Unlock()
	cpus := append(a.listLentCPUsLocked(), a.recentlyLent...)
	a.recentlyLent = nil
	if !a.isConfined {
		return nil
	}
	return cpus
}

func (a *agentThreads) applyAffinity() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.isConfined {
		return nil
	}
	return a.applyAffinityLocked()
}

func (a *agentThreads) applyAffinityLocked() error {
	cpus := slices.Concat(a.zones.listBatchCPUs(), a.listLentCPUsLocked())
	set := newCPUSet(cpus)
	if err := forEachOwnThread(func(id int) error { return unix.SchedSetaffinity(id, set) }); err != nil {
		return fmt.Errorf("set the agent's affinity to CPUs %v: %w", cpus, err)
	}
	return nil
}

// followExtension gives the agent the CPUs of batch jobs, because it does most of the work of a short one. No slot has a process,
// and a descendant that started during the extension, such as the writer of an output, must not keep the reserved CPUs.
func (a *agentThreads) followExtension() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.isConfined {
		return nil
	}
	if err := a.applyAffinityLocked(); err != nil || a.zones.isExtended.Load() {
		return err
	}
	listThreads := func() (ids []int) {
		for _, pid := range proctree.ListTree(os.Getpid())[1:] {
			ids = append(ids, proctree.ListThreads(pid)...)
		}
		return ids
	}
	set := newCPUSet(a.zones.GetHousekeepingCPUs())
	return forEachListedThread(listThreads, func(id int) error { return unix.SchedSetaffinity(id, set) })
}

func forEachOwnThread(apply func(threadID int) error) error {
	return forEachListedThread(func() []int { return proctree.ListThreads(os.Getpid()) }, apply)
}

// forEachListedThread also covers threads that start meanwhile, which may inherit the old setting.
func forEachListedThread(list func() []int, apply func(threadID int) error) error {
	// A program that forks all the time always has new threads, whose parents have the new setting by then.
	const maxPassCount = 8
	visited := map[int]bool{}
	for pass, previousCount := 0, -1; pass < maxPassCount && previousCount < len(visited); pass++ {
		previousCount = len(visited)
		for _, id := range list() {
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
	if s.isLent.Swap(isLent) == isLent {
		return
	}
	z := s.zones
	var err error
	if isLent {
		err = z.partition.dissolve() // The maintenance task creates it again.
	} else {
		z.agent.recordReclaim(s.GetCPUs())
	}
	if err = errors.Join(err, z.agent.applyAffinity()); err != nil {
		z.config.Logger.Warn("cannot move the agent's threads", "error", err)
	}
}
