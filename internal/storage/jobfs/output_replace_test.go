package jobfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// overwriteKeepingTime gives a file other contents, but keeps its inode and modification time.
func overwriteKeepingTime(path, contents string) {
	modificationTime := Must(os.Stat(path)).ModTime()
	Check(os.WriteFile(path, []byte(contents), 0o644))
	Check(os.Chtimes(path, time.Time{}, modificationTime))
}

func ExportStream(job *TestJob) []byte {
	var stream bytes.Buffer
	Check(ExportChanges(context.Background(), job.MergeImages(), &stream))
	return stream.Bytes()
}

func TestOutputKeepsEveryVersionThatTheJobDidNotStartFrom(t *testing.T) {
	longName := strings.Repeat("n", dirformat.MaxNameLength)
	directory := CreateFiles(t.TempDir(), map[string]string{
		"unchanged": "input", "disguised": "input", "removed": "input", "moved": "input", "moved.replaced": "backup",
	})
	job := StartJob(t, directory)
	job.RunScript(t, job.Mount(0, 0), "rm removed; printf job | tee unchanged disguised moved future equal link >"+longName)
	overwriteKeepingTime(filepath.Join(directory, "disguised"), "other")
	overwriteKeepingTime(filepath.Join(directory, "removed"), "other")
	CreateFiles(directory, map[string]string{"older": "older", "future": "future", "equal": "job", "link": "-> unchanged", longName: "long"})
	Check(os.Chtimes(filepath.Join(directory, "older"), time.Time{}, time.Unix(1, 0)))
	Check(os.Chtimes(filepath.Join(directory, "future"), time.Time{}, time.Now().Add(time.Hour)))
	Check(os.Rename(filepath.Join(directory, "older"), filepath.Join(directory, "moved")))
	for _, expectedWarningCount := range []int{6, 1} {
		ExpectEqual(t, "warning count", len(ExportAndApply(job.MergeImages(), directory).Warnings), expectedWarningCount)
		ExpectTree(t, directory, map[string]string{
			"unchanged": `644 "job"`, "equal": `644 "job"`, "removed": `644 "other"`,
			"disguised": `644 "job"`, "disguised.replaced": `644 "other"`,
			"moved": `644 "job"`, "moved.replaced": `644 "backup"`, "moved.replaced-2": `644 "older"`,
			"future": `644 "job"`, "future.replaced": `644 "future"`,
			"link": `644 "job"`, "link.replaced": "-> unchanged",
			longName: `644 "job"`, longName[len(transfer.BackupSuffix):] + transfer.BackupSuffix: `644 "long"`,
		})
	}
}

func TestConcurrentTransfersKeepEachJobsVersion(t *testing.T) {
	t.Run("local", func(t *testing.T) { checkConcurrentTransfers(t, func(directory string) string { return directory }) })
	t.Run("without rename flags", func(t *testing.T) {
		checkConcurrentTransfers(t, func(directory string) string {
			_, mountPoint := mountSyncRecorder(t, directory)
			return mountPoint
		})
	})
}

func checkConcurrentTransfers(t *testing.T, mountDirectory func(string) string) {
	const jobCount, fileCount = 3, 50
	directory := t.TempDir()
	for index := 0; index < fileCount; index += 2 {
		CreateFiles(directory, map[string]string{fmt.Sprint(index): "input"})
	}
	var streams [][]byte
	for index := range jobCount {
		job := StartJob(t, directory)
		job.RunScript(t, job.Mount(0, 0), fmt.Sprintf("for name in $(seq 0 %d); do printf $name-%d >$name; done", fileCount-1, index))
		streams = append(streams, ExportStream(job))
	}
	var transfers sync.WaitGroup
	mountPoint := mountDirectory(directory)
	for _, stream := range streams {
		transfers.Go(func() {
			summary, err := transfer.ApplyChanges(context.Background(), bytes.NewReader(stream), mountPoint)
			if err != nil || summary.IsPartial {
				t.Errorf("summary %+v and error %v, expected a complete transfer", summary, err)
			}
		})
	}
	transfers.Wait()
	versions := map[string]bool{}
	for _, description := range describeTree(directory) {
		versions[description] = true
	}
	ExpectEqual(t, "number of versions", len(versions), jobCount*fileCount)
}

