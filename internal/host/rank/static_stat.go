package rank

import (
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

// observeStaticStatCalls precedes a launch. A restored VM translates, and so observes, all such calls.
func (r *Rank) observeStaticStatCalls() {
	r.vmConfig.Sandbox.StaticSyscalls = vm.StatSyscalls
	r.endpoint.Delegate(vm.StatSyscalls, func(call vnet.DelegatedCall) {
		if threadID, _, _ := call.GetRequest(); r.getMachine() == nil && vm.IsSandboxInit(threadID) {
			call.RunNatively() // The launch waits for it.
		} else if machine := r.waitForMachine(); machine != nil {
			machine.ServeStat(call)
		}
	})
}
