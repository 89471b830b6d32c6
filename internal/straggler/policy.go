package straggler

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// Each throttle of a host that had to be throttled before lasts twice as long.
	firstThrottleDuration = 4 * time.Second
	maxThrottleDoublings  = 4
	// minCommodityCPUs is the least activity that a throttle can remove.
	minCommodityCPUs = 0.01
	// Ranks leave a commodity zone only after this many throttles worked, because one can be chance.
	minCuredThrottles = 2
	// analyticsWeight is the job time that a second of a throttled commodity zone is worth.
	analyticsWeight = 0.05
	// settleTime is how long a remedy takes to reach the host and show in its samples.
	settleTime = 400 * time.Millisecond

	// Ranks move only this long after they were named, so that a short burst ends by itself.
	minEpisodeAge = time.Second
	// Noise that has lasted minEpisodeAge usually lasts much longer, so a job may move before the
	// stall has paid for it, for creditRate of its time.
	creditRate    = 0.005
	initialCredit = time.Second
	maxCredit     = 15 * time.Second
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
	uselessThrottleDelay = 15 * time.Second
	uselessMoveDelay     = 30 * time.Second
	uselessTrialDelay    = 2 * time.Minute
	failedMoveDelay      = 2 * time.Second
	// A slot can become free at any time, and asking for one costs the job nothing.
	noDestinationDelay = time.Second
)

