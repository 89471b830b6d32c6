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
	modificationTime := must(os.Stat(path)).ModTime()
	check(os.WriteFile(path, []byte(contents), 0o644))
	check(os.Chtimes(path, time.Time{}, modificationTime))
}

func exportChanges(job *testJob) []byte {
	var stream bytes.Buffer
	check(ExportChanges(context.Background(), job.mergeImages(), &stream))
	return stream.Bytes()
}

func TestOutputKeepsEveryVersionThatTheJobDidNotStartFrom(t *testing.T) {
	longName := strings.Repeat("n", dirformat.MaxNameLength)
	directory := createFiles(t.TempDir(), map[string]string{
		"unchanged": "input", "disguised": "input", "removed": "input", "moved": "input", "moved.replaced": "backup",
	})
	job := startJob(t, directory)
	job.runScript(t, job.mount(0, 0), "rm removed; printf job | tee unchanged disguised moved future equal link >"+longName)
	overwriteKeepingTime(filepath.Join(directory, "disguised"), "other")
	overwriteKeepingTime(filepath.Join(directory, "removed"), "other")
	createFiles(directory, map[string]string{"older": "older", "future": "future", "equal": "job", "link": "-> unchanged", longName: "long"})
	check(os.Chtimes(filepath.Join(directory, "older"), time.Time{}, time.Unix(1, 0)))
	check(os.Chtimes(filepath.Join(directory, "future"), time.Time{}, time.Now().Add(time.Hour)))
	check(os.Rename(filepath.Join(directory, "older"), filepath.Join(directory, "moved")))
	for _, expectedWarningCount := range []int{6, 1} {
		expectEqual(t, "warning count", len(exportAndApply(job.mergeImages(), directory).Warnings), expectedWarningCount)
		expectTree(t, directory, map[string]string{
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
		createFiles(directory, map[string]string{fmt.Sprint(index): "input"})
	}
	var streams [][]byte
	for index := range jobCount {
		job := startJob(t, directory)
		job.runScript(t, job.mount(0, 0), fmt.Sprintf("for name in $(seq 0 %d); do printf $name-%d >$name; done", fileCount-1, index))
		streams = append(streams, exportChanges(job))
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
	expectEqual(t, "number of versions", len(versions), jobCount*fileCount)
}

func TestOutputWithoutRenameFlagsKeepsAFileThatIsRenamedOntoItsPath(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"restart": "input", "restart.new": "other"})
	job := startJob(t, directory)
	job.runScript(t, job.mount(0, 0), "printf job >restart")
	recorder, mountPoint := mountSyncRecorder(t, directory)
	recorder.beforeRename.Store(new(func(oldName, newName string) {
		if oldName == "restart" || newName == "restart" {
			recorder.beforeRename.Store(nil)
			check(os.Rename(filepath.Join(directory, "restart.new"), filepath.Join(directory, "restart")))
		}
	}))
	expectEqual(t, "warning count", len(job.applyOutput(mountPoint).Warnings), 1)
	expectTree(t, directory, map[string]string{"restart": `644 "job"`, "restart.replaced": `644 "other"`})
}

func TestTransferWithoutALeaseKeepsNewerResults(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"results/level": "input"})
	job := startJob(t, directory)
	mount := job.mount(0, 0)
	job.runScript(t, mount, "umask 022; printf stopped >results/level")
	stopped := job.mergeImages()
	job.runScript(t, mount, "umask 022; printf final | tee results/level >results/summary")
	results := filepath.Join(directory, "results")
	check(errors.Join(unix.Mount(results, results, "", unix.MS_BIND, ""), unix.Mount(directory, directory, "", unix.MS_BIND|unix.MS_REC, "")))
	t.Cleanup(func() {
		check(errors.Join(unix.Unmount(directory, unix.MNT_DETACH), unix.Unmount(results, unix.MNT_DETACH)))
	})
	check(unix.Mount("", directory, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	expectEqual(t, "warning count", len(must(applyWithLease(job.mergeImages(), directory, transfer.ApplyOptions{IsFinal: true}, nil)).Warnings), 0)
	// A host that was paused since the job was stopped continues.
	expectEqual(t, "the output is partial", must(applyWithLease(stopped, directory, transfer.ApplyOptions{}, nil)).IsPartial, true)
	expectTree(t, results, map[string]string{"level": `644 "final"`, "summary": `644 "final"`, "level.job-output": `644 "stopped"`})
}

func TestOutputOfAnEarlierCheckpointKeepsAReplacedInput(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"restart": "input", "scratch": "input"})
	job := startJob(t, directory)
	mount := job.mount(0, 0)
	job.runScript(t, mount, "rm scratch")
	resumedStream := exportChanges(job)
	job.runScript(t, mount, "printf stopped | tee restart scratch >core")
	exportAndApply(job.mergeImages(), directory)
	summary := must(transfer.ApplyChanges(context.Background(), bytes.NewReader(resumedStream), directory))
	expectEqual(t, "warning count", len(summary.Warnings), 1)
	expectTree(t, directory, map[string]string{"restart": `644 "stopped"`})
}

func TestStdinIsStoredWithTheInput(t *testing.T) {
	for _, expected := range []string{"", "&namelist /\n", strings.Repeat("0123456789\x00", 300_000)} {
		image := packAndImport(t.TempDir(), transfer.PackOptions{Stdin: io.NewSectionReader(strings.NewReader("skipped"+expected), 7, int64(len(expected)))})
		var actual []byte
		endCount := 0
		check(ReadStdin(context.Background(), image, func(data []byte, offset uint64, isLast bool) error {
			if actual = append(actual[:offset], data...); isLast {
				endCount++
			}
			return nil
		}))
		expectEqual(t, "standard input is unchanged", string(actual) == expected, true)
		expectEqual(t, "end count", endCount, 1)
	}
	check(ReadStdin(context.Background(), packAndImport(t.TempDir(), transfer.PackOptions{}), func([]byte, uint64, bool) error {
		t.Error("an input without standard input has one")
		return nil
	}))
}
