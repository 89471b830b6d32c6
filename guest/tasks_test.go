package guest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

func TestTasksInOneSlotHaveTheirOwnCounters(t *testing.T) {
	mpi := mpitest.FindMPICH(t)
	job, pages := newTimedJob(t, mpi, 2, true, mpi.Compile(t, "testdata/wait.c"), "100000", "10")
	page, path := pages[0], pages[0].file.Name()
	secondPath := filepath.Join(filepath.Dir(path), "1")
	if err := os.Remove(secondPath); err != nil {
		t.Fatal(err)
	}
	if err := os.Link(path, secondPath); err != nil {
		t.Fatal(err)
	}
	waitForBothTasks := func() {
		t.Helper()
		// One task waits in MPI all the time. The slot has the times of the other, for which it waits.
		sampleUntil(t, job, pages[:1], func(samples []*stragglerpb.RankSample) bool {
			return len(page.ListMPIProcessIDs()) == 2 && samples[0].CallCount >= 50 && 2*samples[0].MpiNanoseconds < samples[0].ElapsedNanoseconds
		})
	}
	waitForBothTasks()
	pids := page.ListMPIProcessIDs()

	// A restore gives the guest a zero file.
	sampleUntil(t, job, pages[:1], func(samples []*stragglerpb.RankSample) bool {
		_, err := page.file.WriteAt(make([]byte, timingFileBytes-8), 8)
		return err == nil && page.Sample(job.Process.Pid).Epoch == 0
	})
	waitForBothTasks()
	if actual := page.ListMPIProcessIDs(); !slices.Contains(actual, pids[0]) || !slices.Contains(actual, pids[1]) {
		t.Errorf("the MPI processes are %v, expected %v", actual, pids)
	}
}

func TestCountersOfAnEndedTaskAreClaimedAgain(t *testing.T) {
	mpi := mpitest.FindMPICH(t)
	job, pages := newTimedJob(t, mpi, 2, true, mpi.Compile(t, "testdata/wait.c"), "5", "1")
	// No process has a PID above 2^22.
	if _, err := pages[0].file.WriteAt(slices.Repeat([]byte{0, 0, 0, 1}, maxTaskCount), 576); err != nil {
		t.Fatal(err)
	}
	runCommand(t, job)
	checkCallCount(t, pages[0], 5)
	if pids := pages[0].ListMPIProcessIDs(); len(pids) > 0 {
		t.Errorf("the MPI processes are %v, expected none", pids)
	}
}
