package straggler

import (
	"maps"
	"slices"
	"time"
)

const (
	// An episode ends after this long without any loss, so that noise which flickers, or which lies
	// near minStallShare, is one episode.
	episodeTimeout = time.Second
	// What was learned about a host is forgotten after this long without a straggler.
	hostMemory = 5 * time.Minute
	// Noise that returns this soon after a throttle has returned with the commodity zone.
	recurrenceTime = 6 * time.Second
	maxBackoff     = 10 * time.Minute

	// A job names a burst of ranks at once, and then one in each interval. Ranks that share CPUs
	// disturb each other all the time. A rank that gets a remedy is always named.
	dedicatedNamingBurst    = 64
	dedicatedNamingInterval = time.Second
	sharedNamingBurst       = 8
	sharedNamingInterval    = time.Minute
)

// episode is one period in which a host's ranks stall the job.
type episode struct {
	// lossTime is the last time at which a rank of the host lost time, even if the job did not.
	start, lossTime time.Time
	// findings is the host's disturbed ranks when it last had a straggler, and worst is the one
	// that stalled the job most.
	findings   []finding
	worst      finding
	namedRanks []int
	// stall is the job time lost so far.
	stall time.Duration
	// proofStall is the stall that moveBudget waits for, or 0.
	proofStall time.Duration
	// lacksDestination: no spare host was quiet enough.
	lacksDestination bool
	// hadTrial: a move to a host that seemed noisy was requested. The first does not wait for a back-off.
	hadTrial bool
	// refusal is the reason for not moving that was last reported.
	refusal string
}

// listAffectedRanks returns the ranks that an episode disturbs. Memory and disks serve a whole host.
func (m *Mitigator) listAffectedRanks(e *episode) []int {
	if e.worst.cause != CauseCPU {
		return m.detector.listRanks(e.worst.host)
	}
	ranks := make([]int, len(e.findings))
	for index, f := range e.findings {
		ranks[index] = f.rank
	}
	return ranks
}

// hostState is the history of stragglers and remedies on one host.
type hostState struct {
	name          string
	episode       *episode // nil while the host is quiet
	stragglerTime time.Time
	// isNoiseMeasurable: the noise at stragglerTime also shows in the host's load.
	isNoiseMeasurable bool

	// throttle is the throttle that is not yet assessed, if any.
	throttle        *Action
	throttleTime    time.Time
	throttleBackoff backoff
	// curedCount throttles in a row have worked, and took curedTime from the commodity zone. The
	// last of them ended at curedEnd.
	curedEnd   time.Time
	curedCount int
	curedTime  time.Duration

	moveBackoff     backoff
	failedMoveCount int // consecutive, other than for lack of a destination
}

// hasStraggler reports whether the evaluation at now found a straggler on the host.
func (h *hostState) hasStraggler(now time.Time) bool {
	return h.episode != nil && h.stragglerTime.Equal(now)
}

// backoff is a delay that doubles with each failure.
type backoff struct {
	delay time.Duration
	end   time.Time
}

func (b *backoff) extend(now time.Time, firstDelay time.Duration) {
	b.delay = min(max(firstDelay, 2*b.delay), maxBackoff)
	b.end = now.Add(b.delay)
}

func (b *backoff) isActive(now time.Time) bool { return now.Before(b.end) }

// updateEpisodes adds the findings of one evaluation, interval after the previous one.
func (m *Mitigator) updateEpisodes(now time.Time, interval time.Duration, findings []finding) {
	byHost := map[string][]finding{}
	for _, f := range findings {
		byHost[f.host] = append(byHost[f.host], f)
	}
	m.stallShare = 0
	for _, f := range findings {
		if !f.isStraggler() {
			continue
		}
		m.stallShare = max(m.stallShare, f.stallShare)
		if !f.isOngoing {
			continue
		}
		host := m.hosts[f.host]
		if host == nil {
			host = &hostState{name: f.host}
			m.hosts[f.host] = host
		}
		if !host.hasStraggler(now) {
			m.extendEpisode(now, interval, host, byHost[f.host])
		}
		limiter := m.sharedNaming
		if f.isDedicated {
			limiter = m.dedicatedNaming
		}
		if !slices.Contains(host.episode.namedRanks, f.rank) && limiter.AllowN(now, 1) {
			m.nameRank(now, host.episode, f)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.hosts)) {
		host := m.hosts[name]
		switch {
		case host.episode == nil && now.Sub(host.stragglerTime) > hostMemory:
			delete(m.hosts, name)
		case host.episode == nil:
		case slices.ContainsFunc(byHost[name], func(f finding) bool { return f.isOngoing }):
			host.episode.lossTime = now
		case now.Sub(host.episode.lossTime) > max(episodeTimeout, toDuration(m.detector.getWindowSeconds())):
			m.endEpisode(now, host)
		}
	}
}

// nameRank reports f, unless its rank was named in this episode.
func (m *Mitigator) nameRank(now time.Time, e *episode, f finding) {
	if !slices.Contains(e.namedRanks, f.rank) {
		e.namedRanks = append(e.namedRanks, f.rank)
		m.reportStraggler(now, f)
	}
}

func (m *Mitigator) endEpisode(now time.Time, host *hostState) {
	if host.episode != nil {
		m.reportEnd(now, host)
		host.episode = nil
	}
}

func (m *Mitigator) extendEpisode(now time.Time, interval time.Duration, host *hostState, findings []finding) {
	if host.episode == nil {
		interval = toDuration(alarmSpanCount * m.detector.spanSeconds) // The least time before an alarm.
		host.episode = &episode{start: now}
		if now.Sub(host.curedEnd) > recurrenceTime {
			host.curedCount, host.curedTime = 0, 0
		}
	}
	e := host.episode
	e.findings, e.worst = findings, findings[0]
	for _, f := range findings {
		if f.stallShare > e.worst.stallShare {
			e.worst = f
		}
	}
	e.stall += toDuration(e.worst.stallShare * interval.Seconds())
	host.stragglerTime, host.isNoiseMeasurable = now, e.worst.cause == CauseCPU && e.worst.isDedicated
}
