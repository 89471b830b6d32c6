package straggler

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/internal/control/straggler/detection"

	"github.com/gang-cluster/gang/internal/base/retry"
)

const (
	// A restart replaces migration after this many consecutive failures.
	maxFailedMoves = 2
	// A move is assessed after this many windows, because the ranks fill their caches and connections first.
	moveWindowCount = 3
)

// move is a migration or a restart, from its decision until its assessment.
type move struct {
	*attempt
	benefit moveBenefit
	// isPaidFor is the result of benefit.isPaidFor at the decision.
	isPaidFor bool
	// isInBlackout is set from BeginBlackout until the outcome.
	isInBlackout bool
}

// isMovingFrom reports whether a move from host awaits its outcome.
func (m *Mitigator) isMovingFrom(host *hostState) bool {
	return m.move != nil && m.move.action.Host == host.name && m.move.appliedTime.IsZero()
}

// isLeavingNoisyCore reports whether a direct move from host is under way, and the newest sample of its worst rank still has the noise.
// The move takes the little CPU time of the host's agent, whose samples can then be too late for the detector.
func (m *Mitigator) isLeavingNoisyCore(host *hostState) bool {
	worst := host.episode.worst
	return m.isMovingFrom(host) && m.move.action.IsDirect && worst.Cause == detection.CauseCPU && 2*m.detector.GetCoreNoise(worst.Rank) >= worst.LostShare
}

// ReviewMove returns ErrNoiseEnded or ErrTooCostly if the migration for action should be aborted
// before it stops the job. Call it after each pre-copy round.
func (m *Mitigator) ReviewMove(now time.Time, action Action, measured MoveMeasurement) error {
	if !m.IsMoveNeeded(action) {
		return ErrNoiseEnded
	}
	return m.ReviewBlackout(now, action, measured, measured.PredictedBlackout)
}

// IsMoveNeeded reports whether the noise for which action started goes on. A later episode may be far weaker,
// and counts only if the noise was known to recur.
func (m *Mitigator) IsMoveNeeded(action Action) bool {
	host := m.hosts[action.Host]
	if host == nil || !m.isMovingFrom(host) {
		return false
	}
	isRecurring := m.move.benefit.isRecurring && host.recurrence.getLossShare(m.decideTime, host.episode) >= detection.MinStallShare
	return host.episode == m.move.benefit.episode || len(host.throttles) > 0 || isRecurring
}

// BeginBlackout records that the migration for action stops the job. It returns false instead while the noise could still be
// a short burst, or seems to have just ended.
func (m *Mitigator) BeginBlackout(now time.Time, action Action) bool {
	host := m.hosts[action.Host]
	if host == nil || !m.isMovingFrom(host) {
		return true
	}
	hasLasted := now.Sub(m.move.benefit.episode.start) >= minEpisodeAge && (host.hasStraggler || now.Sub(host.noiseTime) > 2*episodeTimeout)
	m.move.isInBlackout = hasLasted || m.move.benefit.isThrottled || m.move.benefit.isRecurring
	return m.move.isInBlackout
}

// ReviewBlackout returns ErrTooCostly if the migration for action is not worth remainingTime more of its blackout.
func (m *Mitigator) ReviewBlackout(now time.Time, action Action, measured MoveMeasurement, remainingTime time.Duration) error {
	host := m.hosts[action.Host]
	if host == nil || !m.isMovingFrom(host) {
		return nil
	}
	m.move.action.PredictedCost = measured.PredictedBlackout
	m.costs.recordMeasurement(measured, m.countVMs(action.Ranks), action.IsDirect)
	if gain, _ := m.estimateGain(now, host, m.move.benefit); gain < remainingTime {
		return ErrTooCostly
	}
	return nil
}

func (m *Mitigator) finishMove(now time.Time, host *hostState, action Action, outcome Outcome) {
	finished := m.move
	if !m.isMovingFrom(host) || finished.action.Kind != action.Kind {
		return
	}
	finished.actualCost, finished.isInBlackout = outcome.JobTimeLost, false
	cost := min(outcome.JobTimeLost, minStallRatio*finished.action.PredictedCost) // The rest is an accident.
	m.limits.addCost(now, cost)
	if outcome.Err == nil {
		if finished.isPaidFor {
			m.limits.recordPaidMove(now, finished.benefit.episode.wasMoveDelayed)
		}
		m.costs.recordBlackout(cost, m.countVMs(action.Ranks), action.IsDirect)
		finished.appliedTime, host.recurrence = now, recurrence{}
		host.episode, host.attempt, host.hasStraggler, host.failedMoveCount, host.noiseTime = nil, nil, false, 0, now
		return
	}
	m.move, host.moveRetryTime = nil, now.Add(retryDelay)
	e := finished.benefit.episode
	switch {
	case errors.Is(outcome.Err, ErrNoDestination) || status.Code(outcome.Err) == codes.ResourceExhausted:
		if !e.lacksDestination {
			host.moveRetryTime = now // The next request accepts more destinations.
		}
		e.lacksDestination, host.failedMoveCount = true, 0
		m.reportRefusal(now, e, finished.attempt, outcome.Err.Error())
	case errors.Is(outcome.Err, ErrNoiseEnded) || errors.Is(outcome.Err, ErrTooCostly):
		m.reportAssessment(now, finished.attempt, resultSkipped, describeRefusal(action, outcome.Err.Error()))
	default:
		host.failedMoveCount++
		host.moveRetryTime = now.Add(retry.ComputeBackoff(retryDelay, host.failedMoveCount, maxBackoff))
		message := fmt.Sprintf("could not %s to take %s off %s: %v", action.Kind, formatRanks(action.Ranks), action.Host, outcome.Err)
		m.reportAssessment(now, finished.attempt, resultFailed, message)
	}
}

func (m *Mitigator) assessMove(now time.Time) {
	finished := m.move
	if finished == nil || !m.isDue(now, finished.attempt, moveWindowCount) {
		return
	}
	m.move = nil
	action := finished.action
	destination := m.hosts[m.placement[action.Ranks[0]]]
	if destination == nil {
		destination = &hostState{}
	}
	// The pace shows no gain if a throttle had restored it already, or if a save changes it as much as the noise did.
	isGainHidden := finished.benefit.isThrottled || m.isTransferring && finished.worst.Cause == detection.CauseCPU
	isEffective := m.isEffective(destination, finished.attempt) || isGainHidden && !destination.hasStraggler
	switch {
	case !isEffective:
		m.limits.backoff, m.limits.ineffectiveSlowdown = m.limits.backoff.extend(now, ineffectiveDelay), finished.worst.GetSlowdown()
	case !m.isHiddenByOtherHosts(finished.attempt):
		m.limits.backoff = backoff{}
	}
	m.reportEffect(now, finished.attempt, isEffective, fmt.Sprintf("moving %s from %s", formatRanks(action.Ranks), action.Host),
		fmt.Sprintf(", and cost %.2f s (predicted: %.2f s)", finished.actualCost.Seconds(), action.PredictedCost.Seconds()))
}
