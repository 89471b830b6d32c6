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
	// minRemainingStall is the share of its stall that a rank must still have for its move to be useless.
	minRemainingStall = 0.3
	// A move is vain if the job gains less than minGainShare of the predicted speed, as when the next
	// slowest rank takes over.
	minGainShare = 0.3
)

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
	case m.move == nil || m.move.action.Kind != action.Kind:
	case outcome.Err != nil:
		m.noteFailedMove(now, host, outcome)
	default:
		if action.Kind == Migrate {
			m.costs.noteMigration(action.PredictedCost, outcome.JobTimeLost)
		}
		m.move.endTime, m.move.actualCost = now, outcome.JobTimeLost
		m.budget.charge(outcome.JobTimeLost, m.move.getPaidCost(outcome.JobTimeLost))
		host.episode, host.failedMoveCount, host.moveBackoff = nil, 0, backoff{}
	}
}

func (m *Mitigator) noteFailedMove(now time.Time, host *hostState, outcome Outcome) {
	failed := m.move
	m.move, failed.actualCost = nil, outcome.JobTimeLost
	m.budget.charge(outcome.JobTimeLost, failed.getPaidCost(outcome.JobTimeLost))
	if errors.Is(outcome.Err, ErrNoiseEnded) {
		m.reportAssessment(now, failed.action, resultSkipped, describeRefusal(failed.action, ErrNoiseEnded.Error()), failed)
		return
	}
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
	isStillSlow := slices.ContainsFunc(findings, func(f finding) bool {
		return f.isStraggler() && f.stallShare >= minRemainingStall*finished.worst.stallShare && slices.Contains(action.Ranks, f.rank)
	})
	isVain := !finished.isThrottled && m.detector.getPace() < finished.pace*(1+minGainShare*finished.worst.getSlowdown())
	switch {
	case isStillSlow:
		result, effect = resultIneffective, "had no effect"
	case isVain:
		result, effect = resultIneffective, "did not make the job faster"
	}
	if result == resultIneffective {
		m.budget.addWaste(finished.actualCost, finished.worst)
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
