package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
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

// restoreManagers also deletes every host's copy of the records of lostJobIDs.
func restoreManagers(ctx context.Context, t *testing.T, c *testcluster.Cluster, backupPath string, lostJobIDs ...string) (previousDirectory string) {
	t.Helper()
	return replaceManagers(ctx, t, c, func(name string) {
		if name == "authority" {
			deleteRecordCopies(ctx, t, c, lostJobIDs)
		} else {
			testcluster.Must(c.Run(ctx, "restore", backupPath, "--data-dir", filepath.Join(c.Directory, name), "--authority-dir", filepath.Join(c.Directory, "authority")))(t)
		}
	})
}

func deleteRecordCopies(ctx context.Context, t *testing.T, c *testcluster.Cluster, jobIDs []string) {
	for index := 0; index < restoreHostCount && len(jobIDs) > 0; index++ {
		host := fmt.Sprint("host-", index)
		testcluster.MustSucceed(t, c.KillNode(ctx, host))
		for _, id := range jobIDs {
			testcluster.MustSucceed(t, os.RemoveAll(filepath.Join(c.Directory, host, "records", id)))
		}
	}
}

// waitForRecordCopies returns once two hosts have a sealed record of the job for which isCurrent holds.
func waitForRecordCopies(ctx context.Context, t *testing.T, c *testcluster.Cluster, name string, isCurrent func(*gangpb.Job) bool) {
	t.Helper()
	id, authority := testcluster.Must(c.GetStatus(ctx, name))(t).ID, testcluster.Must(pki.LoadAuthority(filepath.Join(c.Directory, "authority")))(t)
	testcluster.MustSucceed(t, testcluster.WaitUntil(ctx, "two hosts have the record of job "+name, func() (bool, error) {
		paths, err := filepath.Glob(filepath.Join(c.Directory, "host-*", "records", id))
		return len(slices.DeleteFunc(paths, func(path string) bool {
			encoded, err := os.ReadFile(path)
			if errors.Is(err, fs.ErrNotExist) {
				return true
			}
			stored, record := &gangpb.RecordCopy{}, &statepb.JobRecord{}
			testcluster.MustSucceed(t, errors.Join(err, proto.Unmarshal(encoded, stored)))
			testcluster.MustSucceed(t, proto.Unmarshal(testcluster.Must(authority.Unseal("gang job record "+id, stored.GetSealedRecord()))(t), record))
			if environment := record.GetJob().GetSpec().GetEnvironment(); bytes.Contains(encoded, []byte(environment[len(environment)-1])) {
				t.Errorf("%s has the job's environment as plain text", path)
			}
			return !isCurrent(record.GetJob())
		})) >= 2, err
	}))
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

	checkpointID := testcluster.Must(c.GetStatus(ctx, "advanced"))(t).Checkpoint.ID
	waitForRecordCopies(ctx, t, c, "advanced", func(job *gangpb.Job) bool { return job.GetCheckpoint().GetId() >= checkpointID })
	waitForRecordCopies(ctx, t, c, "new", func(*gangpb.Job) bool { return true })

	originalDirectory := restoreManagers(ctx, t, c, backupPath)
	jobs := testcluster.Must(c.ListJobs(ctx))(t)
	if len(jobs) != 3 || jobs[2].Name != "new" || jobs[1].Checkpoint.ID < checkpointID || slices.ContainsFunc(jobs, func(job testcluster.Status) bool { return job.State != "suspended" }) {
		t.Fatalf("jobs are %+v, expected all three, suspended, and job advanced at checkpoint %d or later", jobs, checkpointID)
	}
	testcluster.Must(c.Run(ctx, "resume", "unchanged", "advanced", "new"))(t)
	for _, job := range jobs {
		program.finish(ctx, t, c, job.Name)
	}

	// The original managers take over the jobs that have completed meanwhile.
	replaceManagers(ctx, t, c, func(name string) {
		testcluster.MustSucceed(t, os.Rename(filepath.Join(originalDirectory, name), filepath.Join(c.Directory, name)))
	})
	program.finish(ctx, t, c, "advanced")
	program.finish(ctx, t, c, "new")

	program.submit(ctx, t, c, "unfetched")
	program.finish(ctx, t, c, "unfetched")
	for _, name := range []string{"advanced", "unfetched"} {
		waitForRecordCopies(ctx, t, c, name, func(job *gangpb.Job) bool {
			// The run of the undone restore has the Unix time as its incarnation, and must not be repeated.
			isFromRestore := job.GetIncarnation() >= uint64(job.GetSubmitTime().GetSeconds())
			return job.GetState() == gangpb.JobState_JOB_STATE_SUCCEEDED && isFromRestore == (name == "advanced")
		})
	}

	// The end of a restore lets hosts delete again. They keep the outputs, and a job whose record a missing host may have.
	restoreManagers(ctx, t, c, backupPath, newID)
	unfetchedID := testcluster.Must(c.WaitForState(ctx, "unfetched", "succeeded"))(t).ID
	storingCount := countStoringHosts(t, c, newID)
	if storingCount < 2 {
		t.Fatalf("job %s is stored on %d hosts, expected at least 2", newID, storingCount)
	}
	testcluster.Must(c.Run(ctx, "restore", "--finish"))(t)
	expectSubstring(t, testcluster.Must(c.Run(ctx, "events"))(t), "on a host that is down: "+newID)
	for _, name := range []string{"advanced", "unfetched"} {
		program.finish(ctx, t, c, name)
		testcluster.Must(c.Run(ctx, "wait", name))(t)
	}
	testcluster.Must(c.Run(ctx, "remove", "unfetched"))(t)
	testcluster.MustSucceed(t, testcluster.WaitUntil(ctx, "the removed job is deleted", func() (bool, error) { return countStoringHosts(t, c, unfetchedID) == 0, nil }))
	if count := countStoringHosts(t, c, newID); count != storingCount {
		t.Errorf("the unknown job %s is stored on %d hosts, expected the %d from before the restore's end", newID, count, storingCount)
	}
}
