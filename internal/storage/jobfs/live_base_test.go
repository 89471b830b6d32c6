package jobfs

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// startLiveJob starts a job whose working directory has base as its live base.
func startLiveJob(t *testing.T, base string) *testJob {
	j := startJob(t, t.TempDir())
	j.stop()
	j.image, j.workingDirectory = importLiveDirectory(base), base
	j.startServer()
	return j
}

// startSuccessor starts a job that runs after the last saved cut of first, which startLiveJob has started.
func startSuccessor(t *testing.T, first *testJob) *testJob {
	base := first.workingDirectory
	second, writer := startLiveJob(t, base), sparsetest.NewWriter(nil)
	overlay := Overlay{ReadImage: func(read func(sparse.Reader) error) error { return read(first.mergeImages()) }, WorkingDirectory: base, OutputDirectory: base}
	check(OverlayInput(context.Background(), second.image, []Overlay{overlay}, writer, OverlayOptions{WorkingDirectory: base}))
	second.image = writer.Finish()
	second.restart()
	return second
}

func importLiveDirectory(base string) *sparsetest.Image {
	return packAndImport(base, transfer.PackOptions{HasLiveWorkingDirectory: true})
}

// writeLiveOutput writes the last saved cut to the base. The job can continue from its input unless isFinal.
func (j *testJob) writeLiveOutput(isFinal bool) transfer.Summary {
	lease := must(transfer.AcquireLease(context.Background(), j.workingDirectory, filepath.Base(j.directory), nil))
	defer lease.Release()
	var stream bytes.Buffer
	check(ExportChanges(context.Background(), j.mergeImages(), &stream, must(lease.ListDisplacedInputs())...))
	options := transfer.ApplyOptions{WorkingDirectory: j.workingDirectory, HasLiveWorkingDirectory: true, IsFinal: isFinal, KeepsOriginalsAfter: time.Unix(0, 0)}
	return must(lease.ApplyChanges(context.Background(), &stream, options))
}

func (m testMount) runScript(t *testing.T, script string) string {
	t.Helper()
	output, err := m.runShell(script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
	return strings.Join(strings.Fields(string(output)), " ")
}

func runOnHost(directory, script string) {
	check(testMount{&Mount{config: MountConfig{Path: directory}}}.runShell(script).Run())
}

func TestLiveBaseShowsTheHostsChanges(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"grid": "old", "data/day1": "1", "link": "-> grid", "secret/key": "key"})
	j := startLiveJob(t, base)
	first, second := j.mount(0, 0), j.mount(1, 1)
	expectEqual(t, "the first view", first.runScript(t, "ls . data; cat <>grid link"), ".: data grid link data: day1 old")
	descriptor := first.open("grid", unix.O_RDWR)
	defer unix.Close(descriptor)
	runOnHost(base, "printf new >grid; rm -r data link; echo file >data; ln -s data link; echo stop >STOP; mkfifo pipe")
	expectEqual(t, "the open file", string(must(readDescriptor(descriptor))), "new")
	for _, mount := range []testMount{first, second} {
		expectEqual(t, "the second view", mount.runScript(t, "test -p pipe; test ! -e data/day1; cat STOP data link grid"), "stop file file new")
	}
	runOnHost(base, "echo replaced >new; mv new grid")
	expectEqual(t, "the replaced file", second.readText("grid")+string(must(readDescriptor(descriptor))), "replaced\nnew")

	// A removal hides that version alone.
	first.runScript(t, "rm STOP; test ! -e STOP")
	runOnHost(base, "echo again >STOP")
	expectEqual(t, "the new version of a removed file", second.readText("STOP"), "again\n")
	j.checkpoint(first, second)
	expectEqual(t, "written files", j.writeLiveOutput(true).WrittenFileCount, 0)
}

func TestLiveBaseIsChangedOnlyByTheOutput(t *testing.T) {
	files := map[string]string{"a": "a", "b": "b", "c": "c", "d": "d", "old/x": "x", "old/sub/y": "y", "gone/z": "z", "kept/k": "k", "link": "-> a", "large": strings.Repeat("0123456789", 300_000)}
	const script = `printf A | dd of=a conv=notrunc status=none; echo more >>b; echo new >c; chmod 600 d; mv old new; rm -r gone; mkdir gone; ln -sf b link
		ln hard third; echo changed >>hard; cat kept/hard; ! rmdir kept 2>/dev/null; truncate -s 2000000 large; mv large kept; ls -R`
	base, plain := createFiles(t.TempDir(), files), createFiles(t.TempDir(), files)
	for _, directory := range []string{base, plain} {
		runOnHost(directory, "echo hard >hard; ln hard kept/hard")
	}
	before, expectedOutput := describeTree(base), testMount{&Mount{config: MountConfig{Path: plain}}}.runScript(t, script)
	j := startLiveJob(t, base)
	mount := j.mount(0, 0)
	expectEqual(t, "the output", mount.runScript(t, script), expectedOutput)
	j.checkpoint(mount)
	expectTree(t, base, before)
	j.restart()
	expectEqual(t, "the listing after a restart", j.mount(1, 0).runScript(t, "ls -R"), strings.TrimPrefix(expectedOutput, "hard changed "))
	expectEqual(t, "the warnings", strings.Join(j.writeLiveOutput(true).Warnings, "; "), "")
	expectTree(t, base, describeTree(plain))
}

