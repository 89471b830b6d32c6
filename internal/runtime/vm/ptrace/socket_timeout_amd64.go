package ptrace

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pidfd"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// socketTimeoutOptions holds the option that limits each call on a socket, which is its first argument.
var socketTimeoutOptions = map[uint64]int{
	unix.SYS_ACCEPT: unix.SO_RCVTIMEO, unix.SYS_ACCEPT4: unix.SO_RCVTIMEO, unix.SYS_READ: unix.SO_RCVTIMEO, unix.SYS_READV: unix.SO_RCVTIMEO,
	unix.SYS_RECVFROM: unix.SO_RCVTIMEO, unix.SYS_RECVMSG: unix.SO_RCVTIMEO, unix.SYS_RECVMMSG: unix.SO_RCVTIMEO,
	unix.SYS_WRITE: unix.SO_SNDTIMEO, unix.SYS_WRITEV: unix.SO_SNDTIMEO, unix.SYS_SENDTO: unix.SO_SNDTIMEO,
	unix.SYS_SENDMSG: unix.SO_SNDTIMEO, unix.SYS_SENDMMSG: unix.SO_SNDTIMEO, unix.SYS_SENDFILE: unix.SO_SNDTIMEO,
}

// applySocketTimeout handles a stop in a call on a socket. The kernel starts the socket's timeout
// again with each continuation, so a stop after the deadline ends the call, as the timeout would
// have. It returns the deadline of a call that continues, or 0.
func (t *Thread) applySocketTimeout(deadline time.Duration) time.Duration {
	registers := &t.registers
	// An accept waits in the agent, which interrupts it with ERESTARTSYS.
	isAccept := registers.Orig_rax == unix.SYS_ACCEPT || registers.Orig_rax == unix.SYS_ACCEPT4
	isWaiting := registers.Rax == resultInterrupted || registers.Rax == resultRestartNoHandler || isAccept && registers.Rax == resultRestartSystem
	if !isWaiting {
		if _, isPartial := t.findRestOfTransfer(); !isPartial {
			return 0
		}
	}
	if deadline == 0 {
		timeout := t.readSocketTimeout()
		if timeout == 0 {
			return 0
		}
		deadline = computeDeadline(timeout)
	} else if readClock() >= deadline {
		if registers.Orig_rax = noSyscall; isWaiting {
			registers.Rax = resultWouldBlock
		}
		return 0
	}
	if isWaiting {
		registers.Rax = resultRestartNoHandler
	}
	return deadline
}

// readSocketTimeout returns 0 if the descriptor of the thread's call is no socket or has no timeout.
func (t *Thread) readSocketTimeout() time.Duration {
	descriptor := int(int32(t.registers.Rdi))
	// Closing a duplicate of another file could wait for a FUSE server.
	if link, _ := os.Readlink(t.getDescriptorPath(descriptor)); !strings.HasPrefix(link, "socket:") {
		return 0
	}
	status, _ := procfs.ReadStatus(t.TID)
	socket, err := pidfd.FetchDescriptor(status.PID, descriptor)
	if err != nil {
		return 0
	}
	defer unix.Close(socket)
	timeout, err := unix.GetsockoptTimeval(socket, unix.SOL_SOCKET, socketTimeoutOptions[t.registers.Orig_rax])
	if err != nil || timeout.Sec >= maxTimeoutSeconds {
		return 0
	}
	return time.Duration(timeout.Nano())
}
