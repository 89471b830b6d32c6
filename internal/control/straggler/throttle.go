package straggler

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/control/straggler/detection"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// minNeighborLoad is the least activity that is worth a throttle, in CPUs. diskBytesPerCPU converts
	// a disk rate to that unit.
	minNeighborLoad = 0.01
	diskBytesPerCPU = 100e6
	// A neighbor is a suspect for CPU noise only if it uses minTakenCPUShare of the CPU time that the ranks lose.
	minTakenCPUShare = 0.25
	// minShare is the share of its unthrottled usage that a neighbor always keeps.
	minShare = 0.05
	// toleratedLoss is the share of its time that the job gives up to a throttled neighbor.
	toleratedLoss = 0.03
	// controlGain is the part of the error in the share that each period corrects.
	controlGain = 0.5
	// harmlessGrowthFactor is the least rise of the share in a period without loss. The harm may have ended.
	harmlessGrowthFactor = 1.3
	// referenceWeight is that of one period at minShare in the job's pace without the neighbor.
	referenceWeight = 0.25
	// A control period is this many windows, and a throttle expires after leasePeriodCount periods.
	periodWindowCount = 2
	leasePeriodCount  = 3
	// harmlessDelay is the first delay after a throttle that had no effect.
	harmlessDelay = 4 * time.Second
)

// throttle limits one neighbor to a share of its usage. It starts at minShare, which tests whether
// that neighbor does the harm. An integral controller then finds the share that costs toleratedLoss.
type throttle struct {
	// neighbor is the usage without the throttle, and episode the one that it ended.
	neighbor detection.Neighbor
	episode  *episode
	share    float64
	// fullLoss is the share of its time that the job loses without the throttle.
	fullLoss float64
	// reference is the job's pace without the neighbor.
	reference   detection.PaceBaseline
	periodStart time.Time
	// measureTime is when the job's loss was last known.
	measureTime time.Time
	// trial is set once that of this neighbor alone has been effective. The flags are those of its throttleCheck.
	trial                *attempt
	isDoubted, isChecked bool
	// explainedTime is the last time at which mayExplainLoss held.
	explainedTime time.Time
}

// lacksEvidence reports whether the job has shown no pace for a long time, as after its last MPI call.
func (t *throttle) lacksEvidence(now time.Time) bool { return now.Sub(t.measureTime) > moveHorizon }

func computeLoad(n detection.Neighbor) float64 { return n.CPUs + n.DiskBytesPerSecond/diskBytesPerCPU }

