package straggler

import (
	"fmt"
	"slices"
	"time"
)

const (
	// settleTime is how long a remedy takes to reach the host and show in its samples.
	settleTime = 400 * time.Millisecond

	// Ranks move only this long after they were named, so that a short burst ends by itself.
	minEpisodeAge = 1200 * time.Millisecond
	// A host with a straggler this recently is not a destination, unless the cause was CPU noise,
	// which a host also measures when it has no rank.
	avoidanceTime = 15 * time.Second
	// A destination may have maxNoiseRatio of the noise that the rank leaves, or minNoiseLimit.
	maxNoiseRatio = 0.75
	minNoiseLimit = 0.1
	// Unpinned work gathers on idle CPUs, and would leave them to a rank. So once the stall is this
	// many times the cost of a move, a trial goes to the quietest host whatever its noise.
	trialStallRatio = 4
	// A restart replaces migration after this many consecutive failures.
	maxFailedMoves = 2
	// Otherwise it must be restartMargin times as cheap, because it cannot be aborted or assessed.
	restartMargin = 2

	// The first delays after a remedy that did not work.
	uselessMoveDelay  = 30 * time.Second
	uselessTrialDelay = 2 * time.Minute
	failedMoveDelay   = 2 * time.Second
	// A slot can become free at any time, and asking for one costs the job nothing.
	noDestinationDelay = time.Second
)

// move is a migration or a restart, from its decision until its assessment.
type move struct {
	action Action
	// copyTime is the start of a migration's pre-copy, and copyStall the episode's stall then. Until
	// then the migration may wait for a cut, which says nothing about its own speed.
	copyTime  time.Time
	copyStall time.Duration
	// stall and worst are those of the episode at the decision.
	stall time.Duration
	worst finding
	// pace is the job's at the decision.
	pace float64
	// isThrottled: a throttle hides the noise during the move.
	isThrottled bool
	// isTrial: the destination may seem noisy.
	isTrial bool
	// endTime and actualCost are set when the move has succeeded.
	endTime    time.Time
	actualCost time.Duration
}

// getPaidCost returns the part of actualCost that does not come out of the job's credit.
func (v *move) getPaidCost(actualCost time.Duration) time.Duration {
	if v.stall >= v.action.PredictedCost {
		return actualCost
	}
	return v.stall
}

// chooseActions returns the cheapest remedies that are not ruled out, for a host with a straggler.
func (m *Mitigator) chooseActions(now time.Time, host *hostState, workAtRisk time.Duration) []Action {
	if host.throttle != nil {
		return nil
	}
	e := host.episode
	if !m.canThrottle(now, host) {
		if e.worst.cause == CauseCommodity || now.Sub(e.start) < minEpisodeAge {
			return nil
		}
		return m.chooseMove(now, host, e.stall, workAtRisk)
	}
	actions := []Action{m.startThrottle(now, host)}
	if host.curedCount >= minCuredThrottles {
		// The noise came back with the commodity zone. Moving away lets that zone keep running.
		rent := toDuration(analyticsWeight * host.curedTime.Seconds())
		actions = append(actions, m.chooseMove(now, host, e.stall+rent, workAtRisk)...)
	}
	return actions
}

// chooseMove returns a migration or a restart, once the noise and the credit have paid for it.
func (m *Mitigator) chooseMove(now time.Time, host *hostState, costSoFar, workAtRisk time.Duration) []Action {
	e, planned := host.episode, m.planMove(now, host, workAtRisk)
	action := &planned.action
	if m.move != nil && action.Kind != Restart || host.moveBackoff.isActive(now) && (!planned.isTrial || e.hadTrial) {
		return nil
	}
	if refusal := m.findRefusal(now, host, *action, costSoFar); refusal != "" {
		m.reportRefusal(now, e, *action, refusal)
		return nil
	}
	action.Reason = fmt.Sprintf("%s; that has cost %.2f s so far, and to %s is predicted to cost %.2f s",
		e.worst.describe(), costSoFar.Seconds(), action.Kind, action.PredictedCost.Seconds())
	m.nameRank(now, e, e.worst)
	e.hadTrial = e.hadTrial || planned.isTrial
	planned.pace = m.detector.getPace()
	m.move, m.summary = planned, action.Reason
	if action.Kind == Restart {
		m.reportAssessment(now, *action, resultStarted, action.Reason, planned)
	}
	return []Action{*action}
}

