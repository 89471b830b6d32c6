package vm

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const (
	clockTick = 10 * time.Millisecond
	// The fields of a clock ID from clock_getcpuclockid or pthread_getcpuclockid.
	clockTypeMask, clockTypeScheduler, clockThreadBit, clockIDShift = 3, 2, 4, 3
)

var cpuTimeSyscalls = []int{unix.SYS_GETRUSAGE, unix.SYS_TIMES, unix.SYS_CLOCK_GETTIME}

// ListTranslatedSyscalls returns the calls that the sandbox of a restored VM must send to its
// listener (sandbox.Config.TranslatedSyscalls).
func ListTranslatedSyscalls() []int {
	return slices.Concat(fileview.ListSyscalls(), cpuTimeSyscalls, []int{unix.SYS_MREMAP})
}

// ServeTranslatedSyscall answers a call of ListTranslatedSyscalls. It stays valid after Finish.
func (r *Restoration) ServeTranslatedSyscall(call fileview.Call) {
	switch _, number, _ := call.GetRequest(); {
	case slices.Contains(cpuTimeSyscalls, number):
		r.vm.serveCPUTimeCall(call)
	case slices.Contains(ObservedSyscalls, number):
		r.vm.ServeObservedSyscall(call)
	default:
		r.vm.view.ServeDirectoryRead(call)
	}
}

// serveCPUTimeCall adds the time before the restore for a process that lacks the guest library,
// which would add it itself.
func (vm *VM) serveCPUTimeCall(call fileview.Call) {
	threadID, number, arguments := call.GetRequest()
	status, err := procfs.ReadStatus(threadID)
	if err != nil || !lacksGuestLibrary(threadID) {
		call.RunNatively()
		return
	}
	getTime := func(who int, id int32) CPUTime {
		if id == 0 && who == unix.RUSAGE_THREAD {
			id = int32(status.GuestTID)
		} else if id == 0 {
			id = int32(status.GuestPID)
		}
		return vm.sumEarlierTimes(who, id, func(pid int32) bool {
			return unix.Access(procfs.FormatPath(threadID, "root"+procfs.FormatPath(int(pid), "")), unix.F_OK) == nil
		})
	}
	vm.runAndUpdate(call, func() {
		switch first := int32(arguments[0]); {
		case number == unix.SYS_GETRUSAGE:
			earlier := getTime(int(first), 0)
			fileview.UpdateMemory(threadID, arguments[1], func(usage *unix.Rusage) {
				usage.Utime = unix.NsecToTimeval(usage.Utime.Nano() + earlier.User.Nanoseconds())
				usage.Stime = unix.NsecToTimeval(usage.Stime.Nano() + earlier.System.Nanoseconds())
			})
		case number == unix.SYS_TIMES:
			own, children := getTime(unix.RUSAGE_SELF, 0), getTime(unix.RUSAGE_CHILDREN, 0)
			fileview.UpdateMemory(threadID, arguments[0], func(ticks *unix.Tms) {
				ticks.Utime, ticks.Stime = ticks.Utime+int64(own.User/clockTick), ticks.Stime+int64(own.System/clockTick)
				ticks.Cutime, ticks.Cstime = ticks.Cutime+int64(children.User/clockTick), ticks.Cstime+int64(children.System/clockTick)
			})
		case first >= 0 || first&clockTypeMask == clockTypeScheduler:
			who, id := unix.RUSAGE_SELF, max(^(first>>clockIDShift), 0)
			if first == unix.CLOCK_THREAD_CPUTIME_ID || first < 0 && first&clockThreadBit != 0 {
				who = unix.RUSAGE_THREAD
			}
			earlier := getTime(who, id)
			fileview.UpdateMemory(threadID, arguments[1], func(now *unix.Timespec) {
				*now = unix.NsecToTimespec(now.Nano() + (earlier.User + earlier.System).Nanoseconds())
			})
		}
	})
}
