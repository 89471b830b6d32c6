package straggler

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const onset = 5 * time.Second

func checkResults(t *testing.T, s *simulation, expected ...string) {
	t.Helper()
	if difference := cmp.Diff(expected, s.listResults()); difference != "" {
		t.Errorf("assessments differ (-expected +actual):\n%s", difference)
	}
}

// quietStepTime is that of the simulated job without noise.
const quietStepTime = 54 * time.Millisecond

func checkStepTime(t *testing.T, s *simulation, duration time.Duration, maxRatio float64) {
	t.Helper()
	if actual := s.measureStepTime(duration); actual > scaleDuration(quietStepTime, maxRatio) {
		t.Errorf("step time is %s, expected at most %v times %s", actual, maxRatio, quietStepTime)
	}
}

func TestNoiseOnOneCoreIsEndedByARepin(t *testing.T) {
	for _, isSaving := range []bool{false, true} {
		s := newSimulation(1, 4, 2, true)
		s.hasSpareCores = true
		s.setSaving(isSaving)
		s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
			if rank != 3 || now < onset {
				return disturbance{}
			}
			return disturbance{cpu: 0.5}
		}
		s.run(time.Minute)
		if len(s.actions) != 1 || s.actions[0].Kind != Repin || !slices.Equal(s.actions[0].Ranks, []int{3}) || s.actions[0].time > onset+time.Second {
			t.Fatalf("saving %v: actions are %v, expected one re-pin of rank 3 within 1 s", isSaving, s.actions)
		}
		checkResults(t, s, "repin effective")
	}
}

func TestSystemWorkOnSpareCoresDoesNotPreventARepin(t *testing.T) {
	s := newSimulation(1, 4, 6, true)
	s.hasSpareCores, s.spareCoreNoise = true, 0.4
	s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
		if rank == 8 && now >= onset {
			return disturbance{cpu: 0.2}
		}
		return disturbance{}
	}
	if s.run(2 * onset); len(s.actions) != 1 || s.actions[0].Kind != Repin || s.actions[0].time > onset+time.Second {
		t.Errorf("actions are %v, expected only a re-pin, within 1 s", s.actions)
	}
}

func TestMoveThatTheNoiseHadPaidForDoesNotDelayTheNext(t *testing.T) {
	s := newSimulation(1, 6, 1, true)
	s.moveCost = 2 * time.Second
	s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{2e9}, 6), 12e9, 2*time.Second)
	s.run(onset)
	for index, isEarly := range []bool{true, true, true, false, true} {
		start := s.now
		s.disturbHost("host-"+strconv.Itoa(index), start, disturbance{cpu: 1})
		s.run(30 * time.Second)
		if moves := s.listActions(Migrate); len(moves) != index+1 || moves[index].time-start < 3*time.Second != isEarly {
			t.Fatalf("migrations are %v, expected number %d to be within 3 s of %v: %v", moves, index, start, isEarly)
		}
	}
}

func TestIneffectiveRepinEscalatesToMigration(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.hasSpareCores = true
	s.disturbHost("host-1", onset, disturbance{steal: 0.5})
	s.run(onset + 3*time.Second)
	if len(s.listActions(Migrate)) != 1 {
		t.Errorf("actions are %v, expected a migration within 3 s", s.actions)
	}
	s.run(time.Minute)
	checkResults(t, s, "repin ineffective", "migrate effective")
}

func TestOnlyTheHarmfulBatchJobIsThrottledAndOnlyAsFarAsNeeded(t *testing.T) {
	for name, noise := range map[string]disturbance{"memory": {memory: 0.2}, "network": {network: 0.2}, "disk": {io: 0.2}} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(1, 4, 2, true)
			s.harmlessCPUs, noise.commodityCPUs, noise.isFromCommodity = 1, 2, true
			s.disturbHost("host-1", onset, noise)
			s.run(onset + 2*time.Second)
			checkStepTime(t, s, time.Second, 1.05)
			s.run(5 * time.Second)
			before := s.signals["host-1"].Neighbors[0].CpuNanoseconds
			checkStepTime(t, s, 15*time.Second, 1.05)
			// A fifth of its demand costs the job 4%.
			if share := float64(s.signals["host-1"].Neighbors[0].CpuNanoseconds-before) / 2 / 15e9; share < 0.15 {
				t.Errorf("the batch job got %.2f of its demand, expected at least 0.15", share)
			}
			for _, action := range s.actions {
				if action.Kind != Throttle || action.Host != "host-1" || action.Restraint.Neighbor != batchJob {
					t.Fatalf("action is %v, expected only throttles of %s on host-1", action, batchJob)
				}
			}
			checkResults(t, s, "throttle effective")
		})
	}
}

