package jobfs_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/chains"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func getOverlay(j *jobfs.TestJob, subdirectory string) chains.Overlay {
	return chains.Overlay{ReadImage: func(read func(sparse.Reader) error) error { return read(j.MergeImages()) }, Subdirectory: subdirectory, WorkingDirectory: j.WorkingDirectory, OutputDirectory: j.WorkingDirectory}
}

// runAfter runs script in a job whose input is directory with overlays, and returns the job and its mount.
func runAfter(t *testing.T, directory, script string, overlays ...chains.Overlay) (*jobfs.TestJob, jobfs.TestMount) {
	t.Helper()
	job := jobfs.StartJob(t, directory)
	writer := sparsetest.NewWriter(nil)
	jobfs.Check(chains.OverlayInput(t.Context(), job.Image, overlays, writer, chains.OverlayOptions{KeepsOriginals: true, WorkingDirectory: directory, Roots: job.Roots}))
	job.Image = writer.Finish()
	job.Restart()
	mount := job.Mount(0, 0)
	job.RunScript(t, mount, "umask 022; "+script)
	return job, mount
}

func TestOverlayCarriesOutputAlongAChain(t *testing.T) {
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"kept": "input", "changed": "input", "removed": "input", "retyped": "input"})
	first, _ := runAfter(t, directory, "printf a >changed; rm removed retyped; mkdir retyped; printf a >retyped/grid; printf a >state; ln state link; ln -s kept alias")
	left, _ := runAfter(t, directory, "printf b >changed", getOverlay(first, ""))
	right, _ := runAfter(t, directory, "printf c >right", getOverlay(first, ""))
	member, _ := runAfter(t, directory, "printf m >result", getOverlay(left, ""))
	last, mount := runAfter(t, directory, "printf d >>state", getOverlay(member, "model-0"), getOverlay(right, ""))
	expected := map[string]string{
		"kept": `644 "input"`, "changed": `644 "b"`, "retyped": "directory 755", "retyped/grid": `644 "a"`, "state": `644 "ad"`, "link": `644 "ad"`,
		"alias": "-> kept", "right": `644 "c"`, "model-0": "directory 755", "model-0/result": `644 "m"`,
	}
	jobfs.Check(unix.Chmod(mount.GetPath("model-0"), 0o755))
	jobfs.ExpectTree(t, mount.Config.Path, expected)

	// Each job replaces its predecessor's version without a backup, and writes only its own changes.
	for _, job := range []*jobfs.TestJob{first, left, right, last} {
		jobfs.ExpectEqual(t, "warning count", len(jobfs.ExportAndApply(job.MergeImages(), directory).Warnings), 0)
	}
	delete(expected, "model-0")
	delete(expected, "model-0/result")
	jobfs.ExpectTree(t, directory, expected)
}

func TestOverlayKeepsAnInputThatDiffersFromTheRemovedOne(t *testing.T) {
	first, _ := runAfter(t, jobfs.CreateFiles(t.TempDir(), map[string]string{"namelist": "first"}), "rm namelist")
	_, mount := runAfter(t, jobfs.CreateFiles(t.TempDir(), map[string]string{"namelist": "second"}), "true", getOverlay(first, ""))
	jobfs.ExpectTree(t, mount.Config.Path, map[string]string{"namelist": `644 "second"`})
}

func TestOutputOnlyDirectoryIsUploadedEmptyAndWrittenBack(t *testing.T) {
	outside := jobfs.CreateFiles(t.TempDir(), map[string]string{"old": "large"})
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"results": "-> " + outside})
	job := jobfs.StartJob(t, directory)
	job.Image = jobfs.PackAndImport(directory, transfer.PackOptions{OutputOnly: []string{filepath.Join(directory, "results")}})
	job.Restart()
	job.RunScript(t, job.Mount(0, 0), "umask 022; test ! -e results/old && printf new >results/new")
	job.ApplyOutput(directory)
	jobfs.ExpectTree(t, outside, map[string]string{"old": `644 "large"`, "new": `644 "new"`})
}

