package straggler

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/control/straggler/detection"
)

const (
	// Ranks move only this long after they were named, so that a short burst ends by itself.
	minEpisodeAge = 1200 * time.Millisecond
	// A direct move with a blackout of minEpisodeAge or more takes about as long to prepare, which costs the job
	// nothing. So it begins at preparationAge, when all disturbed ranks are known, and only its blackout waits.
	preparationAge = 300 * time.Millisecond
	// Noise is expected to last as long again as it has, as long as the job's earlier noise did, and at least
	// moveHorizon. A host that had noise within that time is no destination.
	moveHorizon = 15 * time.Second
	// strongHorizon replaces it for a loss of strongStallShare, under which a pre-copy underestimates the link.
	strongHorizon = 25 * time.Second
	// From strongStallShare on, CPU noise needs no confirmation by the pace, whose history may hold earlier noise.
	strongStallShare = 0.2
	// A smaller loss during a save may be system work that the save displaces. That leaves a host within minSaveEpisodeAge.
	minSaveEpisodeAge = 5 * time.Second
	// A move starts only if its noise is expected to last minPreparationRatio times as long as its preparation at the link's rate.
	minPreparationRatio = 2
	// analyticsWeight is the job time that a second of a stopped neighbor is worth.
	analyticsWeight = 0.1
	// minNoiseLimit is the noise that a destination may always have.
	minNoiseLimit = 0.1

	// Once moves have cost an allowance more than moveCostRate of the time, one waits until its noise has
	// cost minStallRatio times as much as it will. The allowance is moveCostAllowance or allowedMoveCount of the
	// costliest among them.
	allowedMoveCount  = 2.5
	moveCostAllowance = 500 * time.Millisecond
	moveCostRate      = 0.005
	minStallRatio     = 2
	// The allowance doubles, up to maxTrustLevel times, whenever noise has outlasted such a wait.
	maxTrustLevel = 4
	// After a move without effect, a loss must be minStallRatio times as large, at first for ineffectiveDelay.
	ineffectiveDelay = time.Minute
)

// moveLimits bound what a job loses to moves that do not pay.
type moveLimits struct {
	// amortizedTime is when the cost of all moves will have been moveCostRate of the time.
	amortizedTime time.Time
	// maxCost is that of the costliest move in the account.
	maxCost time.Duration
	// trustLevel counts the delayed moves that would have paid at once, since noise last ended during such a delay.
	trustLevel int
	// ineffectiveSlowdown is that before the last move without effect. It applies while backoff is active.
	ineffectiveSlowdown float64
	backoff             backoff
}

func (l *moveLimits) addCost(now time.Time, cost time.Duration) {
	if !now.Before(l.amortizedTime) {
		l.maxCost = 0
	}
	l.maxCost = max(l.maxCost, cost)
	l.amortizedTime = now.Add(max(0, l.amortizedTime.Sub(now)) + scaleDuration(cost, 1/moveCostRate))
}

func (l *moveLimits) isExceeded(now time.Time, moveCost time.Duration) bool {
	return scaleDuration(max(0, l.amortizedTime.Sub(now)), moveCostRate) > max(moveCostAllowance, scaleDuration(max(moveCost, l.maxCost), allowedMoveCount))<<l.trustLevel
}

// recordPaidMove clears the account: an earlier move would have paid, so the next one need not wait.
func (l *moveLimits) recordPaidMove(now time.Time, wasDelayed bool) {
	if l.amortizedTime = now; wasDelayed {
		l.trustLevel = min(l.trustLevel+1, maxTrustLevel)
	}
}

// moveBenefit is what a job expects from leaving a host.
type moveBenefit struct {
	episode *episode
	// lossShare is the share of time that the job would regain. isThrottled: that is the neighbors' instead.
	lossShare   float64
	isThrottled bool
	// isRecurring: the host's noise keeps returning, so the move does not depend on this episode.
	isRecurring bool
}

// estimateRemainder returns how long a loss of lossShare that began at onset is expected to go on.
func (m *Mitigator) estimateRemainder(now, onset time.Time, lossShare float64) time.Duration {
	age := now.Sub(onset)
	if lossShare < strongStallShare {
		return max(moveHorizon, age)
	}
	return max(strongHorizon, age, m.durations.computeMeanRemainder(age))
}

// estimateGain returns the job time that leaving host is expected to save, and for how long its noise is expected.
func (m *Mitigator) estimateGain(now time.Time, host *hostState, b moveBenefit) (gain, remainder time.Duration) {
	if !b.isRecurring || host.episode == b.episode {
		remainder = m.estimateRemainder(now, b.episode.onset, b.lossShare)
		gain = scaleDuration(remainder, b.lossShare)
	}
	if b.isRecurring {
		lossShare := host.recurrence.getLossShare(now, host.episode)
		recurringRemainder := m.estimateRemainder(now, host.recurrence.onset, lossShare)
		gain, remainder = max(gain, scaleDuration(recurringRemainder, lossShare)), max(remainder, recurringRemainder)
	}
	return gain, remainder
}

