package sandbox

import (
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// Offsets in the kernel's struct seccomp_data.
const (
	numberOffset       = 0
	architectureOffset = 4
	instructionOffset  = 8
	argumentsOffset    = 16
)

// These values of condition.argumentIndex select the halves of the instruction pointer, and the high half of the first argument.
const (
	instructionLowIndex    = -1
	instructionHighIndex   = -2
	firstArgumentHighIndex = -3
)

// condition compares the low 32 bits of an argument. Rules inspect only arguments of type int,
// whose high bits the kernel ignores.
type condition struct {
	argumentIndex int
	test          bpf.JumpTest
	value         uint32
}

func (c condition) getOffset() uint32 {
	switch c.argumentIndex {
	case instructionLowIndex:
		return instructionOffset
	case instructionHighIndex:
		return instructionOffset + 4
	case firstArgumentHighIndex:
		return argumentsOffset + 4
	default:
		return uint32(argumentsOffset + 8*c.argumentIndex)
	}
}

// rule decides a system call with action, a SECCOMP_RET value, if all conditions hold.
type rule struct {
	number     int
	action     uint32
	conditions []condition
}

func deny(number int, errno unix.Errno, conditions ...condition) rule {
	return rule{number: number, action: unix.SECCOMP_RET_ERRNO | uint32(errno), conditions: conditions}
}

// ignore makes a call return 0 without any effect.
func ignore(number int, conditions ...condition) rule { return deny(number, 0, conditions...) }

func notify(number int, conditions ...condition) rule {
	return rule{number: number, action: unix.SECCOMP_RET_USER_NOTIF, conditions: conditions}
}

func listRules(config *Config) []rule {
	rules := slices.Clone(filterRules)
	if slices.Contains(config.NotifySyscalls, unix.SYS_CONNECT) {
		rules = slices.Concat(injectedSocketRules, rules)
	}
	if config.IsRestorable {
		rules = append(rules, restorableRules...)
	}
	if slices.Contains(config.NotifySyscalls, unix.SYS_ARCH_PRCTL) {
		const setThreadPointer = 0x1002 // ARCH_SET_FS
		rules = append(rules, rule{number: unix.SYS_ARCH_PRCTL, action: unix.SECCOMP_RET_ALLOW, conditions: []condition{{0, bpf.JumpNotEqual, setThreadPointer}}})
		// The supervision that this call starts must yield to a debugger.
		rules = append(rules, notify(unix.SYS_PTRACE, condition{0, bpf.JumpEqual, unix.PTRACE_TRACEME}, condition{3, bpf.JumpNotEqual, TranslatedCallMark}),
			notify(unix.SYS_PTRACE, condition{0, bpf.JumpEqual, unix.PTRACE_ATTACH}), notify(unix.SYS_PTRACE, condition{0, bpf.JumpEqual, unix.PTRACE_SEIZE}))
	}
	if config.NotifiesExclusiveLocks {
		isExclusive, isUnmarked := condition{1, bpf.JumpBitsSet, unix.LOCK_EX}, condition{5, bpf.JumpNotEqual, TranslatedCallMark}
		rules = append(rules, allowInjected(unix.SYS_FLOCK), notify(unix.SYS_FLOCK, isExclusive, isUnmarked))
	}
	if config.NotifiesCachedFileCalls {
		isUnmarked := condition{firstArgumentHighIndex, bpf.JumpNotEqual, TranslatedCallMark}
		rules = append(rules, allowInjected(unix.SYS_MMAP),
			// Only the loader passes MAP_DENYWRITE, for the segments of a complete file.
			notify(unix.SYS_MMAP, condition{3, bpf.JumpBitsNotSet, unix.MAP_ANONYMOUS | unix.MAP_DENYWRITE}),
			notify(unix.SYS_MMAP, condition{3, bpf.JumpBitsSet, unix.MAP_SHARED}, condition{3, bpf.JumpBitsNotSet, unix.MAP_ANONYMOUS}),
			allowInjected(unix.SYS_IOCTL), notify(unix.SYS_IOCTL, condition{1, bpf.JumpEqual, unix.TIOCINQ}, isUnmarked), // FIONREAD
			allowInjected(unix.SYS_FCNTL),
			notify(unix.SYS_FCNTL, condition{1, bpf.JumpGreaterOrEqual, unix.F_GETLK}, condition{1, bpf.JumpLessOrEqual, unix.F_SETLKW}, isUnmarked),
			notify(unix.SYS_FCNTL, condition{1, bpf.JumpGreaterOrEqual, unix.F_OFD_GETLK}, condition{1, bpf.JumpLessOrEqual, unix.F_OFD_SETLKW}, isUnmarked),
			notify(unix.SYS_PWRITEV2, condition{5, bpf.JumpBitsSet, unix.RWF_APPEND | unix.RWF_NOAPPEND}, isUnmarked))
		for _, number := range []int{unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE} {
			rules = append(rules, allowInjected(number), notify(number, isUnmarked))
		}
	}
	for _, number := range []int{unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2} {
		if slices.Contains(config.NotifySyscalls, number) { // The guest library repeats the call without the mark after EXDEV.
			rules = append(rules, rule{number: number, action: unix.SECCOMP_RET_ALLOW, conditions: []condition{{5, bpf.JumpEqual, TranslatedCallMark}}})
		}
	}
	rules = append(rules, listMappingRules(config)...)
	if !config.NotifiesFlagChanges {
		return rules
	}
	for _, flagRule := range flagChangeRules {
		rules = append(rules, allowInjected(flagRule.number), flagRule)
	}
	return rules
}

// allowInjected allows a call from the work area. A restore injects it before the listener is served.
func allowInjected(number int) rule {
	isInjected := []condition{{instructionHighIndex, bpf.JumpEqual, 0}, {instructionLowIndex, bpf.JumpLessThan, ptrace.WorkAreaEnd}}
	return rule{number: number, action: unix.SECCOMP_RET_ALLOW, conditions: isInjected}
}

// TranslatedCallMark is the unused sixth argument of a call that the guest library translates.
const TranslatedCallMark = 0x67616e67

func listTranslationRules(numbers []int) (rules []rule) {
	for _, number := range numbers {
		if number == unix.SYS_CLOCK_GETTIME { // Only CPU-time clocks, whose IDs are 2, 3 or negative, are translated.
			isOtherClock := []condition{{0, bpf.JumpNotEqual, unix.CLOCK_PROCESS_CPUTIME_ID}, {0, bpf.JumpNotEqual, unix.CLOCK_THREAD_CPUTIME_ID}, {0, bpf.JumpBitsNotSet, 1 << 31}}
			rules = append(rules, rule{number: number, action: unix.SECCOMP_RET_ALLOW, conditions: isOtherClock})
		}
		isMarked := []condition{{5, bpf.JumpEqual, TranslatedCallMark}}
		rules = append(rules, rule{number: number, action: unix.SECCOMP_RET_ALLOW, conditions: isMarked}, allowInjected(number), notify(number))
	}
	return rules
}

func returnErrno(errno unix.Errno) bpf.Instruction {
	return bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(errno)}
}

