package jobfs

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// runAndWriteOutput runs script, and writes the output of a job that can be resumed unless isFinal.
func (j *TestJob) runAndWriteOutput(t *testing.T, script string, isFinal bool) {
	t.Helper()
	mount := j.Mount(0, 0)
	mount.RunScript(t, script)
	j.Checkpoint(mount)
	ExpectEqual(t, "the warnings after "+script, strings.Join(j.WriteLiveOutput(isFinal).Warnings, "; "), "")
}

// saveResumePoint returns a function that continues the job from its current checkpoint, after a later one was written.
func (j *TestJob) saveResumePoint() (resume func()) {
	image, volumeImages := j.Image, j.VolumeImages
	return func() {
		j.Stop()
		j.LaterOutput, j.Image, j.VolumeImages = j.Image, image, volumeImages
		j.StartServer()
	}
}

func TestDirectoryWithTheJobsOriginalsCanBeRemoved(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"run/restart/state": "old"})
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo new >run/restart/state", false)
	resume()
	j.runAndWriteOutput(t, "rm -r run", true)
	ExpectTree(t, base, map[string]string{})
}

func TestDirectoryWithAnotherJobsOriginalsCanBeRemoved(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"run/restart/state": "old"})
	failed := StartLiveJob(t, base)
	failed.runAndWriteOutput(t, "echo new >run/restart/state", false)
	StartLiveJob(t, base).runAndWriteOutput(t, "rm -r run", true)
	ExpectEqual(t, "the kept original", TestMount{Config: fsclient.MountConfig{Path: base}}.RunScript(t, "ls; cat .gang-displaced-original-*"), "old")
}

func TestSecondResumeFindsTheOriginalOfAnAppendedFile(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"log": "old\n"})
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo more >>log", false)
	resume()
	j.runAndWriteOutput(t, "echo more >>log; sed -i s/o/O/ log", false)
	resume()
	j.runAndWriteOutput(t, "echo last >>log", true)
	ExpectTree(t, base, map[string]string{"log": `644 "old\nlast\n"`})
}

func TestPublishedAttributesSurviveARenameAndItsReversal(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"key": "old"}, PublishedPaths{All: true})
	for _, script := range []string{"chmod 600 key", "mv key moved; mv moved key", "echo 1 >other"} {
		j.mounts[0].RunScript(t, script)
		j.publish(Publication{})
	}
	ExpectTree(t, j.WorkingDirectory, map[string]string{"key": `600 "old"`, "other": `644 "1\n"`})
}

func TestResumeRestoresInputsThatTheOutputGaveAnotherType(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"file": "kept", "link": "-> file", "tree/leaf": "leaf", "moved/leaf": "other"})
	expected := describeTree(base)
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "rm -r file link tree; mkdir file link; echo 1 >file/new; echo 2 >tree; mv moved target; ln -s target moved", false)
	resume()
	j.runAndWriteOutput(t, `test "$(ls | xargs) $(cat link tree/leaf moved/leaf)" = "file link moved tree keptleafother"`, true)
	ExpectTree(t, base, expected)
}

func TestResumeRestoresADirectoryThatARenamedOneHasReplaced(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"restart/state": "newer", "restart/log": "newer", "old/state": "older", "old/log": "older"})
	RunOnHost(base, "touch -d @1600000000 old/*")
	expected := describeTree(base)
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo more >>restart/log; rm -r old; mv restart old", false)
	resume()
	j.runAndWriteOutput(t, "true", true)
	ExpectTree(t, base, expected)
}

func TestResumedJobReplacesADirectoryByALinkAgain(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"data/grid": "grid"})
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "mv data target; ln -s target data", false)
	resume()
	j.runAndWriteOutput(t, "mv data target; ln -s target data", true)
	ExpectTree(t, base, map[string]string{"data": "-> target", "target": "directory 755", "target/grid": `644 "grid"`})
}

func TestCreatedDirectoryShowsArrivalsAndHidesTheJobsRemovals(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mkdir -p out/deep; echo own >out/own; echo 1 >out/deep/removed; test ! -e out/other")
	j.publish(Publication{})
	RunOnHost(j.WorkingDirectory, "echo other >out/other; echo first >out/log; echo 2 >out/deep/order")
	ExpectEqual(t, "the arrivals", j.mounts[1].RunScript(t, "rm out/deep/removed; echo job >>out/log; cat out/other out/deep/*"), "other 2")
	RunOnHost(j.WorkingDirectory, "echo second >>out/log")
	j.Checkpoint(j.mounts...)
	j.restartMounts()
	ExpectEqual(t, "the view after a restart", j.mounts[0].RunScript(t, "mv out/deep done; mkdir out/deep; ls -R"), ".: done out ./done: order ./out: deep log other own ./out/deep:")
	j.publish(Publication{IsFinal: true})
	ExpectTree(t, j.WorkingDirectory, map[string]string{
		"done": "directory 755", "done/order": `644 "2\n"`, "out": "directory 755", "out/deep": "directory 755",
		"out/log": `644 "first\nsecond\njob\n"`, "out/other": `644 "other\n"`, "out/own": `644 "own\n"`,
	})
}

