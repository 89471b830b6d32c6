package sandbox

import "time"

// mpirun returns without waiting for processes that have closed the standard streams, and they run on. Here they
// end with the sandbox, so it waits for those that work, and kills those that only wait for requests or poll.

const (
	// backgroundPeriod is the running time between two verdicts.
	backgroundPeriod = 10 * time.Second
	// Processes that are runnable for busyShare of a period work, and get unlimited time.
	busyShare = 0.75
	// Processes are a polling daemon once they have not worked for pollingTimeout, and have woken in minWakePeriodCount periods.
	pollingTimeout     = time.Minute
	minWakePeriodCount = 3
	// maxSleepDuration bounds the wait for the end of a single timeout.
	maxSleepDuration = 10 * time.Minute
)

// activity is what a thread does. That of a process is the highest of its threads.
type activity int

const (
	// activityBlocked waits without a timeout.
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
	wakeTime time.Duration
	// isInterrupted is set from a freeze until the process waits again.
	isInterrupted bool
}

// backgroundWatch classifies the background processes from samples. Its times are running times.
type backgroundWatch struct {
	now, workTime   time.Duration
	processes       map[int]processHistory
	wakePeriodCount int
	period          backgroundActivity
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
			history.wakeTime, w.period.hasWoken = w.now, w.period.hasWoken || previous != nil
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
		w.workTime, w.wakePeriodCount = w.now, 0
	} else if period.hasWoken {
		w.wakePeriodCount++
	}
	sleepDuration, isBlocked := w.summarizeWaits()
	switch {
	case isLastPeriod && (isWorking || sleepDuration >= period.duration/2), !isWorking && sleepDuration >= maxSleepDuration:
		return verdictUnfinished
	case isLastPeriod, isBlocked && !period.hasWoken && !isWorking:
		return verdictDaemon
	case w.now-w.workTime >= pollingTimeout && w.wakePeriodCount >= minWakePeriodCount && sleepDuration < pollingTimeout/2:
		return verdictDaemon
	}
	return verdictUndecided
}

// summarizeWaits returns the longest time for which a process has been waiting for one timeout, and whether all are blocked.
func (w *backgroundWatch) summarizeWaits() (sleepDuration time.Duration, isBlocked bool) {
	isBlocked = true
	for _, history := range w.processes {
		if history.activity == activitySleeping {
			sleepDuration = max(sleepDuration, w.now-history.wakeTime)
		}
		isBlocked = isBlocked && history.activity == activityBlocked
	}
	return sleepDuration, isBlocked
}
