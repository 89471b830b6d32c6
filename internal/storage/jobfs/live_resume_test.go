package jobfs

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// runAndWriteOutput runs script, and writes the output of a job that can be resumed unless isFinal.
func (j *testJob) runAndWriteOutput(t *testing.T, script string, isFinal bool) {
	t.Helper()
	mount := j.mount(0, 0)
	mount.runScript(t, script)
	j.checkpoint(mount)
	expectEqual(t, "the warnings after "+script, strings.Join(j.writeLiveOutput(isFinal).Warnings, "; "), "")
}

// saveResumePoint returns a function that continues the job from its current checkpoint, after a later one was written.
func (j *testJob) saveResumePoint() (resume func()) {
	image, volumeImages := j.image, j.volumeImages
	return func() {
		j.stop()
		j.laterOutput, j.image, j.volumeImages = j.image, image, volumeImages
		j.startServer()
	}
}

func TestDirectoryWithTheJobsOriginalsCanBeRemoved(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"run/restart/state": "old"})
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo new >run/restart/state", false)
	resume()
	j.runAndWriteOutput(t, "rm -r run", true)
	expectTree(t, base, map[string]string{})
}

func TestDirectoryWithAnotherJobsOriginalsCanBeRemoved(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"run/restart/state": "old"})
	failed := startLiveJob(t, base)
	failed.runAndWriteOutput(t, "echo new >run/restart/state", false)
	startLiveJob(t, base).runAndWriteOutput(t, "rm -r run", true)
	expectEqual(t, "the kept original", testMount{&Mount{config: MountConfig{Path: base}}}.runScript(t, "ls; cat .gang-displaced-original-*"), "old")
}

func TestSecondResumeFindsTheOriginalOfAnAppendedFile(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"log": "old\n"})
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo more >>log", false)
	resume()
	j.runAndWriteOutput(t, "echo more >>log; sed -i s/o/O/ log", false)
	resume()
	j.runAndWriteOutput(t, "echo last >>log", true)
	expectTree(t, base, map[string]string{"log": `644 "old\nlast\n"`})
}

func TestPublishedAttributesSurviveARenameAndItsReversal(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"key": "old"}, PublishedPaths{All: true})
	for _, script := range []string{"chmod 600 key", "mv key moved; mv moved key", "echo 1 >other"} {
		j.mounts[0].runScript(t, script)
		j.publish(Publication{})
	}
	expectTree(t, j.workingDirectory, map[string]string{"key": `600 "old"`, "other": `644 "1\n"`})
}

func TestResumeRestoresInputsThatTheOutputGaveAnotherType(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"file": "kept", "link": "-> file", "tree/leaf": "leaf", "moved/leaf": "other"})
	expected := describeTree(base)
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "rm -r file link tree; mkdir file link; echo 1 >file/new; echo 2 >tree; mv moved target; ln -s target moved", false)
	resume()
	j.runAndWriteOutput(t, `test "$(ls | xargs) $(cat link tree/leaf moved/leaf)" = "file link moved tree keptleafother"`, true)
	expectTree(t, base, expected)
}

func TestResumeRestoresADirectoryThatARenamedOneHasReplaced(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"restart/state": "newer", "restart/log": "newer", "old/state": "older", "old/log": "older"})
	runOnHost(base, "touch -d @1600000000 old/*")
	expected := describeTree(base)
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo more >>restart/log; rm -r old; mv restart old", false)
	resume()
	j.runAndWriteOutput(t, "true", true)
	expectTree(t, base, expected)
}

func TestResumedJobReplacesADirectoryByALinkAgain(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"data/grid": "grid"})
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "mv data target; ln -s target data", false)
	resume()
	j.runAndWriteOutput(t, "mv data target; ln -s target data", true)
	expectTree(t, base, map[string]string{"data": "-> target", "target": "directory 755", "target/grid": `644 "grid"`})
}

func TestCreatedDirectoryShowsArrivalsAndHidesTheJobsRemovals(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].runScript(t, "mkdir -p out/deep; echo own >out/own; echo 1 >out/deep/removed; test ! -e out/other")
	j.publish(Publication{})
	runOnHost(j.workingDirectory, "echo other >out/other; echo first >out/log; echo 2 >out/deep/order")
	expectEqual(t, "the arrivals", j.mounts[1].runScript(t, "rm out/deep/removed; echo job >>out/log; cat out/other out/deep/*"), "other 2")
	runOnHost(j.workingDirectory, "echo second >>out/log")
	j.checkpoint(j.mounts...)
	j.restartMounts()
	expectEqual(t, "the view after a restart", j.mounts[0].runScript(t, "mv out/deep done; mkdir out/deep; ls -R"), ".: done out ./done: order ./out: deep log other own ./out/deep:")
	j.publish(Publication{IsFinal: true})
	expectTree(t, j.workingDirectory, map[string]string{
		"done": "directory 755", "done/order": `644 "2\n"`, "out": "directory 755", "out/deep": "directory 755",
		"out/log": `644 "first\nsecond\njob\n"`, "out/other": `644 "other\n"`, "out/own": `644 "own\n"`,
	})
}

