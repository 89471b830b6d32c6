package rank

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/host/crossroot"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

func (r *Rank) listNotifiedSyscalls() []int {
	return slices.Concat(vnet.NotifiedSyscalls, []int{vm.ProgramStartSyscall, vm.MemoryWriteSyscall}, crossroot.ListSyscalls(r.getSpec()))
}

// delegateSyscalls must precede the endpoint's Serve.
func (r *Rank) delegateSyscalls() {
	r.endpoint.SetSocketResolver(r.findPMISocket)
	r.endpoint.Delegate([]int{unix.SYS_FLOCK}, r.checkExclusiveLock)
	r.delegateMemoryCalls()
	r.delegateFileCalls()
	r.endpoint.Delegate(crossroot.ListSyscalls(r.getSpec()), crossroot.NewServer(r.getSpec(), r.mount).ServeCall)
	r.endpoint.Delegate([]int{vm.ProgramStartSyscall}, func(call vnet.DelegatedCall) {
		if machine := r.waitForMachine(); machine != nil {
			machine.ServeProgramStart(call)
		}
	})
	r.endpoint.Delegate([]int{vm.AttachSyscall}, func(call vnet.DelegatedCall) {
		if machine := r.waitForMachine(); machine != nil {
			machine.ServeAttach(call)
		}
	})
}

// waitForMachine serves the calls that a guest makes before its launch has returned. It returns nil once the rank is disconnected.
func (r *Rank) waitForMachine() *vm.VM {
	select {
	case <-r.started:
		return r.getMachine()
	case <-r.ctx.Done():
		return nil
	}
}
