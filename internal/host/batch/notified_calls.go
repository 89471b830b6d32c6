package batch

import (
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/crossroot"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
)

// listNotifiedSyscalls is empty for most jobs. Any other job is supervised, because a signal could make its notified calls fail with EINTR.
func listNotifiedSyscalls(spec *gangpb.JobSpec) []int {
	numbers := crossroot.ListSyscalls(spec)
	if len(numbers) == 0 {
		return nil
	}
	return append(numbers, vm.ProgramStartSyscall)
}

// newCallHandler returns the handler of listNotifiedSyscalls.
func newCallHandler(spec *gangpb.JobSpec, box *sandbox.Sandbox, mount *jobfs.Mount) func(vnet.DelegatedCall) {
	supervisor, server := vm.NewSupervisor(box), crossroot.NewServer(spec, mount)
	return func(call vnet.DelegatedCall) {
		switch _, number, _ := call.GetRequest(); number {
		case vm.ProgramStartSyscall:
			supervisor.ServeProgramStart(call)
		case vm.AttachSyscall:
			supervisor.ServeAttach(call)
		default:
			server.ServeCall(call)
		}
	}
}
