package batch

import (
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

func TestWritesToTheJobDirectoryAreCountedAndThrottled(t *testing.T) {
	f := newFixture(t)
	f.startScript(`trap 'dd if=/dev/urandom of=data bs=1M count=6' USR1; trap "exit 0" USR2; echo ready; while :; do sleep 0.05; done`)
	f.waitForStdout("ready")
	if !f.config.Zones.Throttle("mpi", &stragglerpb.Restraint{Neighbor: jobID, DiskBytesPerSecond: 4 << 20}, time.Hour) {
		t.Fatal("Throttle found no work")
	}
	start := time.Now()
	f.Signal(jobID, syscall.SIGUSR1)
	// The mount may complete a write before its bytes reach the disk.
	for ; ; time.Sleep(10 * time.Millisecond) {
		neighbors := f.config.Zones.GetSignals().Neighbors
		if len(neighbors) == 1 && neighbors[0].Name == jobID && neighbors[0].DiskBytes >= 6<<20 {
			break
		}
		if time.Since(start) > testTimeout {
			t.Fatalf("the neighbors are %v, expected job %s with at least 6 MiB", neighbors, jobID)
		}
	}
	if elapsed := time.Since(start); elapsed < time.Second {
		t.Errorf("6 MiB at 4 MiB/s took %s, expected over 1s", elapsed)
	}
	f.Signal(jobID, syscall.SIGUSR2)
	f.expectResult(gangpb.JobState_JOB_STATE_SUCCEEDED, 0, "")
}