func TestHarmfulBatchJobIsFoundBesideABusierHarmlessOne(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.harmlessCPUs = 3
	s.disturbHost("host-1", onset, disturbance{memory: 0.5, commodityCPUs: 2, isFromCommodity: true})
	s.run(onset + 10*time.Second)
	checkResults(t, s, "throttle ineffective", "throttle effective")
	if share := s.computeShare("host-1", harmlessJob, s.harmlessCPUs); share != 1 {
		t.Errorf("the harmless job has a share of %v, expected 1", share)
	}
}

func TestBatchJobThatStartedWithTheNoiseIsThrottledFirst(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.harmlessCPUs = 3
	s.disturbHost("host-1", time.Minute, disturbance{memory: 0.5, commodityCPUs: 2, isFromCommodity: true})
	s.run(time.Minute + onset)
	checkResults(t, s, "throttle effective")
}

func TestBatchJobThatStartsDuringWeakNoiseIsNotThrottled(t *testing.T) {
	s := newSimulation(1, 4, 2, true)
	s.moveErr = ErrNoDestination
	s.disturbHost("host-1", onset, disturbance{steal: 0.2})
	s.run(2 * onset)
	s.harmlessCPUs = 2
	s.run(onset)
	if throttles := s.listActions(Throttle); len(s.listDetections()) == 0 || len(throttles) > 0 {
		t.Errorf("detections are %v and throttles %v, expected only the former", s.listDetections(), throttles)
	}
}

func TestOvershootOfAThrottleLeavesOtherBatchJobsAlone(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.harmlessCPUs = 1
	// The harm begins abruptly, as when a working set no longer fits the cache.
	s.getDisturbance = func(now time.Duration, _ int, host string) disturbance {
		switch {
		case host != "host-1" || now < onset:
			return disturbance{}
		case s.computeShare(host, batchJob, 2) < 0.4:
			return disturbance{commodityCPUs: 2}
		}
		return disturbance{commodityCPUs: 2, memory: 0.3}
	}
	s.run(2 * onset)
	checkStepTime(t, s, 20*time.Second, 1.05)
	checkResults(t, s, "throttle effective")
}

func TestThrottleIsLiftedWhenTheBatchJobBecomesHarmless(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.disturbHost("host-1", onset, disturbance{memory: 0.3, commodityCPUs: 2, isFromCommodity: true})
	s.run(2 * onset)
	s.disturbHost("host-1", onset, disturbance{commodityCPUs: 2})
	s.run(20 * time.Second)
	if last := s.actions[len(s.actions)-1]; last.Kind != Throttle || last.Restraint.Cpus != 0 {
		t.Errorf("the last action is %v, expected one that lifts the throttle", last)
	}
}

func TestRanksLeaveABatchJobThatStaysThrottled(t *testing.T) {
	s := newSimulation(1, 4, 2, true)
	s.disturbHost("host-1", onset, disturbance{memory: 0.5, commodityCPUs: 2, isFromCommodity: true})
	s.run(2 * time.Minute)
	if moves := s.listActions(Migrate); len(moves) != 1 || !slices.Equal(moves[0].Ranks, []int{2, 3}) || moves[0].time < moveHorizon {
		t.Errorf("migrations are %v, expected one of ranks 2 and 3 after %s", moves, moveHorizon)
	}
	checkResults(t, s, "throttle effective", "migrate effective")
}

func TestOutsideLoadThatSlowsOnlyTheNetworkMovesTheHostsRanks(t *testing.T) {
	s := newSimulation(1, 4, 2, true)
	s.disturbHost("host-1", onset, disturbance{network: 0.3, outsideCPUs: 2})
	s.run(time.Minute)
	if len(s.actions) != 1 || !slices.Equal(s.actions[0].Ranks, []int{2, 3}) || s.actions[0].time > onset+3*time.Second {
		t.Errorf("actions are %v, expected one migration of ranks 2 and 3 within 3 s", s.actions)
	}
	checkResults(t, s, "migrate effective")
}

