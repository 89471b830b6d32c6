package vm

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// finishProcesses restores what Load did not. The order matters: only a process with one thread can
// change its time namespace, a file below /proc needs its thread alive and without capabilities, and
// terminating or stopping a child raises a SIGCHLD that the signal actions must discard.
func (r *Restoration) finishProcesses(files map[FileID]*os.File) error {
	live := r.listLiveRestorers()
	if err := r.restoreProcessGroups(); err != nil {
		return err
	}
	temporary, err := r.redirectStaleFiles()
	if err != nil {
		return err
	}
	installer := &descriptorInstaller{Restoration: r, externalFiles: files, isInstalled: map[*os.File]bool{}, holders: map[uint32]descriptorHolder{}}
	installDescriptors := func(p *restorer) error {
		j := r.newInjector(p)
		if p.saved.WorkingDirectory.Kind == vmpb.File_KIND_PROC {
			if err := r.addWorkingDirectory(j, p); err != nil {
				return err
			}
		}
		return errors.Join(installer.addDescriptors(j, p, true), j.flush())
	}
	for _, step := range []struct {
		restorers []*restorer
		run       func(*restorer) error
	}{
		{live, r.restoreClocksAndThreads},
		{live[:1], r.restoreLastPID},
		{slices.Concat(r.restorers, temporary), (*restorer).dropCapabilities},
		{live, installDescriptors},
		{temporary, func(p *restorer) error { return p.remove(live[0]) }},
		{r.restorers, (*restorer).terminateIfZombie},
		{live, r.restoreChildState},
		{live, r.restoreSignalsAndThreads},
		{live, r.restoreReportedEntries},
		{live, r.finishProcess},
		{live, r.seekProcFiles},
	} {
		for _, p := range step.restorers {
			if err := step.run(p); err != nil {
				return fmt.Errorf("process %d: %w", p.saved.Pid, err)
			}
		}
	}
	if err := r.restoreIdentities(); err != nil {
		return fmt.Errorf("restore the identities of files: %w", err)
	}
	return r.files.armTimers()
}

// restoreClocksAndThreads does nothing if Load has needed it. A process that shares its parent's memory inherits the clocks.
func (r *Restoration) restoreClocksAndThreads(p *restorer) error {
	if p.hasClocksAndThreads {
		return nil
	}
	if p.hasClocksAndThreads = true; !p.saved.SharesMemory {
		if err := r.restoreClocks(p); err != nil {
			return fmt.Errorf("restore the clocks: %w", err)
		}
	}
	return r.createThreads(p)
}

// restoreClocks moves a process into a new time namespace. All have the same offsets.
func (r *Restoration) restoreClocks(p *restorer) error {
	var create ptrace.Batch
	create.Add("create a time namespace", unix.SYS_UNSHARE, unix.CLONE_NEWTIME)
	clocks := addClockQuery(&create)
	if err := p.run(&create); err != nil {
		return err
	}
	if r.clockOffsets == nil {
		inherited, err := procfs.ReadClockOffsets(p.pid)
		if err != nil {
			return err
		}
		monotonic, boottime := clocks.getNanoseconds()
		r.clockOffsets = appendClockOffset(nil, unix.CLOCK_MONOTONIC, inherited.Monotonic+time.Duration(r.state.MonotonicNanoseconds-monotonic))
		r.clockOffsets = appendClockOffset(r.clockOffsets, unix.CLOCK_BOOTTIME, inherited.Boottime+time.Duration(r.state.BoottimeNanoseconds-boottime))
	}
	if err := os.WriteFile(procfs.FormatPath(p.pid, "timens_offsets"), r.clockOffsets, 0); err != nil {
		return err
	}
	enter := r.newInjector(p)
	p.addScratchUse(enter, func(namespace uint64) {
		enter.Add("open the time namespace", unix.SYS_OPENAT, currentDirectory, enter.PutBytes([]byte("/proc/self/ns/time_for_children")), unix.O_RDONLY)
		enter.Add("enter the time namespace", unix.SYS_SETNS, namespace, unix.CLONE_NEWTIME)
	})
	return enter.flush()
}

func appendClockOffset(text []byte, clock int, offset time.Duration) []byte {
	parts := unix.NsecToTimespec(offset.Nanoseconds())
	return fmt.Appendln(text, clock, parts.Sec, parts.Nsec)
}