// selectNeighbor returns the most likely cause of the host's episode: a neighbor that started with it
// before an older one, and then the heaviest user of the resource in question.
func (m *Mitigator) selectNeighbor(now time.Time, host *hostState) (neighbor detection.Neighbor, exists bool) {
	cause := host.episode.worst.Cause
	isZoneHarmless := cause == detection.CauseCPU && m.detector.GetSignals(host.name).GetCommodityConfined()
	// A weak loss that was found before a neighbor started is not that neighbor's.
	mayBeLate := cause == detection.CauseCommodity || host.episode.worst.StallShare >= strongStallShare
	var minCPUs float64
	if cause == detection.CauseCPU {
		for _, f := range host.episode.findings {
			minCPUs += minTakenCPUShare * f.LostShare
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(m.detector.ListNeighbors(host.name)), func(n detection.Neighbor) bool {
		isLate := !mayBeLate && n.AgeSeconds < now.Sub(host.episode.start).Seconds()
		return isLate || isZoneHarmless && !isCgroup(n.Name) || n.CPUs < minCPUs || computeLoad(n) < minNeighborLoad || host.findThrottle(n.Name) != nil ||
			host.throttleBackoffs[n.Name].isActive(now) || host.isUnderCheck(n.Name)
	})
	if len(candidates) == 0 {
		return neighbor, false
	}
	computeSuspicion := func(n detection.Neighbor) float64 {
		if cause == detection.CauseIO {
			n.CPUs *= minNeighborLoad
		}
		if n.AgeSeconds > (now.Sub(host.episode.onset) + moveHorizon).Seconds() {
			return minShare * computeLoad(n)
		}
		return computeLoad(n)
	}
	return slices.MaxFunc(candidates, func(a, b detection.Neighbor) int { return cmp.Compare(computeSuspicion(a), computeSuspicion(b)) }), true
}

// startThrottle begins the trial of the next neighbor that can have caused the host's episode. Once the episode
// has had a trial without effect, and has cost as much as a move would, a move that pays takes the trial's place.
func (m *Mitigator) startThrottle(now time.Time, host *hostState) (isStarted bool) {
	neighbor, exists := m.selectNeighbor(now, host)
	if !exists {
		return false
	}
	if e := host.episode; e.failedTrialCount > 0 && e.stall >= m.costs.predictMigration(m.countVMs(m.listVMRanks(m.listLeavingRanks(e)))) {
		if m.considerMove(now, host); m.isMovingFrom(host) {
			return false
		}
	}
	m.throttleNeighbor(now, host, neighbor)
	return true
}

// startJointThrottle begins one trial of all neighbors, none of which has done the harm alone.
func (m *Mitigator) startJointThrottle(now time.Time, host *hostState) (isStarted bool) {
	neighbors := slices.DeleteFunc(slices.Clone(m.detector.ListNeighbors(host.name)), func(n detection.Neighbor) bool {
		return host.throttleBackoffs[n.Name].delay == 0 || host.findThrottle(n.Name) != nil
	})
	if len(neighbors) < 2 {
		return false
	}
	var names []string
	for _, neighbor := range neighbors {
		m.throttleNeighbor(now, host, cmp.Or(host.unthrottledUsage[neighbor.Name], neighbor))
		names = append(names, neighbor.Name)
	}
	host.attempt.jointNeighbors = names
	return true
}

func (m *Mitigator) throttleNeighbor(now time.Time, host *hostState, neighbor detection.Neighbor) {
	e := host.episode
	host.unthrottledUsage[neighbor.Name] = neighbor
	t := &throttle{neighbor: neighbor, episode: e, share: minShare, fullLoss: e.worst.StallShare, reference: e.baseline, periodStart: now, measureTime: now, explainedTime: now}
	host.throttles = append(host.throttles, t)
	action := m.buildThrottleAction(host, t)
	action.Reason = fmt.Sprintf("throttled %s on %s, because %s", describeNeighbor(neighbor.Name), host.name, e.worst)
	host.attempt = m.startAttempt(now, e, action)
	m.reportThrottle(now, action, e.worst)
}

func (m *Mitigator) getControlPeriod() time.Duration {
	return periodWindowCount * m.detector.GetWindow()
}

// buildThrottleAction returns the action that applies t.share. At a share of 1, it lifts the throttle.
func (m *Mitigator) buildThrottleAction(host *hostState, t *throttle) Action {
	restraint := &stragglerpb.Restraint{Neighbor: t.neighbor.Name}
	if t.share < 1 {
		restraint.Cpus = t.share * t.neighbor.CPUs
		if t.neighbor.DiskBytesPerSecond >= minNeighborLoad*diskBytesPerCPU {
			restraint.DiskBytesPerSecond = t.share * t.neighbor.DiskBytesPerSecond
		}
	}
	return Action{
		Kind: Throttle, Host: host.name, Ranks: []int{t.episode.worst.Rank}, Restraint: restraint,
		Duration: leasePeriodCount * m.getControlPeriod(),
	}
}

// setShare applies share for a new period, and drops the throttle if that is 1.
func (m *Mitigator) setShare(now time.Time, host *hostState, t *throttle, share float64) {
	t.share, t.periodStart, host.noiseTime = max(minShare, min(share, 1)), now, now
	m.actions = append(m.actions, m.buildThrottleAction(host, t))
	if t.share == 1 {
		host.removeThrottle(t.neighbor.Name)
	}
}

// finishThrottleTrial keeps a throttle that has helped. Otherwise it tries the next neighbor, because the
// throttle itself may hide the evidence of the episode.
func (m *Mitigator) finishThrottleTrial(now time.Time, host *hostState, a *attempt, isEffective bool) {
	name := a.action.Restraint.Neighbor
	subject := describeNeighbor(name)
	if a.jointNeighbors != nil {
		subject = fmt.Sprintf("%d neighbors together", len(a.jointNeighbors))
	}
	m.reportEffect(now, a, isEffective, fmt.Sprintf("throttling %s on %s", subject, host.name), "")
	t := host.findThrottle(name)
	if t == nil {
		return
	}
	if isEffective {
		gain := -m.detector.MeasureLoss(a.level, a.appliedTime.Add(effectDelay)).Share
		t.fullLoss = max(t.fullLoss, gain/(1+max(0, gain)))
		delete(host.throttleBackoffs, name)
		if a.jointNeighbors == nil {
			t.trial = a
		}
		return
	}
	t.episode.failedTrialCount++
	m.setShare(now, host, t, 1)
	host.delayThrottle(now, name)
	for _, other := range a.jointNeighbors {
		if t := host.findThrottle(other); t != nil {
			m.setShare(now, host, t, 1)
			host.delayThrottle(now, other)
		}
	}
	isCommodity := a.worst.Cause == detection.CauseCommodity
	next, hasNext := m.selectNeighbor(now, host)
	if isCommodity && a.jointNeighbors == nil && (!hasNext || host.throttleBackoffs[next.Name].delay > 0) && m.startJointThrottle(now, host) {
		return
	}
	if !m.startThrottle(now, host) && isCommodity && !m.isMovingFrom(host) {
		m.detector.AcceptAsQuiet(host.name) // The ranks have more work, and the batch job was a coincidence.
		host.hasStraggler = false
	}
}

// adjustThrottles ends the control periods that are due.
func (m *Mitigator) adjustThrottles(now time.Time, host *hostState) {
	for _, t := range slices.Clone(host.throttles) {
		isRunning := slices.ContainsFunc(m.detector.ListNeighbors(host.name), func(n detection.Neighbor) bool { return n.Name == t.neighbor.Name })
		switch {
		case !isRunning: // The neighbor has ended, or the job has left the host.
			m.setShare(now, host, t, 1)
		case now.Sub(t.periodStart) < m.getControlPeriod():
		case host.attempt != nil || t.isDoubted:
			m.setShare(now, host, t, t.share) // The trial of a remedy needs a constant load.
		default:
			m.setShare(now, host, t, min(m.computeShare(now, t), m.getMaxShare(now, t)))
		}
	}
}

// computeShare assumes that the job's loss is proportional to the neighbor's share.
func (m *Mitigator) computeShare(now time.Time, t *throttle) float64 {
	start := t.periodStart.Add(effectDelay)
	if m.isNoiseAtMinimum(start) {
		// This is the job's pace without its neighbors, also if the program itself has changed.
		t.reference = t.reference.MoveToward(m.detector.MeasureLevel(start), referenceWeight)
	}
	loss := m.detector.MeasureLoss(t.reference, start)
	if !loss.IsKnown && t.lacksEvidence(now) {
		return 1
	}
	if !loss.IsKnown {
		return t.share
	}
	t.measureTime = now
	share := t.share + controlGain*(toleratedLoss-loss.Share)/t.fullLoss
	if loss.Share < toleratedLoss/2 {
		return max(share, harmlessGrowthFactor*t.share)
	}
	return share
}

// isNoiseAtMinimum reports whether all throttles are at minShare, and no other noise has begun since start.
func (m *Mitigator) isNoiseAtMinimum(start time.Time) bool {
	for _, host := range m.hosts {
		if host.episode != nil && host.episode.start.After(start) || slices.ContainsFunc(host.throttles, func(t *throttle) bool { return t.share > minShare }) {
			return false
		}
	}
	return true
}

func (h *hostState) findThrottle(neighbor string) *throttle {
	if index := slices.IndexFunc(h.throttles, func(t *throttle) bool { return t.neighbor.Name == neighbor }); index >= 0 {
		return h.throttles[index]
	}
	return nil
}

func (h *hostState) removeThrottle(neighbor string) {
	h.throttles = slices.DeleteFunc(h.throttles, func(t *throttle) bool { return t.neighbor.Name == neighbor })
}

func (h *hostState) delayThrottle(now time.Time, neighbor string) {
	h.throttleBackoffs[neighbor] = h.throttleBackoffs[neighbor].extend(now, harmlessDelay)
}

// isCgroup reports whether the neighbor is one of the operator's neighbor_cgroups, which no cpuset confines.
func isCgroup(name string) bool { return strings.HasPrefix(name, "/") }

func describeNeighbor(name string) string {
	if isCgroup(name) {
		return "cgroup " + name
	}
	if name == stragglerpb.UnregisteredWork {
		return "the work that joined the commodity zone"
	}
	return "batch job " + name
}
