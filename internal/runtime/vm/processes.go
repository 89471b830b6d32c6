package vm

import "github.com/gang-cluster/gang/internal/base/proctree"

// ListProcesses returns the host PIDs of the guest's processes, each parent before its children.
func (vm *VM) ListProcesses() []int {
	pids := proctree.ListTree(vm.sandbox.GetInitPID())[1:]
	if vm.hasExited() {
		return nil // Another process may have its PID.
	}
	return pids
}
