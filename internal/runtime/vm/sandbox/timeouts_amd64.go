package sandbox

import "golang.org/x/sys/unix"

// hasTimeout reports whether the system call in which a thread waits ends by itself.
func hasTimeout(number int, arguments [6]uint64) bool {
	switch number {
	case unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP:
		return true
	case unix.SYS_POLL:
		return int32(arguments[2]) >= 0
	case unix.SYS_RESTART_SYSCALL:
		// It keeps the arguments of a sleep, a futex wait with a timeout, or a poll. Only the last may have no timeout.
		return int32(arguments[2]) != -1
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return int32(arguments[3]) >= 0
	case unix.SYS_PPOLL, unix.SYS_RT_SIGTIMEDWAIT:
		return arguments[2] != 0
	case unix.SYS_FUTEX, unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
		return arguments[3] != 0
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		return arguments[4] != 0
	}
	return false
}
