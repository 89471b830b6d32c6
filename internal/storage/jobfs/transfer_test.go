package jobfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

func (j *testJob) runScript(t *testing.T, mount testMount, script string) {
	t.Helper()
	command := mount.runShell(script)
	if len(j.roots) > 0 {
		command = j.runAtTruePaths(mount, script)
	}
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("script %q: %v\n%s", script, err, output)
	}
	j.checkpoint(mount)
}

// runAtTruePaths runs script with the mounts of a VM.
func (j *testJob) runAtTruePaths(mount testMount, script string) *exec.Cmd {
	setup := ""
	for _, root := range j.roots {
		setup += fmt.Sprintf("mount -c --bind %q %q; ", mount.getPath(dirformat.RootsDirectory+root.Path), root.Path)
	}
	setup += fmt.Sprintf("mount -c --bind %q %q; cd %[2]q; ", mount.config.Path, j.workingDirectory)
	return exec.Command("unshare", "--mount", "sh", "-ec", setup+script)
}

func TestInputSymlinks(t *testing.T) {
	outside := createFiles(t.TempDir(), map[string]string{"grid": "grid", "forcing/wind": "wind", "forcing/loop": "-> ."})
	input := t.TempDir()
	createFiles(input, map[string]string{
		"file": "text", "relative": "-> file", "absolute": "-> " + input + "/file", "dangling": "-> missing", "cycle": "-> cycle",
		"null": "-> /dev/null", "grid1": "-> " + outside + "/grid", "grid2": "-> " + outside + "/grid",
		"forcing": "-> " + outside + "/forcing", "cluster/key": "secret", "key": "-> cluster/key",
	})
	check(unix.Mkfifo(filepath.Join(input, "fifo"), 0o644))
	job := startJob(t, t.TempDir())
	job.image = packAndImport(input, transfer.PackOptions{Exclude: []string{filepath.Join(input, "cluster")}})
	job.restart()
	mount := job.mount(0, 0)
	expectTree(t, mount.config.Path, map[string]string{
		"file": `644 "text"`, "relative": "-> file", "absolute": "-> " + input + "/file", "dangling": "-> missing", "cycle": "-> cycle",
		"fifo": "pipe 644", "null": "-> /dev/null", "grid1": "-> " + outside + "/grid", "grid2": "-> " + outside + "/grid",
		"forcing": "-> " + outside + "/forcing", "key": "-> cluster/key",
	})
	expectTree(t, mount.getPath(dirformat.RootsDirectory+outside), map[string]string{
		"grid": `644 "grid"`, "forcing": "directory 755", "forcing/wind": `644 "wind"`, "forcing/loop": "-> .",
	})
	var status unix.Stat_t
	check(unix.Stat(mount.getPath("file"), &status))
	expectEqual(t, "modification time", status.Mtim.Nano(), must(os.Stat(filepath.Join(input, "file"))).ModTime().UnixNano())
}

func TestOversizedInputIsRefusedBeforeAnyOutput(t *testing.T) {
	input := createFiles(t.TempDir(), map[string]string{"huge": ""})
	check(os.Truncate(filepath.Join(input, "huge"), dirformat.MaxInputBytes+1))
	var stream bytes.Buffer
	expectEqual(t, "error is ErrInputTooLarge", errors.Is(transfer.PackInput(context.Background(), input, &stream, transfer.PackOptions{}), transfer.ErrInputTooLarge), true)
	expectEqual(t, "stream length", stream.Len(), 0)
}

func TestOutputKeepsUserData(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"old/edited": "input", "old/plain": "input", "untouched": "input"})
	job := startJob(t, directory)
	mount := job.mount(0, 0)
	job.runScript(t, mount, "rm -r old; printf 1 >first; printf 2 >second; printf 3 >third")
	createFiles(directory, map[string]string{"old/edited": "edited", "old/created": "user", "untouched": "edited"})
	exportAndApply(job.mergeImages(), directory)
	check(os.Rename(filepath.Join(directory, "first"), filepath.Join(directory, "saved")))
	createFiles(directory, map[string]string{"second": "edited"})
	job.runScript(t, mount, "rm first second third")
	expectEqual(t, "warning count", len(exportAndApply(job.mergeImages(), directory).Warnings), 2)
	expectTree(t, directory, map[string]string{
		"old": "directory 755", "old/edited": `644 "edited"`, "old/created": `644 "user"`,
		"untouched": `644 "edited"`, "saved": `644 "1"`, "second": `644 "edited"`,
	})

	other := createFiles(t.TempDir(), map[string]string{"old/plain": "unrelated"})
	exportAndApply(job.mergeImages(), other)
	expectTree(t, other, map[string]string{"old": "directory 755", "old/plain": `644 "unrelated"`})
}

func TestOutputKeepsVersionThatChangedDuringJob(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"results": "0", "log": "0"})
	job := startJob(t, directory)
	mount := job.mount(0, 0)
	job.runScript(t, mount, "printf 1 >>results; printf 1 >>log")
	createFiles(directory, map[string]string{"results": "0 from another job"})
	// File times come from a coarse clock, which may still precede the submission.
	check(os.Chtimes(filepath.Join(directory, "results"), time.Time{}, time.Now()))
	expectEqual(t, "warning count", len(exportAndApply(job.mergeImages(), directory).Warnings), 1)
	job.runScript(t, mount, "printf 2 >>results")
	expectEqual(t, "warning count", len(exportAndApply(job.mergeImages(), directory).Warnings), 0)
	expectTree(t, directory, map[string]string{"results": `644 "012"`, "results.replaced": `644 "0 from another job"`, "log": `644 "01"`})
}

func TestTruncatedOutputKeepsRenamedInput(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"old": "contents"})
	job := startJob(t, directory)
	job.runScript(t, job.mount(0, 0), "mv old new")
	var stream bytes.Buffer
	check(ExportChanges(context.Background(), job.mergeImages(), &stream))
	for length := range stream.Len() {
		_, err := transfer.ApplyChanges(context.Background(), bytes.NewReader(stream.Bytes()[:length]), directory)
		expectEqual(t, "error is ErrInvalidStream", errors.Is(err, transfer.ErrInvalidStream), true)
		actual := describeTree(directory)
		if actual["new"] == `644 "contents"` {
			delete(actual, "new")
		}
		expectEqual(t, "only the old name and a complete new file exist", len(actual) == 1 && actual["old"] == `644 "contents"`, true)
	}
}
