package rank

import "github.com/gang-cluster/gang/internal/runtime/vnet"

// recordMemoryAdvice informs the VM of a madvise call, and then lets it run.
func (r *Rank) recordMemoryAdvice(call vnet.DelegatedCall) {
	if _, _, arguments := call.GetRequest(); !r.vmConfig.FreedRanges.RecordAdvice(arguments) {
		r.endpoint.RecordOtherSyscall() // Any other advice that is notified changes the flags of a mapping.
	}
	call.RunNatively()
}