func TestOpenBaseFileSurvivesItsRemovalAndARestart(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"model": "first"})
	j := startLiveJob(t, base)
	mount := j.mount(0, 0)
	descriptor := mount.open("model", unix.O_RDONLY)
	inode := getInodeNumber(descriptor)
	j.checkpoint(mount)
	check(unix.Close(descriptor))
	runOnHost(base, "printf second >new; mv new model")
	j.restart()
	mount = j.mount(0, 0)
	expectEqual(t, "the open file and the path", mount.readText(GetReopenPath(inode))+" "+mount.readText("model"), "first second")
}

func TestReplayDoesNotSeeItsLaterOutput(t *testing.T) {
	const view = "ls -R; cat log link removed/file edited"
	base := createFiles(t.TempDir(), map[string]string{"log": "start\n", "state": "0\n", "removed/file": "kept\n", "edited": "input\n", "link": "-> state"})
	j := startLiveJob(t, base)
	mount := j.mount(0, 0)
	mount.runScript(t, "echo 1 >>log; echo early >published")
	j.checkpoint(mount)
	j.writeLiveOutput(false)
	expectEqual(t, "a removed file that is published", mount.runScript(t, "rm published; test ! -e published && echo absent"), "absent")
	j.checkpoint(mount)
	image, volumeImages := j.image, j.volumeImages

	mount.runScript(t, "rm link; mkdir link; echo undone >>log; echo 1 >state; rm -r removed; mkdir results; echo done >results/flag; echo done >flag; echo job >edited")
	j.checkpoint(mount)
	j.writeLiveOutput(false)
	runOnHost(base, "echo user >new; mv new edited")
	j.stop()
	j.laterOutput, j.image, j.volumeImages = j.image, image, volumeImages
	j.startServer()
	mount = j.mount(0, 0)
	expectEqual(t, "the resumed job's view", mount.runScript(t, view), ".: edited link log removed state ./removed: file start 1 0 kept user")
	mount.runScript(t, "echo 2 >>log")
	j.checkpoint(mount)
	successor := startSuccessor(t, j).mount(0, 0)
	expectEqual(t, "the view of a successor before the last output", successor.runScript(t, view), ".: edited link log removed state ./removed: file start 1 2 0 kept user")
	j.writeLiveOutput(true)
	expectTree(t, base, map[string]string{"log": `644 "start\n1\n2\n"`, "state": `644 "0\n"`, "removed": "directory 755", "removed/file": `644 "kept\n"`, "edited": `644 "user\n"`, "link": "-> state"})
}

func TestResumeWithoutAnOriginalFailsByName(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"state": "0"})
	j := startLiveJob(t, base)
	mount, input := j.mount(0, 0), j.image
	mount.writeText("state", "11")
	j.checkpoint(mount)
	j.writeLiveOutput(false)
	runOnHost(base, "rm .gang-displaced-original-*")
	_, err := NewServer(context.Background(), ServerConfig{
		Image: input, ScratchDirectory: j.directory, Base: newTestBaseReader(), ReadLaterOutput: func(read func(sparse.Reader) error) error { return read(j.image) },
	})
	if !errors.Is(err, ErrBaseChanged) || !strings.Contains(err.Error(), base+"/state") {
		t.Fatalf("error %v, expected ErrBaseChanged with the path", err)
	}
}

