package sandbox

import (
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// MarkFirstArgument exempts a process_vm_writev from notification. The kernel ignores the high half of its PID.
func MarkFirstArgument(argument uint64) uint64 {
	return TranslatedCallMark<<32 | uint64(uint32(argument))
}

// listMappingRules selects the calls that can affect a mapping of a job file without a FUSE request.
func listMappingRules(config *Config) (rules []rule) {
	if config.NotifiesCachedFileCalls {
		isStatic := condition{instructionHighIndex, bpf.JumpEqual, 0} // The loader and all libraries are above 4 GiB.
		for _, number := range []int{unix.SYS_MUNMAP, unix.SYS_EXIT_GROUP} {
			rules = append(rules, allowInjected(number), notify(number, isStatic))
		}
	}
	if !slices.Contains(config.NotifySyscalls, unix.SYS_PROCESS_VM_WRITEV) {
		return rules
	}
	isMarked := []condition{{firstArgumentHighIndex, bpf.JumpEqual, TranslatedCallMark}}
	rules = append(rules, rule{number: unix.SYS_PROCESS_VM_WRITEV, action: unix.SECCOMP_RET_ALLOW, conditions: isMarked})
	for _, directRule := range []rule{
		notify(unix.SYS_MMAP, condition{3, bpf.JumpBitsSet, unix.MAP_SHARED}, condition{3, bpf.JumpBitsNotSet, unix.MAP_ANONYMOUS}),
		notify(unix.SYS_OPEN, condition{1, bpf.JumpBitsSet, unix.O_DIRECT}),
		notify(unix.SYS_OPENAT, condition{2, bpf.JumpBitsSet, unix.O_DIRECT}),
		notify(unix.SYS_OPENAT2),
		notify(unix.SYS_FCNTL, condition{1, bpf.JumpEqual, unix.F_SETFL}, condition{2, bpf.JumpBitsSet, unix.O_DIRECT}),
	} {
		rules = append(rules, allowInjected(directRule.number), directRule)
	}
	return rules
}
