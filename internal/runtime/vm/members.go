package vm

import (
	"context"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// RunMembers is Run for Config.MemberCount commands, which share the VM. The main process is a
// placeholder with the given environment.
func (l *Launch) RunMembers(ctx context.Context, commands []sandbox.Command, environment []string, onListener func(*os.File)) (*VM, error) {
	return l.finish(onListener, func(vm *VM) error { return vm.runMembers(ctx, commands, environment) })
}

func (vm *VM) runMembers(ctx context.Context, commands []sandbox.Command, environment []string) (err error) {
	pids := make([]int, len(commands))
	for index, command := range commands {
		if err := vm.registerExternalFiles(command.Files); err != nil {
			return err
		}
		if pids[index], err = vm.sandbox.StartMember(ctx, index, command); err != nil {
			return err
		}
		if err := vm.config.AttachMember(index, pids[index]); err != nil {
			return err
		}
	}
	if vm.pid, err = vm.sandbox.RunPlaceholder(ctx, environment); err != nil {
		return err
	}
	for _, pid := range pids {
		_ = unix.Kill(pid, unix.SIGCONT) // It fails only for a member that was killed, whose exit is reported.
	}
	return nil
}

// SignalMember is Signal for one member.
func (vm *VM) SignalMember(index int, signal syscall.Signal) error {
	vm.recordJobControl(signal)
	return vm.sandbox.SignalMember(index, signal)
}

// FlushMemberExits returns once sandbox.Config.OnMemberExit has been called for every member that f lacks.
func (f *Frozen) FlushMemberExits() error {
	if f.vm.config.MemberCount == 0 {
		return nil
	}
	return f.explainFailure("collect the exits of members", f.vm.sandbox.WatchMembers())
}

// findMemberIndex reports whether saved is the first process of a member.
func (vm *VM) findMemberIndex(saved *vmpb.Process) (index int, isMember bool) {
	index = sandbox.GetMemberIndex(vm.getMainGuestPID(), int(saved.Pid))
	return index, saved.ParentPid == guestInitPID && index >= 0 && index < vm.config.MemberCount
}

// attachRestorer precedes the load of a restorer's memory and the creation of its children.
func (r *Restoration) attachRestorer(p *restorer) error {
	if index, isMember := r.vm.findMemberIndex(p.saved); isMember && p.saved.SessionId == p.saved.Pid {
		p.memberIndex = index
		return r.vm.config.AttachMember(index, p.pid)
	}
	if p.saved.MemberIndex == nil {
		return nil
	}
	return r.moveToMember(p, int(*p.saved.MemberIndex))
}

func (r *Restoration) moveToMember(p *restorer, index int) error {
	if index == p.memberIndex || index < 0 || index >= r.vm.config.MemberCount {
		return nil
	}
	p.memberIndex = index
	return r.vm.config.MoveProcess(index, p.pid)
}

func (r *Restoration) watchMembers() error {
	var indexes []int
	for _, saved := range r.state.Processes {
		if index, isMember := r.vm.findMemberIndex(saved); isMember {
			indexes = append(indexes, index)
		}
	}
	return r.vm.sandbox.WatchMembers(indexes...)
}

// addCrossMemoryAccess lets members go on copying from each other with process_vm_readv on a host with
// Yama. MPI libraries make this call when they start, and no call reads the setting back.
func (r *Restoration) addCrossMemoryAccess(batch *ptrace.Batch) {
	if r.vm.config.MemberCount > 0 {
		batch.Add("allow cross-memory access", unix.SYS_PRCTL, unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY).AllowFailure()
	}
}

// ListMemberCPUTimes is ListEarlierCPUTimes without the processes in the sessions of other members.
func (vm *VM) ListMemberCPUTimes(index int) []CPUTime {
	vm.mu.Lock()
	defer vm.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(vm.earlierCPUTimes), func(earlier CPUTime) bool {
		owner := sandbox.GetMemberIndex(vm.getMainGuestPID(), int(vm.restoredSessions[earlier.ID]))
		return owner != index && owner >= 0 && owner < vm.config.MemberCount
	})
}

// indexSessions returns the session of each thread, by guest TID.
func indexSessions(state *vmpb.State) map[int32]int32 {
	sessions := map[int32]int32{}
	for _, saved := range state.Processes {
		for _, thread := range saved.Threads {
			sessions[thread.Tid] = saved.SessionId
		}
	}
	return sessions
}