func TestLossThatDevelopsAfterItsLoadIsFound(t *testing.T) {
	s := newSimulation(1, 4, 2, false)
	s.disturbHost("host-1", onset, disturbance{outsideCPUs: 2})
	s.run(onset + 3*s.mitigator.detector.GetWindow())
	s.disturbHost("host-1", 0, disturbance{outsideCPUs: 2, network: 0.25})
	if s.run(5 * time.Second); len(s.listDetections()) != 1 {
		t.Errorf("detections are %v, expected one", s.listDetections())
	}
}

func TestStrongNoiseJustifiesALongerBlackout(t *testing.T) {
	s := newSimulation(21, 4, 1, true)
	s.isMoveSlow = true
	s.disturbHost("host-1", onset, disturbance{cpu: 1})
	s.run(onset + 3*time.Second)
	for blackout, expected := range map[time.Duration]error{10 * time.Second: nil, 15 * time.Second: ErrTooCostly} {
		if err := s.mitigator.ReviewMove(traceStart.Add(s.now), s.actions[0].Action, MoveMeasurement{PredictedBlackout: blackout}); !errors.Is(err, expected) {
			t.Errorf("error for a blackout of %v is %v, expected %v", blackout, err, expected)
		}
	}
}

func TestSaveThatSlowsTheJobFurtherDoesNotHideAMovesEffect(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.setSaving(true)
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5})
	for len(s.actions) == 0 && s.now < 2*onset {
		s.run(sampleInterval)
	}
	s.getDisturbance = func(time.Duration, int, string) disturbance { return disturbance{network: 1} }
	s.run(onset)
	checkResults(t, s, "migrate effective")
}

func TestSavesAreNotNoise(t *testing.T) {
	s := newSimulation(1, 4, 2, true)
	for round := range 20 {
		// A harmless batch job starts before, with or during the save.
		s.disturbHost("host-1", s.now+time.Duration(8+round%5)*time.Second, disturbance{commodityCPUs: 2})
		s.run(10 * time.Second)
		s.setSaving(true)
		s.run(10 * time.Second)
		s.setSaving(false)
		s.disturbHost("host-1", 0, disturbance{})
		s.run(20 * time.Second)
	}
	if len(s.events) > 0 {
		t.Errorf("%d events, expected none; the first is %v", len(s.events), s.events[0])
	}
}

func TestSystemWorkThatASaveDisplacesIsNotNoise(t *testing.T) {
	s := newSimulation(1, 4, 6, true)
	s.hasSpareCores = true
	var noisyRankCPU float64
	s.getDisturbance = func(now time.Duration, rank int, _ string) (d disturbance) {
		// On each host it stays with one rank for 2 s.
		if hostIndex := rank / 6; s.isSaving && rank%6 == (int(now/(2*time.Second))+hostIndex)%6 {
			d.cpu = 0.12 + 0.03*float64(hostIndex)
		}
		if rank == 8 {
			d.cpu += noisyRankCPU
		}
		return d
	}
	for range 5 {
		s.setSaving(true)
		s.run(10 * time.Second)
		s.setSaving(false)
		s.run(20 * time.Second)
	}
	if len(s.events) > 0 {
		t.Fatalf("%d events, expected none; the first is %v", len(s.events), s.events[0])
	}
	s.setSaving(true)
	s.run(3 * time.Second)
	noisyRankCPU = 1
	if s.run(time.Second); len(s.actions) != 1 || s.actions[0].Kind != Repin || !slices.Equal(s.actions[0].Ranks, []int{8}) {
		t.Errorf("actions are %v, expected a re-pin of rank 8 within 1 s", s.actions)
	}
}

func TestWeakNoiseMovesRanksDuringASaveOnceItHasLasted(t *testing.T) {
	for slowdown, expectedCount := range map[float64]int{0.2: 0, 0.5: 1} {
		s := newSimulation(1, 4, 1, true)
		s.run(onset)
		s.setSaving(true)
		s.disturbHost("host-1", onset, disturbance{cpu: slowdown})
		if s.run(minSaveEpisodeAge); len(s.actions) != expectedCount {
			t.Errorf("slowdown %v: the first actions are %v, expected %d", slowdown, s.actions, expectedCount)
		}
		if s.run(2 * time.Second); len(s.listActions(Migrate)) != 1 {
			t.Errorf("slowdown %v: actions are %v, expected one migration during the save", slowdown, s.actions)
		}
	}
}

