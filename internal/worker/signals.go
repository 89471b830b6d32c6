package worker

import (
	"syscall"

	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// receiveSignals delivers each signal that is due to the ranks that lack it, now or at the end of the pause.
func (j *job) receiveSignals(step *workerpb.Signal) {
	if step.Signal != 0 {
		j.signalRanks(syscall.Signal(step.Signal))
		return
	}
	j.freezeMu.Lock()
	defer j.freezeMu.Unlock()
	j.signals.Update(step.Signals)
	j.deliverSignalsLocked()
}

// deliverSignalsLocked does nothing during a pause, so that an image includes exactly the signals up to
// member.capturedSignal. It requires freezeMu.
func (j *job) deliverSignalsLocked() {
	if j.paused {
		return
	}
	for _, m := range j.listMembers() {
		for _, signal := range j.signals.Take(&m.deliveredSignal) {
			m.Signal(syscall.Signal(signal.Number))
		}
	}
}
