package detection

import (
	"cmp"
	"slices"
	"time"
)

// A job can have groups of ranks that do not wait for each other, such as concurrent steps or the members of an ensemble.
// A straggler slows only its own, and the job's mean pace hides that. The straggler's own pace then stands for its group's.

const (
	// maxGroupCallShare is the most of the job's calls that a group makes.
	maxGroupCallShare = 0.8
	// groupRetention covers the assessment of a remedy after its straggler has ended.
	groupRetention = 10 * time.Second
)

// paceSource selects whose calls a pace counts. The zero value selects all ranks.
type paceSource struct {
	rank   int
	isRank bool
}

// getPaceFall returns the share by which the rank's recent pace is below its long-term one.
func (r *rankHistory) getPaceFall() float64 {
	if r.longTerm.getPace() <= 0 {
		return 0
	}
	return 1 - r.recent.getPace()/r.longTerm.getPace()
}

// updatePaceSource selects the worst straggler if much of the job has kept its pace beside it.
func (d *Detector) updatePaceSource(now time.Time, ranks []*rankHistory, findings []Finding) {
	if !slices.ContainsFunc(findings, Finding.IsStraggler) {
		if now.Sub(d.stragglerTime) > groupRetention {
			d.paceSource = paceSource{}
		}
		return
	}
	worst := slices.MaxFunc(findings, func(a, b Finding) int { return cmp.Compare(a.StallShare, b.StallShare) })
	fall := d.ranks[worst.Rank].getPaceFall()
	if d.stragglerTime = now; fall < driftShare {
		return
	}
	var groupPace, jobPace float64
	for _, rank := range ranks {
		if jobPace += rank.longTerm.getPace(); 2*rank.getPaceFall() >= fall {
			groupPace += rank.longTerm.getPace()
		}
	}
	if d.paceSource = (paceSource{}); groupPace <= maxGroupCallShare*jobPace {
		d.paceSource = paceSource{rank: worst.Rank, isRank: true}
	}
}
