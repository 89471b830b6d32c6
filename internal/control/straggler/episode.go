package straggler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/control/straggler/detection"
)

const (
	// An episode ends after this long without any loss, so that noise which flickers, or which lies
	// near detection.MinStallShare, is one episode.
	episodeTimeout = time.Second
	// A host's state is dropped after this long without a straggler or a remedy.
	hostRetention = 5 * time.Minute
	maxBackoff    = time.Hour

	// A job names a burst of ranks at once, and then one in each interval. Ranks that share CPUs
	// disturb each other all the time. A rank that gets a remedy is always named.
	dedicatedNamingBurst    = 64
	dedicatedNamingInterval = time.Second
	sharedNamingBurst       = 8
	sharedNamingInterval    = time.Minute
)

// episode is one period in which a host's ranks stall the job.
type episode struct {
	// onset is when the loss began, and start when it was found. lossTime is the last time at which a
	// rank of the host lost time, even if the job did not.
	onset, start, lossTime time.Time
	// remedyTime is when the last effective re-pin or throttle began to show. The loss before it is no reason to move.
	remedyTime time.Time
	// baseline is the job's pace before onset.
	baseline detection.PaceBaseline
	// findings is the host's disturbed ranks when it last had a straggler, and worst is the one
	// that stalled the job most.
	findings   []detection.Finding
	worst      detection.Finding
	namedRanks []int
	// stall is the job time lost so far.
	stall time.Duration
	// isHostSlow: detection.CauseSlowHost has been the cause at some time.
	isHostSlow bool
	// wasConfirmed: the loss has had a visible source that is more than the jitter of system work.
	wasConfirmed bool
	// isRecurring: it began while its host's recurrence was active.
	isRecurring bool
	// failedTrialCount counts the throttles that had no effect.
	failedTrialCount int
	// lacksDestination: no single host was quiet and had room for the ranks.
	lacksDestination bool
	// wasMoveDelayed: a move has waited because earlier ones had cost too much.
	wasMoveDelayed bool
	// refusals are the reasons for not moving that have been reported.
	refusals []string
}

// getTimeout is longer for a slow host, whose small loss is hidden during each save.
func (e *episode) getTimeout() time.Duration {
	if e.isHostSlow {
		return moveHorizon
	}
	return episodeTimeout
}

// hostState is the history of stragglers and remedies on one host.
type hostState struct {
	name    string
	episode *episode // nil while the host is quiet
	// noiseTime is the last time at which the host had a straggler or a throttle.
	noiseTime time.Time
	// hasStraggler is set if the latest evaluation found one.
	hasStraggler bool
	recurrence   recurrence

	// attempt is the re-pin or throttle that is not yet assessed, if any.
	attempt      *attempt
	repinBackoff backoff
	throttles    []*throttle
	check        *throttleCheck // or nil
	// throttleBackoffs is by the name of the neighbor.
	throttleBackoffs map[string]backoff
	// unthrottledUsage is that of each neighbor before its last trial.
	unthrottledUsage map[string]detection.Neighbor

	moveRetryTime   time.Time
	failedMoveCount int // consecutive, other than for lack of a destination
}

// backoff is a delay that doubles with each failure.
type backoff struct {
	delay time.Duration
	end   time.Time
}

func (b backoff) extend(now time.Time, firstDelay time.Duration) backoff {
	delay := retry.DoubleDelay(b.delay, firstDelay, maxBackoff)
	return backoff{delay: delay, end: now.Add(delay)}
}

func (b backoff) isActive(now time.Time) bool { return now.Before(b.end) }