func (p *restorer) terminateIfZombie() error {
	if !p.saved.IsZombie {
		return nil
	}
	err := p.threads[0].Terminate(unix.WaitStatus(p.saved.WaitStatus))
	p.threads, p.hasWorkArea = nil, false
	return err
}

// dropCapabilities also empties the ambient set of each thread.
func (p *restorer) dropCapabilities() error {
	for _, thread := range p.threads {
		var batch ptrace.Batch
		batch.Add("drop the capabilities", unix.SYS_CAPSET, batch.PutWords(unix.LINUX_CAPABILITY_VERSION_3), batch.PutWords(0, 0, 0))
		if err := thread.Run(&batch); err != nil {
			return err
		}
	}
	return nil
}

func (r *Restoration) restoreSignalsAndThreads(p *restorer) error {
	var batch ptrace.Batch
	addAttributes(&batch, p.saved)
	r.addCrossMemoryAccess(&batch)
	addSignalActions(&batch, p.saved.SignalActions)
	for _, info := range p.saved.PendingSignals {
		batch.AllowSplit()
		batch.Add("queue a signal", unix.SYS_RT_SIGQUEUEINFO, uint64(p.saved.Pid), getSignalNumber(info), batch.PutBytes(info))
	}
	if err := p.run(&batch); err != nil {
		return err
	}
	for index, thread := range p.threads {
		if err := restoreThread(thread, p.saved.Pid, p.saved.Threads[index]); err != nil {
			return fmt.Errorf("thread %d: %w", p.saved.Threads[index].Tid, err)
		}
	}
	p.hasPendingContinue = p.saved.HasPendingContinue
	p.threads[0].HasStopPending = p.threads[0].HasStopPending || p.saved.HasPendingStop
	return nil
}

