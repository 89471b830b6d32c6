package zone

import (
	"time"
)

// A rank has the CPU weight of an ordinary process until other work competes for its CPU. A high weight
// at all times would also delay the short work for which ranks wait, such as a network's daemon or the
// kernel's workers. journal/zones.md has the measurements.
const (
	// raisedWeightFactor leaves one competing process 3% of the CPU.
	raisedWeightFactor = 32
	// A busy process takes half of a CPU, and passes both thresholds within 0.3 s.
	minCompetingRecentNoise = 0.3
	minCompetingNoise       = 0.15
	// Many processes of one session or cgroup share one weight, and so take less from each rank. They
	// show by filling this share of the commodity zone's CPUs as well.
	minOverflowShare = 0.8
	// A raised weight hides the competition, so it ends after a time that doubles whenever the
	// competition is back within minRaiseDuration.
	minRaiseDuration = 4 * time.Second
	maxRaiseDuration = 2 * time.Minute
)

// weightControl decides when one slot's weight is raised.
type weightControl struct {
	end      time.Time
	duration time.Duration
}

// update reports whether the weight is raised at now.
func (w *weightControl) update(now time.Time, hasCompetition bool) bool {
	if now.Before(w.end) || !hasCompetition {
		return now.Before(w.end)
	}
	if now.Sub(w.end) < minRaiseDuration {
		w.duration = min(2*w.duration, maxRaiseDuration)
	} else {
		w.duration = minRaiseDuration
	}
	w.end = now.Add(w.duration)
	return true
}

// updateWeights sets the weight of each slot, and gives the zone their sum, which Linux divides among
// the CPUs in the same proportions. Only one goroutine calls it.
func (z *Zones) updateWeights(now time.Time, hasCompetition func(cpus []int) bool) {
	if z.home.checkExclusive() != nil || !z.cgroups.reserved.has(controllerCPU) {
		return
	}
	var total int
	poolWeights := map[*MemoryPool]int{}
	for _, slot := range z.listSlots() {
		weight := len(slot.indexes)
		if slot.weightControl.update(now, hasCompetition(slot.GetCPUs())) {
			weight *= raisedWeightFactor
		}
		poolWeights[slot.pool] += weight
		if total += weight; weight != slot.weight {
			if slot.group.cgroup.setCPUWeight(weight) == nil { // It fails while the slot starts or ends.
				slot.weight = weight
			}
		}
	}
	for pool, weight := range poolWeights {
		// Only in cgroup v2 does a pool have a weight.
		if pool != nil && weight != pool.weight && pool.cgroup.setCPUWeight(weight) == nil {
			pool.weight = weight
		}
	}
	if total != z.reservedWeight {
		z.reservedWeight = total
		if err := z.cgroups.reserved.setCPUWeight(total); err != nil {
			z.config.Logger.Warn("cannot set the CPU weight of the reserved zone", "error", err)
		}
	}
}

// hasCompetition reports whether other work takes a large part of one of cpus, or overflows onto it.
func (m *loadMonitor) hasCompetition(cpus []int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	isOverflowing := m.foreignCPUs >= minOverflowShare*float64(len(m.zones.home.commodity))
	for _, cpu := range cpus {
		recent, sustained := m.recentNoise[cpu], m.noiseByCPU[cpu]
		if recent >= minCompetingRecentNoise && sustained >= minCompetingNoise || isOverflowing && recent >= minCoreNoise {
			return true
		}
	}
	return false
}
