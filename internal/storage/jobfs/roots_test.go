package jobfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// createRoots returns a directory with the working directory run, the root data and the root files/grid.
func createRoots(top string) (workingDirectory string) {
	createFiles(top, map[string]string{
		"run/data": "-> ../data", "run/grid": "-> " + top + "/files/grid", "run/namelist": "input",
		"data/restart": "input", "data/script": "input", "data/old/wind": "wind", "data/latest": "-> restart", "files/grid": "grid", "files/other": "other",
	})
	return filepath.Join(top, "run")
}

func TestFinalTransferUndoesAndFencesChangesOfOtherRoots(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, parent string) {
		top, saved := filepath.Join(parent, "top"), filepath.Join(parent, "saved")
		job := startJob(t, createRoots(top))
		check(exec.Command("cp", "-a", top, saved).Run())
		mount := job.mount(0, 0)
		job.runScript(t, mount, "umask 022; printf final >data/forecast")
		final := job.mergeImages()
		job.runScript(t, mount, `printf stopped | tee data/forecast data/restart grid >data/core; rm -r data/old; chmod 700 data/script data
			ln -sfn core data/latest; rm data; mkdir data; touch data/file`)
		expected := describeTree(top)
		expected["data/forecast"] = `644 "final"`
		overtakeAtEachStep(t, job.mergeImages(), final, job.roots, func() string {
			check(errors.Join(os.RemoveAll(top), exec.Command("cp", "-a", saved, top).Run()))
			return job.workingDirectory
		}, func(string) { expectTree(t, top, expected) })
	})
}

func TestOutputWritesOnlyTheRootsThatTheSubmitterListed(t *testing.T) {
	top := t.TempDir()
	job := startJob(t, createRoots(top))
	expected, mount := describeTree(top), job.mount(0, 0)
	job.runScript(t, mount, "umask 022; printf new | tee data/result >grid; rm data/restart; printf new >"+dirformat.RootsDirectory+top+"/files/other")
	preview := t.TempDir()
	expectEqual(t, "a preview is partial", exportAndApply(job.mergeImages(), preview).IsPartial, false)
	expectTree(t, top, expected)
	expectTree(t, filepath.Join(preview, "outside.job-output", top), map[string]string{
		"data": "directory 755", "data/result": `644 "new"`, "files": "directory 755", "files/grid": `644 "new"`, "files/other": `644 "new"`,
	})
	expectEqual(t, "warning count", len(job.applyOutput(job.workingDirectory).Warnings), 1)
	expectTree(t, filepath.Join(top, "files"), map[string]string{"grid": `644 "new"`, "other": `644 "other"`})
}

func TestOutputForARemovedRootIsKept(t *testing.T) {
	top := t.TempDir()
	job := startJob(t, createRoots(top))
	job.runScript(t, job.mount(0, 0), "umask 022; printf new >data/result")
	check(os.RemoveAll(filepath.Join(top, "data")))
	expectEqual(t, "the output is partial", job.applyOutput(job.workingDirectory).IsPartial, true)
	expectTree(t, filepath.Join(job.workingDirectory, "outside.job-output", top), map[string]string{"data": "directory 755", "data/result": `644 "new"`})
}

func TestRootMayContainTheWorkingDirectory(t *testing.T) {
	top := createFiles(t.TempDir(), map[string]string{"run/up": "-> ..", "run/state": "input"})
	job := startJob(t, filepath.Join(top, "run"))
	job.runScript(t, job.mount(0, 0), "umask 022; printf new | tee up/result >up/run/state; grep new state")
	expectEqual(t, "warning count", len(job.applyOutput(job.workingDirectory).Warnings), 0)
	expectTree(t, top, map[string]string{"run": "directory 755", "run/up": "-> ..", "run/state": `644 "new"`, "result": `644 "new"`})
}

func TestMembersShareTheOtherRootsAndKeepTheirLinks(t *testing.T) {
	top := t.TempDir()
	directory := createRoots(top)
	member, _ := runAfter(t, directory, `printf member | tee level >data/result; rm data/restart
		ln -s $PWD/level latest; ln -s $PWD/namelist settings; ln -s ../data/result result; ln -s ../run/level data/level
		ln -s data/result through; ln -s namelist plain`)
	const script = `test "$(cat storm-0/latest storm-0/settings storm-0/result data/level storm-0/through storm-0/plain)" = memberinputmembermembermemberinput
		test ! -e data/restart`
	runAfter(t, directory, script, member.getOverlay("storm-0"))

	output := filepath.Join(directory, "storm-0")
	check(os.Mkdir(output, 0o755))
	must(applyWithLease(member.mergeImages(), output, transfer.ApplyOptions{WorkingDirectory: directory, Roots: member.roots}, nil))
	check(exec.Command("sh", "-ec", `cd "$0"; `+script, directory).Run())
}