func TestConcurrentJobsAppendOnceAndConflictByName(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"log": "start\n", "counter": "0"})
	jobs := []*testJob{startLiveJob(t, base), startLiveJob(t, base)}
	var mounts []testMount
	for index, j := range jobs {
		mounts = append(mounts, j.mount(0, 0))
		mounts[index].runScript(t, "echo same >>log; echo same >>new-log; echo $(($(cat counter) + 1)) >counter; echo equal >settings; set -C; : >lock")
		j.checkpoint(mounts[index])
	}
	expectEqual(t, "the first job's warnings", len(jobs[0].writeLiveOutput(false).Warnings), 0)
	warnings := jobs[1].writeLiveOutput(true).Warnings
	if len(warnings) != 2 || !transfer.IsConflict(warnings[0]) || !transfer.IsConflict(warnings[1]) || !strings.Contains(warnings[0]+warnings[1], `"lock"`) {
		t.Fatalf("warnings %q, expected conflicts for counter and lock", warnings)
	}
	mounts[0].runScript(t, "echo later >>log; echo later >>new-log")
	jobs[0].checkpoint(mounts[0])
	for _, j := range []*testJob{jobs[0], jobs[1], jobs[0]} {
		j.writeLiveOutput(true)
	}
	expectEqual(t, "the log", string(must(os.ReadFile(base+"/log"))), "start\nsame\nsame\nlater\n")
	expectEqual(t, "the log that the jobs created", string(must(os.ReadFile(base+"/new-log"))), "same\nsame\nlater\n")
}

func TestSuccessorSeesItsPredecessorInALiveBase(t *testing.T) {
	for _, isWrittenFirst := range []bool{false, true} {
		base := createFiles(t.TempDir(), map[string]string{"deep/dir/removed": "1", "deep/dir/kept": "2", "changed": "old", "tree/file": "3"})
		first := startLiveJob(t, base)
		mount := first.mount(0, 0)
		mount.runScript(t, "rm -r deep/dir/removed tree; echo new >changed; mkdir out; echo 4 >out/result")
		first.checkpoint(mount)
		second := startSuccessor(t, first)
		if isWrittenFirst {
			first.writeLiveOutput(true)
		}
		mount = second.mount(0, 0)
		expectEqual(t, "the successor's view", mount.runScript(t, "rm out/result; ls -R; cat changed"), ".: changed deep out ./deep: dir ./deep/dir: kept ./out: new")
		mount.runScript(t, "mv out archive")
		first.writeLiveOutput(true)
		expectEqual(t, "the view after a rename of the inherited directory", mount.runScript(t, "ls; mkdir out; ls out"), "archive changed deep")
	}
}

func TestSuccessorSeesAnEditOfAWrittenOutput(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"run/data": "-> ../data", "data/settings": "old"})
	layout := must(transfer.FindRoots(context.Background(), base+"/run", transfer.RootRequest{IsShared: func(string) bool { return true }}, transfer.PackOptions{}))
	startRootJob := func() *testJob {
		j, writer := startJob(t, t.TempDir()), sparsetest.NewWriter(nil)
		var stream bytes.Buffer
		check(transfer.PackInput(context.Background(), base+"/run", &stream, transfer.PackOptions{Roots: layout.Roots}))
		check(ImportInput(context.Background(), &stream, writer, 0))
		j.image, j.roots = writer.Finish(), layout.Roots
		j.restart()
		return j
	}
	first, name := startRootJob(), filepath.Join(".gang-roots", base, "data/settings")
	mount := first.mount(0, 0)
	mount.writeText(name, "first")
	first.checkpoint(mount)
	first.applyOutput(base + "/run")
	runOnHost(base, "grep -q first data/settings; printf edited >data/settings")
	second, writer := startRootJob(), sparsetest.NewWriter(nil)
	overlay := Overlay{ReadImage: func(read func(sparse.Reader) error) error { return read(first.mergeImages()) }, WorkingDirectory: base + "/run", OutputDirectory: base + "/run", IsWritten: true}
	check(OverlayInput(context.Background(), second.image, []Overlay{overlay}, writer, OverlayOptions{WorkingDirectory: base + "/run", Roots: layout.Roots}))
	second.image = writer.Finish()
	second.restart()
	expectEqual(t, "the successor's version", second.mount(0, 0).readText(name), "edited")
}

func TestRunningProgramSurvivesAnOverwriteOnTheHost(t *testing.T) {
	base := t.TempDir()
	runOnHost(base, "cp /bin/bash model; touch -d @1000 model")
	original := must(os.ReadFile(base + "/model"))
	j := startLiveJob(t, base)
	mount := j.mount(0, 0)
	command := mount.runShell(`exec ./model -c 'echo ready; read -r line; cmp /proc/$$/exe /bin/bash; printf "%d" $((line + 1))'`)
	input, output := must(command.StdinPipe()), bufio.NewReader(must(command.StdoutPipe()))
	check(command.Start())
	must(output.ReadString('\n'))
	j.checkpoint(mount)
	check(os.WriteFile(base+"/model", bytes.Repeat([]byte{0xcc}, len(original)), 0))
	expectEqual(t, "the first byte at the path", mount.readText("model")[0], 0xcc)
	must(io.WriteString(input, "41\n"))
	expectEqual(t, "the program's output", string(must(io.ReadAll(output))), "42")
	check(command.Wait())
}
