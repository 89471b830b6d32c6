package jobfs

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func (j *testJob) getOverlay(subdirectory string) Overlay {
	return Overlay{ReadImage: func(read func(sparse.Reader) error) error { return read(j.mergeImages()) }, Subdirectory: subdirectory, WorkingDirectory: j.workingDirectory, OutputDirectory: j.workingDirectory}
}

// runAfter runs script in a job whose input is directory with overlays, and returns the job and its mount.
func runAfter(t *testing.T, directory, script string, overlays ...Overlay) (*testJob, testMount) {
	t.Helper()
	job := startJob(t, directory)
	writer := sparsetest.NewWriter(nil)
	check(OverlayInput(t.Context(), job.image, overlays, writer, OverlayOptions{KeepsOriginals: true, WorkingDirectory: directory, Roots: job.roots}))
	job.image = writer.Finish()
	job.restart()
	mount := job.mount(0, 0)
	job.runScript(t, mount, "umask 022; "+script)
	return job, mount
}

func TestOverlayCarriesOutputAlongAChain(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"kept": "input", "changed": "input", "removed": "input", "retyped": "input"})
	first, _ := runAfter(t, directory, "printf a >changed; rm removed retyped; mkdir retyped; printf a >retyped/grid; printf a >state; ln state link; ln -s kept alias")
	left, _ := runAfter(t, directory, "printf b >changed", first.getOverlay(""))
	right, _ := runAfter(t, directory, "printf c >right", first.getOverlay(""))
	member, _ := runAfter(t, directory, "printf m >result", left.getOverlay(""))
	last, mount := runAfter(t, directory, "printf d >>state", member.getOverlay("model-0"), right.getOverlay(""))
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
	_, mount := runAfter(t, createFiles(t.TempDir(), map[string]string{"namelist": "second"}), "true", first.getOverlay(""))
	expectTree(t, mount.config.Path, map[string]string{"namelist": `644 "second"`})
}

func TestOutputOnlyDirectoryIsUploadedEmptyAndWrittenBack(t *testing.T) {
	outside := createFiles(t.TempDir(), map[string]string{"old": "large"})
	directory := createFiles(t.TempDir(), map[string]string{"results": "-> " + outside})
	job := startJob(t, directory)
	job.image = packAndImport(directory, transfer.PackOptions{OutputOnly: []string{filepath.Join(directory, "results")}})
	job.restart()
	job.runScript(t, job.mount(0, 0), "umask 022; test ! -e results/old && printf new >results/new")
	job.applyOutput(directory)
	expectTree(t, outside, map[string]string{"old": `644 "large"`, "new": `644 "new"`})
}

func TestOverlayOrdersChangesByDescent(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"consumed": "stale", "recreated": "stale", "older": "adjusted", "both": "input", "grid": "grid"})
	base, _ := runAfter(t, directory, "printf new >consumed; rm recreated; printf base >state")
	adjust, _ := runAfter(t, directory, "rm consumed; printf stale >recreated; mv older state; printf + >>both; ln grid link", base.getOverlay(""))
	forecast, _ := runAfter(t, directory, "true", adjust.getOverlay(""))
	plot, _ := runAfter(t, directory, "chmod 600 both", base.getOverlay(""))
	for _, jobs := range [][]*testJob{{plot, forecast, base}, {forecast, plot, base}, {base, adjust, plot}, {adjust, base, plot}} {
		_, mount := runAfter(t, directory, "printf + >>grid", jobs[0].getOverlay(""), jobs[1].getOverlay(""), jobs[2].getOverlay(""))
		expectTree(t, mount.config.Path, map[string]string{
			"recreated": `644 "stale"`, "state": `644 "adjusted"`, "both": `600 "input+"`, "grid": `644 "grid+"`, "link": `644 "grid+"`,
		})
	}
}

func TestOverlayHasWhatAMemberInheritedAndChanged(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"grid": "stale"})
	prepare, _ := runAfter(t, directory, "printf grid >grid; mkdir -p tiles/north; touch tiles/a tiles/b")
	member, _ := runAfter(t, directory, "printf + >>grid; rm -r tiles; printf archive >tiles", prepare.getOverlay(""))
	_, mount := runAfter(t, directory, "printf a >tiles/a", member.getOverlay("storm-0"))
	expectTree(t, mount.getPath("storm-0"), map[string]string{"grid": `644 "grid+"`, "tiles": `644 "archive"`})
	expectTree(t, mount.getPath("tiles"), map[string]string{"north": "directory 755", "a": `644 "a"`, "b": `644 ""`})
	expectEqual(t, "grid", string(must(readPath(mount.getPath("grid")))), "grid")
}

func TestOverlayAppliesAttributesOnlyToTheSameContents(t *testing.T) {
	createInput := func(text string) string {
		return createFiles(t.TempDir(), map[string]string{"namelist": text, "script": "same"})
	}
	first, _ := runAfter(t, createInput("first"), "chmod 700 namelist script")
	second, _ := runAfter(t, createInput("second"), "true", first.getOverlay(""))
	_, mount := runAfter(t, createInput("third"), "true", second.getOverlay(""))
	expectTree(t, mount.config.Path, map[string]string{"namelist": `644 "third"`, "script": `700 "same"`})
}
