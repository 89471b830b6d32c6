// Package signalpacing keeps equal signals apart. Linux merges a standard signal with an equal one that is pending, so
// those that a pause, an outage or a rollback has accumulated must be delivered one after another.
package signalpacing

import (
	"slices"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/base/runclock"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const (
	// MinInterval separates two equal signals, and two calls of Admit for one.
	MinInterval = 100 * time.Millisecond
	// pendingTimeout bounds the wait for a process that runs, and may have blocked the signal.
	pendingTimeout      = time.Second
	firstRealTimeSignal = 32
)

// Pacer is the state of one receiver. The zero value has sent nothing.
type Pacer struct {
	sendTimes [firstRealTimeSignal]time.Time
	// wait runs from when the next signal first found an equal one pending, or is nil.
	wait *runclock.Stopwatch
}

// Admit reports whether the caller may send signal to the processes of listPIDs now, and if so records that.
func (p *Pacer) Admit(signal syscall.Signal, clock runclock.Clock, listPIDs func() []int) bool {
	switch {
	case signal >= firstRealTimeSignal:
		return true
	case time.Since(p.sendTimes[signal]) < MinInterval:
		return false
	case !slices.ContainsFunc(listPIDs(), func(pid int) bool { return IsPending(pid, signal) }):
	case p.wait == nil:
		p.wait = clock.StartStopwatch()
		return false
	case p.wait.GetElapsed() < pendingTimeout:
		return false
	}
	p.sendTimes[signal], p.wait = time.Now(), nil
	return true
}

// IsPending reports whether process pid has yet to take signal.
func IsPending(pid int, signal syscall.Signal) bool {
	status, err := procfs.ReadStatus(pid)
	return err == nil && !status.IsZombie && status.PendingSignals&(1<<(signal-1)) != 0
}