func TestOverlayOrdersChangesByDescent(t *testing.T) {
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"consumed": "stale", "recreated": "stale", "older": "adjusted", "both": "input", "grid": "grid"})
	base, _ := runAfter(t, directory, "printf new >consumed; rm recreated; printf base >state")
	adjust, _ := runAfter(t, directory, "rm consumed; printf stale >recreated; mv older state; printf + >>both; ln grid link", getOverlay(base, ""))
	forecast, _ := runAfter(t, directory, "true", getOverlay(adjust, ""))
	plot, _ := runAfter(t, directory, "chmod 600 both", getOverlay(base, ""))
	for _, jobs := range [][]*jobfs.TestJob{{plot, forecast, base}, {forecast, plot, base}, {base, adjust, plot}, {adjust, base, plot}} {
		_, mount := runAfter(t, directory, "printf + >>grid", getOverlay(jobs[0], ""), getOverlay(jobs[1], ""), getOverlay(jobs[2], ""))
		jobfs.ExpectTree(t, mount.Config.Path, map[string]string{
			"recreated": `644 "stale"`, "state": `644 "adjusted"`, "both": `600 "input+"`, "grid": `644 "grid+"`, "link": `644 "grid+"`,
		})
	}
}

func TestOverlayHasWhatAMemberInheritedAndChanged(t *testing.T) {
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"grid": "stale"})
	prepare, _ := runAfter(t, directory, "printf grid >grid; mkdir -p tiles/north; touch tiles/a tiles/b")
	member, _ := runAfter(t, directory, "printf + >>grid; rm -r tiles; printf archive >tiles", getOverlay(prepare, ""))
	_, mount := runAfter(t, directory, "printf a >tiles/a", getOverlay(member, "storm-0"))
	jobfs.ExpectTree(t, mount.GetPath("storm-0"), map[string]string{"grid": `644 "grid+"`, "tiles": `644 "archive"`})
	jobfs.ExpectTree(t, mount.GetPath("tiles"), map[string]string{"north": "directory 755", "a": `644 "a"`, "b": `644 ""`})
	jobfs.ExpectEqual(t, "grid", string(jobfs.Must(jobfs.ReadPath(mount.GetPath("grid")))), "grid")
}

func TestOverlayAppliesAttributesOnlyToTheSameContents(t *testing.T) {
	createInput := func(text string) string {
		return jobfs.CreateFiles(t.TempDir(), map[string]string{"namelist": text, "script": "same"})
	}
	first, _ := runAfter(t, createInput("first"), "chmod 700 namelist script")
	second, _ := runAfter(t, createInput("second"), "true", getOverlay(first, ""))
	_, mount := runAfter(t, createInput("third"), "true", getOverlay(second, ""))
	jobfs.ExpectTree(t, mount.Config.Path, map[string]string{"namelist": `644 "third"`, "script": `700 "same"`})
}

func TestLinkToAFileInALinkedDirectoryFollowsItsReplacements(t *testing.T) {
	outside := jobfs.CreateFiles(t.TempDir(), map[string]string{"restart": "0"})
	links := map[string]string{"scratch": "-> " + outside, "restart": "-> " + outside + "/restart"}
	directory := jobfs.CreateFiles(t.TempDir(), links)
	job := jobfs.StartCopiedLinkJob(t, directory, map[string]string{"restart": "scratch/restart"})
	for index, script := range []string{
		"printf 1 >new; mv new scratch/restart", "rm scratch/restart; printf 2 >scratch/restart", "printf 3 >new; rm scratch/restart; ln new scratch/restart; rm new",
		"printf 4 >restart",
	} {
		writer, reader := job.Mount(0, 0), job.Mount(1, 1)
		for _, mount := range []jobfs.TestMount{writer, reader} {
			jobfs.ExpectEqual(t, "contents before "+script, string(jobfs.Must(jobfs.ReadPath(mount.GetPath("restart")))), strconv.Itoa(index))
		}
		jobfs.Check(writer.RunShell("umask 022; " + script).Run())
		for _, mount := range []jobfs.TestMount{writer, reader} {
			jobfs.ExpectEqual(t, "contents after "+script, string(jobfs.Must(jobfs.ReadPath(mount.GetPath("restart")))), strconv.Itoa(index+1))
		}
		job.Checkpoint(writer, reader)
		job.Restart()
	}
	successor, _ := runAfter(t, directory, "printf 5 >>restart", getOverlay(job, ""))
	for _, finished := range []*jobfs.TestJob{job, successor} {
		jobfs.ExpectEqual(t, "warning count", len(finished.ApplyOutput(directory).Warnings), 0)
	}
	jobfs.ExpectTree(t, directory, links)
	jobfs.ExpectTree(t, outside, map[string]string{"restart": `644 "45"`})
	// A link that the job replaces follows nothing.
	job.RunScript(t, job.Mount(0, 0), "printf own >new; mv new restart; printf 6 >new; mv new scratch/restart; grep own restart")
}

