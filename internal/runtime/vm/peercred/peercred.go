// Package peercred records which guest process an AF_UNIX socket's SO_PEERCRED must name.
//
// Linux stores the credentials of whoever calls connect, listen or socketpair, and no call changes them. The agent makes
// those calls for its guests. It therefore stores the guest's process ID in the socket: as a supplementary group of the
// calling thread, which reaches the other end of a connection, or as the socket's mark, which AF_UNIX does not use.
package peercred

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// firstGroupID stands for process ID 0. Accounts have no group IDs this high.
const firstGroupID = 0xff000000

// RunForProcess calls function, which connects or listens, on behalf of the process guestPID.
// An agent that may not set groups, as in a user namespace with one ID, records nothing.
func RunForProcess(guestPID uint32, function func() error) error {
	runtime.LockOSThread()
	groups, err := unix.Getgroups()
	if err != nil || unix.Setgroups([]int{firstGroupID + int(guestPID)}) != nil { // Both concern only this thread.
		runtime.UnlockOSThread()
		return function()
	}
	err = function()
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
	if err != nil || int(credentials.Pid) != os.Getpid() {
		return 0, false
	}
	if mark, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_MARK); mark != 0 {
		return uint32(mark), true
	}
	if group, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PEERGROUPS); err == nil && uint32(group) >= firstGroupID {
		return uint32(group) - firstGroupID, true
	}
	return 0, true
}
