package straggler

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// scoreEpisodes slows one random rank at a time by 20%.
func scoreEpisodes(s *simulation, episodeCount int, stepTime time.Duration, d disturbance) *score {
	length := max(1500*time.Millisecond, 25*stepTime)
	var noise []noiseEpisode
	s.getWork = func(int, int) float64 { return stepTime.Seconds() }
	s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
		if len(noise) > 0 && now < noise[len(noise)-1].End && rank == noise[len(noise)-1].Rank {
			return d
		}
		return disturbance{}
	}
	s.run(length)
	for range episodeCount {
		s.run(2 * length)
		noise = append(noise, noiseEpisode{Start: s.now, End: s.now + length, Rank: s.random.IntN(len(s.ranks) - s.idleWriterCount)})
		s.run(length)
	}
	result := &score{}
	result.add(noise, s.listDetections(), stepTime)
	return result
}

func TestRankSlowedBy20PercentIsNamed(t *testing.T) {
	const step = 50 * time.Millisecond
	cpu := disturbance{cpu: 0.2}
	for name, test := range map[string]struct {
		hostCount, ranksPerHost, episodeCount int
		stepTime                              time.Duration
		noise                                 disturbance
		hasHaloOnly                           bool
		idleWriterCount                       int
	}{
		"cpu":             {4, 2, 200, step, cpu, false, 0},
		"steal":           {8, 1, 200, step, disturbance{steal: 0.2}, false, 0},
		"memory":          {8, 1, 200, step, disturbance{memory: 0.2}, false, 0},
		"io":              {8, 1, 200, step, disturbance{io: 0.2}, false, 0},
		"commodity cache": {8, 1, 200, step, disturbance{memory: 0.2, commodityCPUs: 1}, false, 0},
		"256 ranks":       {32, 8, 20, step, cpu, false, 0},
		"two ranks":       {2, 1, 50, step, cpu, false, 0},
		"one host":        {1, 4, 50, step, cpu, false, 0},
		"steal, one host": {1, 1, 50, step, disturbance{steal: 0.2}, false, 0},
		"no collectives":  {4, 2, 50, step, cpu, true, 0},
		"idle writers":    {4, 2, 50, step, cpu, false, 3},
		"1 s steps":       {4, 1, 10, time.Second, cpu, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(1, test.hostCount, test.ranksPerHost, false)
			s.hasHaloOnly, s.idleWriterCount = test.hasHaloOnly, test.idleWriterCount
			result := scoreEpisodes(s, test.episodeCount, test.stepTime, test.noise)
			t.Log(result)
			if result.getRecall() < 0.99 || result.getPrecision() < 0.99 {
				t.Error("expected precision and recall of at least 0.99")
			}
			if len(s.actions) > 0 {
				t.Errorf("actions are %v, expected none with mitigation off", s.actions)
			}
		})
	}
}

func TestNoRankIsNamedWithoutNoise(t *testing.T) {
	everywhere := func(d disturbance) func(*simulation) {
		return func(s *simulation) {
			s.getDisturbance = func(now time.Duration, _ int, _ string) disturbance {
				if now < 10*time.Second {
					return disturbance{}
				}
				return d
			}
		}
	}
	for name, configure := range map[string]func(*simulation){
		"jitter":           func(*simulation) {},
		"moving imbalance": func(s *simulation) { s.moveImbalance(60) },
		"moving imbalance beside a steady batch job": func(s *simulation) {
			s.moveImbalance(60)
			s.disturbHost("host-1", 0, disturbance{commodityCPUs: 4})
		},
		"output phases": func(s *simulation) {
			s.isOutputStep = func(rank, step int) bool { return rank == 0 && step%100 >= 90 }
			s.getWork = func(rank, step int) float64 {
				if s.isOutputStep(rank, step) {
					return 0.2
				}
				return 0.05
			}
			s.getDisturbance = func(_ time.Duration, rank int, _ string) disturbance {
				if s.isOutputStep(rank, s.ranks[rank].step) {
					return disturbance{io: 0.3}
				}
				return disturbance{}
			}
		},
		"idle writers": func(s *simulation) { s.idleWriterCount = 2 },
		"oversubscription from the start": func(s *simulation) {
			s.getDisturbance = func(time.Duration, int, string) disturbance { return disturbance{cpu: 1} }
		},
		"slow memory for all": everywhere(disturbance{memory: 0.3}),
		"noise on a rank with slack": func(s *simulation) {
			s.getWork = func(rank, _ int) float64 { return 0.05 - 0.02*float64(min(rank, 1)) }
			s.disturbHost("host-2", 0, disturbance{cpu: 0.3})
		},
		"short bursts": func(s *simulation) {
			s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
				if rank == 3 && now%(3*time.Second) < 200*time.Millisecond {
					return disturbance{cpu: 1}
				}
				return disturbance{}
			}
		},
		"uneven shared CPUs": func(s *simulation) {
			s.setDedicated(false)
			s.disturbHost("host-1", 0, disturbance{cpu: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(2, 4, 2, true)
			configure(s)
			s.run(5 * time.Minute)
			if len(s.events) > 0 {
				t.Errorf("%d events, expected none; the first is %v", len(s.events), s.events[0])
			}
		})
	}
}