func TestSuccessorMayWorkInARootOfItsPredecessor(t *testing.T) {
	top := t.TempDir()
	first, _ := runAfter(t, createRoots(top), "printf new >data/restart; rm -r data/old")
	runAfter(t, filepath.Join(top, "data"), "grep new latest; test ! -e old", first.getOverlay(""))
}

func TestSuccessorSeesAnOutputThroughALinkToItsDirectory(t *testing.T) {
	top := createFiles(t.TempDir(), map[string]string{
		"model/history/level": "stale", "model/history/old": "stale", "model/summary": "stale", "post/history": "-> ../model/history", "plot/summary": "-> ../model/summary",
	})
	model := filepath.Join(top, "model")
	first, _ := runAfter(t, model, "printf first | tee history/level >summary")
	second, _ := runAfter(t, model, "rm history/old; printf second >history/flow", first.getOverlay(""))
	post, _ := runAfter(t, filepath.Join(top, "post"), `cd ../model/history; test "$(cat *)" = secondfirst; printf + >>flow; grep -x first ../../post/history/level`, second.getOverlay(""))
	runAfter(t, filepath.Join(top, "plot"), "grep -x first ../model/summary", second.getOverlay(""))
	for _, job := range []*testJob{first, second, post} {
		expectEqual(t, "warning count", len(job.applyOutput(job.workingDirectory).Warnings), 0)
	}
	expectTree(t, filepath.Join(model, "history"), map[string]string{"level": `644 "first"`, "flow": `644 "second+"`})
}

func TestMemberWithoutOriginalsPassesNoStaleInputOn(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"grid": "stale"})
	prepare, _ := runAfter(t, directory, "printf prepared >grid")
	member, writer := startJob(t, directory), sparsetest.NewWriter(nil)
	check(OverlayInput(t.Context(), member.image, []Overlay{prepare.getOverlay("")}, writer, OverlayOptions{WorkingDirectory: directory}))
	member.image = writer.Finish()
	member.restart()
	member.runScript(t, member.mount(0, 0), "printf + >>grid")

	err := OverlayInput(t.Context(), packAndImport(directory, transfer.PackOptions{}), []Overlay{member.getOverlay("storm-0")}, sparsetest.NewWriter(nil), OverlayOptions{WorkingDirectory: directory})
	expectEqual(t, "error is ErrInputLost", errors.Is(err, ErrInputLost), true)
	runAfter(t, directory, "grep -x prepared grid", member.getOverlay("storm-0"), prepare.getOverlay(""))
	prepare.applyOutput(directory)
	runAfter(t, directory, "grep -x prepared grid", member.getOverlay("storm-0"))
}

func TestFilesKeepTheirGroupsAlongAChain(t *testing.T) {
	if len(listGroupRanges()) == 0 {
		t.Skip("the user namespace has one group")
	}
	directory := createFiles(t.TempDir(), map[string]string{"appended": "", "renamed": "", "regrouped": "", "shared/old": ""})
	check(exec.Command("sh", "-ec", `cd "$0"; chgrp -R 61001 *; chmod g+s shared`, directory).Run())
	newJob := func(script string, overlays ...Overlay) *testJob {
		job, _ := runAfter(t, directory, "true", overlays...)
		job.runScript(t, job.mountWithConfig(0, MountConfig{Rank: 1}), script)
		return job
	}
	first := newJob(`printf + >>appended; mv renamed moved; cp -p moved copy; chgrp 61002 regrouped; mkdir shared/new own; chgrp 61002 own
		for index in $(seq 9); do printf + >shared/new/$index; done`)
	const expected = "appended=61001 moved=61001 copy=61001 regrouped=61002 own=61002 shared/new=61001 shared/new/1=61001 shared/new/9=61001"
	checkScript := fmt.Sprintf(`for pair in %s; do test "$(stat -c %%g ${pair%%=*})" = ${pair#*=}; done`, expected)
	first.runScript(t, first.mount(1, 2), checkScript)
	newJob(checkScript, first.getOverlay(""))
	first.applyOutput(directory)
	for pair := range strings.FieldsSeq(expected) {
		name, group, _ := strings.Cut(pair, "=")
		expectEqual(t, "group of "+name, fmt.Sprint(must(os.Stat(filepath.Join(directory, name))).Sys().(*syscall.Stat_t).Gid), group)
	}
	expectEqual(t, "chgrp to a foreign group fails", first.mount(1, 3).runShell("chgrp 61003 copy").Run() != nil, true)
}