// isPaidFor reports whether the noise has already cost minStallRatio times as much as action will.
func (b moveBenefit) isPaidFor(now time.Time, action Action) bool {
	return scaleDuration(now.Sub(b.episode.onset), b.lossShare) >= minStallRatio*action.PredictedCost
}

// estimateBenefit returns a zero lossShare unless the host's noise has lasted and is certain enough.
func (m *Mitigator) estimateBenefit(now time.Time, host *hostState) moveBenefit {
	if e := host.episode; host.hasStraggler && e.worst.Cause != detection.CauseCommodity && now.Sub(e.start) >= preparationAge {
		loss := m.detector.MeasureLoss(e.baseline, slices.MaxFunc([]time.Time{e.onset, e.remedyTime}, time.Time.Compare))
		// The mean since the onset keeps a burst from making weak noise strong.
		isStrong := min(e.worst.StallShare, e.stall.Seconds()/now.Sub(e.onset).Seconds()) >= strongStallShare
		isDistinct := isStrong || !m.isTransferring || m.isMovingFrom(host) || now.Sub(e.start) >= minSaveEpisodeAge
		switch age := now.Sub(e.onset); {
		case isStrong && e.worst.Cause == detection.CauseCPU && e.worst.IsDedicated && !e.worst.IsUpperBound:
			return moveBenefit{episode: e, lossShare: e.worst.StallShare}
		case isDistinct && e.worst.HasVisibleSource && loss.IsSignificant:
			return moveBenefit{episode: e, lossShare: min(loss.Share, e.worst.StallShare)}
		case isDistinct && e.worst.Cause == detection.CauseCPU && !loss.IsKnown:
			return moveBenefit{episode: e, lossShare: e.worst.StallShare}
		case e.worst.IsUpperBound && loss.IsKnown && !loss.IsSignificant:
		case age >= m.background.getUnusualAge(e.onset) && (isDistinct && loss.IsSignificant || age >= maxUnusualAge) && e.stall.Seconds() >= detection.MinStallShare*age.Seconds():
			return moveBenefit{episode: e, lossShare: e.stall.Seconds() / age.Seconds()}
		}
	}
	for _, t := range host.throttles {
		if now.Sub(t.episode.onset) >= 2*moveHorizon && !t.lacksEvidence(now) && !t.isDoubted && len(m.listAffectedRanks(t.episode)) > 0 {
			return moveBenefit{episode: t.episode, lossShare: analyticsWeight * (1 - t.share), isThrottled: true}
		}
	}
	return moveBenefit{}
}

// considerMove starts a migration or a restart if leaving the host is expected to pay.
func (m *Mitigator) considerMove(now time.Time, host *hostState) {
	if now.Before(host.moveRetryTime) || m.move != nil && !m.isMovingFrom(host) {
		return
	}
	benefit := m.estimateBenefit(now, host)
	if benefit.lossShare == 0 || len(m.listAffectedRanks(benefit.episode)) == 0 {
		return
	}
	e := benefit.episode
	benefit.isRecurring = e.isRecurring && e.wasConfirmed && !benefit.isThrottled
	action := m.planMove(now, host, benefit)
	isEarly := now.Sub(e.start) < minEpisodeAge && !benefit.isRecurring
	if m.move != nil && action.Kind != Restart || isEarly && (!action.IsDirect || action.PredictedPreparation+action.PredictedCost < minEpisodeAge) {
		return
	}
	if refusal := m.findRefusal(now, host, benefit, action); refusal != "" && isEarly {
		return
	} else if refusal != "" {
		m.reportRefusal(now, e, &attempt{action: action, worst: e.worst, stall: e.stall}, refusal)
		return
	}
	action.Reason = fmt.Sprintf("%s; that has cost %.2f s so far, and to %s is predicted to cost %.2f s",
		e.worst, e.stall.Seconds(), action.Kind, action.PredictedCost.Seconds())
	m.move, m.summary = &move{attempt: m.startAttempt(now, e, action), benefit: benefit, isPaidFor: benefit.isPaidFor(now, action)}, action.Reason
	m.move.appliedTime = time.Time{}
	if action.Kind == Restart {
		// The restart ends this Mitigator, so the lost work is all that it learns of the actual cost.
		m.move.actualCost = m.workAtRisk
		m.reportAssessment(now, m.move.attempt, resultStarted, action.Reason)
	}
}

