package rank

import (
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

// configureObservedSyscalls precedes a launch. A restored VM translates, and so observes, these calls and more.
func (r *Rank) configureObservedSyscalls() {
	r.vmConfig.Sandbox.TranslatedSyscalls = vm.ObservedSyscalls
	if r.getSpec().IsBatch() {
		r.vmConfig.MaxObservedStatCount = maxBatchStatCount
	}
}

func (r *Rank) delegateObservedSyscalls() {
	r.endpoint.Delegate(vm.ObservedSyscalls, func(call vnet.DelegatedCall) {
		if threadID, _, _ := call.GetRequest(); r.getMachine() == nil && vm.IsSandboxInit(threadID) {
			call.RunNatively() // The launch waits for it.
		} else if machine := r.waitForMachine(); machine != nil {
			machine.ServeObservedSyscall(call)
		}
	})
}
