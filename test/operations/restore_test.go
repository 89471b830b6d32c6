package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const restoreManagerCount, restoreHostCount = 3, 3

// replaceManagers kills all managers and moves their directories and the authority into a new
// directory, which it returns. It calls prepare for each of those paths, and starts the managers.
func replaceManagers(ctx context.Context, t *testing.T, c *testcluster.Cluster, prepare func(name string)) (previousDirectory string) {
	t.Helper()
	previousDirectory = t.TempDir()
	names := []string{"authority"}
	for index := range restoreManagerCount {
		names = append(names, fmt.Sprint("manager-", index))
		testcluster.MustSucceed(t, c.KillNode(ctx, names[index+1]))
	}
	for _, name := range names {
		testcluster.MustSucceed(t, os.Rename(filepath.Join(c.Directory, name), filepath.Join(previousDirectory, name)))
		prepare(name)
	}
	testcluster.MustSucceed(t, c.Revive(ctx))
	waitForReadyHosts(ctx, t, c, restoreHostCount)
	return previousDirectory
}

func restoreManagers(ctx context.Context, t *testing.T, c *testcluster.Cluster, backupPath string) (previousDirectory string) {
	t.Helper()
	return replaceManagers(ctx, t, c, func(name string) {
		if name != "authority" {
			testcluster.Must(c.Run(ctx, "restore", backupPath, "--data-dir", filepath.Join(c.Directory, name), "--authority-dir", filepath.Join(c.Directory, "authority")))(t)
		}
	})
}

func countStoringHosts(t *testing.T, c *testcluster.Cluster, jobID string) int {
	return len(testcluster.Must(filepath.Glob(filepath.Join(c.Directory, "host-*", "store", "*", jobID)))(t))
}

func TestRestoreOfAnOlderBackup(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{ManagerCount: restoreManagerCount, HostCount: restoreHostCount, ReservedCPUCount: 3})
	program, backupPath := newModel(t, 200), filepath.Join(t.TempDir(), "gang.backup")
	ctx := newContext(t)

	// Since the backup, one job is unchanged, one has advanced, and one is new.
	program.submit(ctx, t, c, "unchanged")
	testcluster.Must(c.Run(ctx, "suspend", "unchanged"))(t)
	program.submit(ctx, t, c, "advanced")
	testcluster.Must(c.Run(ctx, "backup", backupPath))(t)
	testcluster.Must(c.Run(ctx, "checkpoint", "advanced"))(t)
	program.submit(ctx, t, c, "new")
	newID := testcluster.Must(c.GetStatus(ctx, "new"))(t).ID
	if _, err := c.Run(ctx, "restore", backupPath, "--data-dir", filepath.Join(c.Directory, "manager-0")); err == nil {
		t.Fatal("a restore into the directory of a running manager succeeded")
	}

	originalDirectory := restoreManagers(ctx, t, c, backupPath)
	for _, job := range testcluster.Must(c.ListJobs(ctx))(t) {
		if job.State != "suspended" || job.Name == "new" {
			t.Errorf("job %s is %s, expected only the backup's jobs, suspended", job.Name, job.State)
		}
	}
	testcluster.Must(c.Run(ctx, "resume", "unchanged", "advanced"))(t)
	program.finish(ctx, t, c, "unchanged")
	// The hosts have released the backup's checkpoint. Either it is still whole, or the job fails.
	if status := testcluster.Must(c.WaitForStatus(ctx, "advanced", testcluster.Status.HasEnded))(t); status.State == "succeeded" {
		program.finish(ctx, t, c, "advanced")
	} else {
		t.Log(status.Reason)
		expectSubstring(t, status.Reason, "checkpoint")
	}

	// The original managers still find every newer checkpoint.
	replaceManagers(ctx, t, c, func(name string) {
		testcluster.MustSucceed(t, os.Rename(filepath.Join(originalDirectory, name), filepath.Join(c.Directory, name)))
	})
	program.finish(ctx, t, c, "advanced")
	program.finish(ctx, t, c, "new")

	// Hosts keep the records of the outputs that nobody has fetched.
	program.submit(ctx, t, c, "unfetched")
	program.finish(ctx, t, c, "unfetched")
	testcluster.Must(c.Run(ctx, "wait", "new"))(t)
	testcluster.MustSucceed(t, testcluster.WaitUntil(ctx, "two hosts each keep the records of two jobs", func() (bool, error) {
		paths, err := filepath.Glob(filepath.Join(c.Directory, "host-*", "outputs", "j*"))
		return len(paths) == 4, err
	}))

	// Only the end of a restore deletes what the backup does not know, and it keeps those outputs.
	restoreManagers(ctx, t, c, backupPath)
	testcluster.MustSucceed(t, testcluster.WaitUntil(ctx, "both outputs are recovered", func() (bool, error) {
		jobs, err := c.ListJobs(ctx)
		return len(slices.DeleteFunc(jobs, func(job testcluster.Status) bool { return job.State != "succeeded" })) == 2, err
	}))
	if count := countStoringHosts(t, c, newID); count < 2 {
		t.Fatalf("job %s is stored on %d hosts, expected at least 2", newID, count)
	}
	testcluster.Must(c.Run(ctx, "restore", "--finish"))(t)
	testcluster.MustSucceed(t, testcluster.WaitUntil(ctx, "the unknown job is deleted", func() (bool, error) { return countStoringHosts(t, c, newID) == 0, nil }))
	expectSubstring(t, testcluster.Must(c.Run(ctx, "events"))(t), "which includes the jobs "+newID)
	for _, name := range []string{"advanced", "unfetched"} {
		program.finish(ctx, t, c, name)
		testcluster.Must(c.Run(ctx, "wait", name))(t)
	}
}
