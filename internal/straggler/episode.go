package straggler

import (
	"slices"
	"time"
)

const (
	// An episode ends after this long without a straggler, so that flickering noise is one episode.
	episodeTimeout = 1500 * time.Millisecond
	// What was learned about a host is forgotten after this long without a straggler.
	hostMemory = 5 * time.Minute
	// Noise that returns this soon after a throttle has returned with the commodity zone.
	recurrenceTime = 6 * time.Second
	maxBackoff     = 10 * time.Minute
)

// episode is one period in which a host's ranks stall the job.
type episode struct {
	start time.Time
	// findings is the host's disturbed ranks when it last had a straggler, and worst is the one
	// that stalled the job most.
	findings   []finding
	worst      finding
	namedRanks []int
	// stall is the job time lost so far.
	stall time.Duration
	// lacksDestination: no spare host was quiet enough.
	lacksDestination bool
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
		host := m.hosts[f.host]
		if host == nil {
			host = &hostState{name: f.host}
			m.hosts[f.host] = host
		}
		if !host.hasStraggler(now) {
			m.extendEpisode(now, interval, host, byHost[f.host])
		}
		if !slices.Contains(host.episode.namedRanks, f.rank) {
			host.episode.namedRanks = append(host.episode.namedRanks, f.rank)
			m.reportStraggler(now, f)
		}
	}
	for name, host := range m.hosts {
		switch quietTime := now.Sub(host.stragglerTime); {
		case quietTime > hostMemory:
			delete(m.hosts, name)
		case quietTime > episodeTimeout:
			host.episode = nil
		}
	}
}

func (m *Mitigator) extendEpisode(now time.Time, interval time.Duration, host *hostState, findings []finding) {
	if host.episode == nil {
		// The evidence covers a whole window.
		interval = toDuration(m.detector.getWindowSeconds())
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
