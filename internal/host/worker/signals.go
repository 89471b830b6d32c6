package worker

import (
	"slices"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// Linux merges a standard signal with an equal one that is pending. Signals that a hold, a pause or a rollback
// has accumulated are therefore delivered one after another.
const (
	minSignalInterval = 100 * time.Millisecond
	// pendingSignalTimeout bounds the wait for a running rank, which may have blocked the signal.
	pendingSignalTimeout = time.Second
	firstRealTimeSignal  = 32
)

// signalPacing is what a member remembers to keep equal signals apart.
type signalPacing struct {
	sendTimes [firstRealTimeSignal]time.Time
	// waitStart is when the next signal first found an equal one pending while the rank ran, or zero.
	waitStart time.Time
}

func (j *job) deliverSignals(action *sequencer.Action) {
	isDeferred := false
	for _, m := range j.listMembers() {
		sequence := m.deliveredSignal
		lacking := action.Signals.Take(&sequence)
		isKilled := slices.ContainsFunc(lacking, func(signal *gangpb.JobSignal) bool { return signal.Number == int32(syscall.SIGKILL) })
		for _, signal := range lacking {
			if !isKilled && !m.admitSignal(signal.Number, action.IsHeld) {
				isDeferred = true
				break
			}
			m.sendSignal(signal)
			m.deliveredSignal = signal.Sequence
		}
	}
	if isDeferred && !j.isSignalRetryScheduled.Swap(true) {
		time.AfterFunc(minSignalInterval, func() {
			j.isSignalRetryScheduled.Store(false)
			// It fails only if the job is closed.
			_ = j.runStep(&workerpb.Command{Step: &workerpb.Command_Signal{Signal: &workerpb.Signal{}}}, &workerpb.Result{})
		})
	}
}

// TargetSignaler is a Rank that can signal a job's script and its steps separately.
type TargetSignaler interface {
	SignalTarget(signal syscall.Signal, target gangpb.SignalTarget)
}

func (m *member) sendSignal(signal *gangpb.JobSignal) {
	if signaler, ok := m.Rank.(TargetSignaler); ok {
		signaler.SignalTarget(syscall.Signal(signal.Number), signal.Target)
	} else {
		m.Signal(syscall.Signal(signal.Number))
	}
}

// admitSignal reports whether the caller may send signal number now, and if so records that.
func (m *member) admitSignal(number int32, isHeld bool) bool {
	pacing := &m.signalPacing
	switch {
	case isHeld:
		// The cut that ends the hold would save a fatal signal as pending, and no restore would survive it.
		pacing.waitStart = time.Time{}
		return false
	case number >= firstRealTimeSignal:
		return true
	case isHeld && syscall.Signal(number) >= syscall.SIGCONT && syscall.Signal(number) <= syscall.SIGTTOU:
		return false // An image has the job control state from the start of the hold.
	case time.Since(pacing.sendTimes[number]) < minSignalInterval:
		return false
	case !m.hasPendingSignal(number):
	case pacing.waitStart.IsZero():
		pacing.waitStart = time.Now()
		return false
	case time.Since(pacing.waitStart) < pendingSignalTimeout:
		return false
	}
	pacing.sendTimes[number], pacing.waitStart = time.Now(), time.Time{}
	return true
}

func (m *member) hasPendingSignal(number int32) bool {
	for _, pid := range m.ListPIDs() {
		if status, err := procfs.ReadStatus(int(pid)); err == nil && status.PendingSignals&(1<<(number-1)) != 0 {
			return true
		}
	}
	return false
}
