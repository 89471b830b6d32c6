package goodput

import (
	"math"
	"slices"
)

// Each phase of a program makes calls at its own rate, so a disturbance is compared only with quiet time of its phase. Phases
// differ in the computation for each call. Noise can lengthen that too, so only a change in undisturbed time begins a phase.
// The distances in this file are between logarithms of that computation. See journal/reported-goodput.md.
const (
	// Within samePhaseDistance, computation is equal. A larger distance begins a phase once the segments that have it
	// add up to changeDistanceSum, so a small change must last for longer.
	samePhaseDistance = 0.06
	changeDistanceSum = 0.35
	// A disturbed segment beyond adjacentDistance from the phases around it can belong to another that it equals.
	adjacentDistance = 0.25
	// Noise that the detector has not named at most doubles the computation.
	maxNoiseDistance = math.Ln2
	// Load that has left the computation as it was for harmlessSegmentCount segments is no disturbance while it lasts.
	harmlessSegmentCount = 3
)

// workPhase is the segments of a period that have about the same computation for each call.
type workPhase struct {
	usage
	// logWork is the mean of its weight undisturbed segments.
	logWork, weight float64
	// earlierRate is its quiet rate in the last period that had one, or 0.
	earlierRate float64
}

func (p *workPhase) computeQuietRate() float64 {
	if quiet := p.totals[Quiet]; quiet.seconds >= minQuietSeconds {
		return max(quiet.callCount/quiet.seconds, p.loads.computeUnloadedRate())
	}
	return p.earlierRate
}

func (p *workPhase) computeLoss(activity Activity) float64 {
	t, rate, quietSeconds := p.totals[activity], p.computeQuietRate(), p.totals[Quiet].seconds
	switch {
	case activity == Outage && rate == 0:
		return t.seconds
	// Noise that lasts for a whole period may have slowed the quiet rate of the previous one too.
	case rate == 0, (activity == Noise || activity == Quiet) && quietSeconds < minQuietSeconds:
		return t.pauseSeconds + t.stallSeconds
	case quietSeconds < trustedQuietSeconds && p.earlierRate == 0:
		return max(t.pauseSeconds+t.stallSeconds, t.seconds-t.callCount/rate)
	}
	return max(t.pauseSeconds, t.seconds-t.callCount/rate)
}

func (p *workPhase) getDistance(logWork float64) float64 { return math.Abs(logWork - p.logWork) }

// phaseList divides the segments of one period.
type phaseList struct {
	phases []*workPhase
	// current is the phase of the latest undisturbed segment, or nil.
	current *workPhase
}

// findNearest returns the phase with the least distance from logWork, or nil if that exceeds maxDistance. phases may have nil elements.
func findNearest(phases []*workPhase, logWork, maxDistance float64) (nearest *workPhase) {
	for _, p := range phases {
		if p != nil && p.getDistance(logWork) <= maxDistance {
			nearest, maxDistance = p, p.getDistance(logWork)
		}
	}
	return nearest
}

func (l *phaseList) findOrAdd(logWork, maxDistance float64) *workPhase {
	p := findNearest(l.phases, logWork, maxDistance)
	if p == nil {
		p = &workPhase{logWork: logWork}
		l.phases = append(l.phases, p)
	}
	return p
}

// addSegments adds complete segments to their phases. Quiet ones are undisturbed below maxLoad.
func (l *phaseList) addSegments(segments []*segment, maxLoad float64) {
	before := l.current
	assigned := l.assignUndisturbed(segments, maxLoad)
	for start, end := 0, 0; start < len(segments); start = end + 1 {
		var after *workPhase
		if end = start + slices.IndexFunc(assigned[start:], func(p *workPhase) bool { return p != nil }); end < start {
			end = len(segments)
		} else {
			after = assigned[end]
			after.add(&segments[end].usage)
		}
		l.addDisturbed(segments[start:end], []*workPhase{after, before})
		before = after
	}
}

