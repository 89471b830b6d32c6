package vm

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

const (
	childExitSignal            = int(unix.SIGCHLD)
	intervalTimerCount         = 3
	queryPersonality           = 0xffffffff
	getMembarrierRegistrations = 1 << 9
	maxTimerReadCount          = 100
)

// checkResourceSharing verifies that a process is what fork, vfork and pthread_create make.
func (c *capture) checkResourceSharing(p *capturedProcess) error {
	for _, other := range c.processes {
		if other == p {
			break
		}
		for _, resource := range []int{resourceAddressSpace, resourceDescriptorTable, resourceFileSystem} {
			if resource == resourceAddressSpace && p.memoryOwner == other.getMemoryOwner() {
				continue
			}
			if order, err := compareResources(resource, p.pid, other.pid, 0, 0); err != nil {
				return err
			} else if order == 0 {
				return newTransientError("processes %d and %d, which share memory, descriptors or a working directory", other.saved.Pid, p.saved.Pid)
			}
		}
	}
	for _, thread := range p.threads[1:] {
		for _, resource := range []int{resourceDescriptorTable, resourceFileSystem} {
			if order, err := compareResources(resource, p.pid, thread.TID, 0, 0); err != nil {
				return err
			} else if order != 0 {
				return newUnsupportedError("process %d, whose threads have separate descriptors or working directories", p.saved.Pid)
			}
		}
	}
	return nil
}

// captureProcess saves the attributes, threads, signals and timers of a process.
func (c *capture) captureProcess(ctx context.Context, p *capturedProcess) (err error) {
	p.saved.IsStopped, p.saved.HasPendingContinue = p.threads[0].IsGroupStopped, p.hasPendingContinue
	_, isMember := c.vm.findMemberIndex(p.saved)
	isMain := isMember || p.pid == c.vm.pid
	if p.saved.IsStopped && isMain && !c.vm.isStopRequested.Load() {
		// Whoever sent the signal is outside the VM, and would not continue a restored copy.
		return newExternalError("a main process that a signal has stopped")
	}
	if c.vm.aioContexts.hasContext(p.pid) || slices.ContainsFunc(p.mappings, func(mapping procfs.Mapping) bool { return mapping.Path == memory.AIORingPath }) {
		return newTransientError("a Linux AIO context (io_setup) of process %d", p.saved.Pid)
	}
	if p.saved.Settings, err = readProcessSettings(p.pid); err != nil {
		return err
	}
	if p.saved.WorkingDirectory, err = c.files.describeLink(ctx, p.pid, "cwd"); err != nil {
		return err
	}
	if err := c.captureAttributes(p); err != nil {
		return err
	}
	for _, thread := range p.threads {
		saved, err := c.captureThread(thread)
		if err != nil {
			return err
		}
		p.saved.Threads = append(p.saved.Threads, saved)
	}
	if err := p.captureSignalsAndTimers(); err != nil {
		return err
	}
	// A stop of a main process comes from outside the VM, as above.
	p.saved.HasPendingStop = !isMain && slices.ContainsFunc(p.threads, func(thread *ptrace.Thread) bool { return thread.HasStopPending })
	return p.captureTimerClocks()
}

func (c *capture) captureAttributes(p *capturedProcess) error {
	var batch ptrace.Batch
	for _, mapping := range p.saved.Mappings {
		if mapping.IsShared && mapping.File.GetKind() == vmpb.File_KIND_JOB {
			batch.Add("write back a mapping of "+string(mapping.File.Path), unix.SYS_MSYNC, mapping.Start, mapping.End-mapping.Start, unix.MS_SYNC)
		}
	}
	actions, limits := batch.Allocate(signalCount*signalActionSize), batch.Allocate(resourceCount*resourceLimitSize)
	for index := range uint64(signalCount) {
		batch.Add("get a signal action", unix.SYS_RT_SIGACTION, index+1, 0, actions.Address+index*signalActionSize, signalSetSize)
	}
	for resource := range uint64(resourceCount) {
		batch.Add("get a resource limit", unix.SYS_GETRLIMIT, resource, limits.Address+resource*resourceLimitSize)
	}
	subreaper, features := batch.Allocate(8), batch.AddGetRegisterFeatures()
	batch.Add("get the subreaper attribute", unix.SYS_PRCTL, unix.PR_GET_CHILD_SUBREAPER, subreaper.Address)
	usage, childrenUsage := addUsageQuery(&batch, unix.RUSAGE_SELF), addUsageQuery(&batch, unix.RUSAGE_CHILDREN)
	heapEnd := batch.Add("get the end of the heap", unix.SYS_BRK, 0)
	dumpable := batch.Add("get the dumpable attribute", unix.SYS_PRCTL, unix.PR_GET_DUMPABLE)
	hugePageMode := batch.Add("get the huge page mode", unix.SYS_PRCTL, unix.PR_GET_THP_DISABLE)
	membarrier := batch.Add("get the membarrier registrations", unix.SYS_MEMBARRIER, getMembarrierRegistrations).AllowFailure()
	if err := p.run(&batch); err != nil {
		return err
	}
	saved := p.saved
	saved.SignalActions, saved.ResourceLimits = actions.GetBytes(), splitRecords(limits.GetBytes(), resourceLimitSize)
	if !saved.SharesMemory {
		saved.MemoryLayout[heapEndIndex] = heapEnd.Result
	}
	saved.IsSubreaper, saved.IsDumpable = subreaper.GetWord(0) != 0, dumpable.Result == 1
	saved.HugePageMode, saved.PermittedRegisterFeatures = hugePageMode.Result, features.GetWord(0)
	saved.CpuTime, saved.ChildrenCpuTime = c.computeCPUTime(saved.Pid, usage), c.computeCPUTime(saved.Pid, childrenUsage)
	if membarrier.GetError() == nil {
		saved.MembarrierRegistrations = uint32(membarrier.Result)
	}
	return nil
}