func TestCheckpointPausesAreNoEvidenceAndHideNothing(t *testing.T) {
	s := newSimulation(3, 4, 2, false)
	for round := range 40 {
		s.run(2 * time.Second)
		s.pause(time.Duration(1+round%20) * sampleInterval)
	}
	if len(s.events) > 0 {
		t.Fatalf("%d events, expected none; the first is %v", len(s.events), s.events[0])
	}
	s.disturbHost("host-1", 0, disturbance{cpu: 0.2})
	for range 4 {
		s.run(500 * time.Millisecond)
		s.pause(sampleInterval)
	}
	if detections := s.listDetections(); len(detections) != 2 {
		t.Errorf("detections are %v, expected ranks 2 and 3", detections)
	}
}

// With one host, no peer cancels the error of counting two or three steps in a part of the window.
func TestSlowerWorkOnOneHostIsNamedAtAnyStepTime(t *testing.T) {
	for milliseconds := 40; milliseconds <= 120; milliseconds += 5 {
		s := newSimulation(uint64(milliseconds), 1, 1, false)
		s.getWork = func(int, int) float64 { return float64(milliseconds) / 1000 }
		s.disturbHost("host-0", onset, disturbance{memory: 0.2, commodityCPUs: 2})
		s.run(onset + 20*time.Duration(max(milliseconds, 50))*time.Millisecond)
		if detections := s.listDetections(); len(detections) != 1 {
			t.Errorf("%d ms steps: detections are %v, expected one within 20 steps", milliseconds, detections)
		}
	}
}

// Other tenants of a server change the speed of its memory all the time.
func TestChangingMemorySpeedDoesNotMakeImbalanceNoise(t *testing.T) {
	s := newSimulation(7, 4, 1, true)
	probeSlowdowns := make([]float64, len(s.ranks))
	s.getDisturbance = func(_ time.Duration, rank int, _ string) disturbance {
		if s.random.IntN(20) == 0 {
			probeSlowdowns[rank] = s.random.Float64()
		}
		return disturbance{probe: probeSlowdowns[rank]}
	}
	s.run(10 * time.Second)
	s.moveImbalance(60)
	if s.run(10 * time.Minute); len(s.events) > 0 {
		t.Errorf("%d events, expected none; the first is %v", len(s.events), s.events[0])
	}
}

func TestGradualCommodityNoiseIsNamed(t *testing.T) {
	s := newSimulation(1, 4, 1, false)
	s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
		if rank != 1 || now < onset+time.Second {
			return disturbance{commodityCPUs: 2 * float64(min(now/onset, 1))}
		}
		return disturbance{memory: 0.3, commodityCPUs: 2}
	}
	s.run(2 * onset)
	if detections := s.listDetections(); len(detections) != 1 || detections[0].rank != 1 {
		t.Errorf("detections are %v, expected rank 1", detections)
	}
}

func TestHostSlowFromTheStartIsFound(t *testing.T) {
	for name, noise := range map[string]disturbance{"cpu": {cpu: 0.2}, "steal": {steal: 0.2}, "memory": {memory: 0.3}} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(4, 4, 1, false)
			s.disturbHost("host-2", 0, noise)
			if s.run(time.Second); noise.memory > 0 {
				s.run(5 * time.Second)
			}
			if detections := s.listDetections(); len(detections) != 1 || detections[0].rank != 2 {
				t.Errorf("detections are %v, expected rank 2", detections)
			}
		})
	}
}

func TestHostsThatTakeTurnsAtBeingSlowAreNotSlowByNature(t *testing.T) {
	s := newSimulation(5, 2, 1, false)
	s.getWork = func(rank, step int) float64 { return 0.05 + 0.01*float64((step/60+rank)%2) }
	s.signals["host-0"].ComputeSpeed, s.signals["host-1"].ComputeSpeed = 1e9, 1.3e9
	if s.run(5 * time.Minute); len(s.events) > 0 {
		t.Errorf("%d events, expected none; the first is %v", len(s.events), s.events[0])
	}
}