func TestOwnDirectoryShowsArrivalsAndNoEarlierEntries(t *testing.T) {
	for name, script := range map[string]string{
		"created":             "mv out/* .; rmdir out; mkdir -p out/sub",
		"removed and created": "rm -r out; mkdir -p out/sub",
		"renamed and created": "mv out previous; mkdir -p out/sub",
		"renamed into place":  "rm -r out; mkdir -p staging/sub; test ! -e staging/sub/arrived; mv staging out",
		"base directory":      "rm -r out; test ! -e other/sub/arrived; mv other out",
	} {
		t.Run(name, func(t *testing.T) {
			base := jobfs.CreateFiles(t.TempDir(), map[string]string{"out/input": "1", "out/sub/input": "2"})
			jobfs.RunOnHost(base, "mkdir -p other/sub")
			j := jobfs.StartLiveJob(t, base)
			mount := j.Mount(0, 0)
			mount.RunScript(t, "echo 3 >out/own; echo 4 >out/sub/own; mkdir out/made; echo 5 >out/made/own")
			j.Checkpoint(mount)
			j.WriteLiveOutput(false)
			mount.RunScript(t, script)
			const view = "find out | sort"
			jobfs.ExpectEqual(t, "the new directory", mount.RunScript(t, view), "out out/sub")
			jobfs.RunOnHost(base, "echo arrived >out/sub/arrived")
			jobfs.ExpectEqual(t, "the file that arrived", mount.ReadText("out/sub/arrived"), "arrived\n")
			j.Checkpoint(mount)
			j.Restart()
			mount = j.Mount(0, 0)
			jobfs.ExpectEqual(t, "the view after a restart", mount.RunScript(t, "mkdir out/made; echo more >>out/sub/arrived;"+view), "out out/made out/sub out/sub/arrived")
			j.Checkpoint(mount)
			jobfs.ExpectEqual(t, "the view of a successor", startSuccessor(t, j).Mount(0, 0).RunScript(t, view), "out out/made out/sub out/sub/arrived")
			jobfs.ExpectEqual(t, "the warnings", strings.Join(j.WriteLiveOutput(true).Warnings, "; "), "")
			jobfs.ExpectEqual(t, "the output", jobfs.TestMount{Config: fsclient.MountConfig{Path: base}}.RunScript(t, view+"; cat out/sub/arrived"), "out out/made out/sub out/sub/arrived arrived more")
		})
	}
}

// startSuccessor starts a job that runs after the last saved cut of first, which startLiveJob has started.
func startSuccessor(t *testing.T, first *jobfs.TestJob) *jobfs.TestJob {
	return jobfs.Must(startCommonSuccessor(t, first))
}

func startCommonSuccessor(t *testing.T, predecessors ...*jobfs.TestJob) (*jobfs.TestJob, error) {
	base := predecessors[0].WorkingDirectory
	successor, writer := jobfs.StartLiveJob(t, base), sparsetest.NewWriter(nil)
	var overlays []chains.Overlay
	for _, predecessor := range predecessors {
		overlays = append(overlays, getOverlay(predecessor, ""))
	}
	if err := chains.OverlayInput(context.Background(), successor.Image, overlays, writer, chains.OverlayOptions{WorkingDirectory: base}); err != nil {
		return nil, err
	}
	successor.Image = writer.Finish()
	successor.Restart()
	return successor, nil
}

func runInJob(t *testing.T, j *jobfs.TestJob, script string) *jobfs.TestJob {
	t.Helper()
	j.RunScript(t, j.Mount(0, 0), script)
	return j
}

