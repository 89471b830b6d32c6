package scheduler

import (
	"cmp"
	"slices"
)

// PlacedJob is a job that holds slots, and that a job with a higher priority may preempt.
type PlacedJob struct {
	ID          string
	Hosts       []string
	Demand      Resources
	DiskCharges DiskCharges
	Precedence
	// IsLeaving is set if the job is being suspended or ended, so that its slots cost nothing.
	IsLeaving bool
}

func (j PlacedJob) countCPUs() int64 { return int64(len(j.Hosts)) * j.Demand.CPUs }

// VictimFilter selects the jobs that a job may preempt.
type VictimFilter struct {
	// Precedence is that of the preempting job, which outranks its victims.
	Precedence
	// VictimOwner is the owner of all victims, or empty for any.
	VictimOwner string
}

// Matches reports whether the job may be preempted.
func (f VictimFilter) Matches(job PlacedJob) bool {
	return f.Outranks(job.Precedence) && (f.VictimOwner == "" || f.VictimOwner == job.Owner)
}

// Preemption plans which jobs give way to more urgent ones. It works on the cluster as it will be once
// they have left, and frees no slot of the present one.
type Preemption struct {
	future *Cluster
	// candidates have the lowest priority first, and among equals the newest.
	candidates []PlacedJob
	// highestExcess is that of each owner's candidates.
	highestExcess map[string]int64
}

// NewPreemption takes the jobs that hold slots of cluster, in order of submission.
func NewPreemption(cluster *Cluster, placed []PlacedJob) *Preemption {
	p := &Preemption{future: cluster.Clone(), candidates: slices.Clone(placed), highestExcess: map[string]int64{}}
	for _, job := range placed {
		p.highestExcess[job.Owner] = max(p.highestExcess[job.Owner], job.ExcessPriority)
	}
	slices.Reverse(p.candidates)
	slices.SortStableFunc(p.candidates, p.compareLevels)
	return p
}

// compareLevels counts an excess from the owner's highest, so that no value protects a job at the cost of another owner's.
func (p *Preemption) compareLevels(a, b PlacedJob) int {
	return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.ExcessPriority-p.highestExcess[a.Owner], b.ExcessPriority-p.highestExcess[b.Owner]))
}

// SelectVictims returns the IDs of the jobs whose slots request needs, and reserves those slots. It
// reports false if the jobs that match filter do not have enough. Victims have the lowest priorities that
// suffice, and none of them can be spared.
func (p *Preemption) SelectVictims(request Request, filter VictimFilter) (victimIDs []string, fits bool) {
	var victims []PlacedJob
	candidates := slices.DeleteFunc(slices.Clone(p.candidates), func(job PlacedJob) bool { return !filter.Matches(job) })
	for index, last := range candidates {
		if isLevelComplete := index+1 == len(candidates) || p.compareLevels(candidates[index+1], last) > 0; isLevelComplete {
			if victims, fits = p.selectFewest(request, candidates[:index+1]); fits {
				break
			}
		}
	}
	for _, victim := range victims {
		p.future.releasePlacedJob(victim)
		p.candidates = slices.DeleteFunc(p.candidates, func(other PlacedJob) bool { return other.ID == victim.ID })
		victimIDs = append(victimIDs, victim.ID)
	}
	if fits {
		hosts, _ := p.future.Place(request)
		p.future.ReservePlacement(hosts, request)
	}
	return victimIDs, fits
}

// selectFewest releases all candidates and then spares each one that request can do without: the
// smallest first, since fewer large jobs free the same room.
func (p *Preemption) selectFewest(request Request, candidates []PlacedJob) (victims []PlacedJob, fits bool) {
	trial := p.future.Clone()
	for _, candidate := range candidates {
		trial.releasePlacedJob(candidate)
	}
	if !trial.canPlace(request) {
		return nil, false
	}
	ordered := slices.Clone(candidates)
	slices.Reverse(ordered)
	slices.SortStableFunc(ordered, func(a, b PlacedJob) int {
		return cmp.Or(CompareTrueFirst(b.IsLeaving, a.IsLeaving), compareSizes(a, b))
	})
	for _, candidate := range ordered {
		if trial.reservePlacedJob(candidate); !trial.canPlace(request) {
			trial.releasePlacedJob(candidate)
			victims = append(victims, candidate)
		}
	}
	// A smaller job may do in place of the smallest victim.
	if len(victims) > 0 && !victims[0].IsLeaving {
		trial.reservePlacedJob(victims[0])
		spared := slices.DeleteFunc(slices.Clone(candidates), func(job PlacedJob) bool {
			return slices.ContainsFunc(victims[1:], func(victim PlacedJob) bool { return victim.ID == job.ID })
		})
		slices.SortStableFunc(spared, compareSizes)
		for _, candidate := range spared {
			if trial.releasePlacedJob(candidate); trial.canPlace(request) {
				victims[0] = candidate
				break
			}
			trial.reservePlacedJob(candidate)
		}
	}
	return victims, true
}

func (c *Cluster) reservePlacedJob(job PlacedJob) {
	c.chargeJob(job.Hosts, job.Demand, job.DiskCharges, 1)
}
func (c *Cluster) releasePlacedJob(job PlacedJob) {
	c.ReleaseJob(job.Hosts, job.Demand, job.DiskCharges)
}

func (c *Cluster) canPlace(request Request) bool {
	_, err := c.Place(request)
	return err == nil
}

func compareSizes(a, b PlacedJob) int {
	return cmp.Compare(a.countCPUs(), b.countCPUs())
}
