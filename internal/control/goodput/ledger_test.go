package goodput

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const quietCallsPerSample = 100

// behavior is what each of two ranks does in a sample interval.
type behavior struct {
	speed, mpiShare float64
	// directoryShare is rank 0's.
	directoryShare float64
}

var quiet = behavior{speed: 1, mpiShare: 0.1}

type job struct {
	*Ledger
	samples []*stragglerpb.RankSample
}

func newJob() *job {
	return &job{NewLedger(2, nil), []*stragglerpb.RankSample{{Rank: 0, Epoch: 1}, {Rank: 1, Epoch: 2}}}
}

func (j *job) run(duration time.Duration, interval Interval, b behavior) {
	const span = float64(surveyInterval)
	interval.Duration = surveyInterval
	for range duration / surveyInterval {
		j.Add(interval)
		j.samples[0].DirectoryWaitNanoseconds += int64(b.directoryShare * span)
		for _, sample := range j.samples {
			sample.ElapsedNanoseconds += int64(span)
			sample.CpuNanoseconds += int64(span * (1 - b.directoryShare))
			sample.MpiNanoseconds += int64(span * b.mpiShare)
			sample.CallCount += int64(b.speed * quietCallsPerSample)
			j.Observe(proto.CloneOf(sample))
		}
	}
}

func checkAccount(t *testing.T, j *job, expected *gangpb.TimeAccount) {
	t.Helper()
	const toleranceSeconds = 0.5
	actual := j.ComputeAccount()
	isClose := math.Abs(actual.ProductiveSeconds-expected.ProductiveSeconds) <= toleranceSeconds
	for index, loss := range actual.ListLosses() {
		isClose = isClose && math.Abs(loss.Seconds-expected.ListLosses()[index].Seconds) <= toleranceSeconds
	}
	if !isClose {
		t.Errorf("account is %v, expected %v", actual, expected)
	}
}

func TestSlowdownsAreChargedToTheirCause(t *testing.T) {
	j := newJob()
	// The first save comes before any quiet time.
	j.run(time.Second, Interval{Activity: Checkpoint, IsPaused: true}, behavior{mpiShare: 1})
	j.run(10*time.Second, Interval{Activity: Checkpoint}, behavior{speed: 0.4, mpiShare: 0.7})
	j.run(30*time.Second, Interval{}, quiet)
	j.run(10*time.Second, Interval{Activity: Migration}, behavior{speed: 0.8, mpiShare: 0.3})
	// The detector's estimate is too high, and then missing.
	j.run(20*time.Second, Interval{Activity: Noise, StallShare: 0.5}, behavior{speed: 0.75, mpiShare: 0.3})
	j.run(10*time.Second, Interval{Activity: Noise}, behavior{speed: 0.9, mpiShare: 0.2})
	j.AddHold(3 * time.Second)
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 66, CheckpointSeconds: 7, MigrationSeconds: 2, StragglerSeconds: 6, HoldSeconds: 3})
}

func TestPhasesOfTheProgramAreNoLoss(t *testing.T) {
	j := newJob()
	j.run(5*time.Second, Interval{}, behavior{})
	j.run(20*time.Second, Interval{Activity: Checkpoint}, behavior{})
	for _, speed := range []float64{1, 0.1} {
		j.run(100*time.Second, Interval{}, behavior{speed: speed})
		j.run(10*time.Second, Interval{Activity: Checkpoint}, behavior{speed: speed})
		j.run(19*time.Second, Interval{}, behavior{speed: speed})
	}
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 283})
}

func TestNoiseWithoutQuietTimeCountsAsEstimated(t *testing.T) {
	j := newJob()
	j.run(time.Hour, Interval{Activity: Noise, StallShare: 0.25}, quiet)
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 2700, StragglerSeconds: 900})
}

func TestDirectoryWaitCountsOnlyIfTheJobWaits(t *testing.T) {
	j := newJob()
	j.run(20*time.Second, Interval{}, behavior{speed: 0.5, mpiShare: 0.4, directoryShare: 0.4})
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 12, DirectorySeconds: 8})

	// Only the writer's own half of the job waits.
	j = newJob()
	j.run(20*time.Second, Interval{}, behavior{speed: 1, directoryShare: 0.4})
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 16, DirectorySeconds: 4})
}

func TestRunTimeNeverDecreases(t *testing.T) {
	j := newJob()
	j.run(10*time.Second, Interval{Activity: Checkpoint}, behavior{speed: 0.1, mpiShare: 0.9})
	before := j.GetRunTime()
	if j.run(3*time.Second, Interval{}, quiet); j.GetRunTime() <= before || j.ComputeAccount().CheckpointSeconds < 8 {
		t.Errorf("run time went from %s to %s with account %v, expected a rise although the save's loss was found", before, j.GetRunTime(), j.ComputeAccount())
	}
}