func TestCreatedDirectoryIsRemovedWithItsArrivals(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mkdir forcing")
	j.publish(Publication{})
	RunOnHost(j.WorkingDirectory, "echo 1 >forcing/wind")
	j.mounts[0].RunScript(t, "test -e forcing/wind; rm -r forcing")
	j.publish(Publication{IsFinal: true})
	ExpectTree(t, j.WorkingDirectory, map[string]string{})
}

func TestResumeHidesADirectoryWithABaseThatTheJobCreatedLater(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	resume := j.saveResumePoint()
	j.mounts[0].RunScript(t, "mkdir out; echo 1 >out/flag")
	j.Checkpoint(j.mounts...)
	j.WriteLiveOutput(false)
	resume()
	ExpectEqual(t, "the resumed job's view", j.Mount(0, 0).RunScript(t, "ls; mkdir out; ls out"), "")
}

func TestResumeRestoresAFileWhoseReplacementByADirectoryWasInterrupted(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"state": "kept"})
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "rm state; mkdir state", false)
	RunOnHost(base, "rmdir state")
	resume()
	j.runAndWriteOutput(t, "true", true)
	ExpectTree(t, base, map[string]string{"state": `644 "kept"`})
}

func TestResumeTellsFilesOfEqualSizeAndTimeApart(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"a": "1", "b": "2"})
	RunOnHost(base, "touch -d @1600000000 a b")
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	for range 2 {
		j.runAndWriteOutput(t, "mv a b", false)
		resume()
	}
	j.runAndWriteOutput(t, "true", true)
	ExpectTree(t, base, map[string]string{"a": `644 "1"`, "b": `644 "2"`})
}

func TestSecondResumeRestoresWhatTheUserWroteAfterTheFirstFailure(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"namelist": "wrong value"})
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo job >namelist", false)
	RunOnHost(base, "printf fixed >edited; mv edited namelist")
	resume()
	j.runAndWriteOutput(t, "echo job >namelist", false)
	resume()
	j.runAndWriteOutput(t, "true", true)
	ExpectTree(t, base, map[string]string{"namelist": `644 "fixed"`})
}

func TestAppendUndoesTheModeOfARolledBackOutput(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"log": "old\n"})
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "chmod 600 log; echo 1 >>created", false)
	resume()
	j.runAndWriteOutput(t, "echo more >>log; echo 2 >>created; chmod 600 created", true)
	ExpectTree(t, base, map[string]string{"log": `644 "old\nmore\n"`, "created": `600 "2\n"`})
}

func TestOriginalsOfARemovedJobAreDiscarded(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"state": "old", "run/removed": "old"})
	j := StartLiveJob(t, base)
	j.runAndWriteOutput(t, "echo new >state; rm -r run", false)
	lease := Must(transfer.AcquireLease(t.Context(), base, filepath.Base(j.directory), nil))
	Check(lease.DiscardOriginals())
	lease.Release()
	ExpectTree(t, base, map[string]string{"state": `644 "new\n"`})
}

func TestResumeWithAnUnreadableOriginalFailsByName(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"state": "0"})
	j := StartLiveJob(t, base)
	input := j.Image
	j.runAndWriteOutput(t, "chmod 000 state", false)
	RunOnHost(base, "chmod 755 . ..")
	_, err := NewServer(t.Context(), ServerConfig{
		Image: input, ScratchDirectory: j.directory, ReadLaterOutput: func(read func(sparse.Reader) error) error { return read(j.Image) },
		Base: livebase.NewReader(livebase.Config{UID: testUID, GID: testUID, ListGroups: func() []uint32 { return nil }}),
	})
	if !errors.Is(err, ErrBaseChanged) || !strings.Contains(err.Error(), base+"/state") {
		t.Fatalf("error %v, expected ErrBaseChanged with the path", err)
	}
}

func TestAppendUndoesTheModeOfARestoredInput(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"log": "old\n"})
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	for _, script := range []string{"rm log", "chmod 600 log"} {
		j.runAndWriteOutput(t, script, false)
		resume()
	}
	j.runAndWriteOutput(t, "echo more >>log", true)
	ExpectTree(t, base, map[string]string{"log": `644 "old\nmore\n"`})
}

