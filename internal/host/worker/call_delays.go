package worker

import (
	"sync"
	"time"
)

// minCallDelay is the wait from which a call is reported. A job whose many calls are answered sooner keeps its clock running.
const minCallDelay = time.Second

// callDelays follows the job calls and outbound messages that wait for a checkpoint, a publication or the leader.
type callDelays struct {
	mu         sync.Mutex
	startTimes map[*time.Time]bool
}

func (d *callDelays) beginCall() (endCall func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.startTimes == nil {
		d.startTimes = map[*time.Time]bool{}
	}
	startTime := new(time.Now())
	d.startTimes[startTime] = true
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.startTimes, startTime)
	}
}

// hasDelayedCall returns the value of workerpb.Report.HasDelayedCall.
func (d *callDelays) hasDelayedCall() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for startTime := range d.startTimes {
		if time.Since(*startTime) >= minCallDelay {
			return true
		}
	}
	return false
}
