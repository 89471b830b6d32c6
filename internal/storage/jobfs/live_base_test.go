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

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// StartLiveJob starts a job whose working directory has base as its live base.
func StartLiveJob(t *testing.T, base string) *TestJob {
	j := StartJob(t, t.TempDir())
	j.Stop()
	j.Image, j.WorkingDirectory = importLiveDirectory(base), base
	j.StartServer()
	return j
}

func importLiveDirectory(base string) *sparsetest.Image {
	return PackAndImport(base, transfer.PackOptions{HasLiveWorkingDirectory: true})
}

// WriteLiveOutput writes the last saved cut to the base. The job can continue from its input unless isFinal.
func (j *TestJob) WriteLiveOutput(isFinal bool) transfer.Summary {
	lease := Must(transfer.AcquireLease(context.Background(), j.WorkingDirectory, filepath.Base(j.directory), nil))
	defer lease.Release()
	var stream bytes.Buffer
	Check(ExportChanges(context.Background(), j.MergeImages(), &stream, Must(lease.ListDisplacedInputs())...))
	options := transfer.ApplyOptions{WorkingDirectory: j.WorkingDirectory, HasLiveWorkingDirectory: true, IsFinal: isFinal, KeepsOriginalsAfter: time.Unix(0, 0)}
	return Must(lease.ApplyChanges(context.Background(), &stream, options))
}

func (m TestMount) RunScript(t *testing.T, script string) string {
	t.Helper()
	output, err := m.RunShell(script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
	return strings.Join(strings.Fields(string(output)), " ")
}

func RunOnHost(directory, script string) {
	Check(TestMount{Config: fsclient.MountConfig{Path: directory}}.RunShell(script).Run())
}

func TestLiveBaseShowsTheHostsChanges(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"grid": "old", "data/day1": "1", "link": "-> grid", "secret/key": "key"})
	j := StartLiveJob(t, base)
	first, second := j.Mount(0, 0), j.Mount(1, 1)
	ExpectEqual(t, "the first view", first.RunScript(t, "ls . data; cat <>grid link"), ".: data grid link data: day1 old")
	descriptor := first.open("grid", unix.O_RDWR)
	defer unix.Close(descriptor)
	RunOnHost(base, "printf new >grid; rm -r data link; echo file >data; ln -s data link; echo stop >STOP; mkfifo pipe")
	ExpectEqual(t, "the open file", string(Must(readDescriptor(descriptor))), "new")
	for _, mount := range []TestMount{first, second} {
		ExpectEqual(t, "the second view", mount.RunScript(t, "test -p pipe; test ! -e data/day1; cat STOP data link grid"), "stop file file new")
	}
	RunOnHost(base, "echo replaced >new; mv new grid")
	ExpectEqual(t, "the replaced file", second.ReadText("grid")+string(Must(readDescriptor(descriptor))), "replaced\nnew")

	// A removal hides that version alone.
	first.RunScript(t, "rm STOP; test ! -e STOP")
	RunOnHost(base, "echo again >STOP")
	ExpectEqual(t, "the new version of a removed file", second.ReadText("STOP"), "again\n")
	j.Checkpoint(first, second)
	ExpectEqual(t, "written files", j.WriteLiveOutput(true).WrittenFileCount, 0)
}

func TestLiveBaseIsChangedOnlyByTheOutput(t *testing.T) {
	files := map[string]string{"a": "a", "b": "b", "c": "c", "d": "d", "old/x": "x", "old/sub/y": "y", "gone/z": "z", "kept/k": "k", "link": "-> a", "large": strings.Repeat("0123456789", 300_000)}
	const script = `printf A | dd of=a conv=notrunc status=none; echo more >>b; echo new >c; chmod 600 d; mv old new; rm -r gone; mkdir gone; ln -sf b link
		ln hard third; echo changed >>hard; cat kept/hard; ! rmdir kept 2>/dev/null; truncate -s 2000000 large; mv large kept; ls -R`
	base, plain := CreateFiles(t.TempDir(), files), CreateFiles(t.TempDir(), files)
	for _, directory := range []string{base, plain} {
		RunOnHost(directory, "echo hard >hard; ln hard kept/hard")
	}
	before, expectedOutput := describeTree(base), TestMount{Config: fsclient.MountConfig{Path: plain}}.RunScript(t, script)
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	ExpectEqual(t, "the output", mount.RunScript(t, script), expectedOutput)
	j.Checkpoint(mount)
	ExpectTree(t, base, before)
	j.Restart()
	ExpectEqual(t, "the listing after a restart", j.Mount(1, 0).RunScript(t, "ls -R"), strings.TrimPrefix(expectedOutput, "hard changed "))
	ExpectEqual(t, "the warnings", strings.Join(j.WriteLiveOutput(true).Warnings, "; "), "")
	ExpectTree(t, base, describeTree(plain))
}

func TestOpenBaseFileSurvivesItsRemovalAndARestart(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"model": "first"})
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	descriptor := mount.open("model", unix.O_RDONLY)
	inode := getInodeNumber(descriptor)
	j.Checkpoint(mount)
	Check(unix.Close(descriptor))
	RunOnHost(base, "printf second >new; mv new model")
	j.Restart()
	mount = j.Mount(0, 0)
	ExpectEqual(t, "the open file and the path", mount.ReadText(dirformat.GetReopenPath(inode))+" "+mount.ReadText("model"), "first second")
}

