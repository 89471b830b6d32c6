package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// evaluateFilter runs the filter in an interpreter, which loads big-endian words.
func evaluateFilter(t *testing.T, architecture uint32, number int, arguments [4]uint32) uint32 {
	machine, err := bpf.NewVM(compileFilter(filterRules, []int{unix.SYS_CONNECT, unix.SYS_SETSOCKOPT}))
	check(t, err)
	data := make([]byte, 64)
	binary.BigEndian.PutUint32(data[numberOffset:], uint32(number))
	binary.BigEndian.PutUint32(data[architectureOffset:], architecture)
	for index, argument := range arguments {
		binary.BigEndian.PutUint32(data[argumentsOffset+8*index:], argument)
	}
	action, err := machine.Run(data)
	check(t, err)
	return uint32(action)
}

func TestFilterDecisions(t *testing.T) {
	const allowed, notified, denied, x32Bit = unix.SECCOMP_RET_ALLOW, unix.SECCOMP_RET_USER_NOTIF, unix.SECCOMP_RET_ERRNO, 1 << 30
	for _, call := range []struct {
		number    int
		arguments [4]uint32
		expected  uint32
	}{
		{unix.SYS_READ, [4]uint32{}, allowed},
		{unix.SYS_READ | x32Bit, [4]uint32{}, denied},
		{unix.SYS_CONNECT, [4]uint32{}, notified},
		{unix.SYS_SETSOCKOPT, [4]uint32{3, unix.IPPROTO_TCP, unix.TCP_NODELAY}, notified},
		{unix.SYS_SETSOCKOPT, [4]uint32{3, unix.SOL_SOCKET, unix.TCP_FASTOPEN_CONNECT}, notified},
		{unix.SYS_SETSOCKOPT, [4]uint32{3, unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT}, denied},
		{unix.SYS_SENDTO, [4]uint32{3: unix.MSG_NOSIGNAL}, allowed},
		{unix.SYS_SOCKET, [4]uint32{unix.AF_INET6}, allowed},
		{unix.SYS_SOCKET, [4]uint32{unix.AF_VSOCK}, denied},
		{unix.SYS_UNSHARE, [4]uint32{unix.CLONE_NEWTIME}, allowed},
		{unix.SYS_UNSHARE, [4]uint32{unix.CLONE_NEWUSER}, denied},
		{unix.SYS_SETNS, [4]uint32{3, unix.CLONE_NEWTIME}, allowed},
		{unix.SYS_SETNS, [4]uint32{3, 0}, denied},
		{unix.SYS_PRLIMIT64, [4]uint32{0}, allowed},
		{unix.SYS_PRLIMIT64, [4]uint32{1}, denied},
		{unix.SYS_PRLIMIT64, [4]uint32{MainPID}, allowed},
		{unix.SYS_IOCTL, [4]uint32{0, unix.TIOCINQ}, allowed},
		{unix.SYS_IOCTL, [4]uint32{0, unix.TIOCLINUX}, denied},
		{unix.SYS_USERFAULTFD, [4]uint32{userfaultfdUserModeOnly}, allowed},
		{unix.SYS_USERFAULTFD, [4]uint32{}, denied},
		{unix.SYS_CLONE3, [4]uint32{}, allowed},
	} {
		if action := evaluateFilter(t, nativeArchitecture, call.number, call.arguments) & unix.SECCOMP_RET_ACTION_FULL; action != call.expected {
			t.Errorf("system call %d with %v has action %#x, expected %#x", call.number, call.arguments, action, call.expected)
		}
	}
	if action := evaluateFilter(t, unix.AUDIT_ARCH_I386, unix.SYS_READ, [4]uint32{}); action != denied|uint32(unix.ENOSYS) {
		t.Errorf("a 32-bit system call has action %#x, expected ENOSYS", action)
	}
}

func checkForbiddenSyscalls() error {
	var problems []error
	expectErrno := func(name string, expected unix.Errno, number, first, second uintptr) {
		result, _, actual := unix.RawSyscall(number, first, second, 0)
		if number == unix.SYS_CLONE3 && actual == 0 && result == 0 {
			unix.Exit(0)
		} else if actual != expected {
			problems = append(problems, fmt.Errorf("%s has errno %d, expected %d", name, int(actual), int(expected)))
		}
	}
	var program childProgram
	defer program.release()
	arguments := pin(&program, &cloneArguments{flags: unix.CLONE_NEWUSER})
	expectErrno("clone3 with CLONE_NEWUSER", unix.ENOSPC, unix.SYS_CLONE3, arguments, unsafe.Sizeof(cloneArguments{}))
	expectErrno("unshare of the time namespace", unix.EPERM, unix.SYS_UNSHARE, unix.CLONE_NEWTIME, 0)
	expectErrno("io_uring_setup", unix.ENOSYS, unix.SYS_IO_URING_SETUP, 0, 0)
	expectErrno("ptrace of the init", unix.EPERM, unix.SYS_PTRACE, unix.PTRACE_SEIZE, 1)
	return errors.Join(problems...)
}

func TestKernelRefusesForbiddenSyscalls(t *testing.T) {
	runForEachIdentity(t, func(t *testing.T, config Config) { runHelper(t, config, "syscalls") })
}

func TestListenerReceivesSyscallsOfDescendants(t *testing.T) {
	config := newConfig(unprivilegedID)
	config.NotifySyscalls = []int{unix.SYS_SENDMSG, unix.SYS_MKDIR, unix.SYS_MKDIRAT} // The init itself needs sendmsg.
	sandbox := startSandbox(t, config)
	listener := sandbox.GetListener()
	defer listener.Close()
	startCommand(t, sandbox, "sh", "-c", "mkdir /tmp/a; true")
	var notification struct {
		id         uint64
		pid, flags uint32
		data       [64]byte
	}
	errno := unix.EINTR
	for errno == unix.EINTR {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener.Fd(), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notification)))
	}
	if errno != 0 {
		t.Fatal(errno)
	}
	expectStatus(t, int(notification.pid), map[string]string{"Name": "mkdir"})
}
