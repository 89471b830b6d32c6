package vm

import (
	"context"
	"os"

	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// Launch is a new VM that has no guest process yet. Exactly one of its methods must be called.
type Launch struct{ vm *VM }

// PrepareLaunch starts a sandbox. ctx bounds only this call.
func PrepareLaunch(ctx context.Context, config Config) (*Launch, error) {
	config.Sandbox.IsRestorable = true
	box, err := sandbox.Start(ctx, config.Sandbox)
	if err != nil {
		return nil, err
	}
	return &Launch{newVM(config, box)}, nil
}

// Run starts command. onListener, which may be nil, receives the seccomp listener before any
// guest code runs. The pipes and sockets of command.Files are external files.
func (l *Launch) Run(ctx context.Context, command sandbox.Command, onListener func(*os.File)) (*VM, error) {
	return l.finish(onListener, func(vm *VM) error { return vm.run(ctx, command) })
}

func (l *Launch) finish(onListener func(*os.File), run func(*VM) error) (*VM, error) {
	vm := l.vm
	if onListener != nil {
		onListener(vm.sandbox.GetListener())
	}
	defer func() { go vm.releaseAfterExit() }()
	err := vm.countSeccompFilters()
	if err == nil {
		err = run(vm)
	}
	if err != nil {
		vm.sandbox.Kill()
		return nil, err
	}
	return vm, nil
}

// Abandon kills the sandbox.
func (l *Launch) Abandon() {
	l.vm.sandbox.Kill()
	if listener := l.vm.sandbox.GetListener(); listener != nil {
		listener.Close()
	}
	l.vm.releaseAfterExit()
}
