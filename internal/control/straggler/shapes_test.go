package straggler

import (
	"slices"
	"testing"
	"time"
)

const shapeSeedCount = 20

// movingStage gives 50% more work to one of four ranks after another, each for 60 steps.
var movingStage = stage{getWork: func(index, step int) float64 {
	if step/60%4 == index {
		return 0.06
	}
	return 0.04
}}

var (
	serialStages = []stage{buildParallelStage(0.04), buildUnevenStage(1, 0.01, 0)}
	// A solver makes most of the calls of a step in a short part of it.
	solverStages = []stage{buildParallelStage(0.055), {getWork: func(int, int) float64 { return 0.005 }, latencySeconds: 0.005, callCount: 200}, buildUnevenStage(1, 0.01, 0)}
)

// noisyShape is a shape with noise on rank 1.
type noisyShape struct {
	shape
	noiseShare float64
	// stepTime is that of the first group.
	stepTime time.Duration
}

// In these shapes the noise makes the first group's steps about 20% longer.
var slowedShapes = map[string]noisyShape{
	"one stage":         {shape{[][]stage{{buildParallelStage(0.05)}}, 4, false}, 0.167, 50 * time.Millisecond},
	"serial phase":      {shape{[][]stage{serialStages}, 4, false}, 0.2, 50 * time.Millisecond},
	"long serial phase": {shape{[][]stage{{buildParallelStage(0.2), buildUnevenStage(1, 0.3, 0)}}, 4, false}, 0.34, 500 * time.Millisecond},
	"solver":            {shape{[][]stage{solverStages}, 4, false}, 0.2, 75 * time.Millisecond},
	"components in turn": {
		shape{[][]stage{{buildUnevenStage(2, 0.03, 0), buildUnevenStage(2, 0, 0.02)}}, 4, false}, 0.25, 50 * time.Millisecond,
	},
	"two groups":                    {shape{[][]stage{{buildParallelStage(0.05)}, {buildParallelStage(0.02)}}, 2, false}, 0.167, 50 * time.Millisecond},
	"eight groups with serial work": {shape{slices.Repeat([][]stage{serialStages}, 8), 4, false}, 0.2, 50 * time.Millisecond},
	"beside moving imbalance":       {shape{[][]stage{serialStages, {movingStage}}, 4, false}, 0.2, 50 * time.Millisecond},
	"polling":                       {shape{[][]stage{{buildParallelStage(0.05)}}, 4, true}, 0.167, 50 * time.Millisecond},
	"polling with a serial phase":   {shape{[][]stage{serialStages}, 4, true}, 0.2, 50 * time.Millisecond},
	"waits for the network": {
		shape{[][]stage{{{getWork: func(int, int) float64 { return 0.03 }, latencySeconds: 0.57}}}, 4, false}, 0.8, 600 * time.Millisecond,
	},
}

// In these shapes the noise costs the job less than 2%.
var unaffectedShapes = map[string]noisyShape{
	"slack":                   {shape{[][]stage{{buildUnevenStage(1, 0.05, 0.03)}}, 4, false}, 0.25, 0},
	"slack in a serial phase": {shape{[][]stage{{buildUnevenStage(1, 0.04, 0.025), buildUnevenStage(1, 0.01, 0)}}, 4, false}, 0.25, 0},
	"slack in one group":      {shape{[][]stage{{buildUnevenStage(1, 0.05, 0.03)}, serialStages}, 4, false}, 0.25, 0},
	"slack while polling":     {shape{[][]stage{{buildUnevenStage(1, 0.05, 0.02)}}, 4, true}, 0.5, 0},
	"waits for the network":   {slowedShapes["waits for the network"].shape, 0.2, 0},
}

func forEachSeed(t *testing.T, shapes map[string]noisyShape, test func(t *testing.T, j *shapedJob, s noisyShape)) {
	for name, s := range shapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(shapeSeedCount) {
				if test(t, newShapedJob(seed, s.shape), s); t.Failed() {
					t.Fatalf("the seed is %d", seed)
				}
			}
		})
	}
}

// startNoise returns the time at which the noise begins, which differs with the seed.
func (j *shapedJob) startNoise(s noisyShape) time.Duration {
	j.run(20*time.Second + time.Duration(j.random.IntN(50))*sampleInterval)
	j.noiseShares[1] = s.noiseShare
	return j.now
}

func checkSingleRemedy(t *testing.T, j *shapedJob, kind ActionKind, deadline time.Duration) {
	t.Helper()
	if len(j.actions) != 1 || j.actions[0].Kind != kind || !slices.Equal(j.actions[0].Ranks, []int{1}) || j.actions[0].time > deadline {
		t.Errorf("actions are %v and detections %v, expected one %s of rank 1 by %v", j.actions, j.detections, kind, deadline)
	}
}

