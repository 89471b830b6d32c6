package jobfs

import (
	"strings"
	"testing"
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
