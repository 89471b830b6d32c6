package goodput

import (
	"math"
	"slices"
)

// A loss without a known cause, such as a lossy link, leaves the computation between two MPI calls as it is and lengthens
// the waits. A new phase of the program changes that computation. See journal/stalled-jobs.md.
const (
	// A window of quiet time ends once it has minWindowSeconds and minWindowStepCount steps, or maxWindowSeconds.
	minWindowSeconds, maxWindowSeconds = 2, 60
	minWindowStepCount                 = 10
	// Windows whose computation for each call differs by less than phaseTolerance are of one phase.
	phaseTolerance = 0.2
	// A window whose computing share is within shareTolerance of its phase's is normal.
	shareTolerance = 0.1
	maxPhaseCount  = 16
	// A job that was slow from its start shows that by fasterWindowCount windows in a row whose share is fasterRatio times as high.
	fasterRatio, fasterWindowCount = 1.25, 3
)

// window is a span of quiet time. All fields but seconds are sums over the ranks' samples.
type window struct {
	seconds                                              float64
	sampledSeconds, computeSeconds, callCount, stepCount float64
	// hasOutage: samples of an outage, which arrive before and after it, may be among them.
	hasOutage bool
}

// phase is a part of the program with the same computation for each call.
type phase struct {
	computeSecondsPerCall float64
	// computeShare is the mean share of time outside MPI in the phase's normal windows, which have seconds.
	computeShare, seconds float64
	// fasterCount counts the latest windows in a row that exceeded fasterRatio, and fasterShare is their lowest share.
	fasterCount int
	fasterShare float64
}

// addWindow takes a window of this phase, and returns the time that it shows to be lost.
func (p *phase) addWindow(w phase, mayRevise bool) (lostSeconds float64) {
	ratio := w.computeShare / p.computeShare
	if mayRevise && ratio > fasterRatio {
		if p.fasterCount++; p.fasterCount == 1 || w.computeShare < p.fasterShare {
			p.fasterShare = w.computeShare
		}
		if p.fasterCount == fasterWindowCount {
			lostSeconds = p.seconds * (1 - p.computeShare/p.fasterShare)
			p.computeShare, p.seconds, p.fasterCount = p.fasterShare, p.seconds-lostSeconds+w.seconds, 0
		}
		return lostSeconds
	}
	if p.fasterCount = 0; ratio < 1-shareTolerance {
		return w.seconds * (1 - ratio)
	}
	p.seconds += w.seconds
	p.computeShare += (w.computeShare - p.computeShare) * w.seconds / min(p.seconds, maxPeriodSeconds)
	return 0
}

// slowdownMeter finds the part of the quiet time that was lost.
type slowdownMeter struct {
	open window
	// phases has the one that was seen last at its end.
	phases []phase
}

// observe takes the difference between two samples of one rank. Its waits for the job directory have their own account.
func (m *slowdownMeter) observe(seconds, waitShare, directoryShare float64, callCount, stepCount int64) {
	m.open.sampledSeconds += seconds * (1 - directoryShare)
	m.open.computeSeconds += seconds * max(1-waitShare-directoryShare, 0)
	m.open.callCount += float64(max(callCount, 0))
	m.open.stepCount += float64(max(stepCount, 0))
}

// add takes quiet time. When a window ends, it returns that window's loss or, with mayRevise, that of earlier ones.
func (m *slowdownMeter) add(seconds float64, rankCount int, mayRevise bool) (lostSeconds float64) {
	m.open.seconds += seconds
	w := m.open
	if w.seconds < minWindowSeconds || w.stepCount < minWindowStepCount*float64(rankCount) && w.seconds < maxWindowSeconds {
		return 0
	}
	if m.open = (window{}); w.hasOutage || w.callCount == 0 || w.computeSeconds <= 0 || w.stepCount < 2*float64(rankCount) {
		return 0
	}
	current := phase{computeSecondsPerCall: w.computeSeconds / w.callCount, computeShare: w.computeSeconds / w.sampledSeconds, seconds: w.seconds}
	index := slices.IndexFunc(m.phases, func(known phase) bool {
		return math.Abs(math.Log(current.computeSecondsPerCall/known.computeSecondsPerCall)) < phaseTolerance
	})
	if index >= 0 {
		known := m.phases[index]
		lostSeconds = known.addWindow(current, mayRevise)
		current = known
		m.phases = slices.Delete(m.phases, index, index+1)
	}
	m.phases = append(m.phases[max(len(m.phases)+1-maxPhaseCount, 0):], current)
	return lostSeconds
}
