package e2e

import (
	"slices"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func TestSurvivorsRollBackFromTheirMemory(t *testing.T) {
	const rankBytes = 48 << 20
	options := defaultOptions
	options.FailureTimeout = liveness.DefaultTimeout
	mpi, f := listImplementations(t)[0], newFixture(t, options)
	w := newModel(getExamples(t, mpi), 4, 400)
	w.command = append(w.command, "--memory-mib", "48", "--dirty-percent", "25", "--sweep-mib", "4", "--solver-iterations", "4")
	expected := f.startReference(mpi, w)
	actual := f.start(jobName, w, "--mitigation", "off")
	f.check(actual.WaitForStdout(f.ctx, "step 2 "))
	f.run("checkpoint", jobName)
	status := f.waitForState(jobName, "running")
	f.check(actual.WaitForStdout(f.ctx, "step 20 "))

	victim := status.Ranks[slices.IndexFunc(status.Ranks, func(rank tc.Rank) bool { return rank.Host != status.Coordinator })].Host
	f.pauseHost(status, victim)
	recovered := tc.Must(f.WaitForEvent(f.ctx, jobName, gangpb.EventJobRecovered, 0))(t)
	// Two ranks survive, and three quarters of their memory never changes. The rest may come from staging memory, but nothing of the lost ranks.
	if keptBytes := recovered.Numbers["kept_bytes"]; keptBytes < 1.4*rankBytes || keptBytes > recovered.Numbers["image_bytes"]-2*rankBytes {
		t.Errorf("the recovery is %v, expected it to keep the constant memory of two ranks of %d bytes", recovered.Numbers, rankBytes)
	}
	if recovered.Numbers["load_seconds"] <= 0 || recovered.Numbers["load_seconds"] > recovered.Numbers["prepare_seconds"] || recovered.Labels["slowest_host"] == "" {
		t.Errorf("the recovery is %v, %v, expected the load of its slowest host within the prepare step", recovered.Numbers, recovered.Labels)
	}
	f.check(f.SignalNode(victim, syscall.SIGCONT))
	f.expectSameResult(actual, expected)
}

// pauseHost stops an agent and its ranks, whose streams therefore stay open.
func (f *fixture) pauseHost(status tc.Status, host string) {
	f.t.Helper()
	f.check(f.SignalNode(host, syscall.SIGSTOP))
	for _, rank := range status.Ranks {
		if rank.Host == host {
			f.check(syscall.Kill(rank.PID, syscall.SIGSTOP))
		}
	}
}

func TestLargeJobHasCoordinatorWithoutRanks(t *testing.T) {
	const rankCount = 16
	mpi := listImplementations(t)[0]
	f := newFixture(t, tc.Options{HostCount: rankCount + 2, HostCPUCount: 2, ReservedCPUCount: 1, ReservedMemory: "1GiB"})
	w := newModel(getExamples(t, mpi), rankCount, 200)
	w.command = append(w.command, "--solver-iterations", "4")
	actual := f.start(jobName, w, "--mitigation", "off")
	f.check(actual.WaitForStdout(f.ctx, "step 2 "))
	for _, crashesCoordinator := range []bool{true, false} {
		status := f.waitForState(jobName, "running")
		if slices.ContainsFunc(status.Ranks, func(rank tc.Rank) bool { return rank.Host == status.Coordinator }) {
			t.Errorf("the coordinator of incarnation %d shares %s with one of %v", status.Incarnation, status.Coordinator, status.Ranks)
		}
		if crashesCoordinator {
			f.run("checkpoint", jobName)
			f.check(f.KillNode(f.ctx, status.Coordinator))
			tc.Must(f.WaitForRestart(f.ctx, status.ID, status.Incarnation))(t)
		}
	}
	actual.waitForOutput(t)
	f.expectSameResult(actual, f.startBlockingReference(mpi, w))
}
