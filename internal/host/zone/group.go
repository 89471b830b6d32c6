package zone

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// clockTick is the unit of times in /proc. USER_HZ is 100 on every architecture that gang runs on.
const clockTick = 10 * time.Millisecond

// processGroup is the processes of a slot or a batch job. Its cgroup tracks them if it can, and
// otherwise they are the descendants of the attached processes.
type processGroup struct {
	cgroup     cgroup
	cpuCounter counterFile

	mu       sync.Mutex
	roots    []rootProcess
	cpuTime  time.Duration // the largest value seen, which outlasts the processes and the cgroup
	oomKills int64         // likewise
	// hasReachedLimit is set if the kills may be due to the group's own memory limit.
	hasReachedLimit bool
	// limited has the memory limit of a slot. It is cgroup, or its parent.
	limited   cgroup
	oomEvents *oomEvents // nil unless the group is a slot in cgroup v1
}

// rootProcess includes the start time, because a PID can be reused.
type rootProcess struct {
	pid        int
	startTicks int64
}

func (g *processGroup) attach(pid int, cpus []int) error {
	if pid <= 0 {
		return fmt.Errorf("PID is %d, expected a positive number", pid)
	}
	if err := g.cgroup.attach(pid); err != nil {
		return err
	}
	stat, _ := proctree.ReadStat(pid) // The process may have exited.
	g.mu.Lock()
	g.roots = append(g.roots, rootProcess{pid, stat.StartTicks})
	g.mu.Unlock()
	// Joining a cpuset keeps the process's narrower affinity, so this comes second.
	return setAffinity(pid, cpus)
}

// setAffinity also covers threads that start meanwhile, which may inherit the old setting.
func (g *processGroup) setAffinity(cpus []int) error {
	set := newCPUSet(cpus)
	listThreads := func() (ids []int) {
		for _, pid := range g.listProcesses() {
			ids = append(ids, proctree.ListThreads(pid)...)
		}
		return ids
	}
	if err := forEachListedThread(listThreads, func(id int) error { return unix.SchedSetaffinity(id, set) }); err != nil {
		return fmt.Errorf("set affinity to CPUs %v: %w", cpus, err)
	}
	return nil
}

func (g *processGroup) listProcesses() []int {
	if g.cgroup.has(controllerAccounting) {
		return g.cgroup.listProcesses()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	var pids []int
	for _, root := range g.roots {
		if stat, _ := proctree.ReadStat(root.pid); stat.StartTicks == root.startTicks {
			pids = append(pids, proctree.ListTree(root.pid)...)
		}
	}
	return toSet(pids)
}

// getCPUTime never decreases.
func (g *processGroup) getCPUTime() time.Duration {
	total := g.cgroup.getCPUTime(&g.cpuCounter)
	if !g.cgroup.has(controllerAccounting) {
		for _, pid := range g.listProcesses() {
			stat, _ := proctree.ReadStat(pid)
			total += time.Duration(stat.CPUTicks) * clockTick
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.cpuTime = max(g.cpuTime, total)
	return g.cpuTime
}

func (g *processGroup) countOOMKills() int64 {
	count := g.cgroup.countOOMKills()
	g.mu.Lock()
	defer g.mu.Unlock()
	hasReachedLimit := count > 0 && (g.cgroup.hasReachedMemoryLimit() || g.limited.hasReachedMemoryLimit())
	if hasReachedLimit && g.oomEvents != nil {
		hasReachedLimit = g.oomEvents.hasOwnEvent()
	}
	g.oomKills, g.hasReachedLimit = max(g.oomKills, count), g.hasReachedLimit || hasReachedLimit
	return g.oomKills
}

func (g *processGroup) wasKilledBelowLimit() bool {
	count := g.countOOMKills()
	g.mu.Lock()
	defer g.mu.Unlock()
	return count > 0 && !g.hasReachedLimit
}

// recordOOMKill counts a kill by the agent.
func (g *processGroup) recordOOMKill() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.oomKills, g.hasReachedLimit = g.oomKills+1, true
}

// remove keeps the final counters, kills the processes that remain in the cgroup and removes it.
func (g *processGroup) remove() (err error) {
	g.getCPUTime()
	g.cpuCounter.close()
	g.countOOMKills()
	if g.oomEvents != nil {
		g.mu.Lock()
		g.oomEvents.close()
		g.mu.Unlock()
	}
	for _, h := range g.cgroup {
		if isOwnedGroup(h.directory) {
			err = errors.Join(err, removeCgroup(h.directory))
		}
	}
	return err
}

// parseNumbers returns the space-separated fields of text, with 0 for each that is not a number.
func parseNumbers(text string) []int64 {
	fields := strings.Fields(text)
	numbers := make([]int64, len(fields))
	for index, field := range fields {
		numbers[index], _ = strconv.ParseInt(field, 10, 64)
	}
	return numbers
}
