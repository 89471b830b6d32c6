package e2e

import (
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// restartAndCompare restores the newest checkpoint, and requires the result of mpirun with no aborted cut.
func (f *fixture) restartAndCompare(actual execution, mpi mpitest.Implementation) {
	f.t.Helper()
	if aborted := f.listEvents(jobName, gangpb.EventCheckpointAborted); len(aborted) > 0 {
		f.t.Errorf("aborted checkpoints are %+v, expected none", aborted)
	}
	expected := f.startReference(mpi, actual.workload)
	f.run("restart", jobName)
	f.expectSameResult(actual, expected)
}

// startAfterFirstCheckpoint starts a job that runs w's command only after its first commit, and returns that event.
func (f *fixture) startAfterFirstCheckpoint(w workload, flags ...string) (execution, tc.Event) {
	f.t.Helper()
	g := gates(f.t.TempDir())
	programDirectory := filepath.Dir(w.command[0])
	w.command = append([]string{"sh", "-c", `until [ -e "$0/start" ]; do sleep 0.1; done; exec "$@"`, string(g)}, w.command...)
	actual := f.start(jobName, w, append(flags, "--mitigation", "off", "--mount", string(g), "--mount", programDirectory)...)
	commit := tc.Must(f.WaitForEvent(f.ctx, jobName, gangpb.EventCheckpointCommitted, 0))(f.t)
	g.open(f.t, "start")
	return actual, commit
}

func TestRankMovesWhileItsCheckpointIsSaved(t *testing.T) {
	t.Parallel()
	options, mpi := defaultOptions, mpitest.FindMPICH(t)
	options.ReservedCPUCount, options.ExtraArguments = 1, []string{"--storage-bandwidth", "4MiB"}
	f := newFixture(t, options)
	w := newModel(getExamples(t, mpi), 2, 1200)
	w.command = append(w.command, "--memory-mib", "48", "--dirty-percent", "100", "--sweep-mib", "16", "--history-interval", "0")
	// The first cut comes before the model. Otherwise the size of its save would depend on how far the model has got.
	actual, first := f.startAfterFirstCheckpoint(w)
	f.check(actual.WaitForStdout(f.ctx, "step 4 "))
	checkpointResult := make(chan error, 1)
	go func() {
		_, err := f.Run(f.ctx, "checkpoint", jobName)
		checkpointResult <- err
	}()
	started := tc.Must(f.WaitForEvent(f.ctx, jobName, gangpb.EventCheckpointStarted, first.Sequence))(t)
	source := f.waitForState(jobName, "running").Ranks[1].Host
	f.run("migrate", jobName, "1")
	moved := tc.Must(f.WaitForEvent(f.ctx, jobName, gangpb.EventMigrationCompleted, 0))(t)
	f.check(<-checkpointResult)
	committed := tc.Must(f.WaitForEvent(f.ctx, jobName, gangpb.EventCheckpointCommitted, first.Sequence))(t)
	if moved.Time.Before(started.Time) || moved.Time.After(committed.Time) || moved.Host == source {
		t.Errorf("the move is %+v, expected it between %v and the commit at %v", moved, started.Time, committed.Time)
	}
	f.restartAndCompare(actual, mpi)
}

func TestStableMemoryBeyondStagingMemoryIsSavedBeforeThePause(t *testing.T) {
	t.Parallel()
	options, mpi := defaultOptions, mpitest.FindMPICH(t)
	options.HostCount, options.ExtraArguments = 2, []string{"--staging-memory", "64MiB"}
	f := newFixture(t, options)
	w := newModel(getExamples(t, mpi), 1, 1000)
	w.command = append(w.command, "--memory-mib", "448", "--dirty-percent", "10", "--sweep-mib", "8", "--history-interval", "0")
	// The first cut comes before the model, which leaves all its memory to the second.
	actual, _ := f.startAfterFirstCheckpoint(w, "--memory-per-rank", "1GiB")
	f.check(actual.WaitForStdout(f.ctx, "step 250 "))
	f.run("checkpoint", jobName)
	f.restartAndCompare(actual, mpi)
	if started := f.listEvents(jobName, gangpb.EventCheckpointStarted); started[1].Numbers["presaved_bytes"] < 256<<20 {
		t.Errorf("checkpoints are %+v, expected the second to presave most of the memory", started)
	}
}

func TestDrainSpreadsRanksOverHostsInOneFreeze(t *testing.T) {
	t.Parallel()
	f, mpi := newFixture(t, defaultOptions), mpitest.FindMPICH(t)
	actual := f.start(jobName, newModel(getExamples(t, mpi), 6, 400), "--mitigation", "off", "--memory-per-rank", "512MiB")
	f.check(actual.WaitForStdout(f.ctx, "step 2 "))
	// Three hosts are full. A move to the fourth leaves one slot free on each of two hosts.
	status := f.waitForState(jobName, "running")
	source := status.Ranks[0].Host
	if source == status.Coordinator {
		source = status.Ranks[4].Host
	}
	f.run("migrate", jobName, "2")
	f.run("drain", source)
	moves := f.listEvents(jobName, gangpb.EventMigrationCompleted)
	if len(moves) != 3 || moves[1].Host == moves[2].Host || !moves[1].Time.Equal(moves[2].Time) {
		t.Errorf("moves are %+v, expected the last two at once and to different hosts", moves)
	}
	f.expectSameResult(actual, f.startReference(mpi, actual.workload))
}