// assignUndisturbed returns the phase of each undisturbed segment, and nil for the others.
func (l *phaseList) assignUndisturbed(segments []*segment, maxLoad float64) []*workPhase {
	assigned := make([]*workPhase, len(segments))
	var harmless harmlessLoad
	// changed has the indexes of the latest undisturbed segments, if they equal each other and differ from l.current.
	var changed []int
	var changedSum float64
	for index, s := range segments {
		if !s.isQuiet() {
			continue
		}
		logWork := s.getLogWork()
		isUnchanged := l.current != nil && l.current.getDistance(logWork) <= samePhaseDistance
		if isHarmless := harmless.observe(s.getLoad(), isUnchanged); s.getLoad() >= maxLoad && !isHarmless {
			continue
		}
		if isUnchanged || len(changed) > 0 && math.Abs(logWork-changedSum/float64(len(changed))) > 2*samePhaseDistance {
			changed, changedSum = changed[:0], 0
		}
		if assigned[index] = l.current; isUnchanged {
			l.current.weight++
			l.current.logWork += (logWork - l.current.logWork) / l.current.weight
			continue
		}
		changed, changedSum = append(changed, index), changedSum+logWork
		count := float64(len(changed))
		if l.current == nil || l.current.getDistance(logWork) > maxNoiseDistance || count > 1 && count*l.current.getDistance(changedSum/count) >= changeDistanceSum {
			l.current = l.findOrAdd(changedSum/count, samePhaseDistance)
			l.current.weight += count
			for _, changedIndex := range changed {
				assigned[changedIndex] = l.current
			}
			changed, changedSum = changed[:0], 0
		}
	}
	return assigned
}

// addDisturbed takes consecutive disturbed segments. adjacent are the phases of the undisturbed ones around them.
func (l *phaseList) addDisturbed(segments []*segment, adjacent []*workPhase) {
	unchangedCount := 0
	for _, s := range segments {
		if findNearest(adjacent, s.getLogWork(), samePhaseDistance) != nil {
			unchangedCount++
		}
	}
	for _, s := range segments {
		l.selectForDisturbed(s, adjacent, unchangedCount >= harmlessSegmentCount).add(&s.usage)
	}
}

// selectForDisturbed returns the phase of s. isWorkIntact: its disturbance has left the computation of other segments as it was.
func (l *phaseList) selectForDisturbed(s *segment, adjacent []*workPhase, isWorkIntact bool) *workPhase {
	logWork := s.getLogWork()
	if p := findNearest(adjacent, logWork, adjacentDistance); p != nil {
		return p
	}
	if p := findNearest(l.phases, logWork, 2*samePhaseDistance); p != nil && p.weight > 0 && isWorkIntact {
		return p
	}
	// The detector can underestimate a loss, so its estimate counts twice.
	namedDistance := -2 * math.Log(1-min(s.getStallShare(), 0.99))
	if p := findNearest(adjacent, logWork-namedDistance/2, maxNoiseDistance+namedDistance/2); p != nil {
		return p
	}
	return l.findOrAdd(logWork, maxNoiseDistance)
}

// harmlessLoad follows a load that stays the same.
type harmlessLoad struct {
	// load is a moving average, and jitter that of the distance from it.
	load, jitter float64
	// unchangedCount is the number of segments under it whose computation was that of the current phase.
	unchangedCount int
}

// observe takes a quiet segment, and reports whether its load has proved harmless before.
func (h *harmlessLoad) observe(load float64, isUnchanged bool) (isHarmless bool) {
	const minLoadChange, jitterMultiple, jitterWeight = 0.02, 4, 0.2
	change, tolerance := math.Abs(load-h.load), minLoadChange+jitterMultiple*h.jitter
	h.load, h.jitter = h.load+jitterWeight*(load-h.load), h.jitter+jitterWeight*(min(change, tolerance)-h.jitter)
	if change > min(tolerance, 2*cpusPerLevel) {
		h.load, h.unchangedCount = load, 0
	}
	if isHarmless = h.unchangedCount >= harmlessSegmentCount; isUnchanged {
		h.unchangedCount++
	}
	return isHarmless
}
