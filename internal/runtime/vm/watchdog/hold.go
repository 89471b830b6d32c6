package watchdog

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// stopTimeout bounds one wait for threads to stop. One that waits for the agent stops only after its answer.
const stopTimeout = 5 * time.Millisecond

// hold is the threads that the watchdog has seized. The zero value has none.
type hold struct {
	tracer   *ptrace.Tracer
	stopping []*ptrace.Thread
	stopped  map[*ptrace.Thread]ptrace.VDSO
}

// stopThreads seizes the threads below initPIDs, or makes them wait for the agent if that is their tracer.
func (h *hold) stopThreads(initPIDs map[int]bool) {
	if h.tracer == nil {
		h.tracer, h.stopped = ptrace.NewTracer(), map[*ptrace.Thread]ptrace.VDSO{}
	}
	_ = h.tracer.Do(func() error {
		for initPID := range initPIDs {
			for _, pid := range proctree.ListTree(initPID)[1:] {
				for _, tid := range proctree.ListThreads(pid) {
					if thread, err := h.tracer.Seize(pid, tid); err != nil {
						stopAgentTracee(pid, tid)
					} else if !slices.Contains(h.stopping, thread) {
						h.stopping = append(h.stopping, thread)
					}
				}
			}
		}
		h.collectStops()
		return nil
	})
}

// stopAgentTracee sends a running tracee of the agent a signal that it ignores. It stays stopped for that signal
// while the agent does not run. A thread that has none gets a hold signal, but only while its tracer is stopped: one that
// detached first would leave a real SIGSTOP.
func stopAgentTracee(pid, tid int) {
	stat, _ := proctree.ReadStat(tid)
	status, err := procfs.ReadStatus(tid)
	if err != nil || stat.State == 't' || status.TracerTID == 0 || unix.Tgkill(unix.Getppid(), status.TracerTID, 0) != nil {
		return
	}
	const jobControlSignals = 1<<(unix.SIGCONT-1) | 1<<(unix.SIGTSTP-1) | 1<<(unix.SIGTTIN-1) | 1<<(unix.SIGTTOU-1)
	ignored := status.IgnoredSignals&^jobControlSignals | ptrace.DefaultIgnoredSignals&^status.CaughtSignals
	if usable := ignored &^ status.BlockedSignals; usable != 0 {
		_ = unix.Tgkill(pid, tid, unix.Signal(1+bits.TrailingZeros64(usable))) // It fails only if the thread has exited.
	} else if tracer, _ := proctree.ReadStat(status.TracerTID); isStopped(tracer) && status.PendingSignals&(1<<(unix.SIGCONT-1)) == 0 {
		_ = ptrace.SendHoldSignal(pid, tid) // As above.
	}
}

func isStopped(stat proctree.Stat) bool { return stat.State == 'T' || stat.State == 't' }

func (h *hold) collectStops() {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	_ = h.tracer.WaitForStops(ctx, h.stopping) // The remaining threads stay in h.stopping.
	for _, thread := range h.stopping {
		if thread.IsStopped() { // The two calls fail only for a thread that was killed.
			h.stopped[thread], _ = ptrace.FindVDSO(thread.TID)
			_, _ = thread.Normalize(h.stopped[thread], ptrace.Wait{})
		}
	}
	h.stopping = slices.DeleteFunc(h.stopping, func(thread *ptrace.Thread) bool { return !thread.IsStopping() })
}

// isAboutToStop reports whether a thread may be returning from a system call that the hold has interrupted.
func isAboutToStop(thread *ptrace.Thread) bool {
	stat, _ := proctree.ReadStat(thread.TID)
	return stat.State == 'R' || stat.State == 't'
}

// resumeThreads ends the hold. The end of the tracer detaches the threads that have not stopped.
func (h *hold) resumeThreads() {
	if h.tracer == nil {
		return
	}
	_ = h.tracer.Do(func() error {
		for slices.ContainsFunc(h.stopping, isAboutToStop) {
			h.collectStops()
		}
		for thread, vdso := range h.stopped {
			_ = thread.Resume(vdso) // It fails only for a thread that was killed.
		}
		h.tracer.WaitForKilledThreads()
		return nil
	})
	h.tracer.Close()
	*h = hold{}
}
