package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/mpitest"
	tc "github.com/gang-cluster/gang/internal/testcluster"
)

func (f *fixture) waitForCommodityShare(hostName, description string, matches func(share float64) bool) {
	f.t.Helper()
	f.check(tc.WaitUntil(f.ctx, "the commodity zone "+description, func() (bool, error) {
		hosts, err := f.ListHosts(f.ctx)
		return slices.ContainsFunc(hosts, func(host tc.Host) bool { return host.Name == hostName && matches(host.CommodityShare) }), err
	}))
}

// It is not parallel, because the batch job gets only the CPU time that nothing else needs.
func TestBatchJobThatSlowsARankIsThrottledAndGetsItsCapacityBack(t *testing.T) {
	program := mpitest.FindMPICH(t).Compile(t, "testdata/neighbors.c")
	directory := t.TempDir()
	lockPath := filepath.Join(directory, "lock")
	tc.MustSucceed(t, os.WriteFile(lockPath, nil, 0o644))
	f := newFixture(t, tc.Options{HostCount: 2, HostCPUCount: 1, ReservedCPUCount: 1})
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
	lineCount := strings.Count(batch.GetStdout(), "\n")
	f.check(tc.WaitUntil(f.ctx, "the batch job uses another second of CPU time", func() (bool, error) {
		return strings.Count(batch.GetStdout(), "\n") >= lineCount+10, nil
	}))
	if migrations := f.listEvents(jobName, gangpb.EventMigrationStarted); len(migrations) > 0 {
		t.Errorf("migrations are %v, expected none", migrations)
	}
}
