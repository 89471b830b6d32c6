package zone

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// migratePages moves the pages of a process from any of the nodes sources to the nodes targets. It is
// no binding: pages that do not fit stay where they are, and new ones go to the node that first touches them.
func migratePages(pid int, sources, targets []int) error {
	// A node mask has the layout of a CPU mask.
	from, to := newCPUSet(sources), newCPUSet(targets)
	_, _, errno := unix.Syscall6(unix.SYS_MIGRATE_PAGES, uintptr(pid), maxCPUCount, uintptr(unsafe.Pointer(from)), uintptr(unsafe.Pointer(to)), 0, 0)
	if errno != 0 {
		return fmt.Errorf("migrate the pages of process %d to nodes %v: %w", pid, targets, errno)
	}
	return nil
}

// checkPageMigration returns an error if the machine has several nodes and pages cannot move between them.
func (t topology) checkPageMigration() error {
	if len(t.machineNodes) < 2 {
		return nil
	}
	return migratePages(os.Getpid(), nil, t.machineNodes)
}

// localizeMemory moves the memory of each running slot to the nodes of its CPUs, unless it has done so
// before. The agent writes a restored rank's pages, so they start on the agent's node.
func (z *Zones) localizeMemory() {
	if len(z.topology.machineNodes) < 2 || !z.home.isDedicated {
		return
	}
	for _, slot := range z.listSlots() {
		nodes, pids := z.topology.listNodes(slot.GetCPUs()), slot.group.listProcesses()
		if slot.isLent.Load() || len(pids) == 0 || formatCPUs(nodes) == slot.memoryNodes {
			continue
		}
		slot.memoryNodes = formatCPUs(nodes)
		for _, pid := range pids {
			if err := migratePages(pid, subtractSet(z.topology.machineNodes, nodes), nodes); err != nil && !errors.Is(err, unix.ESRCH) {
				z.config.Logger.Warn("a rank keeps memory on a remote NUMA node", "error", err)
			}
		}
	}
}
