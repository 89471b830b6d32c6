package straggler

import (
	"fmt"
	"time"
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
	// uselessThrottleDelay is the first delay after a throttle that did not work.
	uselessThrottleDelay = 15 * time.Second
)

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
	m.nameRank(now, e, e.worst)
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
	windowCount := 1.25
	if host.episode == nil || host.episode.worst.cause == CauseCPU {
		windowCount = 0.5
	}
	if host.throttle == nil || now.Before(start.Add(settleTime+toDuration(windowCount*m.detector.getWindowSeconds()))) {
		return
	}
	action := *host.throttle
	host.throttle = nil
	if host.episode == nil || now.Sub(host.stragglerTime).Seconds() >= 2*m.detector.spanSeconds {
		host.curedCount++
		host.curedTime += action.Duration
		host.curedEnd, host.throttleBackoff = host.throttleTime.Add(action.Duration), backoff{}
		m.endEpisode(now, host)
		m.reportAssessment(now, action, resultEffective, "throttling "+host.name+" restored the step time", nil)
		return
	}
	host.throttleBackoff.extend(now, uselessThrottleDelay)
	message := "throttling " + host.name + " had no effect, so the noise is not from its commodity zone"
	if host.episode.worst.cause == CauseCommodity {
		message = "throttling " + host.name + " had no effect, so its ranks have more work and are not disturbed"
		m.detector.acceptAsQuiet(host.name)
		m.endEpisode(now, host)
		host.curedCount, host.curedTime = 0, 0
	}
	m.reportAssessment(now, action, resultIneffective, message, nil)
}
