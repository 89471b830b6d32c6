package vm

import (
	"context"
	"sync"
)

// sharedFreeze lets concurrent callers use one freeze of the VM. Each thread needs a CPU to stop, so a freeze of a VM with
// many busy threads or a low CPU quota takes seconds.
type sharedFreeze struct {
	// pending has each *frozenCall that has not run yet as a key.
	pending sync.Map
}

// frozenCall is a function that waits for a freeze. VM.freezeMu guards err.
type frozenCall struct {
	function func() error
	err      error
}

// runPending needs VM.freezeMu and a frozen VM.
func (s *sharedFreeze) runPending() {
	for key := range s.pending.Range {
		call := key.(*frozenCall)
		s.pending.Delete(call)
		call.err = call.function()
	}
}

// runInSharedFreeze is runWhileFrozen, but function may run on another caller's goroutine, in a freeze that began before the call.
func (vm *VM) runInSharedFreeze(ctx context.Context, function func() error) error {
	call := &frozenCall{function: function}
	vm.sharedFreeze.pending.Store(call, nil)
	vm.freezeMu.Lock()
	defer vm.freezeMu.Unlock()
	if _, isPending := vm.sharedFreeze.pending.LoadAndDelete(call); !isPending {
		return call.err
	}
	return vm.runWhileFrozenLocked(ctx, func() error {
		defer vm.sharedFreeze.runPending()
		return function()
	})
}