func TestSlowedRankOfAnyShapeIsRepinned(t *testing.T) {
	forEachSeed(t, slowedShapes, func(t *testing.T, j *shapedJob, s noisyShape) {
		j.hasSpareCores = true
		start := j.startNoise(s)
		j.run(20 * time.Second)
		checkSingleRemedy(t, j, Repin, start+max(time.Second, 13*s.stepTime))
	})
}

func TestSlowedRankOfAnyShapeIsNamedAndMoved(t *testing.T) {
	forEachSeed(t, slowedShapes, func(t *testing.T, j *shapedJob, s noisyShape) {
		start := j.startNoise(s)
		j.run(20 * time.Second)
		if deadline := start + max(time.Second, 13*s.stepTime); len(j.detections) != 1 || j.detections[0].rank != 1 || j.detections[0].time > deadline {
			t.Errorf("detections are %v, expected one of rank 1 by %v", j.detections, deadline)
		}
		checkSingleRemedy(t, j, Migrate, start+max(4*time.Second, 25*s.stepTime))
	})
}

// The rank has no quiet history then.
func TestRankThatIsSlowedFromItsStartIsRepinned(t *testing.T) {
	forEachSeed(t, slowedShapes, func(t *testing.T, j *shapedJob, s noisyShape) {
		j.hasSpareCores, j.noiseShares[1] = true, s.noiseShare
		j.run(20 * time.Second)
		checkSingleRemedy(t, j, Repin, max(2*time.Second, 13*s.stepTime))
	})
}

func TestNoiseThatCostsTheJobNothingGetsNoRemedy(t *testing.T) {
	forEachSeed(t, unaffectedShapes, func(t *testing.T, j *shapedJob, s noisyShape) {
		j.hasSpareCores = true
		j.startNoise(s)
		if j.run(time.Minute); len(j.detections)+len(j.actions) > 0 {
			t.Errorf("detections are %v and actions %v, expected none", j.detections, j.actions)
		}
	})
}

// The traffic of a save lengthens the waits for the network, and its system work runs on the ranks' CPUs.
func TestSaveOfAJobThatMostlyWaitsIsNoNoise(t *testing.T) {
	forEachSeed(t, map[string]noisyShape{"long waits": unaffectedShapes["waits for the network"]}, func(t *testing.T, j *shapedJob, s noisyShape) {
		j.hasSpareCores = true
		j.run(30 * time.Second)
		j.mitigator.SetTransferring(true)
		slowed := s.groups[0][0]
		slowed.latencySeconds *= 1 + j.random.Float64()
		j.groups, j.noiseShares[1] = [][]stage{{slowed}}, 0.1+0.15*j.random.Float64()
		if j.run(time.Minute); len(j.detections)+len(j.actions) > 0 {
			t.Errorf("detections are %v and actions %v, expected none", j.detections, j.actions)
		}
	})
}

func TestHourOfAnyShapeWithoutNoiseGetsNoRemedy(t *testing.T) {
	for name, s := range map[string]shape{
		"moving imbalance in two groups": {[][]stage{{movingStage, buildUnevenStage(1, 0.01, 0)}, solverStages}, 4, false},
		"moving imbalance while polling": {[][]stage{{movingStage}}, 4, true},
		"long serial phase":              slowedShapes["long serial phase"].shape,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			j := newShapedJob(1, s)
			j.hasSpareCores = true
			if j.run(time.Hour); len(j.detections)+len(j.actions) > 0 {
				t.Errorf("detections are %v and actions %v, expected none", j.detections, j.actions)
			}
		})
	}
}

func TestRemedyForOneOfManyGroupsIsEffective(t *testing.T) {
	forEachSeed(t, map[string]noisyShape{"eight groups": slowedShapes["eight groups with serial work"]}, func(t *testing.T, j *shapedJob, s noisyShape) {
		j.hasSpareCores = true
		j.startNoise(s)
		if j.run(5 * time.Second); !slices.Equal(j.results, []string{resultEffective}) {
			t.Errorf("the remedies' results are %v, expected one effective", j.results)
		}
	})
}

// BenchmarkReportInterval8192Ranks has a straggler. It includes the model's steps.
func BenchmarkReportInterval8192Ranks(b *testing.B) {
	j := newShapedJob(1, shape{[][]stage{serialStages}, 8192, false})
	j.mitigator.config.Enabled = false
	j.run(3 * time.Second)
	for j.noiseShares[1] = 0.5; b.Loop(); {
		j.run(sampleInterval)
	}
}
