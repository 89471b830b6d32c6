package rank

import (
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

// delegateMemoryCalls serves the calls that concern the capture of memory.
func (r *Rank) delegateMemoryCalls() {
	r.endpoint.Delegate([]int{unix.SYS_MADVISE}, r.recordMemoryAdvice)
	r.endpoint.Delegate([]int{unix.SYS_USERFAULTFD}, r.endDirtyTracking)
	r.endpoint.DelegateIoctl(sandbox.PagemapScanRequest, r.endDirtyTracking)
	r.endpoint.Delegate(vm.AIOSyscalls, func(call vnet.DelegatedCall) {
		if machine := r.waitForMachine(); machine != nil {
			machine.ServeAIOCall(call)
		}
	})
}

func (r *Rank) endDirtyTracking(call vnet.DelegatedCall) {
	if machine := r.waitForMachine(); machine != nil {
		machine.EndDirtyTracking()
		call.RunNatively()
	}
}

// recordMemoryAdvice informs the VM of a madvise call, and then lets it run.
func (r *Rank) recordMemoryAdvice(call vnet.DelegatedCall) {
	if _, _, arguments := call.GetRequest(); !r.vmConfig.FreedRanges.RecordAdvice(arguments) {
		r.endpoint.RecordOtherSyscall() // Any other advice that is notified changes the flags of a mapping.
	}
	call.RunNatively()
}
