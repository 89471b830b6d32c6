package sandbox

import "time"

// mpirun returns without waiting for processes that have closed the standard streams, and they run on. Here they
// end with the sandbox, so it waits for those that work or sleep, and kills those that only wait for requests.

const (
	// backgroundPeriod is the running time between two verdicts.
	backgroundPeriod = 10 * time.Second
	// Processes that are runnable for busyShare of a period work, and get unlimited time.
	busyShare = 0.75
	// maxSleepDuration bounds the wait for processes that sleep or poll without working.
	maxSleepDuration = 10 * time.Minute
)

// activity is what a thread does. That of a process is the highest of its threads.
type activity int

const (
	// activityBlocked waits without a timeout or a timer.
	activityBlocked activity = iota
	activitySleeping
	// activityTraced is a ptrace stop: a short one for the agent, or the group stop of a supervised process.
	activityTraced
	activityBusy
)

type processSample struct {
	pid      int
	activity activity
	// switchCount changes whenever a thread has run and waits again.
	switchCount uint64
}

type backgroundVerdict int

const (
	verdictUndecided backgroundVerdict = iota
	// verdictDaemon allows a kill.
	verdictDaemon
	// verdictUnfinished ends the wait for processes that may have work left.
	verdictUnfinished
)

type processHistory struct {
	processSample
	// isInterrupted is set from a freeze until the process waits again.
	isInterrupted bool
}

// backgroundWatch classifies the background processes from samples. Its times are running times.
type backgroundWatch struct {
	now, workTime time.Duration
	processes     map[int]processHistory
	period        backgroundActivity
}

// backgroundActivity summarizes the samples of one period.
type backgroundActivity struct {
	duration, busyDuration time.Duration
	hasWoken               bool
}

// recordFreeze keeps the interrupted system calls from counting as wake-ups.
func (w *backgroundWatch) recordFreeze() {
	for pid, history := range w.processes {
		history.isInterrupted = true
		w.processes[pid] = history
	}
}

// recordSamples takes one sample of each process, interval after the previous ones.
func (w *backgroundWatch) recordSamples(interval time.Duration, samples []processSample) {
	w.now += interval
	w.period.duration += interval
	previous, isBusy := w.processes, false
	w.processes = make(map[int]processHistory, len(samples))
	for _, sample := range samples {
		history, isKnown := previous[sample.pid]
		if sample.activity == activityTraced {
			if sample.activity = activityBlocked; sample.switchCount != history.switchCount && !history.isInterrupted {
				sample.activity = activityBusy
			}
		}
		if !isKnown || !history.isInterrupted && sample.switchCount != history.switchCount {
			w.period.hasWoken = w.period.hasWoken || previous != nil
		}
		history.processSample, history.isInterrupted = sample, history.isInterrupted && sample.activity == activityBusy
		w.processes[sample.pid], isBusy = history, isBusy || sample.activity == activityBusy
	}
	if isBusy {
		w.period.busyDuration += interval
	}
}

// decide follows recordSamples. With isLastPeriod, the end of the period gives a verdict in any case.
func (w *backgroundWatch) decide(isLastPeriod bool) backgroundVerdict {
	period := w.period
	if period.duration < backgroundPeriod {
		return verdictUndecided
	}
	w.period = backgroundActivity{}
	isWorking := period.busyDuration.Seconds() >= busyShare*period.duration.Seconds()
	if isWorking {
		w.workTime = w.now
	}
	switch {
	case !isWorking && !period.hasWoken && w.isEveryProcessBlocked():
		return verdictDaemon
	case w.isOverdue(isLastPeriod):
		return verdictUnfinished
	}
	return verdictUndecided
}

func (w *backgroundWatch) isOverdue(isLastPeriod bool) bool {
	return isLastPeriod || w.now-w.workTime >= maxSleepDuration
}

func (w *backgroundWatch) isEveryProcessBlocked() bool {
	for _, history := range w.processes {
		if history.activity != activityBlocked {
			return false
		}
	}
	return true
}
