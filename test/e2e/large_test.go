package e2e

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/machine"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

var largeRankCount = flag.Int("large-ranks", 0, "number of ranks in TestLargeJobRecovers, such as 256; 0 skips it")

func TestLargeJobRecovers(t *testing.T) {
	if *largeRankCount == 0 {
		t.Skip("needs -large-ranks")
	}
	for _, mpi := range listImplementations(t) {
		t.Run(mpi.Name, func(t *testing.T) { testLargeJob(t, mpi) })
	}
}

func testLargeJob(t *testing.T, mpi mpitest.Implementation) {
	const hostCount, spareHostCount = 10, 2
	rankCountPerHost := (*largeRankCount-1)/(hostCount-spareHostCount) + 1
	f := newFixture(t, tc.Options{HostCount: hostCount, ReservedCPUCount: rankCountPerHost, CPUs: tc.Must(machine.ListCPUs())(t)})
	w := newModel(getExamples(t, mpi), *largeRankCount, 30)
	w.command = append(w.command, "--solver-iterations", "4", "--step-ms", "100")
	startTime := time.Now()
	logPhase := func(phase string) {
		t.Logf("%s: %.1f s", phase, time.Since(startTime).Seconds())
		startTime = time.Now()
	}
	actual := f.start(jobName, w)
	f.check(actual.WaitForStdout(f.ctx, "step 2 "))
	logPhase("start")
	f.run("checkpoint", jobName)
	logPhase("checkpoint")
	status := f.waitForState(jobName, "running")
	t.Logf("pause %.2f s, %d MiB stored", status.Checkpoint.PauseSeconds, status.Checkpoint.StoredBytes>>20)
	f.check(crashHost(f, status, status.Ranks[len(status.Ranks)/2]))
	logPhase("recovery")
	actual.waitForOutput(t)
	logPhase("remaining steps")
	f.expectSameResult(actual, f.startBlockingReference(mpi, w))
	logPhase("reference")
	for _, eventType := range []string{gangpb.EventHostFailed, gangpb.EventJobRestarted} {
		if events := f.listEvents("", eventType); len(events) != 1 {
			t.Errorf("%s events are %+v, expected one", eventType, events)
		}
	}
}

// startBlockingReference starts w under mpirun over TCP. The guest library makes waiting ranks
// block; MPICH's shared memory transport spins, and takes minutes with 25 ranks on a CPU.
func (f *fixture) startBlockingReference(mpi mpitest.Implementation, w workload) execution {
	f.t.Helper()
	page := filepath.Join(f.t.TempDir(), "timing")
	f.check(os.WriteFile(page, make([]byte, os.Getpagesize()), 0o600))
	library := tc.Must(filepath.Abs("../../guest/lib/libgang.so"))(f.t)
	command := mpi.NewCommand(f.ctx, f.t, w.rankCount, append([]string{"env", "LD_PRELOAD=" + library, "GANG_TIMING_PAGE=" + page}, w.command...)...)
	return execution{tc.Must(tc.StartProcess(command))(f.t), w, command.Dir}
}