func TestSuccessorInheritsTheAppendsOfAllPredecessors(t *testing.T) {
	header := strings.Repeat("#", 5000)
	base := jobfs.CreateFiles(t.TempDir(), map[string]string{"log": header + "\n"})
	appendLine := func(j *jobfs.TestJob, line string) *jobfs.TestJob {
		return runInJob(t, j, "echo "+line+" | tee -a log >>created")
	}
	expectLines := func(expected string, predecessors ...*jobfs.TestJob) {
		t.Helper()
		mount := jobfs.Must(startCommonSuccessor(t, predecessors...)).Mount(0, 0)
		jobfs.ExpectEqual(t, "the lines", mount.RunScript(t, "head -c 5000 log | tr -d '#'; tail -n +2 log | sort; echo /; sort created"), expected+" / "+expected)
	}
	first, second, equal := appendLine(jobfs.StartLiveJob(t, base), "1"), appendLine(jobfs.StartLiveJob(t, base), "2"), appendLine(jobfs.StartLiveJob(t, base), "1")
	expectLines("1 1 2", first, second, equal)
	left, right := appendLine(jobfs.Must(startCommonSuccessor(t, first, second)), "3"), appendLine(startSuccessor(t, first), "4")
	expectLines("1 2 3 4", right, first, left)
	first.WriteLiveOutput(true)
	expectLines("1 1 2 5", first, second, equal, appendLine(jobfs.StartLiveJob(t, base), "5"))

	// Nothing tells how much of a tail the longer prefix has.
	second.WriteLiveOutput(false)
	late := appendLine(jobfs.StartLiveJob(t, base), "6")
	if _, err := startCommonSuccessor(t, appendLine(second, "7"), late); !errors.Is(err, chains.ErrInputLost) {
		t.Errorf("error %v after a partial publication, expected %v", err, chains.ErrInputLost)
	}
}

func TestRemovalOfAnInheritedFileUncoversNoEarlierVersion(t *testing.T) {
	for _, isLive := range []bool{false, true} {
		directory := t.TempDir()
		var first *jobfs.TestJob
		startAfter := func(predecessor *jobfs.TestJob) *jobfs.TestJob {
			if isLive {
				return startSuccessor(t, predecessor)
			}
			j, _ := runAfter(t, directory, "true", getOverlay(predecessor, ""))
			return j
		}
		if isLive {
			first = jobfs.StartLiveJob(t, directory)
		} else {
			first = jobfs.StartJob(t, directory)
		}
		early := runInJob(t, first, "echo early >result; touch -d @1000 result").MergeImages()
		second := runInJob(t, startAfter(runInJob(t, first, "echo final >result")), "rm result")
		options := transfer.ApplyOptions{WorkingDirectory: directory, HasLiveWorkingDirectory: isLive}
		jobfs.Must(jobfs.ApplyWithLease(early, directory, options, nil))
		for _, j := range []*jobfs.TestJob{second, startAfter(second)} {
			jobfs.ExpectEqual(t, fmt.Sprint("the view with isLive ", isLive), j.Mount(1, 1).RunScript(t, "ls"), "")
		}
		options.IsFinal = true
		jobfs.Check(options.LaterChanges.AddSuccessor(t.Context(), bytes.NewReader(jobfs.ExportStream(second)), directory, directory))
		jobfs.Must(jobfs.ApplyWithLease(first.MergeImages(), directory, options, nil))
		jobfs.ExpectTree(t, directory, map[string]string{})
	}
}

