package goodput

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestSetupPhaseDoesNotMakeHarmlessLoadALoss(t *testing.T) {
	for _, setupSpeed := range []float64{40, 3, 1.5, 1.2, 0.7, 0.1} {
		j := newJob()
		j.run(5*time.Second, Interval{}, behavior{speed: setupSpeed, mpiShare: 0.1})
		j.run(10*time.Second, Interval{}, quiet)
		j.run(3*time.Second, Interval{Activity: Noise, Load: 1}, quiet)
		j.run(25*time.Second, Interval{Load: 1}, quiet)
		j.run(5*time.Second, Interval{Activity: Checkpoint}, quiet)
		checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 48})
	}
}

func TestPhaseThatBeginsUnderHarmlessLoadIsNoLoss(t *testing.T) {
	for _, speed := range []float64{0.02, 0.6, 0.85} {
		j, random := newJob(), rand.New(rand.NewPCG(1, 0))
		j.run(20*time.Second, Interval{}, quiet)
		for second := range 60 {
			current := quiet
			if second >= 15 {
				current.speed = speed
			}
			j.run(time.Second, Interval{Load: 2 + 0.2*random.Float64()}, current)
		}
		checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 80})
	}
}

func TestOutageOfTheCoordinatorLosesOnlyWhatTheRanksDidNotCompute(t *testing.T) {
	j := newJob()
	j.run(10*time.Second, Interval{}, quiet)
	// The ranks ran for 2 of the 8 s.
	j.Add(Interval{Activity: Outage, Duration: 8 * time.Second})
	for _, sample := range j.samples {
		sample.ElapsedNanoseconds, sample.CallCount = sample.ElapsedNanoseconds+int64(8*time.Second), sample.CallCount+20*quietCallsPerSample
	}
	j.run(10*time.Second, Interval{}, quiet)
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 22, OutageSeconds: 6})
}

// Each seed is a program with phases, which have their own rates of calls and waits. Each phase meets saves, named and
// unnamed noise, harmless load and outages. The noise lengthens the waits or the computation.
func TestGoodputOfAProgramWithPhasesEqualsTheTrueOne(t *testing.T) {
	const tolerance = 0.02
	for seed := range uint64(100) {
		random, j := rand.New(rand.NewPCG(seed, 2)), newJob()
		var seconds, productiveSeconds float64
		run := func(interval Interval, phase behavior, speed float64) {
			current := phase
			if random.IntN(2) == 0 {
				current.mpiShare = 1 - speed*(1-phase.mpiShare)
			}
			for range 3 + random.IntN(14) {
				current.speed = phase.speed * speed * (1 + 0.02*random.NormFloat64())
				j.run(time.Second, interval, current)
				seconds, productiveSeconds = seconds+1, productiveSeconds+speed
			}
		}
		for range 2 + random.IntN(8) {
			phase := behavior{speed: math.Exp(5 * random.Float64()), mpiShare: 0.95 * random.Float64()}
			for range 1 + random.IntN(4) {
				run(Interval{}, phase, 1)
				run(Interval{}, phase, 1)
				switch speed := 0.7 + 0.3*random.Float64(); random.IntN(5) {
				case 0:
					run(Interval{Activity: Checkpoint}, phase, speed)
				case 1:
					run(Interval{Activity: Noise, StallShare: 1 - speed*speed}, phase, speed*speed)
				case 2:
					run(Interval{Load: 2 + 4*random.Float64()}, phase, speed)
				case 3:
					run(Interval{Load: 2 + 4*random.Float64()}, phase, 1)
				default:
					j.run(2*time.Second, Interval{}, behavior{mpiShare: 1})
					j.ReclassifyAsOutage(2 * time.Second)
					j.AddOutage(3 * time.Second)
					seconds += 5
				}
			}
			run(Interval{}, phase, 1)
		}
		if actual, _ := j.ComputeAccount().GetGoodput(); math.Abs(actual-productiveSeconds/seconds) > tolerance {
			t.Errorf("seed %d: goodput is %.3f with account %v, expected %.3f", seed, actual, j.ComputeAccount(), productiveSeconds/seconds)
		}
	}
}

func BenchmarkAccountOfALongPeriod(b *testing.B) {
	j := newJob()
	j.run(10*time.Second, Interval{}, quiet)
	for j.run(1100*time.Second, Interval{Activity: Noise}, quiet); b.Loop(); {
		j.ComputeAccount()
	}
}
