package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// The tests in this file are not parallel, because the other tests would be noise on every host.

const disturbedRank = 1

// startBusyModel starts an endless model with 50 ms of computation in a step, and returns the host
// of disturbedRank once the job has a history of steps.
func startBusyModel(t *testing.T, layout tc.NoiseLayout, flags ...string) (*fixture, execution, tc.Host) {
	t.Helper()
	if len(layout.Options.CPUs) < 2 {
		t.Skip("a straggler needs two CPUs")
	}
	// Compiling after the hosts have started would be noise.
	model := filepath.Join(getExamples(t, mpitest.FindMPICH(t)), "shallow_water")
	f := newFixture(t, layout.Options)
	job := f.start(jobName, workload{rankCount: layout.RankCount, command: []string{model, "--steps", "1000000", "--history-interval", "0"}}, flags...)
	f.check(job.WaitForStdout(f.ctx, "step 60 "))
	return f, job, tc.Must(f.GetHostOfRank(f.ctx, jobName, disturbedRank))(t)
}

// waitForRankEvent waits for an event about disturbedRank after afterSequence.
func (f *fixture) waitForRankEvent(eventType string, afterSequence uint64) tc.Event {
	f.t.Helper()
	for {
		event := tc.Must(f.WaitForEvent(f.ctx, jobName, eventType, afterSequence))(f.t)
		if event.Rank != nil && *event.Rank == disturbedRank {
			return event
		}
		afterSequence = event.Sequence
	}
}

func TestOutsideNoiseMovesRankWithoutRollback(t *testing.T) {
	f, _, host := startBusyModel(t, tc.Must(tc.SelectNoiseLayout())(t))
	ctx, stopNoise := context.WithCancel(f.ctx)
	// In the tests' own session, the noise would share one CPU weight with everything else there.
	noise := tc.Must(tc.StartProcess(exec.CommandContext(ctx, "setsid", tc.BuildNoiseCommand(f.Binary, host)...)))(t)
	defer noise.Wait()
	defer stopNoise()
	detection := f.waitForRankEvent(gangpb.EventStragglerDetected, 0)
	migration := f.waitForRankEvent(gangpb.EventMigrationCompleted, detection.Sequence)
	if migration.Labels["source"] != detection.Host {
		t.Errorf("rank moved from %s, expected %s", migration.Labels["source"], detection.Host)
	}
	if status := f.waitForState(jobName, "running"); status.Incarnation != 1 {
		t.Errorf("incarnation is %d, expected 1", status.Incarnation)
	}
}

// readAllowedCPUs returns the affinity of a process, as a list such as "2-3".
func readAllowedCPUs(t *testing.T, pid int) string {
	t.Helper()
	status := tc.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))(t)
	_, rest, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	return strings.Fields(rest)[0]
}

func TestNoiseOnOneCoreChangesOnlyTheRanksCore(t *testing.T) {
	layout := tc.Must(tc.SelectNoiseLayout())(t)
	if len(layout.Options.CPUs) < 4 {
		t.Skip("two hosts with a spare core need four CPUs")
	}
	layout.Options = tc.Options{CPUs: layout.Options.CPUs[:4], HostCount: 2, HostCPUCount: 2, ReservedCPUCount: 1}
	layout.RankCount = 2
	f, _, host := startBusyModel(t, layout)
	pid := f.waitForState(jobName, "running").Ranks[disturbedRank].PID
	noisyCPU := readAllowedCPUs(t, pid)
	host.CPUs = []int{tc.Must(strconv.Atoi(noisyCPU))(t)}
	ctx, stopNoise := context.WithCancel(f.ctx)
	noise := tc.Must(tc.StartProcess(exec.CommandContext(ctx, "setsid", tc.BuildNoiseCommand(f.Binary, host)...)))(t)
	defer noise.Wait()
	defer stopNoise()
	repin := f.waitForRankEvent(gangpb.EventRankRepinned, 0)
	if actual := readAllowedCPUs(t, pid); repin.Labels["from_cpus"] != noisyCPU || actual == noisyCPU || actual != repin.Labels["to_cpus"] {
		t.Errorf("the rank runs on CPU %s after %q, expected its new core and not CPU %s", actual, repin.Message, noisyCPU)
	}
	if migrations := f.listEvents(jobName, gangpb.EventMigrationStarted); len(migrations) > 0 {
		t.Errorf("migrations are %v, expected none", migrations)
	}
}

func TestNoiseOnOneCoreOfAFullHostMovesTheRanksVM(t *testing.T) {
	layout := tc.Must(tc.SelectNoiseLayout())(t)
	if len(layout.Options.CPUs) < 4 {
		t.Skip("two hosts for a VM of two ranks need four CPUs")
	}
	layout.Options = tc.Options{CPUs: layout.Options.CPUs[:4], HostCount: 2, HostCPUCount: 2, ReservedCPUCount: 2}
	layout.RankCount = 2
	f, _, host := startBusyModel(t, layout, "--ranks-per-vm", "2")
	host.CPUs = []int{f.readOwnCPUs()[disturbedRank]}
	ctx, stopNoise := context.WithCancel(f.ctx)
	noise := tc.Must(tc.StartProcess(exec.CommandContext(ctx, "setsid", tc.BuildNoiseCommand(f.Binary, host)...)))(t)
	defer noise.Wait()
	defer stopNoise()
	detection := f.waitForRankEvent(gangpb.EventStragglerDetected, 0)
	migration := f.waitForRankEvent(gangpb.EventMigrationCompleted, detection.Sequence)
	status := f.waitForState(jobName, "running")
	if status.Incarnation != 1 || migration.Labels["source"] != detection.Host || status.Ranks[0].Host != status.Ranks[1].Host {
		t.Errorf("incarnation %d has ranks %v after %q, expected 1 and both ranks moved from %s", status.Incarnation, status.Ranks, migration.Message, detection.Host)
	}
	f.readOwnCPUs()
}

// readOwnCPUs returns the CPU of each rank, and fails unless each has one to itself.
func (f *fixture) readOwnCPUs() (cpus []int) {
	f.t.Helper()
	for _, rank := range f.waitForState(jobName, "running").Ranks {
		cpu := tc.Must(strconv.Atoi(readAllowedCPUs(f.t, rank.PID)))(f.t)
		if slices.Contains(cpus, cpu) {
			f.t.Fatalf("rank %d shares CPU %d with another rank", rank.Rank, cpu)
		}
		cpus = append(cpus, cpu)
	}
	return cpus
}