func TestEarlierNoiseDoesNotHideStrongCPUNoise(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.moveErr = ErrNoDestination
	for range 4 {
		s.disturbHost("host-1", s.now+10*time.Second, disturbance{cpu: 1})
		s.run(30 * time.Second)
	}
	start := s.now + 10*time.Second
	s.moveErr, s.actions = nil, nil
	s.disturbHost("host-2", start, disturbance{cpu: 0.8})
	s.run(13 * time.Second)
	if !slices.ContainsFunc(s.listActions(Migrate), func(a timedAction) bool { return a.Host == "host-2" }) {
		t.Errorf("actions are %v, expected a migration from host-2 within 3 s", s.actions)
	}
}

func TestPacedSaveDoesNotMakeAMoveLookCostly(t *testing.T) {
	s := newSimulation(6, 4, 1, true)
	s.isMoveSlow = true
	recordSave := func() { s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{800e6}, 4), 3200e6, 20*time.Second) }
	recordSave()
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5})
	if s.run(onset + 3*time.Second); len(s.actions) != 1 {
		t.Fatalf("actions are %v, expected a migration within 3 s", s.actions)
	}
	measured := MoveMeasurement{BytesPerSecond: 100e6, PredictedBlackout: 8 * time.Second}
	err := s.mitigator.ReviewMove(traceStart.Add(s.now), s.actions[0].Action, measured)
	s.mitigator.ReportOutcome(traceStart.Add(s.now), s.actions[0].Action, Outcome{Err: err})
	recordSave()
	if actual, expected := s.mitigator.costs.predictMigration(1), 8*time.Second+fixedMigrationCost; actual != expected {
		t.Errorf("predicted cost after the next save is %v, expected %v at the measured rate", actual, expected)
	}
}

func TestHostThatIsSlowerByNatureIsLeft(t *testing.T) {
	for hasEvidence, expectedCount := range map[bool]int{true: 1, false: 0} {
		s := newSimulation(1, 4, 1, true)
		s.getWork = func(rank, _ int) float64 {
			if s.ranks[rank].host == "host-2" {
				return 0.065
			}
			return 0.05
		}
		for name, signals := range s.signals {
			if signals.ComputeSpeed = 1e9; name == "host-2" && hasEvidence {
				signals.ComputeSpeed /= 1.3
			}
		}
		s.run(2 * time.Minute)
		if len(s.actions) != expectedCount {
			t.Errorf("slower probes %v: actions are %v, expected %d", hasEvidence, s.actions, expectedCount)
		}
	}
}

func TestSavesDoNotHideASlowHost(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.getWork = func(rank, _ int) float64 {
		if s.ranks[rank].host == "host-2" {
			return 0.06
		}
		return 0.05
	}
	for name, signals := range s.signals {
		if signals.ComputeSpeed = 1e9; name == "host-2" {
			signals.ComputeSpeed /= 1.2
		}
	}
	for range 4 {
		s.getDisturbance = func(time.Duration, int, string) disturbance { return disturbance{} }
		s.run(40 * time.Second)
		s.setSaving(true)
		s.getDisturbance = func(time.Duration, int, string) disturbance { return disturbance{network: 5} }
		s.run(5 * time.Second)
		s.setSaving(false)
	}
	if len(s.listDetections()) != 1 || len(s.listActions(Migrate)) != 1 {
		t.Errorf("detections are %v and actions %v, expected one and a migration", s.listDetections(), s.actions)
	}
}

// Other tenants of a server slow its memory for seconds at a time.
func TestHourOfAMemoryBoundJobMakesAtMostOneMove(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	levels := make([]float64, len(s.ranks))
	s.getDisturbance = func(_ time.Duration, rank int, _ string) disturbance {
		if s.random.IntN(40) == 0 {
			levels[rank] = 0.6 * max(0, s.random.Float64()-0.4)
		}
		return disturbance{memory: levels[rank]}
	}
	if s.run(time.Hour); len(s.actions) > 1 {
		t.Errorf("actions are %v, expected at most 1", s.actions)
	}
}

func TestWholeVMsMove(t *testing.T) {
	s := newSimulation(1, 4, 4, true)
	s.mitigator.config.RanksPerVM = 2
	s.getDisturbance = func(_ time.Duration, rank int, host string) disturbance {
		if rank == 7 && host == "host-1" {
			return disturbance{cpu: 0.5}
		}
		return disturbance{}
	}
	if s.run(onset); len(s.actions) != 1 || !slices.Equal(s.actions[0].Ranks, []int{6, 7}) {
		t.Errorf("actions are %v, expected a migration of ranks 6 and 7", s.actions)
	}
}

