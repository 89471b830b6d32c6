package worker

import (
	"slices"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/host/signalpacing"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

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
		time.AfterFunc(signalpacing.MinInterval, func() {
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

// admitSignal reports whether the caller may send signal number now, and if so records that. In a hold it may not: the
// cut that ends the hold would save a fatal signal as pending, and no restore would survive it.
func (m *member) admitSignal(number int32, isHeld bool) bool {
	return !isHeld && m.signalPacer.Admit(syscall.Signal(number), m.getRunClock(), func() (pids []int) {
		for _, pid := range m.ListPIDs() {
			pids = append(pids, proctree.ListTree(int(pid))...)
		}
		return pids
	})
}
