package straggler

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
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

func TestCommodityNoiseIsThrottledAndThenLeft(t *testing.T) {
	s := newSimulation(1, 4, 2, true)
	s.disturbHost("host-1", onset, disturbance{memory: 0.2, commodityCPUs: 2, isFromCommodity: true})
	s.run(onset + 3*time.Second)
	if len(s.actions) != 1 || s.actions[0].Kind != Throttle || s.actions[0].Host != "host-1" || s.actions[0].time > onset+time.Second {
		t.Fatalf("actions are %v, expected one throttle of host-1 within 1 s", s.actions)
	}
	checkResults(t, s, "throttle effective")

	// The noise returns with the commodity zone's capacity, so the ranks leave the host to it.
	s.run(time.Minute)
	if moves := s.listActions(Migrate); len(moves) != 1 || !slices.Equal(moves[0].Ranks, []int{2, 3}) {
		t.Errorf("migrations are %v, expected one of ranks 2 and 3", moves)
	}
	if throttles := s.listActions(Throttle); len(throttles) != minCuredThrottles+1 {
		t.Errorf("throttles are %v, expected %d", throttles, minCuredThrottles+1)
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

func TestUselessThrottleEscalatesToMigration(t *testing.T) {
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

func TestCostlyMigrationWaitsUntilStallAndCreditEqualIt(t *testing.T) {
	s := newSimulation(6, 4, 1, true)
	// Each host stored 2 GB in 2 s.
	s.mitigator.NoteCheckpoint(slices.Repeat([]uint64{8e9}, 4), 8e9, 2*time.Second, 0)
	s.disturbHost("host-1", onset, disturbance{cpu: 0.2})
	s.run(time.Minute)
	if len(s.actions) != 1 {
		t.Fatalf("actions are %v, expected 1", s.actions)
	}
	checkResults(t, s, "migrate skipped", "migrate effective")
	action := s.actions[0]
	stall := (action.time-onset)/6 + initialCredit
	if action.PredictedCost < 2*time.Second || (stall-action.PredictedCost).Abs() > action.PredictedCost/5 {
		t.Errorf("moved after a stall and credit of %s at a predicted cost of %s, expected equal values above 2 s", stall, action.PredictedCost)
	}
}

func TestCreditMovesEarlyButBoundsTheLoss(t *testing.T) {
	const duration = 20 * time.Minute
	s := newSimulation(12, 4, 1, true)
	s.moveCost = time.Second
	s.mitigator.NoteCheckpoint(slices.Repeat([]uint64{8e8}, 4), 32e8, 800*time.Millisecond, 0)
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

func TestSpareHostThatOnlySeemsNoisyGetsATrial(t *testing.T) {
	s := newSimulation(14, 4, 1, true)
	s.spareNoise = 1
	s.disturbHost("host-1", onset, disturbance{cpu: 0.5})
	s.run(3 * onset)
	checkResults(t, s, "migrate skipped", "migrate effective")
}

func TestUselessTrialIsNotRepeatedSoon(t *testing.T) {
	s := newSimulation(15, 4, 1, true)
	s.spareNoise = 1
	s.getDisturbance = func(_ time.Duration, rank int, _ string) disturbance {
		if rank == 1 {
			return disturbance{cpu: 0.5}
		}
		return disturbance{}
	}
	s.run(uselessTrialDelay)
	checkResults(t, s, "migrate skipped", "migrate ineffective", "migrate skipped")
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
	if len(moves) != 4 {
		t.Fatalf("migrations are %v, expected 4", moves)
	}
	for index := 1; index < len(moves); index++ {
		if gap, expected := moves[index].time-moves[index-1].time, uselessMoveDelay<<(index-1); gap < expected {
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
		s.mitigator.NoteCheckpoint(slices.Repeat([]uint64{1e7}, 4), 4e7, time.Second, 0)
		s.moveErr = err
		s.disturbHost("host-1", 0, disturbance{cpu: 1})
		s.run(time.Minute)
		if count := len(s.actions); count > int(time.Minute/noDestinationDelay) {
			t.Errorf("%d actions in a minute, expected at most one in %s", count, noDestinationDelay)
		}
		s.moveErr = nil
		s.run(10 * time.Second)
		checkResults(t, s, "migrate skipped", "migrate effective")
	}
}

func TestFailingMigrationsEscalateToRestart(t *testing.T) {
	s := newSimulation(11, 4, 1, true)
	s.mitigator.NoteCheckpoint(slices.Repeat([]uint64{1e7}, 4), 4e7, time.Second, 0)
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

func TestMeasuredCostCorrectsThePrediction(t *testing.T) {
	costs := newCostModel(1 << 30)
	for range 8 {
		costs.noteMigration(costs.predictMigration(1, 0), 2*time.Second)
	}
	if predicted := costs.predictMigration(1, 0); (predicted - 2*time.Second).Abs() > 20*time.Millisecond {
		t.Errorf("predicted cost is %s, expected 2 s", predicted)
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

// The ski-rental rule alone would move in every burst, and lose a sixth of the job's time.
func TestBurstsThatEndRightAfterEachMoveCostLittle(t *testing.T) {
	const duration = 20 * time.Minute
	s := newSimulation(20, 4, 1, true)
	s.moveCost = time.Second
	s.mitigator.NoteCheckpoint(slices.Repeat([]uint64{8e8}, 4), 16e8, 800*time.Millisecond, 0)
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
	if s.run(2 * onset); len(s.actions) != 1 || s.mitigator.HasNoiseEnded() {
		t.Fatalf("actions are %v, expected one migration that is still needed", s.actions)
	}
	s.disturbHost("host-1", onset, disturbance{})
	if s.run(2 * time.Second); !s.mitigator.HasNoiseEnded() {
		t.Fatal("HasNoiseEnded is false 2 s after the noise, expected true")
	}
	s.mitigator.ReportOutcome(traceStart.Add(s.now), s.actions[0].Action, Outcome{Err: ErrNoiseEnded})
	s.run(time.Second)
	checkResults(t, s, "migrate skipped")
}

func TestSlowPrecopyIsReplacedByARestartOnlyIfThatPays(t *testing.T) {
	for slowdown, expectedCount := range map[float64]int{0.2: 0, 9: 1} {
		s := newSimulation(22, 4, 1, true)
		s.isMoveSlow = true
		s.mitigator.NoteCheckpoint(slices.Repeat([]uint64{1e7}, 4), 4e6, time.Second, 0)
		s.disturbHost("host-1", onset, disturbance{cpu: slowdown})
		// The migration waits for a long cut, which must not count against it.
		if s.run(onset + time.Minute); len(s.actions) != 1 {
			t.Fatalf("slowdown %v: actions before the pre-copy are %v, expected 1 migration", slowdown, s.actions)
		}
		s.mitigator.NoteCopyStart(traceStart.Add(s.now))
		s.run(15 * time.Second)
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