func TestForeignNoiseMovesTheHostsRanksTogether(t *testing.T) {
	s := newSimulation(2, 4, 2, true)
	s.disturbHost("host-1", onset, disturbance{cpu: 0.2})
	s.run(time.Minute)
	if len(s.actions) != 1 {
		t.Fatalf("actions are %v, expected 1", s.actions)
	}
	action := s.actions[0]
	if action.Kind != Migrate || !slices.Equal(action.Ranks, []int{2, 3}) || !slices.Equal(action.AvoidHosts, []string{"host-1"}) || action.time > onset+2500*time.Millisecond {
		t.Errorf("action is %v, expected a migration of ranks 2 and 3 away from host-1 within 2.5 s", action)
	}
	checkResults(t, s, "migrate effective")
	numbers := s.events[len(s.events)-1].Numbers
	if numbers["predicted_cost_seconds"] != action.PredictedCost.Seconds() || numbers["actual_cost_seconds"] != s.moveCost.Seconds() ||
		numbers["stall_seconds"] <= 0 {
		t.Errorf("numbers are %v, expected both costs and the stall", numbers)
	}
}

func TestIneffectiveThrottleEscalatesToMigration(t *testing.T) {
	s := newSimulation(3, 4, 1, true)
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5, commodityCPUs: 1})
	s.run(time.Minute)
	checkResults(t, s, "throttle ineffective", "migrate effective")
}

func TestConfinedCommodityZoneIsNotThrottledForCPUNoise(t *testing.T) {
	s := newSimulation(3, 4, 1, true)
	s.signals["host-1"].CommodityConfined = true
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5, commodityCPUs: 1})
	s.run(time.Minute)
	checkResults(t, s, "migrate effective")
}

func TestCoincidenceWithBatchJobMovesNothing(t *testing.T) {
	s := newSimulation(4, 4, 1, true)
	s.getWork = func(rank, _ int) float64 {
		if rank == 1 && s.now >= onset {
			return 0.07
		}
		return 0.05
	}
	s.disturbHost("host-1", onset, disturbance{commodityCPUs: 2})
	s.run(5 * time.Minute)
	checkResults(t, s, "throttle ineffective")
}

func TestHourOfImbalanceAndRandomBatchJobsMovesNothing(t *testing.T) {
	s := newSimulation(5, 4, 2, true)
	s.moveImbalance(90)
	busyHosts := map[string]bool{}
	s.getDisturbance = func(_ time.Duration, _ int, host string) disturbance {
		if s.random.IntN(1200) == 0 {
			busyHosts[host] = !busyHosts[host]
		}
		if busyHosts[host] {
			return disturbance{commodityCPUs: 2}
		}
		return disturbance{}
	}
	s.run(time.Hour)
	t.Logf("%d detections, %d throttles", len(s.listDetections()), len(s.listActions(Throttle)))
	if moves := s.listActions(Migrate); len(moves) > 0 {
		t.Errorf("migrations are %v, expected none", moves)
	}
}

func TestCostlyMigrationWaitsUntilTheNoiseHasCostAsMuch(t *testing.T) {
	s := newSimulation(6, 4, 1, true)
	// Each host stored 4 GB in 4 s.
	s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{8e9}, 4), 16e9, 4*time.Second)
	s.disturbHost("host-1", onset, disturbance{cpu: 0.2})
	s.run(onset)
	lossShare := 1 - quietStepTime.Seconds()/s.measureStepTime(10*time.Second).Seconds()
	s.run(time.Minute)
	if len(s.actions) != 1 {
		t.Fatalf("actions are %v, expected 1", s.actions)
	}
	checkResults(t, s, "migrate skipped", "migrate effective")
	action := s.actions[0]
	if stall := scaleDuration(action.time-onset, lossShare); action.PredictedCost < 4*time.Second || (stall-action.PredictedCost).Abs() > action.PredictedCost/5 {
		t.Errorf("moved after a stall of %s at a predicted cost of %s, expected equal values above 4 s", stall, action.PredictedCost)
	}
}

