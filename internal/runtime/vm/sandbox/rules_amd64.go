package sandbox

import (
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	nativeArchitecture = unix.AUDIT_ARCH_X86_64
	// maxReviewedSyscall is the highest system call that filterRules takes into account. Higher ones,
	// which include the x32 ABI, fail with ENOSYS as they do on an older kernel.
	maxReviewedSyscall = unix.SYS_FUTEX_REQUEUE

	userfaultfdUserModeOnly = 1 // UFFD_USER_MODE_ONLY
	// foreignNamespaces omits the time namespace, which a restorer may replace. Creating any
	// namespace but a user namespace also needs a capability, which guests lack.
	foreignNamespaces = namespaceFlags | unix.CLONE_NEWCGROUP
)

// PagemapScanRequest is the ioctl PAGEMAP_SCAN, which can write-protect pages.
const PagemapScanRequest = 0xc0606610

// The ioctl requests of wireless interfaces, and the last one of sockets.
const firstWirelessRequest, lastWirelessRequest, lastSocketRequest = 0x8b00, 0x8bff, 0x89ff

// injectedSocketRules apply if connect is notified, because the guest then holds sockets of other network namespaces.
// The kernel runs the filter for each of these calls, in place of its cached result, so those rules come first.
// They must also precede allowInjected, because a guest can put code into the work area.
var injectedSocketRules = []rule{
	// Linux does not show an urgent byte that is still in a send queue.
	notify(unix.SYS_SENDTO, condition{3, bpf.JumpBitsSet, unix.MSG_OOB}),
	notify(unix.SYS_SENDMSG, condition{2, bpf.JumpBitsSet, unix.MSG_OOB}),
	notify(unix.SYS_SENDMMSG, condition{3, bpf.JumpBitsSet, unix.MSG_OOB}),
	// A freeze can shorten this call, and Linux then overwrites the size of its control buffer.
	notify(unix.SYS_RECVMSG, condition{2, bpf.JumpBitsSet, unix.MSG_WAITALL}),
	// These requests concern the interfaces and routes of a socket's namespace.
	notify(unix.SYS_IOCTL, condition{1, bpf.JumpGreaterOrEqual, unix.SIOCADDRT}, condition{1, bpf.JumpLessOrEqual, lastSocketRequest},
		condition{1, bpf.JumpNotEqual, unix.SIOCOUTQNSD}),
	notify(unix.SYS_IOCTL, condition{1, bpf.JumpGreaterOrEqual, firstWirelessRequest}, condition{1, bpf.JumpLessOrEqual, lastWirelessRequest}),
}

// filterRules lists what guests may not do. A rule for a call that sends or receives would make the
// kernel run the filter for each message, in place of its cached result.
var filterRules = []rule{
	// Fast Open connects without connect. MSG_FASTOPEN needs no rule, because the guest's network
	// namespace disables it, and an injected socket counts as connected for as long as it exists.
	deny(unix.SYS_SETSOCKOPT, unix.EOPNOTSUPP, condition{1, bpf.JumpEqual, unix.IPPROTO_TCP}, condition{2, bpf.JumpEqual, unix.TCP_FASTOPEN_CONNECT}),
	// Other address families are attack surface, and some (AF_VSOCK) ignore network namespaces.
	deny(unix.SYS_SOCKET, unix.EAFNOSUPPORT,
		condition{0, bpf.JumpNotEqual, unix.AF_UNIX}, condition{0, bpf.JumpNotEqual, unix.AF_INET},
		condition{0, bpf.JumpNotEqual, unix.AF_INET6}, condition{0, bpf.JumpNotEqual, unix.AF_NETLINK}),
	deny(unix.SYS_SOCKETPAIR, unix.EAFNOSUPPORT, condition{0, bpf.JumpNotEqual, unix.AF_UNIX}),
	// io_uring performs socket operations that the filter does not see.
	deny(unix.SYS_IO_URING_SETUP, unix.ENOSYS),
	deny(unix.SYS_IO_URING_ENTER, unix.ENOSYS),
	deny(unix.SYS_IO_URING_REGISTER, unix.ENOSYS),

	// Namespaces and mounts. The limit of zero user namespaces covers clone3.
	deny(unix.SYS_CLONE, unix.EPERM, condition{0, bpf.JumpBitsSet, foreignNamespaces}),
	deny(unix.SYS_UNSHARE, unix.EPERM, condition{0, bpf.JumpBitsSet, foreignNamespaces}),
	deny(unix.SYS_SETNS, unix.EPERM, condition{1, bpf.JumpNotEqual, unix.CLONE_NEWTIME}),
	deny(unix.SYS_MOUNT, unix.EPERM),
	deny(unix.SYS_UMOUNT2, unix.EPERM),
	deny(unix.SYS_PIVOT_ROOT, unix.EPERM),
	deny(unix.SYS_CHROOT, unix.EPERM),
	deny(unix.SYS_OPEN_TREE, unix.EPERM),
	deny(unix.SYS_MOVE_MOUNT, unix.EPERM),
	deny(unix.SYS_FSOPEN, unix.EPERM),
	deny(unix.SYS_FSCONFIG, unix.EPERM),
	deny(unix.SYS_FSMOUNT, unix.EPERM),
	deny(unix.SYS_FSPICK, unix.EPERM),
	deny(unix.SYS_MOUNT_SETATTR, unix.EPERM),
	deny(unix.SYS_OPEN_BY_HANDLE_AT, unix.EPERM),
	// A file handle holds an inode number, which a restore would change.
	deny(unix.SYS_NAME_TO_HANDLE_AT, unix.EOPNOTSUPP),

	// The init has the guest's UID, so only this rule protects its resource limits.
	deny(unix.SYS_PRLIMIT64, unix.EPERM, condition{0, bpf.JumpGreaterThan, 0}, condition{0, bpf.JumpLessThan, MainPID}),
	// Input injection into a terminal of the host.
	deny(unix.SYS_IOCTL, unix.EPERM, condition{1, bpf.JumpEqual, unix.TIOCSTI}),
	deny(unix.SYS_IOCTL, unix.EPERM, condition{1, bpf.JumpEqual, unix.TIOCLINUX}),
	// Dirty tracking needs userfaultfd, but not the mode that can stall the kernel.
	deny(unix.SYS_USERFAULTFD, unix.EPERM, condition{0, bpf.JumpBitsNotSet, userfaultfdUserModeOnly}),

	// Host-wide state, and interfaces that no computation needs.
	deny(unix.SYS_ADD_KEY, unix.ENOSYS),
	deny(unix.SYS_REQUEST_KEY, unix.ENOSYS),
	deny(unix.SYS_KEYCTL, unix.ENOSYS),
	deny(unix.SYS_BPF, unix.EPERM),
	deny(unix.SYS_PERF_EVENT_OPEN, unix.EPERM),
	deny(unix.SYS_FANOTIFY_INIT, unix.EPERM),
	deny(unix.SYS_MEMFD_SECRET, unix.ENOSYS),
	deny(unix.SYS_MODIFY_LDT, unix.EPERM),
	deny(unix.SYS_SYSLOG, unix.EPERM),
	deny(unix.SYS_ACCT, unix.EPERM),
	deny(unix.SYS_QUOTACTL, unix.EPERM),
	deny(unix.SYS_QUOTACTL_FD, unix.EPERM),
	deny(unix.SYS_SWAPON, unix.EPERM),
	deny(unix.SYS_SWAPOFF, unix.EPERM),
	deny(unix.SYS_REBOOT, unix.EPERM),
	deny(unix.SYS_KEXEC_LOAD, unix.EPERM),
	deny(unix.SYS_KEXEC_FILE_LOAD, unix.EPERM),
	deny(unix.SYS_INIT_MODULE, unix.EPERM),
	deny(unix.SYS_FINIT_MODULE, unix.EPERM),
	deny(unix.SYS_DELETE_MODULE, unix.EPERM),
	deny(unix.SYS_IOPL, unix.EPERM),
	deny(unix.SYS_IOPERM, unix.EPERM),
	deny(unix.SYS_USELIB, unix.ENOSYS),
	deny(unix.SYS_VHANGUP, unix.EPERM),
}

