package goodput

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// Each seed mixes quiet time, saves, named noise, and harmful and harmless load that the detector does not name.
func TestReportedGoodputEqualsTheTrueOne(t *testing.T) {
	const tolerance = 0.02
	for seed := range uint64(50) {
		random, j := rand.New(rand.NewPCG(seed, 0)), newJob()
		var seconds, productiveSeconds float64
		constantLoad := 3 * random.Float64()
		for index := range 5 + random.IntN(40) {
			interval, speed := Interval{Load: constantLoad}, 1.0
			// Each run has some quiet time, which may come last.
			switch kind := random.IntN(5); {
			case kind == 0 || index == 4:
			case kind == 1:
				interval.Activity, speed = Checkpoint, 0.6+0.4*random.Float64()
			case kind == 2:
				interval.Activity, speed = Noise, 0.3+0.6*random.Float64()
				interval.StallShare = 0.5 * (1 - speed)
			case kind == 3:
				interval.Load, speed = constantLoad+1.5+4*random.Float64(), 0.7+0.3*random.Float64()
			default:
				interval.Load += 1.5 + 4*random.Float64()
			}
			for range 10 + random.IntN(14) {
				j.run(time.Second, interval, behavior{speed: speed * (1 + 0.01*random.NormFloat64()), mpiShare: 0.2})
				seconds, productiveSeconds = seconds+1, productiveSeconds+speed
			}
		}
		if actual, _ := j.ComputeAccount().GetGoodput(); math.Abs(actual-productiveSeconds/seconds) > tolerance {
			t.Errorf("seed %d: goodput is %.3f with account %v, expected %.3f", seed, actual, j.ComputeAccount(), productiveSeconds/seconds)
		}
	}
}

func TestLoadThatOutlastsAPeriodIsLost(t *testing.T) {
	j := newJob()
	j.run(2*time.Minute+time.Second, Interval{}, quiet)
	j.run(5*time.Minute, Interval{Load: 2}, behavior{speed: 0.8, mpiShare: 0.1})
	j.run(19*time.Second, Interval{}, quiet)
	if actual := j.ComputeAccount().StragglerSeconds; math.Abs(actual-60) > 2 {
		t.Errorf("stragglers have cost %.1f s, expected 60 s", actual)
	}
}