func TestEarlyMovesThatNeverPayCostLittle(t *testing.T) {
	const duration = 20 * time.Minute
	s := newSimulation(12, 4, 1, true)
	s.moveCost = time.Second
	s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{8e8}, 4), 32e8, 800*time.Millisecond)
	// No move pays: each burst ends soon after the earliest move.
	s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
		if rank == 1 && now%(10*time.Second) >= 8*time.Second {
			return disturbance{cpu: 0.2}
		}
		return disturbance{}
	}
	s.run(duration)
	if len(s.actions) == 0 || s.actions[0].time > 10*time.Second {
		t.Fatalf("actions are %v, expected one in the first burst", s.actions)
	}
	if cost := time.Duration(len(s.actions)) * s.moveCost; cost > duration/100 {
		t.Errorf("migrations cost %s in %s, expected at most 1%%", cost, duration)
	}
}

func TestDestinationMustBeQuieterThanTheSource(t *testing.T) {
	s := newSimulation(13, 4, 1, true)
	s.disturbHost("host-1", onset, disturbance{cpu: 1})
	s.run(2 * onset)
	if len(s.actions) != 1 || s.actions[0].MaxNoise < 0.25 || s.actions[0].MaxNoise >= 0.5 {
		t.Errorf("actions are %v, expected one whose MaxNoise is somewhat below the source's 0.5", s.actions)
	}
}

func TestNoRankMovesToANoisyHost(t *testing.T) {
	s := newSimulation(14, 4, 1, true)
	s.spareNoise = 1
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5})
	s.run(2 * time.Minute)
	checkResults(t, s, "migrate skipped")
}

func TestHostThatWasJustLeftIsAvoided(t *testing.T) {
	s := newSimulation(14, 4, 1, true)
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5})
	s.run(2 * onset)
	s.disturbHost("host-2", s.now, disturbance{cpu: 0.5})
	s.run(onset)
	if len(s.actions) != 2 || !slices.Equal(s.actions[1].AvoidHosts, []string{"host-1", "host-2"}) {
		t.Errorf("actions are %v, expected a second migration that avoids both hosts", s.actions)
	}
}

func TestOneSecondBurstsMoveNothing(t *testing.T) {
	s := newSimulation(7, 4, 1, true)
	s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
		if rank == 1 && now%(10*time.Second) >= 9*time.Second {
			return disturbance{cpu: 1}
		}
		return disturbance{}
	}
	s.run(2 * time.Minute)
	if len(s.listDetections()) == 0 || len(s.actions) > 0 {
		t.Errorf("%d detections and actions %v, expected detections and no action", len(s.listDetections()), s.actions)
	}
}

func TestNoiseThatFollowsTheRankBacksOff(t *testing.T) {
	s := newSimulation(8, 4, 1, true)
	s.getDisturbance = func(_ time.Duration, rank int, _ string) disturbance {
		if rank == 1 {
			return disturbance{cpu: 0.5}
		}
		return disturbance{}
	}
	s.run(5 * time.Minute)
	moves := s.listActions(Migrate)
	if len(moves) != 3 {
		t.Fatalf("migrations are %v, expected 3", moves)
	}
	for index := 1; index < len(moves); index++ {
		if gap, expected := moves[index].time-moves[index-1].time, ineffectiveDelay<<(index-1); gap < expected {
			t.Errorf("migration %d came after %s, expected at least %s", index, gap, expected)
		}
	}
}

func TestNoiseOnMostHostsMovesNothing(t *testing.T) {
	s := newSimulation(9, 4, 1, true)
	s.getDisturbance = func(_ time.Duration, rank int, _ string) disturbance {
		return disturbance{cpu: 0.5 * float64(min(rank, 1))}
	}
	s.run(time.Minute)
	checkResults(t, s, "migrate skipped", "migrate skipped", "migrate skipped")
}

func TestNoSpareSlotIsReportedOnceAndRetried(t *testing.T) {
	for _, err := range []error{ErrNoDestination, fmt.Errorf("reserve: %w", status.Error(codes.ResourceExhausted, "full"))} {
		s := newSimulation(10, 4, 1, true)
		s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{1e7}, 4), 4e7, time.Second)
		s.moveErr = err
		s.disturbHost("host-1", 0, disturbance{cpu: 1})
		s.run(time.Minute)
		if count := len(s.actions); count > int(time.Minute/retryDelay) {
			t.Errorf("%d actions in a minute, expected at most one in %s", count, retryDelay)
		}
		s.moveErr = nil
		s.run(10 * time.Second)
		checkResults(t, s, "migrate skipped", "migrate effective")
	}
}