func TestResumeWithoutAnOriginalFailsByName(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"state": "0"})
	j := StartLiveJob(t, base)
	mount, input := j.Mount(0, 0), j.Image
	mount.WriteText("state", "11")
	j.Checkpoint(mount)
	j.WriteLiveOutput(false)
	RunOnHost(base, "rm .gang-displaced-original-*")
	_, err := NewServer(context.Background(), ServerConfig{
		Image: input, ScratchDirectory: j.directory, Base: newTestBaseReader(), ReadLaterOutput: func(read func(sparse.Reader) error) error { return read(j.Image) },
	})
	if !errors.Is(err, ErrBaseChanged) || !strings.Contains(err.Error(), base+"/state") {
		t.Fatalf("error %v, expected ErrBaseChanged with the path", err)
	}
}

func TestConcurrentJobsAppendOnceAndConflictByName(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"log": "start\n", "counter": "0"})
	jobs := []*TestJob{StartLiveJob(t, base), StartLiveJob(t, base)}
	var mounts []TestMount
	for index, j := range jobs {
		mounts = append(mounts, j.Mount(0, 0))
		mounts[index].RunScript(t, "echo same >>log; echo same >>new-log; echo $(($(cat counter) + 1)) >counter; echo equal >settings; set -C; : >lock")
		j.Checkpoint(mounts[index])
	}
	ExpectEqual(t, "the first job's warnings", len(jobs[0].WriteLiveOutput(false).Warnings), 0)
	warnings := jobs[1].WriteLiveOutput(true).Warnings
	if len(warnings) != 2 || !transfer.IsConflict(warnings[0]) || !transfer.IsConflict(warnings[1]) || !strings.Contains(warnings[0]+warnings[1], `"lock"`) {
		t.Fatalf("warnings %q, expected conflicts for counter and lock", warnings)
	}
	mounts[0].RunScript(t, "echo later >>log; echo later >>new-log")
	jobs[0].Checkpoint(mounts[0])
	for _, j := range []*TestJob{jobs[0], jobs[1], jobs[0]} {
		j.WriteLiveOutput(true)
	}
	ExpectEqual(t, "the log", string(Must(os.ReadFile(base+"/log"))), "start\nsame\nsame\nlater\n")
	ExpectEqual(t, "the log that the jobs created", string(Must(os.ReadFile(base+"/new-log"))), "same\nsame\nlater\n")
}

func TestRunningProgramSurvivesAnOverwriteOnTheHost(t *testing.T) {
	base := t.TempDir()
	RunOnHost(base, "cp /bin/bash model; touch -d @1000 model")
	original := Must(os.ReadFile(base + "/model"))
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	command := mount.RunShell(`exec ./model -c 'echo ready; read -r line; cmp /proc/$$/exe /bin/bash; printf "%d" $((line + 1))'`)
	input, output := Must(command.StdinPipe()), bufio.NewReader(Must(command.StdoutPipe()))
	Check(command.Start())
	Must(output.ReadString('\n'))
	j.Checkpoint(mount)
	Check(os.WriteFile(base+"/model", bytes.Repeat([]byte{0xcc}, len(original)), 0))
	ExpectEqual(t, "the first byte at the path", mount.ReadText("model")[0], 0xcc)
	Must(io.WriteString(input, "41\n"))
	ExpectEqual(t, "the program's output", string(Must(io.ReadAll(output))), "42")
	Check(command.Wait())
}

func TestBaseFileHasTheLowBitsOfTheHostsInodeNumber(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"namelist": "old", "link": "-> namelist"})
	const script = `for name in namelist link; do echo $(($(stat -c %i $name) % 4294967296)); done`
	expected := TestMount{Config: fsclient.MountConfig{Path: base}}.RunScript(t, script)
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	ExpectEqual(t, "the numbers", mount.RunScript(t, script+"; echo new >namelist"), expected)
	j.Checkpoint(mount)
	j.Restart()
	ExpectEqual(t, "the numbers after a change and a restart", j.Mount(0, 0).RunScript(t, script), expected)
}

func TestConcurrentJobsReplaceBytecodeWithoutAConflict(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"__pycache__/helper.pyc": "stale\n", "__pycache__/notes": "old\n", "helper.pyc": "old\n"})
	jobs := []*TestJob{StartLiveJob(t, base), StartLiveJob(t, base)}
	for _, j := range jobs {
		mount := j.Mount(0, 0)
		mount.RunScript(t, "sed -i s/$/-new/ __pycache__/* helper.pyc")
		j.Checkpoint(mount)
	}
	jobs[0].WriteLiveOutput(true)
	ExpectEqual(t, "the number of conflicts", len(jobs[1].WriteLiveOutput(true).Warnings), 2)
	ExpectEqual(t, "the backups", TestMount{Config: fsclient.MountConfig{Path: base}}.RunScript(t, "ls */*.replaced *.replaced"), "__pycache__/notes.replaced helper.pyc.replaced")
}