func splitRecords(data []byte, size int) [][]byte {
	records := make([][]byte, len(data)/size)
	for index := range records {
		records[index] = data[index*size:][:size]
	}
	return records
}

func (c *capture) captureThread(thread *ptrace.Thread) (*vmpb.Thread, error) {
	status, err := procfs.ReadStatus(thread.TID)
	switch {
	case err != nil:
		return nil, err
	case c.vm.hasOwnFilter(status):
		return nil, newOwnFilterError(status)
	case status.HasShadowStack:
		return nil, newUnsupportedError("thread %d, which has a shadow stack", status.GuestTID)
	}
	var batch ptrace.Batch
	words, stack, name := batch.Allocate(32), batch.Allocate(signalStackSize), batch.Allocate(threadNameSize)
	batch.Add("get the TID address", unix.SYS_PRCTL, unix.PR_GET_TID_ADDRESS, words.Address)
	batch.Add("get the robust list", unix.SYS_GET_ROBUST_LIST, 0, words.Address+8, words.Address+16)
	batch.Add("get the parent death signal", unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, words.Address+24)
	batch.Add("get the signal stack", unix.SYS_SIGALTSTACK, 0, stack.Address)
	batch.Add("get the thread name", unix.SYS_PRCTL, unix.PR_GET_NAME, name.Address)
	personality := batch.Add("get the personality", unix.SYS_PERSONALITY, queryPersonality)
	timerSlack := batch.Add("get the timer slack", unix.SYS_PRCTL, unix.PR_GET_TIMERSLACK)
	usage, decodeAttributes := addUsageQuery(&batch, unix.RUSAGE_THREAD), addThreadAttributeQuery(&batch)
	cpu, cpuError := thread.GetCPUState()
	rseq, rseqError := thread.GetRseq()
	if err := errors.Join(cpuError, rseqError, thread.Run(&batch)); err != nil {
		return nil, err
	}
	return &vmpb.Thread{
		Tid: int32(status.GuestTID), Name: name.GetBytes(),
		Registers: cpu.Registers, ExtendedRegisters: cpu.ExtendedRegisters, RemainingTimeoutNanoseconds: (*int64)(cpu.RemainingTimeout),
		SignalMask: thread.SignalMask, SignalStack: stack.GetBytes(), ParentDeathSignal: uint32(words.GetWord(3)),
		ClearTidAddress: words.GetWord(0), RobustListAddress: words.GetWord(1), RobustListSize: words.GetWord(2),
		RseqAddress: rseq.Address, RseqSize: rseq.Size, RseqSignature: rseq.Signature,
		Personality: uint32(personality.Result), TimerSlackNanoseconds: timerSlack.Result,
		CpuTime: c.computeCPUTime(int32(status.GuestTID), usage), Attributes: decodeAttributes(),
	}, nil
}

// captureSignalsAndTimers reads the timers between two equal readings of the pending signals.
// Timers run on during a freeze, and an expiration must be saved as exactly one of the two.
func (p *capturedProcess) captureSignalsAndTimers() error {
	previousCount, err := p.capturePendingSignals()
	for range maxTimerReadCount {
		if err != nil {
			return err
		}
		if err := p.captureTimers(); err != nil {
			return err
		}
		var count int
		if count, err = p.capturePendingSignals(); count == previousCount {
			return err
		}
		previousCount = count
	}
	return newTransientError("process %d, which keeps receiving signals", p.saved.Pid)
}

func (p *capturedProcess) capturePendingSignals() (count int, err error) {
	for index, thread := range p.threads {
		if p.saved.Threads[index].PendingSignals, err = thread.ListPendingSignals(false); err != nil {
			return 0, err
		}
		count += len(p.saved.Threads[index].PendingSignals)
	}
	p.saved.PendingSignals, err = p.threads[0].ListPendingSignals(true)
	return count + len(p.saved.PendingSignals), err
}