func TestOutputWithoutRenameFlagsKeepsAFileThatIsRenamedOntoItsPath(t *testing.T) {
	directory := CreateFiles(t.TempDir(), map[string]string{"restart": "input", "restart.new": "other"})
	job := StartJob(t, directory)
	job.RunScript(t, job.Mount(0, 0), "printf job >restart")
	recorder, mountPoint := mountSyncRecorder(t, directory)
	recorder.beforeRename.Store(new(func(oldName, newName string) {
		if oldName == "restart" || newName == "restart" {
			recorder.beforeRename.Store(nil)
			Check(os.Rename(filepath.Join(directory, "restart.new"), filepath.Join(directory, "restart")))
		}
	}))
	ExpectEqual(t, "warning count", len(job.ApplyOutput(mountPoint).Warnings), 1)
	ExpectTree(t, directory, map[string]string{"restart": `644 "job"`, "restart.replaced": `644 "other"`})
}

func TestTransferWithoutALeaseKeepsNewerResults(t *testing.T) {
	directory := CreateFiles(t.TempDir(), map[string]string{"results/level": "input"})
	job := StartJob(t, directory)
	mount := job.Mount(0, 0)
	job.RunScript(t, mount, "umask 022; printf stopped >results/level")
	stopped := job.MergeImages()
	job.RunScript(t, mount, "umask 022; printf final | tee results/level >results/summary")
	results := filepath.Join(directory, "results")
	Check(errors.Join(unix.Mount(results, results, "", unix.MS_BIND, ""), unix.Mount(directory, directory, "", unix.MS_BIND|unix.MS_REC, "")))
	t.Cleanup(func() {
		Check(errors.Join(unix.Unmount(directory, unix.MNT_DETACH), unix.Unmount(results, unix.MNT_DETACH)))
	})
	Check(unix.Mount("", directory, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	ExpectEqual(t, "warning count", len(Must(ApplyWithLease(job.MergeImages(), directory, transfer.ApplyOptions{IsFinal: true}, nil)).Warnings), 0)
	// A host that was paused since the job was stopped continues.
	ExpectEqual(t, "the output is partial", Must(ApplyWithLease(stopped, directory, transfer.ApplyOptions{}, nil)).IsPartial, true)
	ExpectTree(t, results, map[string]string{"level": `644 "final"`, "summary": `644 "final"`, "level.job-output": `644 "stopped"`})
}

func TestOutputOfAnEarlierCheckpointKeepsAReplacedInput(t *testing.T) {
	directory := CreateFiles(t.TempDir(), map[string]string{"restart": "input", "scratch": "input"})
	job := StartJob(t, directory)
	mount := job.Mount(0, 0)
	job.RunScript(t, mount, "rm scratch")
	resumedStream := ExportStream(job)
	job.RunScript(t, mount, "printf stopped | tee restart scratch >core")
	ExportAndApply(job.MergeImages(), directory)
	summary := Must(transfer.ApplyChanges(context.Background(), bytes.NewReader(resumedStream), directory))
	ExpectEqual(t, "warning count", len(summary.Warnings), 1)
	ExpectTree(t, directory, map[string]string{"restart": `644 "stopped"`})
}

func TestStdinIsStoredWithTheInput(t *testing.T) {
	for _, expected := range []string{"", "&namelist /\n", strings.Repeat("0123456789\x00", 300_000)} {
		image := PackAndImport(t.TempDir(), transfer.PackOptions{Stdin: io.NewSectionReader(strings.NewReader("skipped"+expected), 7, int64(len(expected)))})
		var actual []byte
		endCount := 0
		Check(ReadStdin(context.Background(), image, func(data []byte, offset uint64, isLast bool) error {
			if actual = append(actual[:offset], data...); isLast {
				endCount++
			}
			return nil
		}))
		ExpectEqual(t, "standard input is unchanged", string(actual) == expected, true)
		ExpectEqual(t, "end count", endCount, 1)
	}
	Check(ReadStdin(context.Background(), PackAndImport(t.TempDir(), transfer.PackOptions{}), func([]byte, uint64, bool) error {
		t.Error("an input without standard input has one")
		return nil
	}))
}