// updateEpisodes adds the findings of one evaluation, interval after the previous one.
func (m *Mitigator) updateEpisodes(now time.Time, interval time.Duration, findings []detection.Finding) {
	byHost := map[string][]detection.Finding{}
	m.stallShare = 0
	for _, f := range findings {
		if f.IsStraggler() {
			m.stallShare = max(m.stallShare, f.StallShare)
		}
		if f.IsOngoing {
			byHost[f.Host] = append(byHost[f.Host], f)
		}
		if f.IsOngoing && f.IsStraggler() && m.hosts[f.Host] == nil {
			m.hosts[f.Host] = &hostState{name: f.Host, throttleBackoffs: map[string]backoff{}, unthrottledUsage: map[string]detection.Neighbor{}}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.hosts)) {
		host := m.hosts[name]
		host.hasStraggler = slices.ContainsFunc(byHost[name], detection.Finding.IsStraggler)
		switch {
		case host.hasStraggler:
			m.extendEpisode(now, interval, host, byHost[name])
		case host.episode == nil:
			if now.Sub(host.noiseTime) > hostRetention && !m.isMovingFrom(host) {
				delete(m.hosts, name)
			}
		case len(byHost[name]) > 0, m.move != nil && m.move.isInBlackout, m.isLeavingNoisyCore(host): // Frozen ranks show no noise.
			host.episode.lossTime = now
		case host.attempt == nil && now.Sub(host.episode.lossTime) > max(host.episode.getTimeout(), m.detector.GetWindow()):
			m.endEpisode(now, host)
		}
	}
}

func (m *Mitigator) extendEpisode(now time.Time, interval time.Duration, host *hostState, findings []detection.Finding) {
	worst := slices.MaxFunc(findings, func(a, b detection.Finding) int { return cmp.Compare(a.StallShare, b.StallShare) })
	if host.episode == nil {
		interval = now.Sub(worst.Onset)
		host.episode = &episode{onset: worst.Onset, start: now, baseline: m.detector.ComputeBaseline(worst.Onset), isRecurring: host.recurrence.isActive(now)}
	}
	e := host.episode
	e.findings, e.worst, e.lossTime, host.noiseTime = findings, worst, now, now
	e.isHostSlow = e.isHostSlow || worst.Cause == detection.CauseSlowHost
	e.wasConfirmed = e.wasConfirmed || worst.HasVisibleSource && (worst.Cause != detection.CauseCPU || worst.StallShare >= strongStallShare)
	e.stall += scaleDuration(interval, worst.StallShare)
	for _, f := range findings {
		limiter := m.sharedNaming
		if f.IsDedicated {
			limiter = m.dedicatedNaming
		}
		if f.IsStraggler() && !slices.Contains(e.namedRanks, f.Rank) && limiter.AllowN(now, 1) {
			m.nameRank(now, e, f)
		}
	}
}

// nameRank reports f, unless its rank was named in this episode.
func (m *Mitigator) nameRank(now time.Time, e *episode, f detection.Finding) {
	if !slices.Contains(e.namedRanks, f.Rank) {
		e.namedRanks = append(e.namedRanks, f.Rank)
		m.reportStraggler(now, f)
	}
}

func (m *Mitigator) endEpisode(now time.Time, host *hostState) {
	if host.episode != nil {
		if host.episode.wasMoveDelayed && !m.isMovingFrom(host) {
			m.limits.trustLevel = 0
		}
		m.recordEndedEpisode(host, host.episode)
		m.reportEnd(now, host)
		host.episode, host.hasStraggler = nil, false
	}
}

// listAffectedRanks returns the ranks that an episode disturbs. Memory, disks and the network serve a whole host.
func (m *Mitigator) listAffectedRanks(e *episode) []int {
	if e.worst.Cause != detection.CauseCPU {
		return slices.Clone(m.detector.ListRanks(e.worst.Host))
	}
	ranks := make([]int, len(e.findings))
	for index, f := range e.findings {
		ranks[index] = f.Rank
	}
	return slices.DeleteFunc(ranks, func(rank int) bool { return m.placement[rank] != e.worst.Host })
}

// countQuietRanks returns how many ranks of the episode's host have neither a loss nor half of the worst one's noise on their cores.
func (m *Mitigator) countQuietRanks(e *episode) (count int) {
	affected := m.listAffectedRanks(e)
	for _, rank := range m.detector.ListRanks(e.worst.Host) {
		if !slices.Contains(affected, rank) && 2*m.detector.GetCoreNoise(rank) < e.worst.LostShare {
			count++
		}
	}
	return count
}

// listLeavingRanks returns the ranks that a move takes. Noise that disturbs most ranks of a host will
// reach the others, and a second move would stop the job again.
func (m *Mitigator) listLeavingRanks(e *episode) []int {
	affected, all := m.listAffectedRanks(e), m.detector.ListRanks(e.worst.Host)
	if 3*(len(all)-m.countQuietRanks(e)) > 2*len(all) {
		return slices.Clone(all)
	}
	return affected
}
