package peercred

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A proxy is a child process that makes one system call and exits. The socket then has the proxy's process ID.
type proxy struct {
	guestPID   uint32
	isListener bool
}

var (
	// proxiesMu is held from a proxy's call until its entry exists, because the peer can ask at once.
	proxiesMu sync.Mutex
	// proxies holds the last proxy that had each host process ID.
	proxies = map[int32]proxy{}
)

// callInChild makes a system call in a child process that shares the caller's memory and descriptors, and stores its
// result. It returns the child's ID, or a negative errno, once the child has exited. All signals must be blocked.
//
//go:noescape
func callInChild(number, first, second, third uintptr, result *int64) int64

// callInProxy needs a locked thread, and a call that does not block.
func callInProxy(guestPID uint32, number, first, second, third uintptr) error {
	proxiesMu.Lock()
	defer proxiesMu.Unlock()
	var allSignals, previousMask unix.Sigset_t
	allSignals.Val[0] = ^uint64(0)
	result := -int64(unix.EINTR)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &allSignals, &previousMask) // It fails only for an invalid argument.
	pid := callInChild(number, first, second, third, &result)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previousMask, nil)
	if pid < 0 {
		return os.NewSyscallError("clone", unix.Errno(-pid))
	}
	proxies[int32(pid)] = proxy{guestPID, number == unix.SYS_LISTEN}
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Wait4(int(pid), nil, unix.WCLONE, nil)
	}
	if result < 0 {
		return unix.Errno(-result)
	}
	return nil
}

// findProxy looks up the process ID that socket stores. A guest may have got that ID since, but the kernel stores
// a guest only in a socket pair, which has no address, and in a listener and its clients.
func findProxy(socket int, hostPID int32) (guestPID uint32, isProxy bool) {
	proxiesMu.Lock()
	found, isKnown := proxies[hostPID]
	proxiesMu.Unlock()
	if !isKnown {
		return 0, false
	}
	isListening, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	if found.isListener {
		return found.guestPID, isListening != 0 || isNamed(unix.Getpeername(socket))
	}
	return found.guestPID, isListening == 0 && isNamed(unix.Getsockname(socket))
}

func isNamed(address unix.Sockaddr, _ error) bool {
	path, isUnix := address.(*unix.SockaddrUnix)
	return isUnix && path.Name != "" && path.Name != "@"
}
