package goodput

import (
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// A period has its own quiet rates, because programs and hosts drift. It ends with that much quiet time,
	// or at maxPeriodSeconds. A phase with less than minQuietSeconds keeps the rate of an earlier period.
	periodQuietSeconds = 120
	maxPeriodSeconds   = 1200
	minQuietSeconds    = 2
	// Less than trustedQuietSeconds at a job's start may be the time that the detector took to find noise that was already there.
	trustedQuietSeconds = 20
)

// period is the latest time, whose losses can still change.
type period struct {
	// segments are complete, and sum is their usage.
	segments []*segment
	sum      usage
	open     *segment
	// earlier are the phases of earlier periods, without usage. The last was the current one.
	earlier []workPhase
	// earlierLevelCount is the result of countUnloadedLevels in the previous period, or 0.
	earlierLevelCount int
}

func (p *period) closeSegment() {
	p.sum.add(&p.open.usage)
	p.segments, p.open = append(p.segments, p.open), &segment{}
}

func (p *period) isComplete() bool {
	count := p.earlierLevelCount
	if count == 0 {
		count = p.sum.loads.countUnloadedLevels()
	}
	unloadedSeconds, _ := p.sum.loads.sumLevels(count)
	return min(p.sum.totals[Quiet].seconds, unloadedSeconds) >= periodQuietSeconds || p.sum.sumSeconds() >= maxPeriodSeconds
}

// removeNewest takes up to seconds of the time in which the ranks ran out of activity, and returns how much that was.
func (p *period) removeNewest(activity Activity, seconds float64) (removedSeconds float64) {
	remove := func(s *segment) float64 {
		t := &s.totals[activity]
		part := min(seconds-removedSeconds, t.seconds-t.pauseSeconds)
		t.seconds, removedSeconds = t.seconds-part, removedSeconds+part
		return part
	}
	remove(p.open)
	for index := len(p.segments) - 1; index >= 0 && removedSeconds < seconds; index-- {
		p.sum.totals[activity].seconds -= remove(p.segments[index])
	}
	return removedSeconds
}

func (p *period) listPhases() *phaseList {
	list := &phaseList{}
	for _, earlier := range p.earlier {
		list.phases, list.current = append(list.phases, &earlier), &earlier
	}
	// The open segment is too short to show its phase, so it continues the last one.
	segments := p.segments
	if count := len(segments); count > 0 {
		last := *segments[count-1]
		last.add(&p.open.usage)
		segments = append(slices.Clone(segments[:count-1]), &last)
	}
	list.addSegments(segments, cpusPerLevel*float64(p.sum.loads.countUnloadedLevels()))
	if len(segments) == 0 {
		if list.current == nil {
			list.current = list.findOrAdd(0, 0)
		}
		list.current.add(&p.open.usage)
	}
	return list
}

func (p *period) computeAccount() *gangpb.TimeAccount {
	account := &gangpb.TimeAccount{}
	for _, phase := range p.listPhases().phases {
		productiveSeconds := phase.sumSeconds()
		for activity, lostSeconds := range [activityCount]*float64{
			Quiet: &account.StragglerSeconds, Noise: &account.StragglerSeconds, Checkpoint: &account.CheckpointSeconds,
			Migration: &account.MigrationSeconds, Outage: &account.OutageSeconds,
		} {
			loss := phase.computeLoss(Activity(activity))
			*lostSeconds, productiveSeconds = *lostSeconds+loss, productiveSeconds-loss
		}
		account.ProductiveSeconds += max(0, productiveSeconds)
	}
	return account
}

// beginNext returns an empty period that knows the quiet rates of p.
func (p *period) beginNext() period {
	next, list := period{open: &segment{}, earlierLevelCount: p.sum.loads.countUnloadedLevels()}, p.listPhases()
	others := slices.DeleteFunc(list.phases, func(phase *workPhase) bool { return phase == list.current })
	for _, phase := range append(others, list.current) {
		if phase != nil && phase.computeQuietRate() > 0 {
			next.earlier = append(next.earlier, workPhase{logWork: phase.logWork, weight: 1, earlierRate: phase.computeQuietRate()})
		}
	}
	next.earlier = next.earlier[max(0, len(next.earlier)-maxPhaseCount):]
	return next
}