func TestFailingMigrationsEscalateToRestart(t *testing.T) {
	s := newSimulation(11, 4, 1, true)
	s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{1e7}, 4), 4e7, time.Second)
	s.moveErr = errors.New("pre-copy timed out")
	s.disturbHost("host-1", 0, disturbance{cpu: 1})
	s.run(time.Minute)
	restarts := s.listActions(Restart)
	if len(restarts) != 1 || restarts[0].time/2 < restarts[0].PredictedCost-time.Second {
		t.Fatalf("restarts are %v, expected one after the stall reached its cost", restarts)
	}
	if results := s.listResults(); len(results) < 3 || results[0] != "migrate failed" || results[len(results)-1] != "restart effective" {
		t.Errorf("assessments are %v, expected failed migrations and then an effective restart", results)
	}
}

func TestMeasuredCostAbortsAMoveUntilItPays(t *testing.T) {
	s := newSimulation(21, 4, 1, true)
	s.isMoveSlow = true
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5})
	s.run(2 * onset)
	measured := MoveMeasurement{PredictedBlackout: 9 * time.Second, IsFinal: true}
	err := s.mitigator.ReviewMove(traceStart.Add(s.now), s.actions[0].Action, measured)
	if !errors.Is(err, ErrTooCostly) {
		t.Fatalf("error is %v, expected %v", err, ErrTooCostly)
	}
	s.mitigator.ReportOutcome(traceStart.Add(s.now), s.actions[0].Action, Outcome{Err: err})
	if s.run(15 * time.Second); len(s.actions) != 1 {
		t.Fatalf("actions are %v, expected no second one before the noise has cost 9 s", s.actions)
	}
	if s.run(15 * time.Second); len(s.actions) != 2 || s.actions[1].PredictedCost != measured.PredictedBlackout {
		t.Fatalf("actions are %v, expected a second one at the measured cost", s.actions)
	}
	if err := s.mitigator.ReviewMove(traceStart.Add(s.now), s.actions[1].Action, measured); err != nil {
		t.Errorf("error is %v, expected none", err)
	}
}

func TestOneStalledMigrationDoesNotPreventTheNext(t *testing.T) {
	s := newSimulation(16, 4, 1, true)
	s.moveCost = 30 * time.Second
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5})
	s.run(2 * onset)
	s.disturbHost("host-2", s.now, disturbance{cpu: 0.5})
	s.run(onset)
	if moves := s.listActions(Migrate); len(moves) != 2 {
		t.Errorf("migrations are %v, expected 2", moves)
	}
}

func TestNoiseNearTheThresholdIsOneEpisode(t *testing.T) {
	s := newSimulation(17, 4, 1, false)
	s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
		if rank != 1 {
			return disturbance{}
		}
		return disturbance{cpu: 0.075 + 0.06*float64(now/onset%2)}
	}
	s.run(2 * time.Minute)
	if detections := s.listDetections(); len(detections) != 1 {
		t.Errorf("detections are %v, expected 1", detections)
	}
}

func TestNoiseThatBeginsEverywhereIsNamedButMovesNothing(t *testing.T) {
	for name, isDedicated := range map[string]bool{"dedicated": true, "shared": false} {
		s := newSimulation(18, 4, 1, true)
		s.setDedicated(isDedicated)
		s.getDisturbance = func(now time.Duration, _ int, _ string) disturbance {
			return disturbance{cpu: float64(min(now/onset, 1))}
		}
		s.run(time.Minute)
		if len(s.listDetections()) != 4 || len(s.actions) > 0 {
			t.Errorf("%s CPUs: detections are %v and actions %v, expected 4 and none", name, s.listDetections(), s.actions)
		}
	}
}

func TestCrowdedSharedCPUsCauseFewEvents(t *testing.T) {
	s := newSimulation(19, 8, 4, false)
	s.setDedicated(false)
	levels := make([]float64, len(s.ranks))
	s.getDisturbance = func(_ time.Duration, rank int, _ string) disturbance {
		if s.random.IntN(20) == 0 {
			levels[rank] = 4 * s.random.ExpFloat64()
		}
		return disturbance{cpu: 1 + levels[rank]}
	}
	s.run(10 * time.Minute)
	if count, limit := len(s.events), 2*(sharedNamingBurst+10); count > limit {
		t.Errorf("%d events in 10 minutes, expected at most %d", count, limit)
	}
}

