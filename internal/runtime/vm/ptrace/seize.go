package ptrace

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// An execve in a process with several threads disturbs a tracer in three ways: it can cancel a request to
// stop, it gives the leader's ID to the calling thread, and it blocks PTRACE_SEIZE until the tracer has
// reaped the threads that it has killed.

const (
	// blockedSeizeInterval is how often killed tracees are reaped while PTRACE_SEIZE blocks.
	blockedSeizeInterval = 10 * time.Millisecond
	// killedThreadTimeout bounds WaitForKilledThreads for a process whose exit waits for a file system.
	killedThreadTimeout = 5 * time.Second
)

// Seize attaches to thread tid of process pid, and asks it to stop. That request lasts until Thread.Resume.
func (t *Tracer) Seize(pid, tid int) (*Thread, error) {
	thread, err := t.interruptThread(pid, tid)
	if err == nil {
		thread.isRequested = true
	}
	return thread, err
}

func (t *Tracer) interruptThread(pid, tid int) (*Thread, error) {
	// The thread may be supervised, or have been seized under the ID that it had before execve.
	if thread := t.threads[tid]; thread != nil && !thread.isHeld && !thread.hasExited && (thread.hasEvent || unix.PtraceInterrupt(tid) == nil) {
		return thread, nil
	}
	thread, err := t.attachThread(pid, tid, unix.PTRACE_O_TRACEEXEC)
	if err != nil {
		return nil, err
	}
	if unix.PtraceInterrupt(tid) != nil {
		_ = unix.PtraceInterrupt(pid) // The thread has become the leader, or has exited, which WaitForStops detects.
	}
	return thread, nil
}

// attachThread leaves the thread running.
func (t *Tracer) attachThread(pid, tid int, options uintptr) (*Thread, error) {
	stopReaping := t.startReaping(pid)
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(tid), 0, options, 0, 0)
	if stopReaping(); errno != 0 {
		return nil, fmt.Errorf("attach to thread %d: %w", tid, errno)
	}
	t.threads[tid] = &Thread{TID: tid, tracer: t}
	return t.threads[tid], nil
}

// startReaping reaps the killed threads of pid from another thread of this process, while the tracer's is blocked.
func (t *Tracer) startReaping(pid int) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(blockedSeizeInterval, func() {
		defer close(stopped)
		for {
			t.reapKilledThreads(pid)
			select {
			case <-stopping:
				return
			case <-time.After(blockedSeizeInterval):
			}
		}
	})
	return func() {
		if close(stopping); !timer.Stop() {
			<-stopped
		}
	}
}

// reapKilledThreads lists the threads, because the kernel may have attached some that have had no event.
func (t *Tracer) reapKilledThreads(pid int) {
	tids, _ := procfs.ListThreads(pid)
	for _, tid := range tids {
		if status, _ := procfs.ReadStatus(tid); !status.IsZombie || status.PID == tid {
			continue
		}
		var event unix.WaitStatus
		if reaped, _ := unix.Wait4(tid, &event, unix.WALL|unix.WNOHANG, nil); reaped == tid && t.threads[tid] != nil {
			t.threads[tid].event, t.threads[tid].hasExited = event, true
			delete(t.threads, tid)
		}
	}
}

// WaitForKilledThreads follows the resumption of all threads. One that another's execve has killed cannot
// be detached, and the end of the tracer would send SIGKILL to its process.
func (t *Tracer) WaitForKilledThreads() {
	deadline := time.Now().Add(killedThreadTimeout)
	for _, thread := range t.threads {
		for thread.diesWithTracer && !thread.hasExited && time.Now().Before(deadline) {
			if status, _ := procfs.ReadStatus(thread.TID); status.TracerTID != unix.Gettid() {
				break
			}
			sleepPrecisely(maxPollInterval)
			t.CollectEvents()
		}
	}
}
