package straggler

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

var tracePattern = flag.String("traces", "testdata/*.trace.gz", "the recorded traces to evaluate")

var traceStart = time.Unix(1_800_000_000, 0)

// detection is one straggler_detected event, or its equivalent from another detector.
type detection struct {
	time time.Duration
	rank int
}

// score compares detections with the injected noise.
type score struct {
	episodeCount int
	// latencies has an entry for each episode whose rank was named, also after the deadline.
	latencies       []time.Duration
	timelyCount     int
	falseDetections []detection
}

// add scores one run. An episode must be named within 1 s or 20 steps, whichever is longer.
func (s *score) add(noise []noiseEpisode, detections []detection, stepTime time.Duration) {
	deadline := max(time.Second, 20*stepTime)
	matches := func(episode noiseEpisode, d detection) bool {
		return d.rank == episode.Rank && d.time > episode.Start && d.time < episode.End+deadline
	}
	for _, episode := range noise {
		s.episodeCount++
		if index := slices.IndexFunc(detections, func(d detection) bool { return matches(episode, d) }); index >= 0 {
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

// replayTrace passes each frame to a Mitigator, and then calls decide.
func replayTrace(recorded trace, decide func(m *Mitigator, now time.Time) (ranks []int)) (detections []detection) {
	hosts := make([]string, len(recorded.Frames[0].Samples))
	for rank := range hosts {
		hosts[rank] = "host-" + strconv.Itoa(rank)
	}
	m := NewMitigator(Config{RankCount: len(hosts)})
	m.SetPlacement(hosts)
	for _, current := range recorded.Frames {
		now := traceStart.Add(current.Time)
		for rank, host := range hosts {
			m.Observe(now, host, current.Samples[rank:rank+1], current.Signals[rank])
		}
		for _, rank := range decide(m, now) {
			detections = append(detections, detection{current.Time, rank})
		}
	}
	return detections
}

func decideByHostEvidence(m *Mitigator, now time.Time) (ranks []int) {
	_, events := m.Decide(now, 0)
	for _, event := range events {
		if event.Type == gangpb.EventStragglerDetected {
			ranks = append(ranks, int(event.GetRank()))
		}
	}
	return ranks
}

// newTimingDetector returns a detector for comparison that uses no evidence from hosts. It has the
// product's window, and names a rank whose ratio is at least 1.1 in it and 1.05 in each third.
func newTimingDetector(getRatio func(job jobWindow, rank *rankWindow, part int) float64) func(*Mitigator, time.Time) []int {
	slowTimes := map[int]time.Time{}
	return func(m *Mitigator, now time.Time) (ranks []int) {
		job := m.detector.getJobWindow(now, minWindowSeconds)
		for _, rank := range job.ranks {
			isSlow := getRatio(job, rank, whole) >= 1.1
			for part := 1; part <= partCount; part++ {
				isSlow = isSlow && getRatio(job, rank, part) >= 1.05
			}
			if isSlow {
				if now.Sub(slowTimes[rank.rank]) > episodeTimeout {
					ranks = append(ranks, rank.rank)
				}
				slowTimes[rank.rank] = now
			}
			// A slow moving average. One that skips slow windows drifts down until its rank is always slow.
			rank.quiet = rank.quiet.addScaled(rank.window[whole].addScaled(rank.quiet, -1), 0.01)
		}
		return ranks
	}
}

// getRatioToPeers compares the rank's time outside MPI with the median rank's.
func getRatioToPeers(job jobWindow, rank *rankWindow, part int) float64 {
	getOutside := func(r *rankWindow) float64 { return 1 - r.window[part][insideMPI] }
	return getOutside(rank) / getRankQuantile(job.ranks, 0.5, getOutside)
}

// getRatioToHistory compares the growth of the rank's time outside MPI with the median rank's.
func getRatioToHistory(job jobWindow, rank *rankWindow, part int) float64 {
	getGrowth := func(r *rankWindow) float64 { return (1 - r.window[part][insideMPI]) / (1 - r.quiet[insideMPI]) }
	return getGrowth(rank) / getRankQuantile(job.ranks, 0.5, getGrowth)
}

// getStepTime returns the program's own mean step time in a span of the trace.
func (r trace) getStepTime(start, end time.Duration) time.Duration {
	first, _ := slices.BinarySearch(r.StepEnds, start)
	last, _ := slices.BinarySearch(r.StepEnds, end)
	if last-1 <= first {
		return end - start
	}
	return (r.StepEnds[last-1] - r.StepEnds[first]) / time.Duration(last-1-first)
}

func TestRecordedTraces(t *testing.T) {
	paths, _ := filepath.Glob(*tracePattern)
	if len(paths) == 0 {
		t.Fatalf("no trace matches %s", *tracePattern)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			recorded := readTrace(t, path)
			evaluate := func(name string, decide func(*Mitigator, time.Time) []int) *score {
				s := &score{}
				s.add(recorded.Noise, replayTrace(recorded, decide), 0)
				t.Logf("%-18s %s", name, s)
				return s
			}
			evaluate("peers:", newTimingDetector(getRatioToPeers))
			evaluate("history and peers:", newTimingDetector(getRatioToHistory))
			s := evaluate("host evidence:", decideByHostEvidence)
			for _, d := range s.falseDetections {
				index, _ := slices.BinarySearchFunc(recorded.Frames, d.time, func(f frame, target time.Duration) int { return int(f.Time - target) })
				u, _ := subtractSamples(recorded.Frames[max(0, index-6)].Samples[d.rank], recorded.Frames[index].Samples[d.rank])
				t.Logf("rank %d named at %s without injected noise: run-queue delay %.0f%%, step time %s",
					d.rank, d.time, 100*u[runDelay]/u[elapsed], recorded.getStepTime(d.time-600*time.Millisecond, d.time))
			}
			if s.getRecall() < 0.99 || s.getPrecision() < 0.99 {
				t.Errorf("%s; expected precision and recall of at least 0.99", s)
			}
		})
	}
}
