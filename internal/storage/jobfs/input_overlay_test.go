package jobfs

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// runAfter runs script in a job whose input is directory with overlays, and returns the job and its mount.
func runAfter(t *testing.T, directory, script string, overlays ...Overlay) (*testJob, testMount) {
	t.Helper()
	job := startJob(t, directory)
	writer := sparsetest.NewWriter(nil)
	check(OverlayInput(t.Context(), job.image, overlays, writer))
	job.image = writer.Finish()
	job.restart()
	mount := job.mount(0, 0)
	job.runScript(t, mount, "umask 022; "+script)
	return job, mount
}

func TestOverlayCarriesOutputAlongAChain(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"kept": "input", "changed": "input", "removed": "input", "retyped": "input"})
	first, _ := runAfter(t, directory, "printf a >changed; rm removed retyped; mkdir retyped; printf a >retyped/grid; printf a >state; ln state link; ln -s kept alias")
	left, _ := runAfter(t, directory, "printf b >changed", Overlay{Image: first.mergeImages()})
	right, _ := runAfter(t, directory, "printf c >right", Overlay{Image: first.mergeImages()})
	member, _ := runAfter(t, directory, "printf m >result", Overlay{Image: left.mergeImages()})
	last, mount := runAfter(t, directory, "printf d >>state", Overlay{Image: member.mergeImages(), Subdirectory: "model-0"}, Overlay{Image: right.mergeImages()})
	expected := map[string]string{
		"kept": `644 "input"`, "changed": `644 "b"`, "retyped": "directory 755", "retyped/grid": `644 "a"`, "state": `644 "ad"`, "link": `644 "ad"`,
		"alias": "-> kept", "right": `644 "c"`, "model-0": "directory 755", "model-0/result": `644 "m"`,
	}
	check(unix.Chmod(mount.getPath("model-0"), 0o755))
	expectTree(t, mount.config.Path, expected)

	// Each job replaces its predecessor's version without a backup, and writes only its own changes.
	for _, job := range []*testJob{first, left, right, last} {
		expectEqual(t, "warning count", len(exportAndApply(job.mergeImages(), directory).Warnings), 0)
	}
	delete(expected, "model-0")
	delete(expected, "model-0/result")
	expectTree(t, directory, expected)
}

func TestOverlayKeepsAnInputThatDiffersFromTheRemovedOne(t *testing.T) {
	first, _ := runAfter(t, createFiles(t.TempDir(), map[string]string{"namelist": "first"}), "rm namelist")
	_, mount := runAfter(t, createFiles(t.TempDir(), map[string]string{"namelist": "second"}), "true", Overlay{Image: first.mergeImages()})
	expectTree(t, mount.config.Path, map[string]string{"namelist": `644 "second"`})
}

func TestOutputOnlyDirectoryIsUploadedEmptyAndWrittenBack(t *testing.T) {
	outside := createFiles(t.TempDir(), map[string]string{"old": "large"})
	directory := createFiles(t.TempDir(), map[string]string{"results": "-> " + outside})
	job := startJob(t, t.TempDir())
	job.image = packAndImport(directory, transfer.PackOptions{OutputOnly: []string{filepath.Join(directory, "results")}})
	job.restart()
	job.runScript(t, job.mount(0, 0), "umask 022; test ! -e results/old && printf new >results/new")
	exportAndApply(job.mergeImages(), directory)
	expectTree(t, outside, map[string]string{"old": `644 "large"`, "new": `644 "new"`})
}