func TestReplayDoesNotSeeItsLaterOutput(t *testing.T) {
	const view = "ls -R; cat log link removed/file edited"
	base := jobfs.CreateFiles(t.TempDir(), map[string]string{"log": "start\n", "state": "0\n", "removed/file": "kept\n", "edited": "input\n", "link": "-> state"})
	j := jobfs.StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	mount.RunScript(t, "echo 1 >>log; echo early >published")
	j.Checkpoint(mount)
	j.WriteLiveOutput(false)
	jobfs.ExpectEqual(t, "a removed file that is published", mount.RunScript(t, "rm published; test ! -e published && echo absent"), "absent")
	j.Checkpoint(mount)
	image, volumeImages := j.Image, j.VolumeImages

	mount.RunScript(t, "rm link; mkdir link; echo undone >>log; echo 1 >state; rm -r removed; mkdir results; echo done >results/flag; echo done >flag; echo job >edited")
	j.Checkpoint(mount)
	j.WriteLiveOutput(false)
	jobfs.RunOnHost(base, "echo user >new; mv new edited")
	j.Stop()
	j.LaterOutput, j.Image, j.VolumeImages = j.Image, image, volumeImages
	j.StartServer()
	mount = j.Mount(0, 0)
	jobfs.ExpectEqual(t, "the resumed job's view", mount.RunScript(t, view), ".: edited link log removed state ./removed: file start 1 0 kept user")
	mount.RunScript(t, "echo 2 >>log")
	j.Checkpoint(mount)
	successor := startSuccessor(t, j).Mount(0, 0)
	jobfs.ExpectEqual(t, "the view of a successor before the last output", successor.RunScript(t, view), ".: edited link log removed state ./removed: file start 1 2 0 kept user")
	j.WriteLiveOutput(true)
	jobfs.ExpectTree(t, base, map[string]string{"log": `644 "start\n1\n2\n"`, "state": `644 "0\n"`, "removed": "directory 755", "removed/file": `644 "kept\n"`, "edited": `644 "user\n"`, "link": "-> state"})
}

func TestSuccessorSeesItsPredecessorInALiveBase(t *testing.T) {
	for _, isWrittenFirst := range []bool{false, true} {
		base := jobfs.CreateFiles(t.TempDir(), map[string]string{"deep/dir/removed": "1", "deep/dir/kept": "2", "changed": "old", "tree/file": "3"})
		first := jobfs.StartLiveJob(t, base)
		mount := first.Mount(0, 0)
		mount.RunScript(t, "rm -r deep/dir/removed tree; echo new >changed; mkdir out; echo 4 >out/result")
		first.Checkpoint(mount)
		second := startSuccessor(t, first)
		if isWrittenFirst {
			first.WriteLiveOutput(true)
		}
		mount = second.Mount(0, 0)
		jobfs.ExpectEqual(t, "the successor's view", mount.RunScript(t, "rm out/result; ls -R; cat changed"), ".: changed deep out ./deep: dir ./deep/dir: kept ./out: new")
		mount.RunScript(t, "mv out archive")
		first.WriteLiveOutput(true)
		jobfs.ExpectEqual(t, "the view after a rename of the inherited directory", mount.RunScript(t, "ls; mkdir out; ls out"), "archive changed deep")
	}
}

func TestSuccessorSeesAnEditOfAWrittenOutput(t *testing.T) {
	base := jobfs.CreateFiles(t.TempDir(), map[string]string{"run/data": "-> ../data", "data/settings": "old"})
	layout := jobfs.Must(transfer.FindRoots(context.Background(), base+"/run", transfer.RootRequest{IsShared: func(string) bool { return true }}, transfer.PackOptions{}))
	startRootJob := func() *jobfs.TestJob {
		j, writer := jobfs.StartJob(t, t.TempDir()), sparsetest.NewWriter(nil)
		var stream bytes.Buffer
		jobfs.Check(transfer.PackInput(context.Background(), base+"/run", &stream, transfer.PackOptions{Roots: layout.Roots}))
		jobfs.Check(jobfs.ImportInput(context.Background(), &stream, writer, 0))
		j.Image, j.Roots = writer.Finish(), layout.Roots
		j.Restart()
		return j
	}
	first, name := startRootJob(), filepath.Join(".gang-roots", base, "data/settings")
	mount := first.Mount(0, 0)
	mount.WriteText(name, "first")
	first.Checkpoint(mount)
	first.ApplyOutput(base + "/run")
	jobfs.RunOnHost(base, "grep -q first data/settings; printf edited >data/settings")
	second, writer := startRootJob(), sparsetest.NewWriter(nil)
	overlay := chains.Overlay{ReadImage: func(read func(sparse.Reader) error) error { return read(first.MergeImages()) }, WorkingDirectory: base + "/run", OutputDirectory: base + "/run", IsWritten: true}
	jobfs.Check(chains.OverlayInput(context.Background(), second.Image, []chains.Overlay{overlay}, writer, chains.OverlayOptions{WorkingDirectory: base + "/run", Roots: layout.Roots}))
	second.Image = writer.Finish()
	second.Restart()
	jobfs.ExpectEqual(t, "the successor's version", second.Mount(0, 0).ReadText(name), "edited")
}