// A move in every burst would lose a sixth of the job's time.
func TestBurstsThatEndRightAfterEachMoveCostLittle(t *testing.T) {
	const duration = 20 * time.Minute
	s := newSimulation(20, 4, 1, true)
	s.moveCost = time.Second
	s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{8e8}, 4), 16e8, 800*time.Millisecond)
	s.getDisturbance = func(now time.Duration, rank int, _ string) disturbance {
		if rank == 1 && now%(6*time.Second) >= 3400*time.Millisecond {
			return disturbance{cpu: 1}
		}
		return disturbance{}
	}
	s.run(duration)
	if cost := time.Duration(len(s.actions)) * s.moveCost; cost == 0 || cost > duration/100 {
		t.Errorf("migrations cost %s in %s, expected above 0 and at most 1%%", cost, duration)
	}
}

func TestMigrationLosesItsReasonWhenTheNoiseEnds(t *testing.T) {
	s := newSimulation(21, 4, 1, true)
	s.isMoveSlow = true
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5})
	reviewMove := func() error {
		return s.mitigator.ReviewMove(traceStart.Add(s.now), s.actions[0].Action, MoveMeasurement{})
	}
	if s.run(2 * onset); len(s.actions) != 1 || reviewMove() != nil {
		t.Fatalf("actions are %v, expected one migration that is still needed", s.actions)
	}
	s.disturbHost("host-1", onset, disturbance{})
	if s.run(2 * time.Second); !errors.Is(reviewMove(), ErrNoiseEnded) {
		t.Fatal("the move is not aborted 2 s after the noise, expected ErrNoiseEnded")
	}
	s.mitigator.ReportOutcome(traceStart.Add(s.now), s.actions[0].Action, Outcome{Err: ErrNoiseEnded})
	s.run(time.Second)
	checkResults(t, s, "migrate skipped")
}

func TestLaterEpisodeDoesNotJustifyAnEarlierMigration(t *testing.T) {
	s := newSimulation(21, 4, 1, true)
	s.isMoveSlow = true
	s.disturbHost("host-1", onset, disturbance{cpu: 1})
	s.run(2 * onset)
	s.disturbHost("host-1", s.now+4*time.Second, disturbance{cpu: 0.2})
	s.run(6 * time.Second)
	err := s.mitigator.ReviewMove(traceStart.Add(s.now), s.actions[0].Action, MoveMeasurement{PredictedBlackout: 5 * time.Second, IsFinal: true})
	if !errors.Is(err, ErrNoiseEnded) {
		t.Errorf("error is %v, expected %v", err, ErrNoiseEnded)
	}
}

func TestSlowPrecopyIsReplacedByARestartOnlyIfThatPays(t *testing.T) {
	for slowdown, expectedCount := range map[float64]int{0.2: 0, 9: 1} {
		s := newSimulation(22, 4, 1, true)
		s.isMoveSlow = true
		s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{1e7}, 4), 4e6, time.Second)
		s.disturbHost("host-1", onset, disturbance{cpu: slowdown})
		s.run(onset + 18*time.Second)
		if restarts := s.listActions(Restart); len(restarts) != expectedCount || len(s.listActions(Migrate)) != 1 {
			t.Errorf("slowdown %v: actions are %v, expected 1 migration and %d restarts", slowdown, s.actions, expectedCount)
		}
	}
}

// Among many hosts that each lose a varying share to system work, one is always the slowest.
func TestJitterOnEveryHostOfALargeJobDoesNoHarm(t *testing.T) {
	const duration = 5 * time.Minute
	countSteps := func(isEnabled bool) float64 {
		s := newSimulation(23, 80, 1, isEnabled)
		s.moveCost = 400 * time.Millisecond
		// The levels do not depend on the host, so no move can help.
		levels := make([]float64, len(s.ranks))
		random := rand.New(rand.NewPCG(1, 0))
		s.getDisturbance = func(_ time.Duration, rank int, _ string) disturbance {
			if levels[rank] == 0 || random.IntN(100) == 0 {
				levels[rank] = 0.25 * math.Exp(0.5*random.NormFloat64())
			}
			return disturbance{cpu: levels[rank] * math.Exp(0.3*random.NormFloat64())}
		}
		s.run(duration)
		t.Logf("%d detections, %d moves", len(s.listDetections()), len(s.actions))
		return float64(s.ranks[0].step) * (1 - float64(len(s.actions))*s.moveCost.Seconds()/duration.Seconds())
	}
	if ratio := countSteps(true) / countSteps(false); ratio < 0.99 {
		t.Errorf("mitigation gives %.4f times the steps, expected at least 0.99", ratio)
	}
}
