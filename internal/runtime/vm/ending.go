package vm

import "github.com/gang-cluster/gang/internal/runtime/vm/sandbox"

// ReportStreamsClosed ends the wait of sandbox.Config.AwaitsStreams.
func (vm *VM) ReportStreamsClosed() {
	vm.sandbox.SetTimerCheck(vm.hasArmedTimer)
	vm.sandbox.ReportStreamsClosed()
}

// GetLeftovers waits like Wait, and returns what was discarded with the VM.
func (vm *VM) GetLeftovers() sandbox.Leftovers { return vm.sandbox.GetLeftovers() }

// ReportFreeze is sandbox.Sandbox.ReportFreeze.
func (vm *VM) ReportFreeze(isFrozen bool) { vm.sandbox.ReportFreeze(isFrozen) }
