package jobfs

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// CreateRoots returns a directory with the working directory run, the root data and the root files/grid.
func CreateRoots(top string) (workingDirectory string) {
	CreateFiles(top, map[string]string{
		"run/data": "-> ../data", "run/grid": "-> " + top + "/files/grid", "run/namelist": "input",
		"data/restart": "input", "data/script": "input", "data/old/wind": "wind", "data/latest": "-> restart", "files/grid": "grid", "files/other": "other",
	})
	return filepath.Join(top, "run")
}

func TestFinalTransferUndoesAndFencesChangesOfOtherRoots(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, parent string) {
		top, saved := filepath.Join(parent, "top"), filepath.Join(parent, "saved")
		job := StartJob(t, CreateRoots(top))
		Check(exec.Command("cp", "-a", top, saved).Run())
		mount := job.Mount(0, 0)
		job.RunScript(t, mount, "umask 022; printf final >data/forecast")
		final := job.MergeImages()
		job.RunScript(t, mount, `printf stopped | tee data/forecast data/restart grid >data/core; rm -r data/old; chmod 700 data/script data
			ln -sfn core data/latest; rm data; mkdir data; touch data/file`)
		expected := describeTree(top)
		expected["data/forecast"] = `644 "final"`
		overtakeAtEachStep(t, job.MergeImages(), final, job.Roots, func() string {
			Check(errors.Join(os.RemoveAll(top), exec.Command("cp", "-a", saved, top).Run()))
			return job.WorkingDirectory
		}, func(string) { ExpectTree(t, top, expected) })
	})
}

func TestOutputWritesOnlyTheRootsThatTheSubmitterListed(t *testing.T) {
	top := t.TempDir()
	job := StartJob(t, CreateRoots(top))
	expected, mount := describeTree(top), job.Mount(0, 0)
	job.RunScript(t, mount, "umask 022; printf new | tee data/result >grid; rm data/restart; printf new >"+dirformat.RootsDirectory+top+"/files/other")
	preview := t.TempDir()
	ExpectEqual(t, "a preview is partial", ExportAndApply(job.MergeImages(), preview).IsPartial, false)
	ExpectTree(t, top, expected)
	ExpectTree(t, filepath.Join(preview, "outside.job-output", top), map[string]string{
		"data": "directory 755", "data/result": `644 "new"`, "files": "directory 755", "files/grid": `644 "new"`, "files/other": `644 "new"`,
	})
	ExpectEqual(t, "warning count", len(job.ApplyOutput(job.WorkingDirectory).Warnings), 1)
	ExpectTree(t, filepath.Join(top, "files"), map[string]string{"grid": `644 "new"`, "other": `644 "other"`})
}

func TestOutputForARemovedRootIsKept(t *testing.T) {
	top := t.TempDir()
	job := StartJob(t, CreateRoots(top))
	job.RunScript(t, job.Mount(0, 0), "umask 022; printf new >data/result")
	Check(os.RemoveAll(filepath.Join(top, "data")))
	ExpectEqual(t, "the output is partial", job.ApplyOutput(job.WorkingDirectory).IsPartial, true)
	ExpectTree(t, filepath.Join(job.WorkingDirectory, "outside.job-output", top), map[string]string{"data": "directory 755", "data/result": `644 "new"`})
}

func TestRootMayContainTheWorkingDirectory(t *testing.T) {
	top := CreateFiles(t.TempDir(), map[string]string{"run/up": "-> ..", "run/state": "input"})
	job := StartJob(t, filepath.Join(top, "run"))
	job.RunScript(t, job.Mount(0, 0), "umask 022; printf new | tee up/result >up/run/state; grep new state")
	ExpectEqual(t, "warning count", len(job.ApplyOutput(job.WorkingDirectory).Warnings), 0)
	ExpectTree(t, top, map[string]string{"run": "directory 755", "run/up": "-> ..", "run/state": `644 "new"`, "result": `644 "new"`})
}