func TestResumeInARenamedDirectoryFailsByNameUntilItIsRenamedBack(t *testing.T) {
	for _, earlierScript := range []string{"echo started >runs/active/status", "cat runs/active/counter"} {
		for _, renamed := range []string{"runs/active", "runs"} {
			t.Run(earlierScript+" "+renamed, func(t *testing.T) {
				base := CreateFiles(t.TempDir(), map[string]string{"runs/active/counter": "41"})
				j := StartLiveJob(t, base)
				mount := j.Mount(0, 0)
				mount.RunScript(t, earlierScript)
				j.Checkpoint(mount)
				image, resume := j.Image, j.saveResumePoint()
				mount.RunScript(t, "echo 42 >runs/active/counter")
				j.Checkpoint(mount)
				j.WriteLiveOutput(false)
				RunOnHost(base, "mv "+renamed+" done")
				_, err := NewServer(t.Context(), ServerConfig{
					Image: image, ScratchDirectory: j.directory, ReadLaterOutput: func(read func(sparse.Reader) error) error { return read(j.Image) },
					Base: livebase.NewReader(livebase.Config{UID: uint32(os.Getuid()), GID: uint32(os.Getgid()), ListGroups: func() []uint32 { return nil }}),
				})
				if !errors.Is(err, ErrBaseChanged) || !strings.Contains(err.Error(), base+"/done") {
					t.Fatalf("error %v, expected ErrBaseChanged with the new path", err)
				}
				RunOnHost(base, "mv done "+renamed)
				resume()
				ExpectEqual(t, "the counter", j.Mount(0, 0).RunScript(t, "cat runs/active/counter"), "41")
			})
		}
	}
}

func TestResumeHidesItsOutputInADirectoryThatTheCheckpointHasRemoved(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"run/deep/old": "old"})
	j := StartLiveJob(t, base)
	j.runAndWriteOutput(t, "rm -r run", false)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "mkdir -p run/deep; touch run/flag run/deep/flag", false)
	resume()
	ExpectEqual(t, "the resumed job's view", j.Mount(0, 0).RunScript(t, "ls; mkdir run run/deep; find run"), "run run/deep")
}

func TestResumedJobReplacesItsOutputInADirectoryThatTheHostHasRenamed(t *testing.T) {
	base := t.TempDir()
	RunOnHost(base, "mkdir active")
	j := StartLiveJob(t, base)
	j.runAndWriteOutput(t, "echo started >active/status", false)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo undone | tee active/status active/result active/obsolete", false)
	RunOnHost(base, "mv active done; echo user >done/notes")
	resume()
	j.runAndWriteOutput(t, `test "$(ls . done | xargs)" = ".: done done: notes status"; echo new >done/result`, true)
	ExpectTree(t, base, map[string]string{"done": "directory 755", "done/status": `644 "started\n"`, "done/result": `644 "new\n"`, "done/notes": `644 "user\n"`})
}

func TestResumeIgnoresAnotherUsersOriginalInAStickyDirectory(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"run/state": "0"})
	j := StartLiveJob(t, base)
	input := j.Image
	j.runAndWriteOutput(t, "echo 1 >run/state", false)
	RunOnHost(base, "chmod 1777 .; mv run/.gang-displaced-original-* .; chown 4712 .gang-displaced-original-*")
	_, err := NewServer(t.Context(), ServerConfig{
		Image: input, ScratchDirectory: j.directory, Base: newTestBaseReader(), ReadLaterOutput: func(read func(sparse.Reader) error) error { return read(j.Image) },
	})
	ExpectEqual(t, "the refusal of the resume", errors.Is(err, ErrBaseChanged), true)
}

func TestOverwrittenAppendsAreNotAppendedToAnotherJobs(t *testing.T) {
	base := t.TempDir()
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	mount.RunScript(t, "echo header >>table; printf H | dd of=table conv=notrunc status=none")
	j.Checkpoint(mount)
	RunOnHost(base, "echo other >table")
	ExpectEqual(t, "the number of conflicts", len(j.WriteLiveOutput(true).Warnings), 1)
	ExpectEqual(t, "the files", listFileContents(t, base), "table:Header table.replaced:other")
}

func TestResumeNeedsNoOriginalOfBytecode(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"__pycache__/helper.pyc": "stale"})
	j := StartLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo job >__pycache__/helper.pyc; echo other >"+base+"/__pycache__/helper.pyc", false)
	resume()
	ExpectEqual(t, "the resumed job's caches", j.Mount(0, 0).RunScript(t, "ls __pycache__"), "")
}
