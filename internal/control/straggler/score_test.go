package straggler

import (
	"fmt"
	"slices"
	"time"
)

const sampleInterval = 100 * time.Millisecond

// noiseEpisode is one injected disturbance.
type noiseEpisode struct {
	Start, End time.Duration
	Rank       int
}

var traceStart = time.Unix(1_800_000_000, 0)

// naming is one straggler_detected event.
type naming struct {
	time time.Duration
	rank int
}

// score compares detections with the injected noise.
type score struct {
	episodeCount int
	// latencies has an entry for each episode whose rank was named, also after the deadline.
	latencies       []time.Duration
	timelyCount     int
	falseDetections []naming
}

// add scores one run. An episode must be named within 1 s or 20 steps, whichever is longer.
func (s *score) add(noise []noiseEpisode, detections []naming, stepTime time.Duration) {
	deadline := max(time.Second, 20*stepTime)
	matches := func(episode noiseEpisode, d naming) bool {
		return d.rank == episode.Rank && d.time > episode.Start && d.time < episode.End+deadline
	}
	for _, episode := range noise {
		s.episodeCount++
		if index := slices.IndexFunc(detections, func(d naming) bool { return matches(episode, d) }); index >= 0 {
			latency := detections[index].time - episode.Start
			s.latencies = append(s.latencies, latency)
			if latency <= deadline {
				s.timelyCount++
			}
		}
	}
	for _, d := range detections {
		if !slices.ContainsFunc(noise, func(episode noiseEpisode) bool { return matches(episode, d) }) {
			s.falseDetections = append(s.falseDetections, d)
		}
	}
}

func (s *score) getRecall() float64 { return float64(s.timelyCount) / float64(s.episodeCount) }

func (s *score) getPrecision() float64 {
	return float64(len(s.latencies)) / float64(len(s.latencies)+len(s.falseDetections))
}

func (s *score) String() string {
	text := fmt.Sprintf("%d episodes, %d named in time, %d late, %d false", s.episodeCount, s.timelyCount, len(s.latencies)-s.timelyCount, len(s.falseDetections))
	if len(s.latencies) == 0 {
		return text
	}
	slices.Sort(s.latencies)
	return text + fmt.Sprintf("; precision %.3f, recall %.3f, p50 %s, p99 %s", s.getPrecision(), s.getRecall(),
		s.latencies[len(s.latencies)/2].Round(time.Millisecond), s.latencies[len(s.latencies)*99/100].Round(time.Millisecond))
}
