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

func (j *TestJob) RunScript(t *testing.T, mount TestMount, script string) {
	t.Helper()
	command := mount.RunShell(script)
	if len(j.Roots) > 0 {
		command = j.runAtTruePaths(mount, script)
	}
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("script %q: %v\n%s", script, err, output)
	}
	j.Checkpoint(mount)
}

// runAtTruePaths runs script with the mounts of a VM.
func (j *TestJob) runAtTruePaths(mount TestMount, script string) *exec.Cmd {
	setup := ""
	for _, root := range j.Roots {
		setup += fmt.Sprintf("mount -c --bind %q %q; ", mount.GetPath(dirformat.RootsDirectory+root.Path), root.Path)
	}
	setup += fmt.Sprintf("mount -c --bind %q %q; cd %[2]q; ", mount.Config.Path, j.WorkingDirectory)
	return exec.Command("unshare", "--mount", "sh", "-ec", setup+script)
}

func TestInputSymlinks(t *testing.T) {
	outside := CreateFiles(t.TempDir(), map[string]string{"grid": "grid", "forcing/wind": "wind", "forcing/loop": "-> ."})
	input := t.TempDir()
	CreateFiles(input, map[string]string{
		"file": "text", "relative": "-> file", "absolute": "-> " + input + "/file", "dangling": "-> missing", "cycle": "-> cycle",
		"null": "-> /dev/null", "grid1": "-> " + outside + "/grid", "grid2": "-> " + outside + "/grid",
		"forcing": "-> " + outside + "/forcing", "cluster/key": "secret", "key": "-> cluster/key",
	})
	Check(unix.Mkfifo(filepath.Join(input, "fifo"), 0o644))
	job := StartJob(t, t.TempDir())
	job.Image = PackAndImport(input, transfer.PackOptions{Exclude: []string{filepath.Join(input, "cluster")}})
	job.Restart()
	mount := job.Mount(0, 0)
	ExpectTree(t, mount.Config.Path, map[string]string{
		"file": `644 "text"`, "relative": "-> file", "absolute": "-> " + input + "/file", "dangling": "-> missing", "cycle": "-> cycle",
		"fifo": "pipe 644", "null": "-> /dev/null", "grid1": "-> " + outside + "/grid", "grid2": "-> " + outside + "/grid",
		"forcing": "-> " + outside + "/forcing", "key": "-> cluster/key",
	})
	ExpectTree(t, mount.GetPath(dirformat.RootsDirectory+outside), map[string]string{
		"grid": `644 "grid"`, "forcing": "directory 755", "forcing/wind": `644 "wind"`, "forcing/loop": "-> .",
	})
	var status unix.Stat_t
	Check(unix.Stat(mount.GetPath("file"), &status))
	ExpectEqual(t, "modification time", status.Mtim.Nano(), Must(os.Stat(filepath.Join(input, "file"))).ModTime().UnixNano())
}

func TestOversizedInputIsRefusedBeforeAnyOutput(t *testing.T) {
	input := CreateFiles(t.TempDir(), map[string]string{"huge": ""})
	Check(os.Truncate(filepath.Join(input, "huge"), dirformat.MaxInputBytes+1))
	var stream bytes.Buffer
	ExpectEqual(t, "error is ErrInputTooLarge", errors.Is(transfer.PackInput(context.Background(), input, &stream, transfer.PackOptions{}), transfer.ErrInputTooLarge), true)
	ExpectEqual(t, "stream length", stream.Len(), 0)
}

func TestOutputKeepsUserData(t *testing.T) {
	directory := CreateFiles(t.TempDir(), map[string]string{"old/edited": "input", "old/plain": "input", "untouched": "input"})
	job := StartJob(t, directory)
	mount := job.Mount(0, 0)
	job.RunScript(t, mount, "rm -r old; printf 1 >first; printf 2 >second; printf 3 >third")
	CreateFiles(directory, map[string]string{"old/edited": "edited", "old/created": "user", "untouched": "edited"})
	ExportAndApply(job.MergeImages(), directory)
	Check(os.Rename(filepath.Join(directory, "first"), filepath.Join(directory, "saved")))
	CreateFiles(directory, map[string]string{"second": "edited"})
	job.RunScript(t, mount, "rm first second third")
	ExpectEqual(t, "warning count", len(ExportAndApply(job.MergeImages(), directory).Warnings), 2)
	ExpectTree(t, directory, map[string]string{
		"old": "directory 755", "old/edited": `644 "edited"`, "old/created": `644 "user"`,
		"untouched": `644 "edited"`, "saved": `644 "1"`, "second": `644 "edited"`,
	})

	other := CreateFiles(t.TempDir(), map[string]string{"old/plain": "unrelated"})
	ExportAndApply(job.MergeImages(), other)
	ExpectTree(t, other, map[string]string{"old": "directory 755", "old/plain": `644 "unrelated"`})
}

func TestOutputKeepsVersionThatChangedDuringJob(t *testing.T) {
	directory := CreateFiles(t.TempDir(), map[string]string{"results": "0", "log": "0"})
	job := StartJob(t, directory)
	mount := job.Mount(0, 0)
	job.RunScript(t, mount, "printf 1 >>results; printf 1 >>log")
	CreateFiles(directory, map[string]string{"results": "0 from another job"})
	// File times come from a coarse clock, which may still precede the submission.
	Check(os.Chtimes(filepath.Join(directory, "results"), time.Time{}, time.Now()))
	ExpectEqual(t, "warning count", len(ExportAndApply(job.MergeImages(), directory).Warnings), 1)
	job.RunScript(t, mount, "printf 2 >>results")
	ExpectEqual(t, "warning count", len(ExportAndApply(job.MergeImages(), directory).Warnings), 0)
	ExpectTree(t, directory, map[string]string{"results": `644 "012"`, "results.replaced": `644 "0 from another job"`, "log": `644 "01"`})
}

func TestTruncatedOutputKeepsRenamedInput(t *testing.T) {
	directory := CreateFiles(t.TempDir(), map[string]string{"old": "contents"})
	job := StartJob(t, directory)
	job.RunScript(t, job.Mount(0, 0), "mv old new")
	var stream bytes.Buffer
	Check(ExportChanges(context.Background(), job.MergeImages(), &stream))
	for length := range stream.Len() {
		_, err := transfer.ApplyChanges(context.Background(), bytes.NewReader(stream.Bytes()[:length]), directory)
		ExpectEqual(t, "error is ErrInvalidStream", errors.Is(err, transfer.ErrInvalidStream), true)
		actual := describeTree(directory)
		if actual["new"] == `644 "contents"` {
			delete(actual, "new")
		}
		ExpectEqual(t, "only the old name and a complete new file exist", len(actual) == 1 && actual["old"] == `644 "contents"`, true)
	}
}