func (p *capturedProcess) captureTimers() error {
	timers, err := procfs.ReadTimers(p.pid)
	if err != nil {
		return err
	}
	var batch ptrace.Batch
	intervalTimers, settings := batch.Allocate(intervalTimerCount*timerSettingSize), batch.Allocate(len(timers)*timerSettingSize)
	for which := range uint64(intervalTimerCount) {
		batch.Add("get an interval timer", unix.SYS_GETITIMER, which, intervalTimers.Address+which*timerSettingSize)
	}
	for index, timer := range timers {
		batch.Add("get a POSIX timer", unix.SYS_TIMER_GETTIME, uint64(timer.ID), settings.Address+uint64(index)*timerSettingSize)
	}
	startTime := readHostClock(unix.CLOCK_MONOTONIC)
	if err := p.run(&batch); err != nil {
		return err
	}
	p.saved.IntervalTimers, p.saved.PosixTimers = splitRecords(intervalTimers.GetBytes(), timerSettingSize), nil
	for index, record := range splitRecords(settings.GetBytes(), timerSettingSize) {
		var setting unix.ItimerSpec
		if _, err := binary.Decode(record, binary.NativeEndian, &setting); err != nil {
			return err
		}
		timer := timers[index]
		saved := &vmpb.PosixTimer{
			Id: int32(timer.ID), ClockId: int32(timer.ClockID), Signal: int32(timer.Signal), SignalValue: timer.SignalValue,
			Notify: int32(timer.Notify), Setting: encodeTimerSetting(setting),
		}
		if saved.Tid, err = p.findTimerThread(timer); err != nil {
			return err
		}
		p.saved.PosixTimers = append(p.saved.PosixTimers, saved)
	}
	markAbsolutePosixTimers(p.saved.PosixTimers, startTime)
	return nil
}

// findTimerThread returns the guest TID of the thread that a timer signals, or 0 for the process.
func (p *capturedProcess) findTimerThread(timer procfs.Timer) (int32, error) {
	for index, thread := range p.threads {
		if thread.TID == timer.TID {
			return p.saved.Threads[index].Tid, nil
		}
	}
	if timer.IsThreadDirected() {
		return 0, newTransientError("timer %d of process %d, which signals a thread that has exited", timer.ID, p.saved.Pid)
	}
	return 0, nil
}

func encodeTimerSetting(setting unix.ItimerSpec) *vmpb.TimerSetting {
	return &vmpb.TimerSetting{ValueNanoseconds: setting.Value.Nano(), IntervalNanoseconds: setting.Interval.Nano()}
}

func decodeTimerSetting(setting *vmpb.TimerSetting) unix.ItimerSpec {
	return unix.ItimerSpec{
		Value:    unix.NsecToTimespec(setting.GetValueNanoseconds()),
		Interval: unix.NsecToTimespec(setting.GetIntervalNanoseconds()),
	}
}

// clockQuery reads the clocks that a time namespace shifts.
type clockQuery struct{ ptrace.Buffer }

func addClockQuery(batch *ptrace.Batch) clockQuery {
	times := batch.Allocate(32)
	batch.Add("read the monotonic clock", unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, times.Address)
	batch.Add("read the boot clock", unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, times.Address+16)
	return clockQuery{times}
}

func (q clockQuery) getNanoseconds() (monotonic, boottime int64) {
	return int64(q.GetWord(0)*uint64(time.Second) + q.GetWord(1)), int64(q.GetWord(2)*uint64(time.Second) + q.GetWord(3))
}

// captureNamespaces saves the last PID and the clocks, and verifies that the IPC namespace is empty.
func (c *capture) captureNamespaces() (err error) {
	if c.snapshot.state.LastPid, err = captureLastPID(c.processes[0].process); err != nil {
		return err
	}
	const shmInfo, semInfo, msgInfo, infoSize, semaphoreCountOffset = 14, 19, 12, 64, 28
	var batch ptrace.Batch
	clocks := addClockQuery(&batch)
	segments, semaphores, queues := batch.Allocate(infoSize), batch.Allocate(infoSize), batch.Allocate(infoSize)
	batch.Add("count shared memory segments", unix.SYS_SHMCTL, 0, shmInfo, segments.Address).AllowFailure()
	batch.Add("count semaphore sets", unix.SYS_SEMCTL, 0, 0, semInfo, semaphores.Address).AllowFailure()
	batch.Add("count message queues", unix.SYS_MSGCTL, 0, msgInfo, queues.Address).AllowFailure()
	if err := c.processes[0].run(&batch); err != nil {
		return err
	}
	c.snapshot.state.MonotonicNanoseconds, c.snapshot.state.BoottimeNanoseconds = clocks.getNanoseconds()
	for feature, count := range map[string][]byte{
		"shared memory": segments.GetBytes(), "semaphores": semaphores.GetBytes()[semaphoreCountOffset:], "message queues": queues.GetBytes(),
	} {
		if binary.NativeEndian.Uint32(count) != 0 {
			// MPI libraries create and remove such objects at start-up, to see whether they work.
			return newTransientError("System V %s", feature)
		}
	}
	return nil
}
