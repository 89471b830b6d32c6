// Package ptrace stops threads, runs system calls in them, and resumes them so that they cannot
// tell that they were stopped.
//
// The kernel ties a tracee to one thread of the tracer. A Tracer owns such a thread, and every
// method of Thread, and Seize and WaitForStops, must be called inside Tracer.Do. A thread
// has only one tracer, so a VM uses one Tracer for its freezes, interceptions and supervision.
package ptrace

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

var (
	// ErrThreadExited reports that a thread exited or was killed while it was traced.
	ErrThreadExited = errors.New("thread exited")
	// ErrClosed reports a call of Do after Close.
	ErrClosed = errors.New("tracer is closed")
)

const (
	minPollInterval = 10 * time.Microsecond
	maxPollInterval = time.Millisecond

	// waitOptions selects exactly the tracees of the calling thread: __WCLONE excludes ordinary
	// children, which belong to os/exec, and does not apply to tracees. Waiting for one specific
	// thread instead can deadlock, because a killed leader is reported only after all its threads.
	waitOptions = unix.WCLONE | unix.WNOTHREAD
)

// Tracer is an operating system thread that traces other threads.
type Tracer struct {
	queue requestQueue

	// Only the tracer's thread accesses these.
	threads map[int]*Thread
	cloned  []*Thread // attached by the kernel and not yet returned by WaitForClones
	// reported contains at least the threads with a stop that nothing has handled.
	reported []*Thread
}

// NewTracer returns a tracer without tracees.
func NewTracer() *Tracer {
	return &Tracer{queue: requestQueue{added: make(chan struct{}, 1), closing: make(chan struct{})}, threads: map[int]*Thread{}}
}

// WaitForStops returns once each of the seized threads has stopped or exited.
func (t *Tracer) WaitForStops(ctx context.Context, threads []*Thread) error {
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		t.queue.runUrgentRequests()
		t.CollectEvents()
		runningCount := 0
		for _, thread := range threads {
			if err := thread.completeStop(interval == maxPollInterval); err != nil {
				return err
			}
			if thread.IsStopping() {
				runningCount++
			}
		}
		if runningCount == 0 {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("wait for %d threads to stop: %w", runningCount, err)
		}
		sleepPrecisely(interval)
	}
}

// sleepPrecisely differs from time.Sleep, which rounds short durations up to a millisecond.
func sleepPrecisely(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(duration.Nanoseconds())), nil)
}

// completeStop acts on the latest event of a seized thread.
func (t *Thread) completeStop(isOverdue bool) error {
	var err error
	switch {
	case t.isHeld || t.hasExited:
	case !t.hasEvent:
		// No event reports a leader that exits before its other threads, or a thread that execve replaces.
		if isOverdue {
			status, err := procfs.ReadStatus(t.TID)
			t.hasExited = procfs.IsProcessGone(err) || err == nil && (status.IsZombie || status.TracerTID == 0)
		}
	case t.isInEventStop():
		err = t.holdAndCorrect()
	default:
		err = t.passEvent()
	}
	if errors.Is(err, unix.ESRCH) {
		t.hasEvent = false // It was killed; the next event is its exit.
		return nil
	}
	return err
}

// WaitForClones returns the count threads or processes that tracees have created with CLONE_PTRACE.
// They are stopped before their first instruction.
func (t *Tracer) WaitForClones(count int) ([]*Thread, error) {
	if err := t.waitUntil(func() bool { return len(t.cloned) >= count }); err != nil {
		return nil, err
	}
	threads := t.cloned
	t.cloned = nil
	for _, thread := range threads {
		thread.isSupervised = false
		if err := thread.hold(); err != nil {
			return nil, err
		}
	}
	return threads, nil
}

// CollectEvents records the stops and exits that have already happened, and reports whether a
// tracee is left.
func (t *Tracer) CollectEvents() (hasTracees bool) {
	for {
		// The only possible error is that no tracee is left.
		if received, err := t.receiveEvent(unix.WNOHANG); !received {
			return err == nil
		}
	}
}

func (t *Tracer) receiveEvent(options int) (received bool, err error) {
	var status unix.WaitStatus
	tid, err := unix.Wait4(-1, &status, waitOptions|options, nil)
	if errors.Is(err, unix.EINTR) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("wait for traced threads: %w", err)
	}
	if tid == 0 {
		return false, nil
	}
	thread := t.threads[tid]
	if thread != nil && status.Stopped() && (thread.hasEvent || thread.hasExited) {
		thread.hasExited, thread = true, nil // execve has given its ID to another thread.
	}
	if thread == nil {
		thread = &Thread{TID: tid, tracer: t, isSupervised: true} // The kernel attaches what a supervised thread creates.
		t.threads[tid], t.cloned = thread, append(t.cloned, thread)
	}
	thread.event, thread.hasEvent = status, true
	if !status.Stopped() {
		thread.hasExited = true
		delete(t.threads, tid)
	} else if !thread.isHeld {
		t.reported = append(t.reported, thread)
	}
	if status>>16 == unix.PTRACE_EVENT_EXEC {
		if formerTID, err := unix.PtraceGetEventMsg(tid); err == nil && int(formerTID) != tid && t.threads[int(formerTID)] != nil {
			t.threads[int(formerTID)].hasExited = true
			delete(t.threads, int(formerTID))
		}
	}
	return true, nil
}