// finishProcess completes the descriptors, the timers and the limits.
func (r *Restoration) finishProcess(p *restorer) error {
	j := r.newInjector(p)
	p.addDescriptorState(j)
	addHugePageMode(j.Batch, p.saved.HugePageMode)
	r.addTimers(j.Batch, p.saved)
	if err := j.flush(); err != nil {
		return err
	}
	if err := errors.Join(p.threads[0].InstallTrampoline(p.vdso), r.forwarders[p.saved.Pid].install(p.pid), p.restoreResourceLimits()); err != nil {
		return err
	}
	if err := restoreProcessSettings(p.pid, p.saved.Settings); err != nil {
		return err
	}
	if !p.saved.IsDumpable {
		j.Add("clear the dumpable attribute", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	}
	if err := j.flush(); err != nil {
		return err
	}
	var err error
	p.status, err = procfs.ReadStatus(p.pid)
	return err
}

func addAttributes(batch *ptrace.Batch, saved *vmpb.Process) {
	batch.Add("set the umask", unix.SYS_UMASK, uint64(saved.Umask))
	if saved.IsSubreaper {
		batch.Add("become a subreaper", unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, 1)
	}
	for command := uint32(1); command != 0; command <<= 1 {
		if saved.MembarrierRegistrations&command != 0 {
			batch.Add("register for membarrier", unix.SYS_MEMBARRIER, uint64(command))
		}
	}
	batch.AddRequestRegisterFeatures(saved.PermittedRegisterFeatures)
}

func addSignalActions(batch *ptrace.Batch, actions []byte) {
	// Selecting the default action, which is to ignore it, discards a pending SIGCHLD.
	batch.Add("discard SIGCHLD", unix.SYS_RT_SIGACTION, uint64(unix.SIGCHLD), batch.Allocate(signalActionSize).Address, 0, signalSetSize)
	address := batch.PutBytes(actions)
	for index := range uint64(signalCount) {
		if signal := unix.Signal(index + 1); signal != unix.SIGKILL && signal != unix.SIGSTOP {
			batch.Add("set a signal action", unix.SYS_RT_SIGACTION, uint64(signal), address+index*signalActionSize, 0, signalSetSize)
		}
	}
}

func getSignalNumber(info []byte) uint64 { return uint64(binary.NativeEndian.Uint32(info)) }

func (r *Restoration) addTimers(batch *ptrace.Batch, saved *vmpb.Process) {
	isAlarmPending := slices.ContainsFunc(saved.PendingSignals, func(info []byte) bool { return getSignalNumber(info) == uint64(unix.SIGALRM) })
	for which, setting := range saved.IntervalTimers {
		interval, value := setting[:timerSettingSize/2], setting[timerSettingSize/2:]
		if which == unix.ITIMER_REAL && isAlarmPending && slices.Max(value) == 0 {
			// A periodic timer pauses while its signal is pending, and a value of 0 would disarm it.
			value = interval
		}
		batch.Add("set an interval timer", unix.SYS_SETITIMER, uint64(which), batch.PutBytes(slices.Concat(interval, value)), 0)
	}
	// The kernel numbers the timers of a process consecutively, so temporary timers use up the gaps.
	const eventSize = 64 // struct sigevent
	nextID := int32(0)
	for _, timer := range slices.SortedFunc(slices.Values(saved.PosixTimers), func(a, b *vmpb.PosixTimer) int { return cmp.Compare(a.Id, b.Id) }) {
		batch.AllowSplit()
		createdID := batch.Allocate(8).Address
		for ; nextID < timer.Id; nextID++ {
			batch.Add("create a temporary timer", unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, 0, createdID)
			batch.Add("delete a temporary timer", unix.SYS_TIMER_DELETE, uint64(nextID))
		}
		nextID++
		event := [eventSize / 8]uint64{timer.SignalValue, packWord(timer.Signal, timer.Notify), uint64(timer.Tid)}
		clockID := timer.ClockId
		flags, setting := buildTimerArguments(timer.Setting)
		if hasClockEnded(r.state, saved, clockID) {
			clockID, setting = unix.CLOCK_MONOTONIC, unix.ItimerSpec{}
		}
		batch.Add("create a timer", unix.SYS_TIMER_CREATE, uint64(clockID), batch.PutWords(event[:]...), createdID)
		words := batch.PutWords(uint64(setting.Interval.Sec), uint64(setting.Interval.Nsec), uint64(setting.Value.Sec), uint64(setting.Value.Nsec))
		batch.Add("set a timer", unix.SYS_TIMER_SETTIME, uint64(timer.Id), uint64(flags), words, 0)
	}
}

// restoreResourceLimits lowers each saved limit to this host's hard limit, which nobody can raise.
func (p *restorer) restoreResourceLimits() error {
	for resource, record := range p.saved.ResourceLimits {
		var current unix.Rlimit
		err := unix.Prlimit(p.pid, resource, nil, &current)
		limit := unix.Rlimit{
			Cur: min(binary.NativeEndian.Uint64(record), current.Max),
			Max: min(binary.NativeEndian.Uint64(record[8:]), current.Max),
		}
		if err == nil && limit != current {
			err = unix.Prlimit(p.pid, resource, &limit, nil)
		}
		if err != nil {
			return fmt.Errorf("set resource limit %d to %v: %w", resource, limit, err)
		}
	}
	return nil
}

func restoreThread(thread *ptrace.Thread, pid int32, saved *vmpb.Thread) error {
	var batch ptrace.Batch
	batch.Add("set the TID address", unix.SYS_SET_TID_ADDRESS, saved.ClearTidAddress)
	batch.Add("set the robust list", unix.SYS_SET_ROBUST_LIST, saved.RobustListAddress, saved.RobustListSize)
	batch.Add("set the signal stack", unix.SYS_SIGALTSTACK, batch.PutBytes(saved.SignalStack), 0)
	batch.Add("set the thread name", unix.SYS_PRCTL, unix.PR_SET_NAME, batch.PutBytes(saved.Name))
	batch.Add("set the personality", unix.SYS_PERSONALITY, uint64(saved.Personality))
	batch.Add("set the parent death signal", unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uint64(saved.ParentDeathSignal))
	addThreadAttributes(&batch, saved.Attributes)
	batch.Add("set the timer slack", unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, saved.TimerSlackNanoseconds)
	if saved.RseqAddress != 0 {
		batch.Add("register rseq", unix.SYS_RSEQ, saved.RseqAddress, uint64(saved.RseqSize), 0, uint64(saved.RseqSignature))
	}
	// Only the receiver itself may queue a signal that claims to come from the kernel.
	for _, info := range saved.PendingSignals {
		batch.AllowSplit()
		batch.Add("queue a signal", unix.SYS_RT_TGSIGQUEUEINFO, uint64(pid), uint64(saved.Tid), getSignalNumber(info), batch.PutBytes(info))
	}
	if err := thread.Run(&batch); err != nil {
		return err
	}
	thread.SignalMask = saved.SignalMask
	return thread.SetCPUState(ptrace.CPUState{
		Registers: saved.Registers, ExtendedRegisters: saved.ExtendedRegisters, RemainingTimeout: (*time.Duration)(saved.RemainingTimeoutNanoseconds),
	})
}
