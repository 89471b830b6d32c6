package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func (f *fixture) waitForCommodityShare(hostName, description string, matches func(share float64) bool) {
	f.t.Helper()
	f.check(tc.WaitUntil(f.ctx, "the commodity zone "+description, func() (bool, error) {
		hosts, err := f.ListHosts(f.ctx)
		return slices.ContainsFunc(hosts, func(host tc.Host) bool { return host.Name == hostName && matches(host.CommodityShare) }), err
	}))
}

// measureIdleShare returns the share of cpu that a process with idle priority gets, as a batch job has.
func measureIdleShare(t *testing.T, cpu int) float64 {
	t.Helper()
	const observationTime = time.Second
	probe := exec.Command("taskset", "--cpu-list", strconv.Itoa(cpu), "chrt", "--idle", "0", "sh", "-c", "while :; do :; done")
	tc.MustSucceed(t, probe.Start())
	time.Sleep(observationTime)
	tc.MustSucceed(t, probe.Process.Kill())
	if err := probe.Wait(); probe.ProcessState.Exited() {
		t.Fatalf("%v ended by itself: %v", probe, err)
	}
	return (probe.ProcessState.UserTime() + probe.ProcessState.SystemTime()).Seconds() / observationTime.Seconds()
}

// waitForIdleCPUs returns CPUs whose first two leave a batch job enough time to slow a rank. It skips the test if
// other work on the machine does not end.
func waitForIdleCPUs(t *testing.T) []int {
	t.Helper()
	const minCPUShare, timeout = 0.6, 2 * time.Minute
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		cpus := tc.Must(tc.SelectNoiseLayout())(t).Options.CPUs
		if !slices.ContainsFunc(cpus[:min(len(cpus), 2)], func(cpu int) bool { return measureIdleShare(t, cpu) < minCPUShare }) {
			return cpus
		}
	}
	t.Skipf("for %v, a process with idle priority got less than %v of one of the most idle CPUs", timeout, minCPUShare)
	return nil
}

// getBatchCPUTime counts the job's reports.
func getBatchCPUTime(batch *tc.Process) time.Duration {
	return time.Duration(strings.Count(batch.GetStdout(), "\n")) * 100 * time.Millisecond
}

// It is not parallel, because the batch job gets only the CPU time that nothing else needs.
func TestBatchJobThatSlowsARankIsThrottledAndGetsItsCapacityBack(t *testing.T) {
	program := mpitest.FindMPICH(t).Compile(t, "testdata/neighbors.c")
	directory := t.TempDir()
	lockPath := filepath.Join(directory, "lock")
	tc.MustSucceed(t, os.WriteFile(lockPath, nil, 0o644))
	idleCPUs := waitForIdleCPUs(t)
	f := newFixture(t, tc.Options{CPUs: idleCPUs, HostCount: 2, HostCPUCount: 1, ReservedCPUCount: 1})
	job := f.start(jobName, workload{rankCount: 1, command: []string{program, "rank", lockPath}}, "--mount", directory)
	f.check(job.WaitForStdout(f.ctx, "step 100 "))
	host := tc.Must(f.GetHostOfRank(f.ctx, jobName, 0))(t).Name

	batch := tc.Must(f.Start(f.ctx, t.TempDir(), "batch", "--host", host, "--mount", directory, "--", program, "batch", lockPath))(t)
	t.Cleanup(func() { batch.Wait() })
	throttle := tc.Must(f.WaitForEvent(f.ctx, jobName, gangpb.EventZoneThrottled, 0))(t)
	if throttle.Host != host || throttle.Numbers["commodity_cpus"] <= 0 || throttle.Numbers["slowdown_ratio"] <= 1 {
		t.Errorf("event is %+v, expected a throttle of %s with its evidence", throttle, host)
	}
	f.waitForCommodityShare(host, "is throttled", func(share float64) bool { return share < 1 })
	assessment := tc.Must(f.WaitForEvent(f.ctx, jobName, gangpb.EventMitigationAssessed, throttle.Sequence))(t)
	if assessment.Labels["action"] != "throttle" || assessment.Labels["result"] != "effective" {
		t.Fatalf("assessment is %q, expected an effective throttle", assessment.Message)
	}
	f.check(tc.WaitUntil(f.ctx, "gang status explains the throttle", func() (bool, error) {
		output, err := f.Run(f.ctx, "status", jobName)
		return strings.Contains(output, assessment.Message), err
	}))

	f.check(os.Remove(lockPath)) // The batch job no longer slows the rank.
	f.waitForCommodityShare(host, "has its capacity back", func(share float64) bool { return share == 1 })
	cpuTime := getBatchCPUTime(batch)
	f.check(tc.WaitUntil(f.ctx, "the batch job uses another second of CPU time", func() (bool, error) {
		return getBatchCPUTime(batch) >= cpuTime+time.Second, nil
	}))
	if migrations := f.listEvents(jobName, gangpb.EventMigrationStarted); len(migrations) > 0 {
		t.Errorf("migrations are %v, expected none", migrations)
	}
}