// planMove returns the better of a migration and a restart, whether or not it pays.
func (m *Mitigator) planMove(now time.Time, host *hostState, benefit moveBenefit) Action {
	e := benefit.episode
	action := Action{Kind: Migrate, Host: host.name, Ranks: m.listVMRanks(m.listLeavingRanks(e)), AvoidHosts: m.listAvoidedHosts(now)}
	vmCount := m.countVMs(action.Ranks)
	action.PredictedCost = m.costs.predictMigration(vmCount)
	// During a pre-copy the noise goes on, so under strong noise it costs more than it takes off the blackout.
	gain, _ := m.estimateGain(now, host, benefit)
	if cost := m.costs.predictDirectMigration(vmCount); precopySlowdown*benefit.lossShare > 1 && cost <= gain {
		action.IsDirect, action.PredictedCost = true, cost
	}
	action.PredictedPreparation = m.costs.predictPreparation(vmCount, action.IsDirect)
	action.MaxNoise = max(minNoiseLimit, maxNoiseRatio*e.worst.LostShare)
	if !e.worst.IsDedicated {
		action.MaxNoise = 1 // Hosts that share CPUs measure each other's ranks as noise.
	}
	if e.lacksDestination {
		action.MaxDestinationCount = vmCount
	}
	// Under strong noise, a host that the job has left will do once its own measurements show it quiet.
	if e.lacksDestination && action.IsDirect && e.worst.IsDedicated {
		action.AvoidHosts = slices.DeleteFunc(action.AvoidHosts, func(name string) bool { return len(m.detector.ListRanks(name)) == 0 })
	}
	// A migration in progress has cost the stall since its start, in which the job did no work either.
	var copyStall time.Duration
	if m.move != nil {
		copyStall = max(0, e.stall-m.move.stall)
	}
	restartCost := m.costs.predictRestart(vmCount, max(0, m.workAtRisk-copyStall))
	isMigrationWorse := host.failedMoveCount >= maxFailedMoves && e.stall >= restartCost || max(action.PredictedCost, copyStall) >= minStallRatio*restartCost
	if isMigrationWorse && m.costs.imageBytes > 0 && !benefit.isThrottled {
		action.Kind, action.PredictedCost, action.IsDirect = Restart, restartCost, false
	}
	return action
}

// findRefusal returns why action would not help or not pay, or "".
func (m *Mitigator) findRefusal(now time.Time, host *hostState, benefit moveBenefit, action Action) string {
	e := benefit.episode
	gain, remainder := m.estimateGain(now, host, benefit)
	comparableCount, noisierCount := m.countOtherNoisyHosts(action.Host, e.worst.StallShare)
	switch {
	case m.limits.backoff.isActive(now) && e.worst.GetSlowdown() < minStallRatio*m.limits.ineffectiveSlowdown:
		return "the last move did not make the job faster"
	case noisierCount > 0:
		return "another host slows the job more"
	case comparableCount > 0 && float64(1+comparableCount) > maxNoisyHostShare*float64(m.detector.CountHosts()):
		return "most of the job's hosts are noisy"
	case action.Kind == Restart && e.stall < action.PredictedCost,
		// The gain comes only once the job has left the comparable hosts too.
		action.Kind == Migrate && gain < time.Duration(1+comparableCount)*action.PredictedCost:
		return ErrTooCostly.Error()
	case action.Kind == Migrate && remainder < minPreparationRatio*action.PredictedPreparation:
		return fmt.Sprintf("the noise is expected to end before a move would: its preparation takes at least %.0f s", action.PredictedPreparation.Seconds())
	case action.Kind == Migrate && m.limits.isExceeded(now, action.PredictedCost) && !benefit.isPaidFor(now, action):
		e.wasMoveDelayed = true
		return ErrTooCostly.Error()
	}
	return ""
}

// listVMRanks returns all ranks that share a VM with one of ranks, which are in order.
func (m *Mitigator) listVMRanks(ranks []int) (vmRanks []int) {
	size := m.config.RanksPerVM
	for _, rank := range ranks {
		for member := rank / size * size; member < min((rank/size+1)*size, m.config.RankCount); member++ {
			if len(vmRanks) == 0 || member > vmRanks[len(vmRanks)-1] {
				vmRanks = append(vmRanks, member)
			}
		}
	}
	return vmRanks
}

func (m *Mitigator) countVMs(vmRanks []int) int {
	return (len(vmRanks) + m.config.RanksPerVM - 1) / m.config.RanksPerVM
}

// listAvoidedHosts returns the hosts that the job's own ranks have shown to be noisy.
func (m *Mitigator) listAvoidedHosts(now time.Time) []string {
	var names []string
	for name, host := range m.hosts {
		if now.Sub(host.noiseTime) <= moveHorizon {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