func TestLateOutputLeavesTheChangesOfASuccessor(t *testing.T) {
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"consumed": "input"})
	first, _ := runAfter(t, directory, "printf raw | tee forecast script consumed >scratch; ln forecast raw; mkdir work; touch work/a")
	second, _ := runAfter(t, directory, "rm -r forecast scratch consumed work; printf corrected >forecast; chmod 700 script", getOverlay(first, ""))
	options := transfer.ApplyOptions{IsFinal: true}
	jobfs.Must(jobfs.ApplyWithLease(second.MergeImages(), directory, options, nil))
	jobfs.Check(options.LaterChanges.AddSuccessor(t.Context(), bytes.NewReader(jobfs.ExportStream(second)), directory, directory))
	jobfs.Must(jobfs.ApplyWithLease(first.MergeImages(), directory, options, nil))
	jobfs.ExpectTree(t, directory, map[string]string{"forecast": `644 "corrected"`, "raw": `644 "raw"`, "script": `700 "raw"`})
}

func TestMembersShareTheOtherRootsAndKeepTheirLinks(t *testing.T) {
	top := t.TempDir()
	directory := jobfs.CreateRoots(top)
	member, _ := runAfter(t, directory, `printf member | tee level >data/result; rm data/restart
		ln -s $PWD/level latest; ln -s $PWD/namelist settings; ln -s ../data/result result; ln -s ../run/level data/level
		ln -s data/result through; ln -s namelist plain`)
	const script = `test "$(cat storm-0/latest storm-0/settings storm-0/result data/level storm-0/through storm-0/plain)" = memberinputmembermembermemberinput
		test ! -e data/restart`
	runAfter(t, directory, script, getOverlay(member, "storm-0"))

	output := filepath.Join(directory, "storm-0")
	jobfs.Check(os.Mkdir(output, 0o755))
	jobfs.Must(jobfs.ApplyWithLease(member.MergeImages(), output, transfer.ApplyOptions{WorkingDirectory: directory, Roots: member.Roots}, nil))
	jobfs.Check(exec.Command("sh", "-ec", `cd "$0"; `+script, directory).Run())
}

func TestSuccessorMayWorkInARootOfItsPredecessor(t *testing.T) {
	top := t.TempDir()
	first, _ := runAfter(t, jobfs.CreateRoots(top), "printf new >data/restart; rm -r data/old")
	runAfter(t, filepath.Join(top, "data"), "grep new latest; test ! -e old", getOverlay(first, ""))
}

func TestSuccessorSeesAnOutputThroughALinkToItsDirectory(t *testing.T) {
	top := jobfs.CreateFiles(t.TempDir(), map[string]string{
		"model/history/level": "stale", "model/history/old": "stale", "model/summary": "stale", "post/history": "-> ../model/history", "plot/summary": "-> ../model/summary",
	})
	model := filepath.Join(top, "model")
	first, _ := runAfter(t, model, "printf first | tee history/level >summary")
	second, _ := runAfter(t, model, "rm history/old; printf second >history/flow", getOverlay(first, ""))
	post, _ := runAfter(t, filepath.Join(top, "post"), `cd ../model/history; test "$(cat *)" = secondfirst; printf + >>flow; grep -x first ../../post/history/level`, getOverlay(second, ""))
	runAfter(t, filepath.Join(top, "plot"), "grep -x first ../model/summary", getOverlay(second, ""))
	for _, job := range []*jobfs.TestJob{first, second, post} {
		jobfs.ExpectEqual(t, "warning count", len(job.ApplyOutput(job.WorkingDirectory).Warnings), 0)
	}
	jobfs.ExpectTree(t, filepath.Join(model, "history"), map[string]string{"level": `644 "first"`, "flow": `644 "second+"`})
}

