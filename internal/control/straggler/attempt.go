package straggler

import (
	"errors"
	"fmt"
	"time"

	"github.com/gang-cluster/gang/internal/control/straggler/detection"
)

const (
	// effectDelay is how long a remedy takes to reach the host and show in its samples.
	effectDelay = 400 * time.Millisecond
	// A remedy is effective if the job gains minGainShare of the speed that the straggler cost it.
	minGainShare = 0.3
	// retryDelay is the first delay after a remedy that failed or had no effect and cost the job nothing.
	retryDelay = time.Second
)

// attempt is a remedy from its decision until its assessment.
type attempt struct {
	action Action
	// worst, stall and level are the episode's at the decision. level is the job's pace under the noise.
	worst detection.Finding
	stall time.Duration
	level detection.PaceBaseline
	// appliedTime is zero while a move is in progress.
	appliedTime time.Time
	actualCost  time.Duration
	// hadOtherNoisyHost is the result of hasOtherNoisyHost at the decision.
	hadOtherNoisyHost bool
	// jointNeighbors is set for a trial that throttles several neighbors.
	jointNeighbors []string
}

func (m *Mitigator) startAttempt(now time.Time, e *episode, action Action) *attempt {
	m.nameRank(now, e, e.worst)
	m.actions = append(m.actions, action)
	return &attempt{
		action: action, worst: e.worst, stall: e.stall, level: m.detector.MeasureLevel(e.onset), appliedTime: now,
		hadOtherNoisyHost: m.hasOtherNoisyHost(action.Host, e.worst.StallShare),
	}
}

// isDue reports whether the job has run for windowCount windows under the remedy.
func (m *Mitigator) isDue(now time.Time, a *attempt, windowCount time.Duration) bool {
	return !a.appliedTime.IsZero() && now.Sub(a.appliedTime) >= effectDelay+windowCount*m.detector.GetWindow()
}

// isGain takes the job's loss against a.level.
func (a *attempt) isGain(loss detection.PaceLoss) bool {
	return -loss.Share >= minGainShare*a.worst.GetSlowdown()
}

// isEffective compares the job's pace before and after the remedy. Where that is impossible, as when a
// save has begun meanwhile or another host is as noisy, the host's own findings decide.
func (m *Mitigator) isEffective(host *hostState, a *attempt) bool {
	if loss := m.detector.MeasureLoss(a.level, a.appliedTime.Add(effectDelay)); loss.IsKnown && !m.isHiddenByOtherHosts(a) {
		return a.isGain(loss)
	}
	return !host.hasStraggler
}

// assessLocalRemedy judges the host's re-pin or throttle once its effect can have shown.
func (m *Mitigator) assessLocalRemedy(now time.Time, host *hostState) {
	a := host.attempt
	if a == nil || !m.isDue(now, a, 1) {
		return
	}
	host.attempt = nil
	isEffective := m.isEffective(host, a)
	if isEffective && host.episode != nil {
		host.episode.remedyTime = a.appliedTime.Add(effectDelay)
	}
	if a.action.Kind == Repin {
		m.finishRepin(now, host, a, isEffective)
	} else {
		m.finishThrottleTrial(now, host, a, isEffective)
	}
	if !host.hasStraggler && host.attempt == nil {
		assessment := m.summary // It says more than the end of the episode.
		m.endEpisode(now, host)
		m.summary = assessment
	}
}

// cancelLocalRemedy handles a re-pin or a throttle that its host did not apply.
func (m *Mitigator) cancelLocalRemedy(now time.Time, host *hostState, action Action, cause error) {
	if action.Kind == Repin {
		host.repinBackoff = backoff{}.extend(now, retryDelay)
	} else {
		host.removeThrottle(action.Restraint.GetNeighbor())
		host.delayThrottle(now, action.Restraint.GetNeighbor())
	}
	a := host.attempt
	if a == nil || a.action.Kind != action.Kind || a.action.Restraint != action.Restraint {
		return
	}
	host.attempt = nil
	if !errors.Is(cause, ErrNoQuietCore) {
		m.reportAssessment(now, a, resultFailed, fmt.Sprintf("could not %s on %s: %v", action.Kind, action.Host, cause))
	}
}