// move is a migration or a restart, from its decision until its assessment.
type move struct {
	action Action
	// stall and stallShare are those of the episode at the decision.
	stall      time.Duration
	stallShare float64
	// advance is the part of the predicted cost that the stall had not paid for.
	advance time.Duration
	// isTrial: the destination may seem noisy.
	isTrial bool
	// endTime and actualCost are set when the move has succeeded.
	endTime    time.Time
	actualCost time.Duration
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

func (m *Mitigator) canThrottle(now time.Time, host *hostState) bool {
	worst := host.episode.worst
	cannotBeCause := worst.cause == CauseCPU && m.detector.hosts[host.name].signals.GetCommodityConfined()
	return !cannotBeCause && worst.rates[commodityCPU] >= minCommodityCPUs && !host.throttleBackoff.isActive(now)
}

func (m *Mitigator) startThrottle(now time.Time, host *hostState) Action {
	e := host.episode
	action := Action{Kind: Throttle, Host: host.name, Ranks: m.listAffectedRanks(e), Duration: firstThrottleDuration << min(host.curedCount, maxThrottleDoublings)}
	action.Reason = fmt.Sprintf("throttled the commodity zone of %s for %s, because %s", host.name, action.Duration, e.worst.describe())
	host.throttle, host.throttleTime = &action, now
	m.reportThrottle(now, action, e.worst)
	return action
}

// assessThrottle judges a throttle. Run-queue delay ends at once, so half a window shows the effect.
// Caches and disks recover more slowly.
func (m *Mitigator) assessThrottle(now time.Time, host *hostState) {
	start := host.throttleTime
	if m.detector.pauseEnd.After(start) {
		start = start.Add(min(m.detector.pauseEnd.Sub(start), settleTime)) // The pause gave no evidence.
	}
	windowCount := 1.5
	if host.episode == nil || host.episode.worst.cause == CauseCPU {
		windowCount = 0.5
	}
	if host.throttle == nil || now.Before(start.Add(settleTime+toDuration(windowCount*m.detector.getWindowSeconds()))) {
		return
	}
	action := *host.throttle
	host.throttle = nil
	if !host.hasStraggler(now) {
		host.curedCount++
		host.curedTime += action.Duration
		host.curedEnd = host.throttleTime.Add(action.Duration)
		host.episode, host.throttleBackoff = nil, backoff{}
		m.reportAssessment(now, action, resultEffective, "throttling "+host.name+" restored the step time", nil)
		return
	}
	host.throttleBackoff.extend(now, uselessThrottleDelay)
	message := "throttling " + host.name + " had no effect, so the noise is not from its commodity zone"
	if host.episode.worst.cause == CauseCommodity {
		message = "throttling " + host.name + " had no effect, so its ranks have more work and are not disturbed"
		m.detector.acceptAsQuiet(host.name)
		host.episode, host.curedCount, host.curedTime = nil, 0, 0
	}
	m.reportAssessment(now, action, resultIneffective, message, nil)
}

// chooseMove returns a migration or a restart, once the noise and the credit have paid for it.
func (m *Mitigator) chooseMove(now time.Time, host *hostState, costSoFar, workAtRisk time.Duration) []Action {
	e := host.episode
	if m.move != nil || host.moveBackoff.isActive(now) {
		return nil
	}
	action := Action{Kind: Migrate, Host: host.name, Ranks: m.listAffectedRanks(e), AvoidHosts: m.listAvoidedHosts(now)}
	action.PredictedCost = m.costs.predictMigration(len(action.Ranks), e.worst.lostShare)
	isTrial := e.lacksDestination && e.stall >= trialStallRatio*action.PredictedCost && !m.trialBackoff.isActive(now)
	// Hosts that share CPUs measure each other's ranks as noise.
	if e.worst.isDedicated && !isTrial {
		action.MaxNoise = max(minNoiseLimit, maxNoiseRatio*e.worst.lostShare)
	}
	if refusal := m.findRefusal(now, e); refusal != "" {
		m.reportRefusal(now, e, action, refusal)
		return nil
	}
	if restartCost := m.costs.predictRestart(len(action.Ranks), workAtRisk); m.costs.imageBytes > 0 &&
		(host.failedMoveCount >= maxFailedMoves && costSoFar >= restartCost || 2*restartCost < action.PredictedCost) {
		action.Kind, action.PredictedCost = Restart, restartCost
	}
	advance := max(0, action.PredictedCost-costSoFar)
	if advance > 0 && (action.Kind == Restart || advance > m.credit) {
		m.reportRefusal(now, e, action, "that is predicted to cost more than the noise has so far")
		return nil
	}
	action.Reason = fmt.Sprintf("%s; that has cost %.2f s so far, and to %s is predicted to cost %.2f s",
		e.worst.describe(), costSoFar.Seconds(), action.Kind, action.PredictedCost.Seconds())
	m.move, m.summary = &move{action: action, stall: e.stall, stallShare: e.worst.stallShare, advance: advance, isTrial: isTrial}, action.Reason
	return []Action{action}
}

// findRefusal returns why a move would not help, or "".
func (m *Mitigator) findRefusal(now time.Time, e *episode) string {
	if m.rankBackoffs[e.worst.rank].isActive(now) {
		return "it was as slow after its last move"
	}
	if noisyCount := m.countNoisyHosts(now); noisyCount > 2 && 2*noisyCount > m.hostCount {
		return "most of the job's hosts are noisy"
	}
	return ""
}

func (m *Mitigator) countNoisyHosts(now time.Time) (count int) {
	for _, host := range m.hosts {
		if host.hasStraggler(now) {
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

// ReportOutcome records the result of an action that Decide returned.
func (m *Mitigator) ReportOutcome(now time.Time, action Action, outcome Outcome) {
	host := m.hosts[action.Host]
	if host == nil {
		host = &hostState{} // The action outlasted hostMemory.
	}
	switch {
	case action.Kind == Throttle && outcome.Err != nil:
		host.throttle = nil
		host.throttleBackoff.extend(now, uselessThrottleDelay)
		m.reportAssessment(now, action, resultFailed, fmt.Sprintf("could not throttle %s: %v", action.Host, outcome.Err), nil)
	case action.Kind == Throttle || m.move == nil:
	case outcome.Err != nil:
		m.noteFailedMove(now, host, outcome)
	default:
		if action.Kind == Migrate {
			m.costs.noteMigration(action.PredictedCost, outcome.JobTimeLost)
		}
		m.move.endTime, m.move.actualCost = now, outcome.JobTimeLost
		if m.move.advance > 0 {
			m.credit -= max(0, outcome.JobTimeLost-m.move.stall)
		}
		host.episode, host.failedMoveCount, host.moveBackoff = nil, 0, backoff{}
	}
}

func (m *Mitigator) noteFailedMove(now time.Time, host *hostState, outcome Outcome) {
	failed := m.move
	m.move, failed.actualCost = nil, outcome.JobTimeLost
	m.credit -= min(failed.advance, outcome.JobTimeLost)
	if host.episode != nil {
		// The attempt spent what the stall had paid for.
		host.episode.stall -= outcome.JobTimeLost
	}
	if errors.Is(outcome.Err, ErrNoDestination) || status.Code(outcome.Err) == codes.ResourceExhausted {
		host.moveBackoff, host.failedMoveCount = backoff{end: now.Add(noDestinationDelay)}, 0
		if host.episode != nil {
			host.episode.lacksDestination = failed.action.MaxNoise > 0 || failed.isTrial
			m.reportRefusal(now, host.episode, failed.action, ErrNoDestination.Error())
		}
		return
	}
	host.failedMoveCount++
	host.moveBackoff.extend(now, failedMoveDelay)
	message := fmt.Sprintf("could not %s to take %s off %s: %v", failed.action.Kind, formatRanks(failed.action.Ranks), failed.action.Host, outcome.Err)
	m.reportAssessment(now, failed.action, resultFailed, message, failed)
}

// assessMove judges a move once the moved ranks have had two windows on their new host.
func (m *Mitigator) assessMove(now time.Time, findings []finding) {
	finished := m.move
	if finished == nil || finished.endTime.IsZero() || now.Sub(finished.endTime) < settleTime+toDuration(2*m.detector.getWindowSeconds()) {
		return
	}
	m.move = nil
	action := finished.action
	result, effect := resultEffective, "restored the step time"
	isStillSlow := slices.ContainsFunc(findings, func(f finding) bool { return f.isStraggler() && slices.Contains(action.Ranks, f.rank) })
	if isStillSlow {
		result, effect = resultIneffective, "had no effect"
	}
	m.updateBackoffs(now, finished, isStillSlow)
	message := fmt.Sprintf("moving %s from %s %s, and cost %.2f s (predicted: %.2f s)",
		formatRanks(action.Ranks), action.Host, effect, finished.actualCost.Seconds(), action.PredictedCost.Seconds())
	m.reportAssessment(now, action, result, message, finished)
}

// updateBackoffs blames a useless move on the destination if it was a trial, so that the ranks can
// leave again, and otherwise on the ranks.
func (m *Mitigator) updateBackoffs(now time.Time, finished *move, isUseless bool) {
	if isUseless && finished.isTrial {
		m.trialBackoff.extend(now, uselessTrialDelay)
		return
	}
	for _, rank := range finished.action.Ranks {
		if isUseless {
			m.rankBackoffs[rank].extend(now, uselessMoveDelay)
		} else {
			m.rankBackoffs[rank] = backoff{}
		}
	}
}
