package zone

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// maxCPUCount is the size of unix.CPUSet.
const maxCPUCount = 1024

// cpuLayout is the division of a host's CPUs.
type cpuLayout struct {
	// reserved has one entry for each CPU that a slot can take. Entries repeat when shared.
	reserved []int
	// commodity is a sorted set, and never empty.
	commodity []int
	// isDedicated: no two ranks share a CPU.
	isDedicated bool
	// zonesOverlap: the host has no CPU to spare, so commodity is the reserved CPUs.
	zonesOverlap bool
}

// divideCPUs reserves whole cores. If the count leaves a sibling over, neither zone gets it, unless the
// commodity zone would have no other CPU.
func divideCPUs(config Config, machine topology) (cpuLayout, error) {
	count := config.ReservedCPUCount
	if len(config.CPUs) == 0 || slices.Min(config.CPUs) < 0 || slices.Max(config.CPUs) >= maxCPUCount {
		return cpuLayout{}, fmt.Errorf("CPUs are %v, expected at least one, each from 0 to %d", config.CPUs, maxCPUCount-1)
	}
	if count < 0 || count > len(config.CPUs) && !config.SharedCPUs {
		return cpuLayout{}, fmt.Errorf("reserved CPU count is %d, expected 0 to %d", count, len(config.CPUs))
	}
	cpus := config.CPUs
	if !config.SharedCPUs && len(toSet(cpus)) == len(cpus) {
		cpus = machine.groupByCore(cpus)
	}
	var layout cpuLayout
	for index := range count {
		layout.reserved = append(layout.reserved, cpus[index%len(cpus)])
	}
	layout.isDedicated = !config.SharedCPUs && len(toSet(layout.reserved)) == count
	layout.commodity = subtractSet(toSet(cpus), machine.groupByCore(layout.reserved))
	if len(layout.commodity) == 0 {
		layout.commodity = subtractSet(toSet(cpus), layout.reserved)
	}
	if len(layout.commodity) == 0 {
		layout.commodity, layout.zonesOverlap = toSet(config.CPUs), true
	}
	return layout, nil
}

// listSlotCPUs returns the CPUs of a slot that has those indexes into reserved.
func (l cpuLayout) listSlotCPUs(indexes []int) (cpus []int) {
	if !l.isDedicated {
		// The kernel balances ranks that share cores better than a fixed assignment does.
		return toSet(l.reserved)
	}
	for _, index := range indexes {
		cpus = append(cpus, l.reserved[index])
	}
	return toSet(cpus)
}

// subtractSet returns the elements of cpus that are not in removed.
func subtractSet(cpus, removed []int) []int {
	return slices.DeleteFunc(slices.Clone(cpus), func(cpu int) bool { return slices.Contains(removed, cpu) })
}

// toSet returns the distinct elements of cpus in ascending order.
func toSet(cpus []int) []int { return slices.Compact(slices.Sorted(slices.Values(cpus))) }

// formatCPUs returns a set in the list format in which the kernel prints it, such as "0-2,5".
func formatCPUs(set []int) string {
	var ranges []string
	for start := 0; start < len(set); {
		end := start
		for end+1 < len(set) && set[end+1] == set[end]+1 {
			end++
		}
		text := strconv.Itoa(set[start])
		if end > start {
			text += "-" + strconv.Itoa(set[end])
		}
		ranges = append(ranges, text)
		start = end + 1
	}
	return strings.Join(ranges, ",")
}

// forEachThread applies a scheduler setting, which Linux keeps by thread, to a whole process.
func forEachThread(pid int, apply func(threadID int) error) error {
	if err := apply(pid); err != nil {
		return err
	}
	for _, id := range proctree.ListThreads(pid) {
		if err := apply(id); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

func newCPUSet(cpus []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return &set
}

func setAffinity(pid int, cpus []int) error {
	set := newCPUSet(cpus)
	if err := forEachThread(pid, func(id int) error { return unix.SchedSetaffinity(id, set) }); err != nil {
		return fmt.Errorf("set affinity to CPUs %v: %w", cpus, err)
	}
	return nil
}

// setIdlePriority makes a process yield the CPU and the disk to all other work.
func setIdlePriority(pid int) error {
	const whoProcess, classIdle = 1, 3 << 13 // From linux/ioprio.h.
	return forEachThread(pid, func(id int) error {
		if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, whoProcess, uintptr(id), classIdle); errno != 0 {
			return fmt.Errorf("set idle I/O priority: %w", errno)
		}
		// A process may not lower its nice value, so the request repeats it.
		attributes, err := unix.SchedGetAttr(id, 0)
		if err == nil {
			err = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: attributes.Nice}, 0)
		}
		if err != nil {
			return fmt.Errorf("set SCHED_IDLE: %w", err)
		}
		return nil
	})
}
