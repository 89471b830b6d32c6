package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nightplan"
)

const (
	episodeGapPerJob = time.Minute
	// horizonFactor times the duration bounds the episodes. Noise can make a run several times longer.
	horizonFactor = 4
)

type episode = nightplan.Episode

func (o options) newNight() nightplan.Night {
	return nightplan.Night{
		Seed: o.seed, HostCount: o.hostCount + o.spareCount, BusyHostCount: o.hostCount,
		JobCount: o.jobCount, RankCount: o.rankCount, EpisodeGap: episodeGapPerJob,
	}
}

// listEpisodes returns episodes that do not overlap within one zone of one host.
func (o options) listEpisodes(m mode) []episode {
	return slices.DeleteFunc(o.planEpisodes(m), func(e episode) bool { return len(o.noiseKinds) > 0 && !slices.Contains(o.noiseKinds, e.Kind) })
}

func (o options) planEpisodes(m mode) []episode {
	switch m.noise {
	case calibratedNoise:
		if m.isTruncated {
			// Plain MPI has no remedy, so its speed within an episode does not depend on the episode's length.
			scale := m.maxDuration.Seconds() / o.duration.Seconds()
			return o.newNight().DrawCalibratedEpisodes(m.noiseCoverage, time.Duration(scale*float64(o.episodeDuration)), m.maxDuration)
		}
		return o.newNight().DrawCalibratedEpisodes(m.noiseCoverage, o.episodeDuration, horizonFactor*o.duration)
	case nightNoise:
		return removeOverlaps(o.newNight().DrawEpisodes(horizonFactor * o.duration))
	case episodeSeries:
		return o.listEpisodeSeries()
	case moveSeries:
		return o.listMoveSeries()
	case singleEpisode:
		return []episode{{HostIndex: int(o.seed) % o.hostCount, Kind: harness.KindAllCPUs, Slowdown: nightplan.RealTimeSlowdown, End: o.episodeDuration}}
	default:
		return nil
	}
}

// listEpisodeSeries has one strong episode of each kind and origin, on one host after the other,
// and an equally long quiet time before each.
func (o options) listEpisodeSeries() (episodes []episode) {
	length := o.duration / time.Duration(4*len(harness.Kinds)+1)
	for _, isCommodity := range []bool{false, true} {
		for _, kind := range harness.Kinds {
			start := time.Duration(2*len(episodes)+1) * length
			episodes = append(episodes, episode{
				HostIndex: (int(o.seed) + len(episodes)) % o.hostCount, IsCommodity: isCommodity, Kind: kind, Slowdown: 1, Start: start, End: start + length,
			})
		}
	}
	return episodes
}

// listMoveSeries has four episodes that only a move can end, each after a quiet time of half its length.
func (o options) listMoveSeries() (episodes []episode) {
	const episodeCount = 4
	period := o.duration / episodeCount
	for index := range episodeCount {
		start := time.Duration(index) * period
		episodes = append(episodes, episode{
			HostIndex: (int(o.seed) + index) % o.hostCount, Kind: harness.KindAllCPUs, Slowdown: 1, Start: start + period/3, End: start + period,
		})
	}
	return episodes
}

// removeOverlaps keeps, wherever episodes overlap in one zone of one host, only the strongest.
// Their sum could take the whole CPU, which is beyond the stated slowdowns.
func removeOverlaps(episodes []episode) (kept []episode) {
	episodes = slices.Clone(episodes)
	slices.SortStableFunc(episodes, func(a, b episode) int { return cmp.Compare(b.Slowdown, a.Slowdown) })
	for _, next := range episodes {
		parts := []episode{next}
		for _, stronger := range kept {
			if stronger.HostIndex == next.HostIndex && stronger.IsCommodity == next.IsCommodity {
				parts = subtractEpisode(parts, stronger)
			}
		}
		kept = append(kept, parts...)
	}
	slices.SortStableFunc(kept, func(a, b episode) int { return cmp.Compare(a.Start, b.Start) })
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
