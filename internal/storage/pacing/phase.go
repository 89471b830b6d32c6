package pacing

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A job in which no MPI call has completed for stallTimeout waits for something other than the network.
	stallTimeout = 50 * time.Millisecond
	// Transfers keep to the phases of computation only while those fill minComputingShare of the time, or
	// minNoisyComputingShare on a noisy path, on average over sharePeriod.
	minComputingShare      = 0.75
	minNoisyComputingShare = 0.3
	sharePeriod            = time.Second
	// The median of phaseSampleCount phases predicts the end of the next. Sending stops a phaseMarginShare of
	// its length earlier, or at most maxPhaseMargin, so that the data has left when the messages begin.
	phaseSampleCount = 5
	phaseMarginShare = 0.25
	maxPhaseMargin   = 8 * time.Millisecond
	minPhaseLength   = 4 * pollInterval
	// In phases of computation below longPhaseLength, too few probes see the queue that a rate of their own would
	// build, and a pause for each burst would gain nothing (journal/save-rate.md).
	longPhaseLength = 3 * probeInterval
	// A burst is a series of messages: a rank has completed calls in each of two intervals between polls, both within
	// burstTime. It counts as going on for as long again. Transfers avoid bursts that leave minBurstFreeShare of the time.
	burstTime         = 5 * pollInterval / 2
	minBurstFreeShare = 0.3
)

// ObservableRank tells what a rank does at this instant. callCount changes with each completed MPI call.
type ObservableRank interface {
	ReadActivity() (isInsideMPI bool, callCount uint64, isKnown bool)
}

// phaseDetector tells whether the host's ranks are exchanging messages. A step has dozens of them in
// sequence, and each one is delayed by any data on the link. While the ranks compute, data costs them nothing.
type phaseDetector struct {
	mu    sync.Mutex
	jobs  map[string]*observedJob
	phase phase
}

// phase is what the host's ranks did at one time.
type phase struct {
	time                     time.Time
	isCommunicating, isBurst bool
	// The shares are moving averages of the time in which no job communicated, and in which none had a burst.
	computingShare, burstFreeShare float64
	// activity selects the controller.
	activity activity
}

// activity separates the times in which ranks may load the link from those in which they leave it free.
type activity int

const (
	computing activity = iota
	// inMPI includes a long call, a short phase of computation, and the margin before a long one is expected to end.
	inMPI
	activityCount
)

type observedJob struct {
	ranks []*observedRank
	// activityTime is when a rank last completed a call or all computed, and phaseStart when one was last in MPI.
	activityTime, phaseStart, pollTime time.Time
	// burstEnd is when the latest burst counts as over.
	burstEnd time.Time
	// phaseLengths are those of the latest phases of computation.
	phaseLengths []time.Duration
}

type observedRank struct {
	ObservableRank
	callCount uint64
	// callTime is when callCount last changed.
	callTime time.Time
}

// ObserveRank makes transfers avoid the messages of a rank of the job with the given ID, until stop is called.
// The rank is read every millisecond during a transfer.
func (p *Pacer) ObserveRank(jobID string, rank ObservableRank) (stop func()) {
	if p == nil {
		return func() {}
	}
	return p.phases.addRank(jobID, &observedRank{ObservableRank: rank})
}

func (d *phaseDetector) addRank(jobID string, rank *observedRank) (remove func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.jobs[jobID] == nil {
		d.jobs[jobID] = &observedJob{}
	}
	job := d.jobs[jobID]
	job.ranks = append(job.ranks, rank)
	return sync.OnceFunc(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if job.ranks = slices.DeleteFunc(job.ranks, func(other *observedRank) bool { return other == rank }); len(job.ranks) == 0 {
			delete(d.jobs, jobID)
		}
	})
}

func (d *phaseDetector) readPhase(now time.Time) phase {
	d.mu.Lock()
	defer d.mu.Unlock()
	current := phase{time: now, activity: computing}
	for _, job := range d.jobs {
		current.isCommunicating = job.isCommunicating(now) || current.isCommunicating
		hasLongPhases := max(job.getExpectedLength(), now.Sub(job.phaseStart)) >= longPhaseLength
		current.isBurst = current.isBurst || hasLongPhases && now.Before(job.burstEnd)
		if current.isCommunicating || job.phaseStart.Equal(now) || !hasLongPhases {
			current.activity = inMPI
		}
	}
	weight := -math.Expm1(-min(now.Sub(d.phase.time), stallTimeout).Seconds() / sharePeriod.Seconds())
	current.computingShare = updateShare(d.phase.computingShare, weight, !current.isCommunicating)
	current.burstFreeShare = updateShare(d.phase.burstFreeShare, weight, !current.isBurst)
	d.phase = current
	return current
}

func updateShare(share, weight float64, isIncluded bool) float64 {
	if isIncluded {
		return share + weight*(1-share)
	}
	return share - weight*share
}

// getExpectedLength returns 0 until a phase of computation has ended.
func (j *observedJob) getExpectedLength() time.Duration {
	if len(j.phaseLengths) == 0 {
		return 0
	}
	return computeMedian(j.phaseLengths)
}

// isCommunicating reports whether the job exchanges messages, or is about to.
func (j *observedJob) isCommunicating(now time.Time) bool {
	isComputing := true
	for _, rank := range j.ranks {
		isInsideMPI, callCount, isKnown := rank.ReadActivity()
		if isKnown && callCount != rank.callCount {
			if now.Sub(rank.callTime) < burstTime {
				j.burstEnd = now.Add(burstTime)
			}
			rank.callCount, rank.callTime, j.activityTime, isComputing = callCount, now, now, false
		}
		isComputing = isComputing && (!isKnown || !isInsideMPI)
	}
	length := now.Sub(j.phaseStart)
	if !isComputing {
		if length >= minPhaseLength && now.Sub(j.pollTime) < stallTimeout {
			j.phaseLengths = appendBounded(j.phaseLengths, length, phaseSampleCount)
		}
		j.phaseStart, j.pollTime = now, now
		return now.Sub(j.activityTime) < stallTimeout
	}
	j.activityTime, j.pollTime = now, now
	expectedLength := j.getExpectedLength()
	return (length - expectedLength).Abs() < min(time.Duration(phaseMarginShare*float64(expectedLength)), maxPhaseMargin)
}
