package main

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nightplan"
)

const (
	stepTime           = 50 * time.Millisecond
	checkpointInterval = time.Minute
	episodeGapPerJob   = time.Minute
)

type episode = nightplan.Episode

// plan is everything that a seed decides.
type plan struct {
	// episodes do not overlap within one zone of one host.
	episodes []episode
	crash    nightplan.Crash
}

// newPlan draws episodes until horizon, which lies after duration because noise prolongs a run.
func newPlan(l layout, seed uint64, duration, horizon time.Duration) plan {
	night := nightplan.Night{
		Seed: seed, HostCount: l.hostCount, BusyHostCount: l.jobCount * l.rankCount,
		JobCount: l.jobCount, RankCount: l.rankCount, EpisodeGap: episodeGapPerJob,
	}
	return plan{episodes: removeOverlaps(night.DrawEpisodes(horizon)), crash: night.DrawCrashes(1, duration)[0]}
}

// removeOverlaps keeps, wherever episodes overlap in one zone of one host, only the strongest.
// Their sum could take the whole CPU, which is beyond the stated slowdowns.
func removeOverlaps(episodes []episode) (kept []episode) {
	episodes = slices.Clone(episodes)
	slices.SortStableFunc(episodes, func(a, b episode) int { return int(100 * (b.Slowdown - a.Slowdown)) })
	for _, next := range episodes {
		parts := []episode{next}
		for _, stronger := range kept {
			if stronger.HostIndex == next.HostIndex && stronger.IsCommodity == next.IsCommodity {
				parts = subtractEpisode(parts, stronger)
			}
		}
		kept = append(kept, parts...)
	}
	slices.SortStableFunc(kept, func(a, b episode) int { return int(a.Start - b.Start) })
	return kept
}

func subtractEpisode(parts []episode, other episode) (remainder []episode) {
	for _, part := range parts {
		before, after := part, part
		before.End, after.Start = min(part.End, other.Start), max(part.Start, other.End)
		remainder = append(remainder, before, after)
	}
	return slices.DeleteFunc(remainder, func(part episode) bool { return part.End <= part.Start })
}

// getCuredStall returns the time that a rank would have lost by staying on a host from start on,
// until the host is next free of outside noise, or until end.
func (p plan) getCuredStall(hostIndex int, start, end time.Duration) (seconds float64) {
	for _, e := range p.episodes {
		if e.HostIndex == hostIndex && !e.IsCommodity && e.Start <= start && start < min(e.End, end) {
			seconds += harness.Load{Slowdown: e.Slowdown}.GetShare() * (min(e.End, end) - start).Seconds()
			start = e.End
		}
	}
	return seconds
}

// isNoisy reports whether an episode of the given zone covers instant on any of hostIndexes.
func (p plan) isNoisy(hostIndexes []int, isCommodity bool, instant time.Duration) bool {
	return slices.ContainsFunc(p.episodes, func(e episode) bool {
		return e.IsCommodity == isCommodity && e.Start <= instant && instant < e.End && slices.Contains(hostIndexes, e.HostIndex)
	})
}

// findCrashHost returns the host that crashes on separate machines, where a host does not know which
// rank it runs. From the drawn rank's host on, it is the first that starts with a rank and has no
// outside noise before the crash, so that it still has one.
func (p plan) findCrashHost(l layout) int {
	first, busyCount := l.listInitialHosts(p.crash.JobIndex)[p.crash.RankIndex], l.jobCount*l.rankCount
	for offset := range busyCount {
		index := (first + offset) % busyCount
		if !slices.ContainsFunc(p.episodes, func(e episode) bool { return e.HostIndex == index && !e.IsCommodity && e.Start < p.crash.Time }) {
			return index
		}
	}
	return first
}