// compileFilter returns a program that applies rules, sends notifySyscalls to the listener and
// allows the rest. It loads no argument of a system call without conditions, so the kernel caches
// the result and never runs the program for it.
func compileFilter(rules []rule, notifySyscalls []int) []bpf.Instruction {
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: architectureOffset, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: nativeArchitecture, SkipTrue: 1},
		returnErrno(unix.ENOSYS),
		bpf.LoadAbsolute{Off: numberOffset, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpLessOrEqual, Val: maxReviewedSyscall, SkipTrue: 1},
		returnErrno(unix.ENOSYS),
	}
	var numbers []int
	for _, rule := range rules {
		numbers = append(numbers, rule.number)
	}
	isCompiled := map[int]bool{}
	for _, number := range append(numbers, notifySyscalls...) {
		if isCompiled[number] {
			continue
		}
		isCompiled[number] = true
		block := compileSyscall(number, rules, slices.Contains(notifySyscalls, number))
		program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(number), SkipFalse: uint8(len(block))})
		program = append(program, block...)
	}
	return append(program, bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW})
}

// compileSyscall returns a block that decides one system call.
func compileSyscall(number int, rules []rule, isNotified bool) []bpf.Instruction {
	var block []bpf.Instruction
	for _, rule := range rules {
		if rule.number != number {
			continue
		}
		for index, condition := range rule.conditions {
			remainingCount := 2*(len(rule.conditions)-index) - 1
			block = append(block,
				bpf.LoadAbsolute{Off: condition.getOffset(), Size: 4},
				bpf.JumpIf{Cond: condition.test, Val: condition.value, SkipFalse: uint8(remainingCount)})
		}
		block = append(block, bpf.RetConstant{Val: rule.action})
	}
	if isNotified {
		return append(block, bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF})
	}
	return append(block, bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW})
}

// installFilter filters the calling thread and its descendants. It returns the listener, unless
// notifySyscalls is empty.
func installFilter(rules []rule, notifySyscalls []int) ([]*os.File, error) {
	instructions, err := bpf.Assemble(compileFilter(rules, notifySyscalls))
	if err != nil {
		return nil, fmt.Errorf("assemble seccomp filter: %w", err)
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: (*unix.SockFilter)(unsafe.Pointer(&instructions[0]))}
	// Without SPEC_ALLOW, some kernels disable speculative store bypass, which slows computation.
	flags := uintptr(unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW)
	if len(notifySyscalls) > 0 {
		flags |= unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, fmt.Errorf("install seccomp filter with flags %#x (needs Linux 5.19): %w", flags, errno)
	}
	if len(notifySyscalls) == 0 {
		return nil, nil
	}
	return []*os.File{os.NewFile(listener, "seccomp listener")}, nil
}