func TestLongStartUpDoesNotDelayDetection(t *testing.T) {
	const startUpTime = 20 * time.Second
	s := newSimulation(5, 4, 1, false)
	s.getWork = func(_, step int) float64 {
		if step <= 2 {
			return startUpTime.Seconds() / 2
		}
		return 0.05
	}
	s.disturbHost("host-1", startUpTime+onset, disturbance{cpu: 0.2})
	if s.run(startUpTime + onset + time.Second); len(s.listDetections()) != 1 {
		t.Errorf("detections are %v, expected one within 1 s", s.listDetections())
	}
}

func TestNoiseOnSharedCPUsIsFound(t *testing.T) {
	s := newSimulation(5, 4, 1, false)
	s.setDedicated(false)
	s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
		if rank == 1 && now >= 5*time.Second {
			return disturbance{cpu: 2}
		}
		return disturbance{cpu: 1}
	}
	s.run(7 * time.Second)
	if detections := s.listDetections(); len(detections) != 1 || detections[0].rank != 1 {
		t.Errorf("detections are %v, expected rank 1", detections)
	}
}

// A checkpoint causes such outliers.
func TestOutliersOnSharedCPUsDoNotHideLaterNoise(t *testing.T) {
	s := newSimulation(5, 2, 1, false)
	s.setDedicated(false)
	s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
		switch {
		case rank == 1 && now >= 2*time.Second && now < 2300*time.Millisecond:
			return disturbance{cpu: 6}
		case rank == 1 && now >= 4*time.Second:
			return disturbance{cpu: 1}
		}
		return disturbance{}
	}
	s.run(6 * time.Second)
	if detections := s.listDetections(); len(detections) == 0 || detections[len(detections)-1].time < 4*time.Second {
		t.Errorf("detections are %v, expected one after 4 s", detections)
	}
}

func TestProgressHasStepTimesWithAndWithoutNoise(t *testing.T) {
	s := newSimulation(6, 4, 1, false)
	if progress := s.mitigator.GetProgress(); progress.StepTime != nil {
		t.Errorf("progress before any sample is %v, expected no step time", progress)
	}
	s.disturbHost("host-0", 0, disturbance{cpu: 1})
	s.run(5 * time.Second)
	progress := s.mitigator.GetProgress()
	if (progress.StepTime.AsDuration()-100*time.Millisecond).Abs() > 10*time.Millisecond ||
		(progress.QuietStepTime.AsDuration()-50*time.Millisecond).Abs() > 10*time.Millisecond || progress.Mitigation == "" {
		t.Errorf("progress is %v, expected step times of about 100 ms and 50 ms, and a summary", progress)
	}
}

// A guest controls its counters. Events become JSON, which has no NaN and no infinity.
func TestArbitrarySamplesGiveFiniteEvidence(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := NewMitigator(Config{RankCount: 3, Enabled: true})
		hosts := []string{"a", "b", "b", "beyond the job"}
		m.SetPlacement(hosts)
		var totals [4][7]int64
		for round := range 20 {
			now := traceStart.Add(time.Duration(round) * sampleInterval)
			for rank, host := range hosts {
				total := &totals[rank]
				for index := range total {
					total[index] += rapid.SampledFrom([]int64{0, 0, 1, 5e7, 1e8, 1e8, 1e17, -1}).Draw(t, "increase")
				}
				m.Observe(now, host, []*stragglerpb.RankSample{{
					Rank: uint32(rank), Epoch: 1, DedicatedCpus: true, ElapsedNanoseconds: int64(round) * 1e8, MpiNanoseconds: total[0], BlockedNanoseconds: total[1],
					CpuNanoseconds: total[2], RunDelayNanoseconds: total[3], CallCount: total[4], StepCount: total[5], FileBytes: total[6],
				}}, nil)
			}
			_, events := m.Decide(now, 0)
			for _, event := range events {
				for name, number := range event.Numbers {
					if number-number != 0 {
						t.Fatalf("%s is %v in %v, expected a finite number", name, number, event)
					}
				}
			}
		}
	})
}

// BenchmarkReportInterval256Ranks includes the simulated hosts' reports, but not their steps.
func BenchmarkReportInterval256Ranks(b *testing.B) {
	s := newSimulation(1, 32, 8, true)
	s.run(15 * time.Second)
	for b.Loop() {
		for _, rank := range s.ranks {
			rank.sample.ElapsedNanoseconds += int64(sampleInterval)
			rank.sample.CallTimeNanoseconds += int64(sampleInterval)
			rank.sample.CallCount += 200
		}
		s.report(make([]disturbance, len(s.ranks)))
		s.decide()
		s.decide()
	}
}
