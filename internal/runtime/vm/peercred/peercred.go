// Package peercred records which guest process an AF_UNIX socket's SO_PEERCRED must name.
//
// Linux stores the credentials of whoever calls connect, listen or socketpair, and no call changes them. The agent makes
// those calls for its guests. It therefore stores the guest's process ID in the socket: as a supplementary group of the
// calling thread, which reaches the other end of a connection, or as the socket's mark, which AF_UNIX does not use.
// An agent that may not set groups, as in a user namespace with one ID, has a proxy process make the call (proxy.go).
package peercred

import (
	"errors"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// firstGroupID stands for process ID 0. Accounts have no group IDs this high.
const firstGroupID = 0xff000000

// Connect connects a non-blocking socket on behalf of the process guestPID. It returns the call's error unwrapped.
func Connect(socket int, address []byte, guestPID uint32) error {
	return callForProcess(guestPID, unix.SYS_CONNECT, uintptr(socket), uintptr(unsafe.Pointer(unsafe.SliceData(address))), uintptr(len(address)))
}

// Listen calls listen on behalf of the process guestPID.
func Listen(socket, backlog int, guestPID uint32) error {
	return callForProcess(guestPID, unix.SYS_LISTEN, uintptr(socket), uintptr(backlog), 0)
}

//go:uintptrescapes
func callForProcess(guestPID uint32, number, first, second, third uintptr) error {
	runtime.LockOSThread()
	groups, err := unix.Getgroups()
	if err != nil || unix.Setgroups([]int{firstGroupID + int(guestPID)}) != nil { // Both concern only this thread.
		defer runtime.UnlockOSThread()
		return callInProxy(guestPID, number, first, second, third)
	}
	if _, _, errno := unix.Syscall(number, first, second, third); errno != 0 {
		err = errno
	}
	if restoreError := unix.Setgroups(groups); restoreError != nil { // The thread ends with its goroutine.
		return errors.Join(err, os.NewSyscallError("restore the supplementary groups", restoreError))
	}
	runtime.UnlockOSThread()
	return err
}

// SetPeer records the peer of one end of a socket pair.
func SetPeer(socket int, guestPID uint32) error {
	return os.NewSyscallError("set SO_MARK", unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_MARK, int(guestPID)))
}

// FindPeer returns false if the kernel has the credentials of a guest process, or none. guestPID is 0 if no peer is recorded.
func FindPeer(socket int) (guestPID uint32, isAgent bool) {
	credentials, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, false
	}
	if int(credentials.Pid) != os.Getpid() {
		if guestPID, isAgent = findProxy(socket, credentials.Pid); !isAgent {
			return 0, false
		}
	}
	if mark, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_MARK); mark != 0 {
		return uint32(mark), true
	}
	if isAgent {
		_ = SetPeer(socket, guestPID) // The mark outlasts a reuse of the proxy's ID.
		return guestPID, true
	}
	if group, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PEERGROUPS); err == nil && uint32(group) >= firstGroupID {
		return uint32(group) - firstGroupID, true
	}
	return 0, true
}
