package rank

import (
	"errors"
	"fmt"
	"math"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

// The guest library reports these events as the address of an empty mapping without a descriptor.
const (
	afterUnmapping = iota
	beforeExit
)

// delegateFileCalls serves the calls that concern job files without a FUSE request.
func (r *Rank) delegateFileCalls() {
	r.endpoint.Delegate(cachedFileSyscalls, r.prepareCachedFileCall)
	r.endpoint.DelegateIoctl(unix.TIOCINQ, r.prepareCachedFileCall) // FIONREAD
	r.endpoint.Delegate([]int{unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_EXIT_GROUP}, func(call vnet.DelegatedCall) {
		if r.prepareMappingCall(call) == nil { // Otherwise the job directory has failed, and the thread stays blocked until the VM is killed.
			call.RunNatively()
		}
	})
	r.endpoint.Delegate(vm.DirectTransferSyscalls, r.serveDirectTransfer)
	r.endpoint.Delegate([]int{unix.SYS_FCNTL}, func(call vnet.DelegatedCall) {
		if _, _, arguments := call.GetRequest(); int32(arguments[1]) == unix.F_SETFL {
			r.serveDirectTransfer(call)
		} else {
			r.prepareCachedFileCall(call)
		}
	})
}

func (r *Rank) prepareMappingCall(call vnet.DelegatedCall) error {
	threadID, number, arguments := call.GetRequest()
	address, length, flags, descriptor := arguments[0], arguments[1], arguments[3], arguments[4]
	isReport := number == unix.SYS_MMAP && int32(descriptor) == -1 && length == 0
	switch {
	case number == unix.SYS_MUNMAP:
		return r.prepareUnmappings(threadID, address, address+length)
	case number == unix.SYS_EXIT_GROUP, isReport && address == beforeExit:
		return r.prepareUnmappings(threadID, 0, math.MaxUint64)
	case isReport && address == afterUnmapping:
		return r.mount.WaitForUnmappings()
	case flags&(unix.MAP_GROWSDOWN|unix.MAP_LOCKED|unix.MAP_DROPPABLE) != 0:
		r.endpoint.RecordOtherSyscall()
	}
	inode := r.findJobInode(formatDescriptorLink(threadID, descriptor), unix.S_IFREG)
	if inode == 0 {
		return nil
	}
	// The library of an earlier release reports a private mapping as a shared one of length 0.
	isShared := flags&unix.MAP_SHARED != 0 && length > 0
	if info, _ := procfs.ReadDescriptorInfo(threadID, int(int32(descriptor))); isShared && info.Flags&unix.O_ACCMODE == unix.O_RDWR {
		machine := r.waitForMachine()
		if machine == nil {
			return r.ctx.Err()
		}
		machine.PrepareSharedMapping(r.mount)
	}
	if !r.hasOtherVMs() {
		return nil
	}
	return r.mount.PrepareMapping(r.ctx, inode, isShared)
}

// prepareUnmappings precedes the end of a process's mappings in the range [start, end).
func (r *Rank) prepareUnmappings(threadID int, start, end uint64) (err error) {
	if !r.hasOtherVMs() || !r.mount.HasMappings() {
		return nil
	}
	mappings, _ := procfs.ReadMappings(threadID) // A thread that was killed has none.
	for _, mapping := range mappings {
		if mapping.Device == r.mount.GetDeviceNumber() && mapping.Start < end && mapping.End > start {
			err = errors.Join(err, r.mount.PrepareUnmapping(r.ctx, mapping.Inode))
		}
	}
	return err
}

func (r *Rank) serveDirectTransfer(call vnet.DelegatedCall) {
	if threadID, _, _ := call.GetRequest(); r.getMachine() == nil && vm.IsSandboxInit(threadID) {
		call.RunNatively() // The launch waits for it.
	} else if machine := r.waitForMachine(); machine != nil {
		machine.ServeDirectTransfer(call, r.mount, func(err error) {
			r.group.config.OnFailure(stepfailure.New(workerpb.Fatal, fmt.Errorf("rank %d: %w", r.members[0].rank, err)))
		})
	}
}
