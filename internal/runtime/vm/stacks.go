package vm

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/runtime/unwind"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const (
	resumePollInterval = 10 * time.Millisecond
	// maxStackCount bounds the time for which ReadStacks stops the VM.
	maxStackCount = 1024
)

var errFrozen = errors.New("the rank is paused")

// ThreadStack is the call stack of one thread.
type ThreadStack struct {
	// PID is the host's ID of the thread's process, and Program its name.
	PID          int
	Program      string
	IsMainThread bool
	Frames       []unwind.Frame
}

// ReadStacks stops the VM for a moment. While the VM is frozen for another purpose, it waits.
func (vm *VM) ReadStacks(ctx context.Context) (stacks []ThreadStack, err error) {
	err = retry.Until(ctx, resumePollInterval, func() (bool, error) {
		stacks, err = vm.readStacksUnlessFrozen(ctx)
		return !errors.Is(err, errFrozen), err
	})
	return stacks, err
}

func (vm *VM) readStacksUnlessFrozen(ctx context.Context) (stacks []ThreadStack, err error) {
	if !vm.freezeMu.TryLock() {
		return nil, errFrozen
	}
	defer vm.freezeMu.Unlock()
	if vm.isFrozen.Load() {
		return nil, errFrozen
	}
	err = vm.freezeBrieflyLocked(ctx, func(frozen *Frozen) error {
		return frozen.tracer.Do(func() error {
			for _, p := range frozen.processes {
				stacks = append(stacks, p.readStacks(maxStackCount-len(stacks))...)
			}
			return nil
		})
	})
	return stacks, err
}

// readStacks omits the threads of a process that was killed meanwhile.
func (p *process) readStacks(maxCount int) (stacks []ThreadStack) {
	memory, err := os.Open(procfs.FormatPath(p.pid, "mem"))
	if err != nil {
		return nil
	}
	defer memory.Close()
	mappings, _ := procfs.ReadMappings(p.pid)
	name, _ := procfs.ReadFile(p.pid, "comm")
	for index, thread := range p.threads[:min(len(p.threads), maxCount)] {
		if state, err := thread.GetCPUState(); err == nil {
			registers := unwind.ConvertRegisters(*(*unix.PtraceRegs)(unsafe.Pointer(&state.Registers[0])))
			frames := unwind.Process{Memory: memory, Mappings: mappings}.ListFrames(registers)
			stacks = append(stacks, ThreadStack{PID: p.pid, Program: strings.TrimSuffix(name, "\n"), IsMainThread: index == 0, Frames: frames})
		}
	}
	return stacks
}