func TestMemberWithoutOriginalsPassesNoStaleInputOn(t *testing.T) {
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"grid": "stale"})
	prepare, _ := runAfter(t, directory, "printf prepared >grid")
	member, writer := jobfs.StartJob(t, directory), sparsetest.NewWriter(nil)
	jobfs.Check(chains.OverlayInput(t.Context(), member.Image, []chains.Overlay{getOverlay(prepare, "")}, writer, chains.OverlayOptions{WorkingDirectory: directory}))
	member.Image = writer.Finish()
	member.Restart()
	member.RunScript(t, member.Mount(0, 0), "printf + >>grid")

	err := chains.OverlayInput(t.Context(), jobfs.PackAndImport(directory, transfer.PackOptions{}), []chains.Overlay{getOverlay(member, "storm-0")}, sparsetest.NewWriter(nil), chains.OverlayOptions{WorkingDirectory: directory})
	jobfs.ExpectEqual(t, "error is ErrInputLost", errors.Is(err, chains.ErrInputLost), true)
	runAfter(t, directory, "grep -x prepared grid", getOverlay(member, "storm-0"), getOverlay(prepare, ""))
	prepare.ApplyOutput(directory)
	runAfter(t, directory, "grep -x prepared grid", getOverlay(member, "storm-0"))
}

func TestFilesKeepTheirGroupsAlongAChain(t *testing.T) {
	if len(fsclient.ListGroupRanges()) == 0 {
		t.Skip("the user namespace has one group")
	}
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"appended": "", "renamed": "", "regrouped": "", "shared/old": ""})
	jobfs.Check(exec.Command("sh", "-ec", `cd "$0"; chgrp -R 61001 *; chmod g+s shared`, directory).Run())
	newJob := func(script string, overlays ...chains.Overlay) *jobfs.TestJob {
		job, _ := runAfter(t, directory, "true", overlays...)
		job.RunScript(t, job.MountWithConfig(0, fsclient.MountConfig{Rank: 1}), script)
		return job
	}
	first := newJob(`printf + >>appended; mv renamed moved; cp -p moved copy; chgrp 61002 regrouped; mkdir shared/new own; chgrp 61002 own
		for index in $(seq 9); do printf + >shared/new/$index; done`)
	const expected = "appended=61001 moved=61001 copy=61001 regrouped=61002 own=61002 shared/new=61001 shared/new/1=61001 shared/new/9=61001"
	checkScript := fmt.Sprintf(`for pair in %s; do test "$(stat -c %%g ${pair%%=*})" = ${pair#*=}; done`, expected)
	first.RunScript(t, first.Mount(1, 2), checkScript)
	newJob(checkScript, getOverlay(first, ""))
	first.ApplyOutput(directory)
	for pair := range strings.FieldsSeq(expected) {
		name, group, _ := strings.Cut(pair, "=")
		jobfs.ExpectEqual(t, "group of "+name, fmt.Sprint(jobfs.Must(os.Stat(filepath.Join(directory, name))).Sys().(*syscall.Stat_t).Gid), group)
	}
	jobfs.ExpectEqual(t, "chgrp to a foreign group fails", first.Mount(1, 3).RunShell("chgrp 61003 copy").Run() != nil, true)
}

func TestOverlayUndoesWhatAnEarlierTransferLeftInTheUpload(t *testing.T) {
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"forcing": "input", "queue/task": "task", "tools/plot": "plot"})
	model, mount := runAfter(t, directory, "chmod 700 tools tools/plot; mkdir work; printf 1 >work/tile; printf 1 | tee preliminary edited copied forcing; mv queue taken")
	early, _ := runAfter(t, directory, "true")
	model.ApplyOutput(directory)
	jobfs.RunOnHost(directory, "printf user >edited; touch -d @1 edited; cp -p copied copy")
	model.RunScript(t, mount, "printf 22 >preliminary; chmod 755 tools; chmod 644 tools/plot")
	model.RunScript(t, mount, "rm -r work preliminary edited copied forcing; mv taken done")
	// The middle job of a chain was uploaded before the transfer.
	writer := sparsetest.NewWriter(nil)
	jobfs.Check(chains.OverlayInput(t.Context(), early.Image, []chains.Overlay{getOverlay(model, "")}, writer, chains.OverlayOptions{WorkingDirectory: directory}))
	early.Image = writer.Finish()
	for _, predecessor := range []*jobfs.TestJob{model, early} {
		_, mount := runAfter(t, directory, "true", getOverlay(predecessor, ""))
		jobfs.ExpectTree(t, mount.Config.Path, map[string]string{
			"edited": `644 "user"`, "copy": `644 "1"`, "done": "directory 755", "done/task": `644 "task"`,
			"tools": "directory 755", "tools/plot": `644 "plot"`,
		})
	}
}