func TestCreatedDirectoryIsRemovedWithItsArrivals(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].runScript(t, "mkdir forcing")
	j.publish(Publication{})
	runOnHost(j.workingDirectory, "echo 1 >forcing/wind")
	j.mounts[0].runScript(t, "test -e forcing/wind; rm -r forcing")
	j.publish(Publication{IsFinal: true})
	expectTree(t, j.workingDirectory, map[string]string{})
}

func TestResumeHidesADirectoryWithABaseThatTheJobCreatedLater(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	resume := j.saveResumePoint()
	j.mounts[0].runScript(t, "mkdir out; echo 1 >out/flag")
	j.checkpoint(j.mounts...)
	j.writeLiveOutput(false)
	resume()
	expectEqual(t, "the resumed job's view", j.mount(0, 0).runScript(t, "ls; mkdir out; ls out"), "")
}

func TestResumeRestoresAFileWhoseReplacementByADirectoryWasInterrupted(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"state": "kept"})
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "rm state; mkdir state", false)
	runOnHost(base, "rmdir state")
	resume()
	j.runAndWriteOutput(t, "true", true)
	expectTree(t, base, map[string]string{"state": `644 "kept"`})
}

func TestResumeTellsFilesOfEqualSizeAndTimeApart(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"a": "1", "b": "2"})
	runOnHost(base, "touch -d @1600000000 a b")
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	for range 2 {
		j.runAndWriteOutput(t, "mv a b", false)
		resume()
	}
	j.runAndWriteOutput(t, "true", true)
	expectTree(t, base, map[string]string{"a": `644 "1"`, "b": `644 "2"`})
}

func TestSecondResumeRestoresWhatTheUserWroteAfterTheFirstFailure(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"namelist": "wrong value"})
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "echo job >namelist", false)
	runOnHost(base, "printf fixed >edited; mv edited namelist")
	resume()
	j.runAndWriteOutput(t, "echo job >namelist", false)
	resume()
	j.runAndWriteOutput(t, "true", true)
	expectTree(t, base, map[string]string{"namelist": `644 "fixed"`})
}

func TestAppendUndoesTheModeOfARolledBackOutput(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"log": "old\n"})
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	j.runAndWriteOutput(t, "chmod 600 log; echo 1 >>created", false)
	resume()
	j.runAndWriteOutput(t, "echo more >>log; echo 2 >>created; chmod 600 created", true)
	expectTree(t, base, map[string]string{"log": `644 "old\nmore\n"`, "created": `600 "2\n"`})
}

func TestOriginalsOfARemovedJobAreDiscarded(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"state": "old", "run/removed": "old"})
	j := startLiveJob(t, base)
	j.runAndWriteOutput(t, "echo new >state; rm -r run", false)
	lease := must(transfer.AcquireLease(t.Context(), base, filepath.Base(j.directory), nil))
	check(lease.DiscardOriginals())
	lease.Release()
	expectTree(t, base, map[string]string{"state": `644 "new\n"`})
}

func TestResumeWithAnUnreadableOriginalFailsByName(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"state": "0"})
	j := startLiveJob(t, base)
	input := j.image
	j.runAndWriteOutput(t, "chmod 000 state", false)
	runOnHost(base, "chmod 755 . ..")
	_, err := NewServer(t.Context(), ServerConfig{
		Image: input, ScratchDirectory: j.directory, ReadLaterOutput: func(read func(sparse.Reader) error) error { return read(j.image) },
		Base: livebase.NewReader(livebase.Config{UID: testUID, GID: testUID, ListGroups: func() []uint32 { return nil }}),
	})
	if !errors.Is(err, ErrBaseChanged) || !strings.Contains(err.Error(), base+"/state") {
		t.Fatalf("error %v, expected ErrBaseChanged with the path", err)
	}
}

func TestAppendUndoesTheModeOfARestoredInput(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"log": "old\n"})
	j := startLiveJob(t, base)
	resume := j.saveResumePoint()
	for _, script := range []string{"rm log", "chmod 600 log"} {
		j.runAndWriteOutput(t, script, false)
		resume()
	}
	j.runAndWriteOutput(t, "echo more >>log", true)
	expectTree(t, base, map[string]string{"log": `644 "old\nmore\n"`})
}
