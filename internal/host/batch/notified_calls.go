package batch

import (
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/crossroot"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
)

// listNotifiedSyscalls is empty for most jobs. Any other job is supervised, because a signal could make its notified calls fail with EINTR.
func listNotifiedSyscalls(description *gangpb.Job) []int {
	numbers := crossroot.ListSyscalls(description.Spec)
	if description.HasOutboundDestinations() {
		numbers = slices.Concat(numbers, vnet.OutboundSyscalls)
	}
	if len(numbers) == 0 {
		return nil
	}
	return append(numbers, vm.ProgramStartSyscall)
}

// newCallHandler returns the handler of listNotifiedSyscalls.
func (j *job) newCallHandler(box *sandbox.Sandbox, mount *jobfs.Mount, outbound *vnet.Outbound) func(vnet.DelegatedCall) {
	spec := j.description.Spec
	supervisor, server, crossRootNumbers := vm.NewSupervisor(box), crossroot.NewServer(spec, mount), crossroot.ListSyscalls(spec)
	return func(call vnet.DelegatedCall) {
		switch _, number, _ := call.GetRequest(); {
		case number == vm.ProgramStartSyscall:
			supervisor.ServeProgramStart(call)
		case number == vm.AttachSyscall:
			supervisor.ServeAttach(call)
		case slices.Contains(crossRootNumbers, number):
			server.ServeCall(call)
		default:
			if err := outbound.ServeCall(call); err != nil {
				j.kill(fmt.Errorf("serve system call %d: %w", number, err))
			}
		}
	}
}
