package goodput

import (
	"math"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestStallIsLostFromItsBeginning(t *testing.T) {
	j, waiting := newJob(), behavior{mpiShare: 1}
	j.run(20*time.Second, Interval{}, quiet)
	j.run(10*time.Second, Interval{Wait: MayBeStalled}, waiting)
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 30})
	j.run(10*time.Second, Interval{}, quiet)
	j.run(30*time.Second, Interval{Wait: MayBeStalled}, waiting)
	j.run(15*time.Second, Interval{Wait: Stalled}, waiting)
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 40, StallSeconds: 45})
	if actual := j.GetRunTime().Round(time.Second); actual != 85*time.Second {
		t.Errorf("the run time is %v, expected 85s, so that signals are still delivered", actual)
	}
}

// runSteps runs a program whose steps have 10 calls and computeTime of computation.
func (j *job) runSteps(duration, computeTime, waitTime time.Duration) {
	stepCount := float64(surveyInterval) / float64(computeTime+waitTime)
	for range duration / surveyInterval {
		for _, sample := range j.samples {
			sample.StepCount += int64(stepCount)
		}
		j.run(surveyInterval, Interval{}, behavior{speed: stepCount * 10 / quietCallsPerSample, mpiShare: float64(waitTime) / float64(computeTime+waitTime)})
	}
}

func TestSlowStartIsLostOnceTheJobRunsFaster(t *testing.T) {
	j := newJob()
	j.runSteps(40*time.Second, 8*time.Millisecond, 42*time.Millisecond)
	j.runSteps(20*time.Second, 8*time.Millisecond, 2*time.Millisecond)
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 28, UnexplainedSeconds: 32})
}

func TestNoiseFromTheStartIsNotTheQuietRate(t *testing.T) {
	j, slowed := newJob(), behavior{speed: 0.4, mpiShare: 0.6}
	j.run(5*time.Second, Interval{}, slowed)
	j.run(100*time.Second, Interval{Activity: Noise, StallShare: 0.6}, slowed)
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 45, StragglerSeconds: 60})
}

func TestLongerWaitsForTheSameComputationAreLost(t *testing.T) {
	const millisecond = time.Millisecond
	j := newJob()
	j.runSteps(30*time.Second, 8*millisecond, 2*millisecond)
	j.runSteps(200*time.Second, 8*millisecond, 42*millisecond)
	j.runSteps(30*time.Second, 8*millisecond, 2*millisecond)
	// Another phase of the program computes less, and waits as long as the slowed one.
	j.runSteps(40*time.Second, 2*millisecond, 48*millisecond)
	if goodput, _ := j.ComputeAccount().GetGoodput(); math.Abs(goodput-140.0/300) > 0.01 || j.ComputeAccount().UnexplainedSeconds < 157 {
		t.Errorf("goodput is %.3f with account %v, expected 160 of 300 s to be unexplained", goodput, j.ComputeAccount())
	}
}
