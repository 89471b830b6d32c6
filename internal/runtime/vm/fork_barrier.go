package vm

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

const forkBarrierTimeoutMilliseconds = 1000

// forkBarrier detects the children that the calling process forks, for example to start other
// sandboxes. Until such a child calls execve it holds a copy of every handle, and a copy of a
// temporary end of a pipe or socket would hide the end of file from a restored guest.
type forkBarrier struct{ readEnd, writeEnd handle }

func newForkBarrier() (forkBarrier, error) {
	var ends [2]int
	err := unix.Pipe2(ends[:], unix.O_CLOEXEC)
	return forkBarrier{handle(ends[0]), handle(ends[1])}, os.NewSyscallError("pipe2", err)
}

// release closes the barrier. With shouldWait, it first waits until each child that was forked
// since newForkBarrier has called execve.
func (b forkBarrier) release(shouldWait bool) {
	b.writeEnd.close()
	for shouldWait {
		_, err := unix.Poll([]unix.PollFd{{Fd: int32(b.readEnd)}}, forkBarrierTimeoutMilliseconds)
		shouldWait = errors.Is(err, unix.EINTR)
	}
	b.readEnd.close()
}

// hasEndOfFileState reports whether the guest has a pipe or socket of its own.
func hasEndOfFileState(state *vmpb.State) bool {
	return slices.ContainsFunc(state.Inodes, func(inode *vmpb.Inode) bool { return inode.PipeCapacity != 0 }) ||
		slices.ContainsFunc(state.Descriptions, func(description *vmpb.Description) bool { return description.GetUnixSocket() != nil })
}
