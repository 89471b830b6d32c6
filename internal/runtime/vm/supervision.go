package vm

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/watchdog"
)

// A signal handler without SA_RESTART can make a notified call fail with EINTR. The guest library repeats the calls
// that pass through it. The tracer supervises a process that lacks the library, or that has such a handler for a
// recurring signal, which would sooner or later interrupt a call of the loader or an inline one.

const (
	// ProgramStartSyscall is the call for ServeProgramStart, and enables supervision if it is in Sandbox.NotifySyscalls.
	// Each program sets its thread pointer with it once its libraries are loaded, and before it can have a signal handler.
	ProgramStartSyscall = unix.SYS_ARCH_PRCTL
	// AttachSyscall is the call for ServeAttach. The sandbox notifies it together with ProgramStartSyscall.
	AttachSyscall    = unix.SYS_PTRACE
	attachRetryDelay = time.Millisecond

	guestLibraryName = "libgang.so"
	// guest/src/signal_handlers.c mirrors these two. With the mark as its third argument, ProgramStartSyscall announces such a handler.
	supervisionMark  = 0x67616e67736967
	recurringSignals = 1<<(unix.SIGALRM-1) | 1<<(unix.SIGVTALRM-1) | 1<<(unix.SIGPROF-1) | 1<<(unix.SIGUSR1-1) | 1<<(unix.SIGUSR2-1) |
		1<<(unix.SIGIO-1) | 1<<(unix.SIGURG-1) | (1<<64 - 1<<33) // The last are the real-time signals that glibc does not use.
)

// Supervisor traces the processes of one sandbox. A VM has one, and freezes its processes with the same tracer.
type Supervisor struct {
	tracer   *ptrace.Tracer
	initPID  int
	watchdog *watchdog.Watchdog // may be nil
}

// lacksGuestLibrary returns false if the thread has exited.
func lacksGuestLibrary(threadID int) bool {
	mappings, err := procfs.ReadFile(threadID, "maps")
	return err == nil && !strings.Contains(mappings, guestLibraryName)
}

// ServeProgramStart answers a call of ProgramStartSyscall.
func (s *Supervisor) ServeProgramStart(call fileview.Call) {
	if threadID, _, arguments := call.GetRequest(); arguments[2] == supervisionMark || lacksGuestLibrary(threadID) {
		_ = s.superviseProcess(threadID) // The thread was killed, or a debugger traces it.
	}
	call.RunNatively()
}

// ServeAttach answers a ptrace call that makes a guest the tracer of a thread, as debuggers and LeakSanitizer do. A thread has
// only one tracer, so the call is repeated until the agent has detached. Waiting inside the call would block a freeze.
func (s *Supervisor) ServeAttach(call fileview.Call) {
	callerID, _, arguments := call.GetRequest()
	targetID := callerID
	if arguments[0] != unix.PTRACE_TRACEME {
		targetID = s.findThread(int(int32(arguments[1])))
	}
	if targetID == 0 || !s.tracer.EndSupervision(targetID) {
		call.RunNatively()
		return
	}
	time.Sleep(attachRetryDelay)
	restart := func() { call.Respond(0, errRestartSyscall) }
	if err := s.intercept(callerID, restart, func(*ptrace.Thread) {}); errors.Is(err, ptrace.ErrHeld) {
		restart()
	} else if err != nil {
		call.RunNatively() // The caller was killed, or a debugger traces it too.
	}
}

// findThread returns the host's ID of a guest thread, or 0.
func (s *Supervisor) findThread(guestTID int) int {
	for _, pid := range proctree.ListTree(s.initPID) {
		for _, tid := range proctree.ListThreads(pid) {
			if status, err := procfs.ReadStatus(tid); err == nil && status.GuestTID == guestTID {
				return tid
			}
		}
	}
	return 0
}

func (s *Supervisor) superviseProcess(threadID int) error {
	return s.attach(threadID, func() error { return s.tracer.SuperviseProcess(threadID) })
}

// superviseRestoredProcesses does what ServeProgramStart did before the processes were saved.
func (f *Frozen) superviseRestoredProcesses() error {
	if !slices.Contains(f.vm.config.Sandbox.NotifySyscalls, ProgramStartSyscall) {
		return nil
	}
	for _, p := range f.listLiveProcesses() {
		hasHandler, err := p.hasInterruptingHandler()
		if err != nil {
			return err
		}
		if hasHandler || lacksGuestLibrary(p.pid) {
			for _, thread := range p.threads {
				thread.Supervise()
			}
		}
	}
	return nil
}

// hasInterruptingHandler reports whether the process has a handler without SA_RESTART for one of recurringSignals.
func (p *process) hasInterruptingHandler() (bool, error) {
	const flagsOffset, restartFlag = 8, 0x10000000
	status, err := procfs.ReadStatus(p.pid)
	if err != nil || status.CaughtSignals&recurringSignals == 0 {
		return false, err
	}
	var batch ptrace.Batch
	var actions []ptrace.Buffer
	for signals := status.CaughtSignals & recurringSignals; signals != 0; signals &= signals - 1 {
		action := batch.Allocate(signalActionSize)
		batch.Add("get a signal action", unix.SYS_RT_SIGACTION, uint64(1+bits.TrailingZeros64(signals)), 0, action.Address, signalSetSize)
		actions = append(actions, action)
	}
	err = p.run(&batch)
	return slices.ContainsFunc(actions, func(action ptrace.Buffer) bool {
		return binary.NativeEndian.Uint64(action.GetBytes()[flagsOffset:])&restartFlag == 0
	}), err
}