// restorableRules apply with Config.IsRestorable. Each errno is that of a host without the feature.
var restorableRules = []rule{
	// CPU numbers that a guest has read are invalid after a move, so the agent alone selects its CPUs.
	// Intel's OpenMP runtime expects EFAULT for a null mask.
	ignore(unix.SYS_SCHED_SETAFFINITY, condition{2, bpf.JumpNotEqual, 0}),

	// glibc then falls back to clone, where the guest library can remove CLONE_VFORK. The init and restorers
	// pass an earlier version of struct clone_args.
	deny(unix.SYS_CLONE3, unix.ENOSYS, condition{1, bpf.JumpEqual, unix.CLONE_ARGS_SIZE_VER2}),
	deny(unix.SYS_MQ_OPEN, unix.ENOSYS),
	deny(unix.SYS_LANDLOCK_CREATE_RULESET, unix.ENOSYS),
	deny(unix.SYS_PKEY_ALLOC, unix.ENOSPC),
	deny(unix.SYS_FCNTL, unix.EINVAL, condition{1, bpf.JumpEqual, unix.F_NOTIFY}),
	// These two would also reject the system calls that a checkpoint injects.
	deny(unix.SYS_PRCTL, unix.EINVAL, condition{0, bpf.JumpEqual, unix.PR_SET_MDWE}),
	deny(unix.SYS_PRCTL, unix.EINVAL, condition{0, bpf.JumpEqual, unix.PR_SET_SYSCALL_USER_DISPATCH}),
}

// flagChangeRules select the calls for Config.NotifiesFlagChanges. mseal is above maxReviewedSyscall.
var flagChangeRules = []rule{
	notify(unix.SYS_MMAP, condition{3, bpf.JumpBitsSet, unix.MAP_GROWSDOWN | unix.MAP_LOCKED | unix.MAP_DROPPABLE}),
	notify(unix.SYS_MADVISE, condition{2, bpf.JumpGreaterOrEqual, unix.MADV_DONTFORK}, condition{2, bpf.JumpLessOrEqual, unix.MADV_KEEPONFORK}),
	notify(unix.SYS_MADVISE, condition{2, bpf.JumpEqual, unix.MADV_FREE}), // for vm.FreedRanges
	notify(unix.SYS_PROCESS_MADVISE),
	notify(unix.SYS_MLOCK),
	notify(unix.SYS_MLOCK2),
	notify(unix.SYS_MLOCKALL),
	notify(unix.SYS_PKEY_MPROTECT),
	notify(unix.SYS_MAP_SHADOW_STACK),
	// for vm.VM.ServeAIOCall
	notify(unix.SYS_IO_SETUP),
	notify(unix.SYS_IO_DESTROY),
	// for vm.VM.EndDirtyTracking
	notify(unix.SYS_USERFAULTFD),
	notify(unix.SYS_IOCTL, condition{1, bpf.JumpEqual, PagemapScanRequest}),
}