func TestOverlayUndoesARolledBackOutputInTheUpload(t *testing.T) {
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"namelist": "warm", "edited": "input", "script": "run", "grids/coarse": "grid"})
	model, mount := runAfter(t, directory, "true")
	image := model.Image
	model.RunScript(t, mount, "printf cold | tee namelist edited; mkdir crash; touch crash/marker; chmod 600 script; rm -r grids")
	model.ApplyOutput(directory)
	jobfs.RunOnHost(directory, "printf user >edited; touch -d @1 edited")
	model.Stop()
	model.LaterOutput, model.Image, model.VolumeImages = model.Image, image, nil
	model.StartServer()
	model.RunScript(t, model.Mount(0, 0), "true")
	_, mount = runAfter(t, directory, "true", getOverlay(model, ""))
	jobfs.ExpectTree(t, mount.Config.Path, map[string]string{
		"namelist": `644 "warm"`, "edited": `644 "user"`, "script": `644 "run"`, "grids": "directory 755", "grids/coarse": `644 "grid"`,
	})
}

func TestOverlayFillsAnOutputDirectoryInTheWorkingDirectory(t *testing.T) {
	directory := jobfs.CreateFiles(t.TempDir(), map[string]string{"results/level": "old"})
	model, _ := runAfter(t, directory, "printf new >level")
	for _, outputDirectory := range []string{"results", "nights/second"} {
		overlay := getOverlay(model, "")
		overlay.OutputDirectory = filepath.Join(directory, outputDirectory)
		_, mount := runAfter(t, directory, "true", overlay)
		jobfs.ExpectEqual(t, "the level in both directories", mount.ReadText("level")+mount.ReadText(outputDirectory+"/level"), "newnew")
	}
	overlay := getOverlay(model, "")
	overlay.OutputDirectory, overlay.PrecedesUpload = filepath.Join(directory, "results"), true
	_, mount := runAfter(t, directory, "true", overlay)
	jobfs.ExpectEqual(t, "the level that was uploaded after the output", mount.ReadText("results/level"), "old")
}

func TestChangeOfAnInheritedFileFollowsTheAncestorsOutput(t *testing.T) {
	for script, expected := range map[string]string{"echo $N >>log": "start other 1 2", "echo $N >state": "2"} {
		base := jobfs.CreateFiles(t.TempDir(), map[string]string{"log": "start\n", "state": "old"})
		first := runInJob(t, jobfs.StartLiveJob(t, base), "N=1; "+script)
		second := runInJob(t, startSuccessor(t, first), "N=2; "+script)
		jobfs.RunOnHost(base, "echo other >>log")
		options := transfer.ApplyOptions{WorkingDirectory: base, HasLiveWorkingDirectory: true, IsFinal: true, UnwrittenAncestor: "first"}
		if _, err := jobfs.ApplyWithLease(second.MergeImages(), base, options, nil); err == nil || !strings.Contains(err.Error(), "gang wait first") {
			t.Errorf("error %v after %s, expected one that names the ancestor", err, script)
		}
		warnings := slices.Concat(first.WriteLiveOutput(true).Warnings, second.WriteLiveOutput(true).Warnings)
		contents := jobfs.TestMount{Config: fsclient.MountConfig{Path: base}}.RunScript(t, "cat "+script[strings.LastIndex(script, ">")+1:])
		jobfs.ExpectEqual(t, "the warnings and the file after "+script, strings.Join(warnings, "; ")+contents, expected)
	}
}

func TestInheritedTailIsNotFoundInsideAnotherLine(t *testing.T) {
	base := jobfs.CreateFiles(t.TempDir(), map[string]string{"log": ""})
	first := runInJob(t, jobfs.StartLiveJob(t, base), "echo 1 >>log")
	jobfs.RunOnHost(base, "echo 11 >>log")
	successor := jobfs.Must(startCommonSuccessor(t, first, runInJob(t, jobfs.StartLiveJob(t, base), "echo 2 >>log")))
	jobfs.ExpectEqual(t, "the lines", successor.Mount(0, 0).RunScript(t, "cat log"), "11 1 2")
}
