package goodput

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestEachStepHasItsOwnQuietRate(t *testing.T) {
	j := newJob()
	j.run(30*time.Second, Interval{}, quiet)
	for _, sample := range j.samples {
		sample.Epoch, sample.GuestPid = 3, 500
	}
	slower := behavior{speed: 0.1, mpiShare: 0.1}
	j.run(30*time.Second, Interval{}, slower)
	j.run(10*time.Second, Interval{Activity: Checkpoint}, slower)
	checkAccount(t, j, &gangpb.TimeAccount{ProductiveSeconds: 70})
}
