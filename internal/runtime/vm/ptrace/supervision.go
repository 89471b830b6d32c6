package ptrace

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// A tracer also has tracees that run (journal/shared-tracer.md): those that Intercept has asked to stop, those whose
// freeze was abandoned, and supervised threads. It handles their stops between the calls of Do.

// ErrHeld reports that a thread's call is one that its tracer has started.
var ErrHeld = errors.New("the thread is held by its tracer")

const supervisionOptions = unix.PTRACE_O_TRACEEXEC | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK

// Intercept makes thread tid stop before it returns from its current system call, and runs correct at that stop,
// before any freeze sees the thread. The call must be unable to end until release has run. After an error, neither
// function runs. Unlike the other methods, Intercept is called outside Do, and does not wait for it.
func (t *Tracer) Intercept(tid int, release func(), correct func(*Thread)) error {
	return t.run(&t.queue.urgent, func() error {
		if thread := t.threads[tid]; thread != nil && thread.isHeld {
			return ErrHeld
		}
		thread, err := t.interruptThread(tid, tid)
		if err == nil {
			thread.correct = correct
			release()
		}
		return err
	})
}

// Supervise keeps the thread attached when it resumes, and with it all threads and processes that it creates, each
// until its execve. Signals then cannot interrupt their calls because of a seccomp notification (signals_amd64.go).
func (t *Thread) Supervise() { t.isSupervised = true }

// SuperviseProcess is Supervise for all threads of the process of thread tid, which keep running. It is called like Intercept.
func (t *Tracer) SuperviseProcess(tid int) error {
	return t.run(&t.queue.urgent, func() error {
		// Until a thread is attached, those that it creates are not.
		for hasAttached := true; hasAttached; {
			tids, err := procfs.ListThreads(tid)
			if err != nil {
				return err
			}
			hasAttached = false
			for _, otherTID := range tids {
				// Another thread may have exited, or have been attached by the kernel.
				if thread, err := t.attachThread(tid, otherTID, supervisionOptions); err == nil {
					thread.isSupervised, hasAttached = true, true
				} else if thread := t.threads[otherTID]; thread != nil {
					thread.isSupervised = true
				} else if otherTID == tid {
					return err
				}
			}
		}
		return nil
	})
}

// EndSupervision makes the tracer detach from thread tid at its next stop, and reports whether it is still attached.
// It is called like Intercept.
func (t *Tracer) EndSupervision(tid int) (isAttached bool) {
	_ = t.run(&t.queue.urgent, func() error { // A closed tracer has no tracees.
		status, _ := procfs.ReadStatus(tid)
		isAttached = status.TracerTID == unix.Gettid() && !status.IsZombie
		if thread := t.threads[tid]; isAttached && thread != nil && thread.isSupervised {
			if thread.isSupervised = false; !thread.isHeld && !thread.hasEvent {
				_ = unix.PtraceInterrupt(tid) // It fails only for a thread that was killed.
			}
		}
		return nil
	})
	return isAttached
}

// holdAndCorrect handles the stop that was requested.
func (t *Thread) holdAndCorrect() error {
	t.IsGroupStopped = t.event.StopSignal() != unix.SIGTRAP
	if err := t.hold(); err != nil {
		return err
	}
	if correct := t.correct; correct != nil {
		t.correct = nil
		correct(t)
	}
	return nil
}

func (t *Tracer) continueStoppedThreads() {
	for t.cloned = nil; len(t.reported) > 0; t.reported = t.reported[1:] {
		// An error means that the thread was killed.
		if thread := t.reported[0]; thread.hasEvent && !thread.hasExited && !thread.isHeld && !thread.isRequested {
			_ = thread.continueAfterStop()
		}
	}
}

// continueAfterStop handles a stop that no freeze waits for.
func (t *Thread) continueAfterStop() error {
	switch {
	case !t.isInEventStop():
		return t.passEvent()
	case t.correct != nil:
		if err := t.holdAndCorrect(); err != nil {
			return err
		}
		return t.Resume(VDSO{})
	case !t.isResuming:
		t.prepareInterruptedCall()
	}
	if t.isResuming = false; t.isSupervised && t.event.StopSignal() != unix.SIGTRAP {
		return t.startRunning(unix.PTRACE_LISTEN) // A group stop lasts until SIGCONT.
	}
	return t.continueOrDetach(0)
}

// passEvent continues after a stop for a signal, a new thread or execve.
func (t *Thread) passEvent() error {
	signal, mustStop := unix.Signal(0), t.isRequested || t.correct != nil
	switch t.event >> 16 {
	case 0:
		var hasInjected bool
		isDiscarded := t.isStoppedForHoldSignal()
		if signal, hasInjected = t.prepareSignal(t.event.StopSignal()); isDiscarded {
			signal = 0
		}
		mustStop = mustStop || hasInjected
	case unix.PTRACE_EVENT_EXEC:
		t.isSupervised, t.wait = false, Wait{}
	}
	if !mustStop {
		return t.continueOrDetach(signal)
	}
	t.hasEvent = false
	if err := unix.PtraceInterrupt(t.TID); err != nil { // Any stop has canceled the earlier request.
		return err
	}
	return unix.PtraceCont(t.TID, int(signal))
}

func (t *Thread) continueOrDetach(signal unix.Signal) error {
	if t.hasEvent = false; t.isSupervised {
		return unix.PtraceCont(t.TID, int(signal))
	}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(t.TID), 0, uintptr(signal), 0, 0); errno != 0 {
		return errno
	}
	delete(t.tracer.threads, t.TID)
	return nil
}

// prepareInterruptedCall hides a stop from the call that it has interrupted, as a freeze does. It leaves the signal
// mask alone, because ptrace cannot set the temporary one of a call such as ppoll.
func (t *Thread) prepareInterruptedCall() {
	var err error
	if t.registers, err = t.getRegisters(); err != nil || !t.mayBeInterrupted() {
		return
	}
	// These calls fail only for a thread that was killed.
	if vdso, err := FindVDSO(t.TID); err == nil {
		if _, err := t.Normalize(vdso, Wait{}); err == nil {
			_ = t.setRegisters(t.prepareContinuation(vdso))
		}
	}
}
