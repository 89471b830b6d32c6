package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/nightplan"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

const (
	// The lengths of outages are log-normal. About one in 25 outlasts the longest wait for an eviction.
	medianOutage = 5 * time.Second
	outageSigma  = 1.4
	// maxEvictionWait is the default of --eviction-timeout.
	maxEvictionWait = time.Minute
	quarantineTime  = time.Hour
)

// fault befalls the host of one rank.
type fault struct {
	nightplan.Crash
	// silence is how long the host is cut off. It is 0 for a gray failure, such as a lossy link or a hung disk.
	silence time.Duration
}

// drawFaults returns the crashes, the outages and the gray failures.
func (n *night) drawFaults(plan nightplan.Night) (faults []fault) {
	for _, crash := range plan.DrawCrashes(n.crashCount, n.duration) {
		faults = append(faults, fault{crash, nightplan.RebootTime + maxEvictionWait})
	}
	random := rand.New(rand.NewPCG(n.seed, 3))
	for index := range n.outageCount + n.grayFailureCount {
		f := fault{Crash: nightplan.Crash{
			Time: time.Duration(random.Int64N(int64(n.duration))), JobIndex: random.IntN(n.jobCount), RankIndex: random.IntN(n.rankCount),
		}}
		if index < n.outageCount {
			f.silence = toDuration(medianOutage.Seconds() * math.Exp(outageSigma*random.NormFloat64()))
		}
		faults = append(faults, f)
	}
	return faults
}

func (n *night) applyFault(f fault, running []*job) (err error) {
	victim := n.jobs[f.JobIndex].ranks[f.RankIndex].host
	if f.silence == 0 {
		victim.rebootEnd, victim.Capacity = n.now+quarantineTime, scheduler.Resources{}
	}
	for _, j := range running {
		switch {
		case err != nil || !slices.Contains(j.hosts, victim):
		case f.silence == 0:
			err = j.evacuate(victim)
		default:
			err = j.waitForHost(victim, f.silence)
		}
	}
	return err
}

// waitForHost rides out a silence that costs less than the rollback, as the leader does.
func (j *job) waitForHost(silent *host, silence time.Duration) error {
	wait := liveness.EvictionLimits{Min: j.detectionTime, Max: maxEvictionWait}.GetWait(j.runTime - j.savedRunTime)
	if silence <= wait {
		j.pause(lossFault, silence+j.outagePause)
		return nil
	}
	if silent.rebootEnd == 0 {
		j.failures.FailureCount++
		silent.rebootEnd, silent.Capacity = j.now+silence, scheduler.Resources{}
	}
	return j.restart(nil, wait)
}

// evacuate stops the job until the fault is named, and then for a move of all memory of the host's ranks.
func (j *job) evacuate(faulty *host) error {
	ranks := j.ranksByHost[faulty]
	destinations := j.cluster.SelectDestinations(scheduler.MigrationRequest{RankCount: len(ranks), Demand: j.demand}, 1)
	if destinations == nil || j.migration != nil {
		return j.restart([]string{faulty.Name}, j.grayDetectionTime)
	}
	j.cluster.Reserve(destinations, j.demand)
	for position, index := range ranks {
		j.releaseSlot(j.ranks[index])
		j.moveRank(index, j.hostsByName[destinations[position]])
	}
	j.pause(lossFault, j.grayDetectionTime+j.movePause+toDuration(j.blackoutFactor*float64(len(ranks))*j.rankBytes/j.linkBytesPerSecond))
	j.publishPlacement()
	return nil
}
