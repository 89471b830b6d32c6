package straggler

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/control/straggler/detection"
)

// A trial also looks effective if a phase with more work ends during it. Such phases return although the neighbor stays throttled.
// The throttle is then checked: it is lifted, and the job's mean paces with and without it are compared over several phases.
const (
	// At a share of at most maxDoubtedShare, a neighbor cannot slow the job as much as it did without a throttle.
	maxDoubtedShare = 0.25
	// Each of the two paces is measured for checkWindowCount windows.
	checkWindowCount = 7
	// refutedDelay is the first delay after a check that has shown a neighbor to be harmless.
	refutedDelay = time.Minute
)

// throttleCheck is a throttle that is lifted for its check.
type throttleCheck struct {
	throttle *throttle
	// level is the job's pace under the throttle, which was lifted at liftTime.
	level    detection.PaceBaseline
	liftTime time.Time
}

func (m *Mitigator) getCheckDuration() time.Duration {
	return checkWindowCount * m.detector.GetWindow()
}

// isDoubtful reports whether the loss that t has ended is back, with no other noise to explain it.
func (m *Mitigator) isDoubtful(now time.Time, t *throttle) bool {
	if t.isChecked || t.trial == nil || now.Sub(t.explainedTime) < effectDelay+m.detector.GetWindow() {
		return false
	}
	loss := m.detector.MeasureLoss(t.trial.level, now.Add(-m.detector.GetWindow()))
	return loss.IsKnown && !t.trial.isGain(loss)
}

// mayExplainLoss reports whether a throttled neighbor or other noise than that of host can slow the job now.
func (m *Mitigator) mayExplainLoss(host *hostState) bool {
	for _, other := range m.hosts {
		if other.hasStraggler && (other != host || other.episode.worst.Cause == detection.CauseCPU) ||
			slices.ContainsFunc(other.throttles, func(t *throttle) bool { return t.share > maxDoubtedShare }) {
			return true
		}
	}
	return false
}

// getMaxShare keeps a new throttle low enough for its first doubt.
func (m *Mitigator) getMaxShare(now time.Time, t *throttle) float64 {
	if t.trial != nil && !m.isDue(now, t.trial, checkWindowCount) {
		return maxDoubtedShare
	}
	return 1
}

// checkThrottles begins and ends the host's check.
func (m *Mitigator) checkThrottles(now time.Time, host *hostState) {
	if host.check != nil {
		if now.Sub(host.check.liftTime) >= effectDelay+m.getCheckDuration() {
			m.finishThrottleCheck(now, host)
		}
		return
	}
	for _, t := range host.throttles {
		if m.mayExplainLoss(host) {
			t.explainedTime, t.isDoubted = now, false
		}
		if t.isDoubted = t.isDoubted || m.isDoubtful(now, t); t.isDoubted && host.attempt == nil && now.Sub(t.explainedTime) >= effectDelay+m.getCheckDuration() {
			start := now.Add(-m.getCheckDuration())
			host.check = &throttleCheck{throttle: t, level: m.detector.MeasureLevel(start), liftTime: now}
			m.setShare(now, host, t, 1)
			return
		}
	}
}

func (m *Mitigator) finishThrottleCheck(now time.Time, host *hostState) {
	check, t := host.check, host.check.throttle
	host.check = nil
	loss := m.detector.MeasureLoss(check.level, check.liftTime.Add(effectDelay))
	if !loss.IsKnown || loss.Share >= max(detection.MinStallShare, minGainShare*t.fullLoss) {
		t.isDoubted, t.isChecked, t.explainedTime = false, loss.IsKnown, now
		host.throttles = append(host.throttles, t)
		m.setShare(now, host, t, minShare)
		return
	}
	host.throttleBackoffs[t.neighbor.Name] = backoff{delay: refutedDelay, end: now.Add(refutedDelay)}
	m.reportEffect(now, t.trial, false, fmt.Sprintf("throttling %s on %s", describeNeighbor(t.neighbor.Name), host.name), ": the job's own work varies")
}

// isUnderCheck reports whether the throttle of neighbor is lifted for its check.
func (h *hostState) isUnderCheck(neighbor string) bool {
	return h.check != nil && h.check.throttle.neighbor.Name == neighbor
}
