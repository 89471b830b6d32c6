package vm

import "slices"

// A child of vfork or posix_spawn runs in its parent's address space until it calls execve. Its image has no
// memory, and a restore creates it with CLONE_VM. The parent must be able to stop, which the kernel's own vfork
// prevents, so the guest library makes it wait in a futex instead. See journal/blocked-vfork.md.

// isSameAddressSpace returns false if either process has exited.
func isSameAddressSpace(firstPID, secondPID int) bool {
	order, err := compareResources(resourceAddressSpace, firstPID, secondPID, 0, 0)
	return err == nil && order == 0
}

// findMemoryOwners sets process.memoryOwner. A parent precedes its children in processes.
func findMemoryOwners(processes []*process) {
	byPID := map[int32]*process{}
	for _, p := range processes {
		byPID[p.getGuestPID()] = p
		if parent := byPID[p.parentPID]; parent != nil && !p.isZombie() && isSameAddressSpace(parent.pid, p.pid) {
			p.memoryOwner = parent.getMemoryOwner()
		}
	}
}

// getMemoryOwner returns the process that has the work area and the saved memory of p.
func (p *process) getMemoryOwner() *process {
	if p.memoryOwner != nil {
		return p.memoryOwner
	}
	return p
}

func (c *capture) listMemoryOwners() []*capturedProcess {
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *capturedProcess) bool { return p.saved.SharesMemory })
}

func (r *Restoration) listMemoryOwners() []*restorer {
	return slices.DeleteFunc(r.listLiveRestorers(), func(p *restorer) bool { return p.saved.SharesMemory })
}

// validateSharedMemory verifies that the parent itself creates each process that shares its memory, and that
// such a process creates no other.
func (c *creationPlan) validateSharedMemory() error {
	for _, saved := range c.processes {
		parent := c.byPID[saved.ParentPid]
		isForkedDirectly := slices.Contains(c.tree[saved.ParentPid], saved) && (saved.SessionId == saved.Pid || saved.SessionId == parent.GetSessionId())
		if saved.SharesMemory && (!isForkedDirectly || len(c.tree[saved.Pid]) > 0) {
			return newTransientError("process %d, which shares the memory of its parent, and has children or another process's session", saved.Pid)
		}
	}
	return nil
}
