package vm

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/sparse/sparsetest"
	"github.com/gang-cluster/gang/internal/vm/sandbox"
)

// launchMountedShell starts a mounted copy of sh, which has a mounted file open and prints its
// first line at the end. It returns the host directory of both files.
func launchMountedShell(t *testing.T, dataSize int64) (*rank, string) {
	directory := t.TempDir()
	shell, err := os.ReadFile("/bin/sh")
	check(t, err)
	check(t, os.Chmod(directory, 0o755))
	// A process that another test forks meanwhile would keep the program open for writing.
	barrier, err := newForkBarrier()
	check(t, err)
	check(t, os.WriteFile(directory+"/sh", shell, 0o755))
	barrier.release(true)
	check(t, os.WriteFile(directory+"/data", []byte("old\n"), 0o644))
	check(t, os.Truncate(directory+"/data", dataSize))
	config := newConfig(t)
	config.Sandbox.Mounts = append(config.Sandbox.Mounts, sandbox.Mount{Source: directory, Target: "/mounted"})
	r := launchRank(t, config, "/mounted/sh", "-c", "exec 3< /mounted/data; echo waiting; read line; read line <&3; echo $line")
	r.waitForStep()
	return r, directory
}

func replaceFile(t *testing.T, path string) {
	check(t, os.WriteFile(path+".new", []byte("new\n"), 0o755))
	check(t, os.Rename(path+".new", path))
}

func (r *rank) expectOutput(expected string) {
	r.t.Helper()
	if output := r.finish(); output != expected {
		r.t.Errorf("the guest wrote %q, expected %q", output, expected)
	}
}

// copyCountingWriter counts the bytes that are written to the copies of host files.
type copyCountingWriter struct {
	sparse.Writer
	byteCount atomic.Int64
}

func (w *copyCountingWriter) WriteAt(ctx context.Context, data []byte, offset uint64) error {
	if offset >= copyArea.Offset {
		w.byteCount.Add(int64(len(data)))
	}
	return w.Writer.WriteAt(ctx, data, offset)
}

// measureCopiedBytes takes a checkpoint, and returns how many bytes of host files it wrote.
func (r *rank) measureCopiedBytes() int64 {
	r.t.Helper()
	frozen, err := r.vm.Freeze(r.ctx)
	check(r.t, err)
	image := sparsetest.NewWriter(r.image)
	writer := &copyCountingWriter{Writer: image}
	snapshot, err := frozen.Snapshot(r.ctx, writer)
	check(r.t, err)
	check(r.t, frozen.Resume())
	check(r.t, snapshot.WriteTo(r.ctx, writer))
	snapshot.Accept()
	r.image = image.Finish()
	return writer.byteCount.Load()
}

func TestImageSurvivesLaterChangeOfMountedFiles(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*testing.T, string){
		"replaced":    replaceFile,
		"deleted":     func(t *testing.T, path string) { check(t, os.Remove(path)) },
		"overwritten": func(t *testing.T, path string) { check(t, os.WriteFile(path, []byte("new\n"), 0o755)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, directory := launchMountedShell(t, 4)
			r.freezeAndSave()
			r.vm.Kill()
			change(t, filepath.Join(directory, "data"))
			replaceFile(t, filepath.Join(directory, "sh"))
			restoration := r.prepareRestore()
			check(t, restoration.Load(r.ctx, r.image, nil))
			r.finishRestore(restoration)
			r.migrate(func() {})
			r.restart()
			r.expectOutput("old\n")
		})
	}
}

func TestMigrationSurvivesReplacementAfterPrecopy(t *testing.T) {
	t.Parallel()
	r, directory := launchMountedShell(t, 4)
	r.migrate(func() {
		replaceFile(t, directory+"/sh")
		replaceFile(t, directory+"/data")
	})
	r.restart()
	r.expectOutput("old\n")
}

func TestHostFilesAreCopiedOnce(t *testing.T) {
	t.Parallel()
	r, directory := launchMountedShell(t, maxEagerCopyBytes+1)
	if byteCount := r.measureCopiedBytes(); byteCount == 0 || byteCount > maxEagerCopyBytes {
		t.Errorf("the first snapshot copied %d bytes, expected the program without the large file", byteCount)
	}
	replaceFile(t, directory+"/sh")
	replaceFile(t, directory+"/data")
	for _, expected := range []int64{maxEagerCopyBytes + sparse.PageSize, 0} {
		if byteCount := r.measureCopiedBytes(); byteCount != expected {
			t.Errorf("a snapshot after the replacement copied %d bytes, expected %d", byteCount, expected)
		}
	}
	r.restart()
	r.expectOutput("old\n")
}
