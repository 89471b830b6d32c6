package operations

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// TestLimitsAndUsage follows two users of one group through a move, a host crash, new leaders and a restore.
func TestLimitsAndUsage(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{ManagerCount: restoreManagerCount, HostCount: restoreHostCount, HostCPUCount: 3, ReservedCPUCount: 2, ReservedMemory: "1GiB"})
	ctx, directory := newContext(t), t.TempDir()
	runGang := func(arguments ...string) string {
		t.Helper()
		return testcluster.Must(testcluster.Must(c.Start(ctx, t.TempDir(), arguments...))(t).WaitForSuccess())(t).Stdout
	}
	ada, bob := "--config="+filepath.Join(directory, "ada"), "--config="+filepath.Join(directory, "bob")
	for _, name := range []string{"ada", "bob"} {
		runGang("credentials", "issue", name, "--uid", "0", "--gid", "0", "--output", filepath.Join(directory, name))
	}
	waitForLimit := func(job, limit string) {
		t.Helper()
		testcluster.Must(c.WaitForStatus(ctx, job, func(status testcluster.Status) bool {
			return status.State == "queued" && strings.HasSuffix(status.Reason, "the limit of "+limit)
		}))(t)
	}
	expectFailure(ctx, t, c, "admin", ada, "limits", "set", "ada", "--max-priority", "unlimited")
	runGang("limits", "set", "ada", "--max-reserved-cpus", "2")
	runGang("limits", "set", "--group", "0", "--max-batch-jobs", "1")

	runGang(ada, "run", "--detach", "-J", "model", "-n", "2", "--priority", "1000", "sleep", "infinity")
	runGang(ada, "batch", "--detach", "--name", "report", "sleep", "infinity")
	testcluster.Must(c.WaitForState(ctx, "model", "running"))(t)
	testcluster.Must(c.WaitForState(ctx, "report", "running"))(t)
	expectSubstring(t, runGang("status", "model"), "it counts as 0")
	runGang(bob, "batch", "--detach", "--name", "index", "true")
	waitForLimit("index", "1 batch job for group 0")
	runGang(ada, "run", "--detach", "-J", "second", "true")
	waitForLimit("second", "2 reserved CPUs for user ada")
	queue := runGang("squeue", "-h", "-t", "PD", "-o", "%j %r")
	expectSubstring(t, queue, "second AssocGrpCpuLimit")
	expectSubstring(t, queue, "index AssocMaxJobsLimit")
	runGang("cancel", "--force", "report")
	testcluster.Must(c.WaitForState(ctx, "index", "succeeded"))(t)

	// A job that is above a lowered limit still moves and recovers.
	runGang("limits", "set", "ada", "--max-reserved-cpus", "1")
	runGang("migrate", "model", "0")
	status := testcluster.Must(c.GetStatus(ctx, "model"))(t)
	testcluster.MustSucceed(t, c.KillNode(ctx, status.Ranks[0].Host))
	testcluster.Must(c.WaitForRestart(ctx, "model", status.Incarnation))(t)
	for _, name := range []string{"manager-0", "manager-1", "manager-2"} {
		testcluster.MustSucceed(t, c.KillNode(ctx, name))
	}
	testcluster.MustSucceed(t, c.Revive(ctx))
	waitForReadyHosts(ctx, t, c, restoreHostCount)
	waitForLimit("second", "1 reserved CPU for user ada")
	runGang("cancel", "--force", "model")
	testcluster.Must(c.WaitForState(ctx, "second", "succeeded"))(t)

	usageText := runGang("usage", "--json")
	var usage struct {
		Owners []struct {
			Owner              string  `json:"owner"`
			JobCount           int     `json:"job_count"`
			ReservedCPUSeconds float64 `json:"reserved_cpu_seconds"`
			LostCPUSeconds     float64 `json:"lost_cpu_seconds"`
			BatchCPUSeconds    float64 `json:"batch_cpu_seconds"`
		} `json:"owners"`
	}
	testcluster.MustSucceed(t, json.Unmarshal([]byte(usageText), &usage))
	if owners := usage.Owners; len(owners) != 2 || owners[0].Owner != "ada" || owners[0].JobCount != 3 || owners[0].LostCPUSeconds <= 0 ||
		owners[1].JobCount != 1 || owners[1].ReservedCPUSeconds != 0 || owners[1].BatchCPUSeconds <= 0 {
		t.Fatalf("usage is %s, expected three jobs and lost time for ada, and one batch job for bob", usageText)
	}
	runGang("remove", "model", "second", "report", "index")
	expected, backupPath := runGang("limits")+runGang("usage"), filepath.Join(directory, "backup")
	runGang("backup", backupPath)
	restoreManagers(ctx, t, c, backupPath)
	testcluster.MustSucceed(t, testcluster.CompareText(runGang("limits")+runGang("usage"), expected))
	expectSubstring(t, runGang("usage", "--no-header"), "ada  3")
}