// planMove returns the better of a migration and a restart, whether or not it pays.
func (m *Mitigator) planMove(now time.Time, host *hostState, workAtRisk time.Duration) *move {
	e := host.episode
	planned := &move{stall: e.stall, worst: e.worst, isThrottled: host.throttle != nil}
	action := &planned.action
	*action = Action{Kind: Migrate, Host: host.name, Ranks: m.listAffectedRanks(e), AvoidHosts: m.listAvoidedHosts(now)}
	// The agent outranks whatever takes a rank's CPU, so only other noise slows the copy.
	action.PredictedCost = m.costs.predictMigration(len(action.Ranks), max(0, e.worst.lostShare-e.worst.rates.getLostCPU()))
	planned.isTrial = e.lacksDestination && e.stall >= trialStallRatio*action.PredictedCost && !m.trialBackoff.isActive(now)
	// Hosts that share CPUs measure each other's ranks as noise.
	if e.worst.isDedicated && !planned.isTrial {
		action.MaxNoise = max(minNoiseLimit, maxNoiseRatio*e.worst.lostShare)
	}
	// The running time that is stalled during a pre-copy holds no work.
	lostWork := max(0, workAtRisk-m.getCopyStall(host))
	restartCost := m.costs.predictRestart(len(action.Ranks), m.hostCount, lostWork)
	if m.isRestartBetter(now, host, restartCost, action.PredictedCost) {
		// The restart ends this Mitigator, so the lost work is all that it learns of the actual cost.
		action.Kind, action.PredictedCost, planned.actualCost = Restart, restartCost, lostWork
	}
	return planned
}

// isRestartBetter reports whether host is too slow, or too broken, to move from.
func (m *Mitigator) isRestartBetter(now time.Time, host *hostState, restartCost, migrationCost time.Duration) bool {
	switch {
	case m.costs.imageBytes == 0:
		return false
	case m.move != nil:
		return m.isCopying(host) && restartMargin*restartCost <= m.getCopyStall(host)+m.costs.predictBlackout(now.Sub(m.move.copyTime))
	}
	return host.failedMoveCount >= maxFailedMoves && host.episode.stall >= restartCost || restartMargin*restartCost < migrationCost
}

// NoteCopyStart records that the migration which Decide returned has begun its pre-copy.
func (m *Mitigator) NoteCopyStart(now time.Time) {
	if m.move == nil {
		return
	}
	m.move.copyTime = now
	if host := m.hosts[m.move.action.Host]; host != nil && host.episode != nil {
		m.move.copyStall = host.episode.stall
	}
}

func (m *Mitigator) isCopying(host *hostState) bool {
	return m.move != nil && m.move.action.Host == host.name && !m.move.copyTime.IsZero() && m.move.endTime.IsZero()
}

// getCopyStall returns what the noise has cost since a pre-copy from host began, or 0.
func (m *Mitigator) getCopyStall(host *hostState) time.Duration {
	if !m.isCopying(host) {
		return 0
	}
	return max(0, host.episode.stall-m.move.copyStall)
}

// HasNoiseEnded reports whether the migration in progress has lost its reason. The caller should then
// abort it with ErrNoiseEnded, before it stops the job.
func (m *Mitigator) HasNoiseEnded() bool {
	if m.move == nil || m.move.isThrottled {
		return false
	}
	host := m.hosts[m.move.action.Host]
	return host == nil || host.episode == nil
}

// findRefusal returns why action would not help or not pay, or "".
func (m *Mitigator) findRefusal(now time.Time, host *hostState, action Action, costSoFar time.Duration) string {
	e, noisyCount := host.episode, m.countNoisyHosts()
	switch {
	case m.rankBackoffs[e.worst.rank].isActive(now):
		return "it was as slow after its last move"
	case m.budget.isWasted(e.worst):
		return "the last moves did not make the job faster"
	// Two hosts can be noisy by chance, but only measurable noise can be ruled out at a destination.
	case 2*noisyCount > m.hostCount && (noisyCount > 2 || noisyCount == 2 && !host.isNoiseMeasurable):
		return "most of the job's hosts are noisy"
	case action.Kind == Restart && costSoFar < action.PredictedCost,
		action.Kind == Migrate && !m.budget.approve(e, costSoFar, action.PredictedCost):
		return "the noise has not yet cost enough to justify it"
	}
	return ""
}

func (m *Mitigator) countNoisyHosts() (count int) {
	for _, host := range m.hosts {
		if host.episode != nil {
			count++
		}
	}
	return count
}

// listAvoidedHosts returns the hosts that the job's own ranks have shown to be noisy.
func (m *Mitigator) listAvoidedHosts(now time.Time) []string {
	var names []string
	for name, host := range m.hosts {
		if age := now.Sub(host.stragglerTime); age <= episodeTimeout || age <= avoidanceTime && !host.isNoiseMeasurable {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
