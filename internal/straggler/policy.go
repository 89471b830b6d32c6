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

	// The first delays after a remedy that did not work.
	uselessMoveDelay  = 30 * time.Second
	uselessTrialDelay = 2 * time.Minute
	failedMoveDelay   = 2 * time.Second
	// A slot can become free at any time, and asking for one costs the job nothing.
	noDestinationDelay = time.Second
)

// move is a migration or a restart, from its decision until its assessment.
type move struct {
	action    Action
	startTime time.Time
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
	e := host.episode
	action := Action{Kind: Migrate, Host: host.name, Ranks: m.listAffectedRanks(e), AvoidHosts: m.listAvoidedHosts(now)}
	// The agent outranks whatever takes a rank's CPU, so only other noise slows the copy.
	action.PredictedCost = m.costs.predictMigration(len(action.Ranks), max(0, e.worst.lostShare-e.worst.rates.getLostCPU()))
	isTrial := e.lacksDestination && e.stall >= trialStallRatio*action.PredictedCost && !m.trialBackoff.isActive(now)
	// Hosts that share CPUs measure each other's ranks as noise.
	if e.worst.isDedicated && !isTrial {
		action.MaxNoise = max(minNoiseLimit, maxNoiseRatio*e.worst.lostShare)
	}
	// The running time that the noise has stalled holds no work.
	lostWork := workAtRisk - min(e.stall, toDuration(e.worst.stallShare*workAtRisk.Seconds()))
	if restartCost := m.costs.predictRestart(len(action.Ranks), lostWork); m.isRestartBetter(now, host, restartCost, action.PredictedCost) {
		action.Kind, action.PredictedCost = Restart, restartCost
	}
	if m.move != nil && action.Kind != Restart || host.moveBackoff.isActive(now) && (!isTrial || e.hadTrial) {
		return nil
	}
	refusal := m.findRefusal(now, host)
	if refusal == "" && (action.Kind == Restart && costSoFar < action.PredictedCost || action.Kind == Migrate && !m.budget.approve(e, costSoFar, action.PredictedCost)) {
		refusal = "the noise has not yet cost enough to justify it"
	}
	if refusal != "" {
		m.reportRefusal(now, e, action, refusal)
		return nil
	}
	action.Reason = fmt.Sprintf("%s; that has cost %.2f s so far, and to %s is predicted to cost %.2f s",
		e.worst.describe(), costSoFar.Seconds(), action.Kind, action.PredictedCost.Seconds())
	m.nameRank(now, e, e.worst)
	e.hadTrial = e.hadTrial || isTrial
	m.move, m.summary = &move{action: action, startTime: now, pace: m.detector.getPace(), stall: e.stall, worst: e.worst, isThrottled: host.throttle != nil, isTrial: isTrial}, action.Reason
	if action.Kind == Restart {
		// The restart ends this Mitigator, so only the lost work is known.
		m.move.actualCost = lostWork
		m.reportAssessment(now, action, resultStarted, action.Reason, m.move)
	}
	return []Action{action}
}

// isRestartBetter reports whether host is too slow, or too broken, to move from.
func (m *Mitigator) isRestartBetter(now time.Time, host *hostState, restartCost, migrationCost time.Duration) bool {
	switch current := m.move; {
	case m.costs.imageBytes == 0:
		return false
	case current != nil:
		isCopying := current.action.Kind == Migrate && current.action.Host == host.name && current.endTime.IsZero()
		return isCopying && host.episode.stall-current.stall+m.costs.predictBlackout(now.Sub(current.startTime)) >= restartCost
	}
	return host.failedMoveCount >= maxFailedMoves && host.episode.stall >= restartCost || 2*restartCost < migrationCost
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

// findRefusal returns why a move would not help, or "".
func (m *Mitigator) findRefusal(now time.Time, host *hostState) string {
	if m.rankBackoffs[host.episode.worst.rank].isActive(now) {
		return "it was as slow after its last move"
	}
	if m.budget.isWasted(host.episode.worst) {
		return "the last moves did not make the job faster"
	}
	// Two hosts can be noisy by chance, but only measurable noise can be ruled out at a destination.
	noisyCount := m.countNoisyHosts()
	if 2*noisyCount > m.hostCount && (noisyCount > 2 || noisyCount == 2 && !host.isNoiseMeasurable) {
		return "most of the job's hosts are noisy"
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
