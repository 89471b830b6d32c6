package jobfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// writeLiveOutputWithSteps writes the last saved cut to directory as its live base. onStep runs on the caller's goroutine only.
func (j *TestJob) writeLiveOutputWithSteps(directory string, additions Additions, onStep func()) (transfer.Summary, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID, isStarted := unix.Gettid(), false
	lease := Must(transfer.AcquireLease(j.server.ctx, directory, filepath.Base(j.directory), func() {
		if unix.Gettid() == threadID && isStarted {
			onStep()
		}
	}))
	defer lease.Release()
	var stream bytes.Buffer
	Check(ExportChangesWith(j.server.ctx, j.MergeImages(), additions, &stream, Must(lease.ListDisplacedInputs())...))
	isStarted = true
	return lease.ApplyChanges(j.server.ctx, &stream, transfer.ApplyOptions{WorkingDirectory: directory, HasLiveWorkingDirectory: true, HasEnded: additions.Publication == nil})
}

// failAtStep is writeLiveOutputWithSteps with a writer that loses its lease at stepIndex. It reports whether the transfer had that many steps.
func (j *TestJob) failAtStep(directory string, stepIndex int) bool {
	_, err := j.writeLiveOutputWithSteps(directory, Additions{}, func() {
		if stepIndex--; stepIndex == -1 {
			revokeLeases(directory)
		}
	})
	if !errors.Is(err, transfer.ErrLeaseRevoked) {
		Check(err)
	}
	return stepIndex < 0
}

func revokeLeases(directory string) {
	for _, name := range Must(filepath.Glob(filepath.Join(directory, dirformat.TemporaryPrefix+"lease-*"))) {
		Check(os.Rename(name, name+"-revoked"))
	}
}

func (j *TestJob) runAndCheckpoint(t *testing.T, script string) {
	t.Helper()
	mount := j.Mount(0, 0)
	mount.RunScript(t, script)
	j.Checkpoint(mount)
}

func listSortedLines(names ...string) string {
	var lines []string
	for _, name := range names {
		contents, _ := os.ReadFile(name) // A missing file has no lines.
		lines = append(lines, strings.Fields(string(contents))...)
	}
	slices.Sort(lines)
	return strings.Join(lines, " ")
}

func TestInterruptedAppendKeepsALineThatBeginsLikeAnotherPrograms(t *testing.T) {
	j := StartLiveJob(t, CreateFiles(t.TempDir(), map[string]string{"log": "start\n"}))
	j.runAndCheckpoint(t, "echo member-1 >>log; echo member-1 >>created")
	runOnEachFileSystem(t, func(t *testing.T, parent string) {
		for stepIndex, hasStep := 0, true; hasStep; stepIndex++ {
			directory := CreateFiles(filepath.Join(parent, fmt.Sprint(stepIndex)), map[string]string{"log": "start\n"})
			hasStep = j.failAtStep(directory, stepIndex)
			RunOnHost(directory, "echo member-2 >>log; echo member-2 >>created")
			Must(j.writeLiveOutputWithSteps(directory, Additions{}, func() {}))
			ExpectEqual(t, fmt.Sprint("the lines after step ", stepIndex), listSortedLines(directory+"/log", directory+"/created"), "member-1 member-1 member-2 member-2 start")
		}
	})
}

func TestInterruptedAppendKeepsALineThatEqualsAnotherJobs(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"log": "start\n"})
	first, second := StartLiveJob(t, base), StartLiveJob(t, base)
	first.runAndCheckpoint(t, "echo done >>log")
	second.runAndCheckpoint(t, "echo done >>log")
	for stepIndex, hasStep := 0, true; hasStep; stepIndex++ {
		directory := CreateFiles(t.TempDir(), map[string]string{"log": "start\n"})
		hasStep = first.failAtStep(directory, stepIndex)
		Must(second.writeLiveOutputWithSteps(directory, Additions{}, func() {}))
		Must(first.writeLiveOutputWithSteps(directory, Additions{}, func() {}))
		ExpectEqual(t, fmt.Sprint("the lines after step ", stepIndex), listSortedLines(directory+"/log"), "done done start")
	}
}

func TestAppendReachesAListThatIsReplacedAtAnyStep(t *testing.T) {
	j := StartLiveJob(t, CreateFiles(t.TempDir(), map[string]string{"list": "old\n"}))
	j.runAndCheckpoint(t, "echo new >>list")
	for stepIndex, hasStep := 0, true; hasStep; stepIndex++ {
		directory, remainingCount := CreateFiles(t.TempDir(), map[string]string{"list": "old\n"}), stepIndex
		Must(j.writeLiveOutputWithSteps(directory, Additions{}, func() {
			if remainingCount--; remainingCount == -1 {
				RunOnHost(directory, "sed -i s/old/edited/ list")
			}
		}))
		if hasStep = remainingCount < 0; hasStep {
			ExpectEqual(t, fmt.Sprint("the lines after step ", stepIndex), listSortedLines(directory+"/list"), "edited new")
		}
	}
}

func TestRotatedListGetsOnlyNewLines(t *testing.T) {
	for _, files := range []map[string]string{{}, {"list": "0\n"}} {
		for _, rotation := range []string{"mv list taken", "mv list taken; : >list", "cp list taken; : >list"} {
			runOnEachFileSystem(t, func(t *testing.T, directory string) {
				j := StartLiveJob(t, CreateFiles(directory, files))
				j.runAndWriteOutput(t, "echo 1 >>list", false)
				RunOnHost(directory, rotation)
				j.runAndWriteOutput(t, "echo 2 >>list", false)
				j.runAndWriteOutput(t, "echo 3 >>list", true)
				ExpectEqual(t, "the lines after "+rotation, listSortedLines(directory+"/list"), "2 3")
			})
		}
	}
}

func TestAppendUnderAFilesNewNameKeepsTheEarlierOnes(t *testing.T) {
	for _, line := range []string{"1", "2"} {
		base := CreateFiles(t.TempDir(), map[string]string{"current": "0\n"})
		j := StartLiveJob(t, base)
		j.runAndWriteOutput(t, "echo 1 >>current", false)
		RunOnHost(base, "mv current archived")
		j.runAndWriteOutput(t, "echo "+line+" >>archived", true)
		ExpectTree(t, base, map[string]string{"archived": fmt.Sprintf(`644 "0\n1\n%s\n"`, line)})
	}
}

func TestAppendedFilesAppearWholeAndInOrder(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"list": ""}, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "head -c 3M /dev/urandom >>product; echo 1 >other; echo product >>list")
	j.Checkpoint(j.mounts...)
	Must(j.writeLiveOutputWithSteps(j.WorkingDirectory, Additions{Publication: &Publication{Paths: j.publishedPaths}}, func() {
		if product := j.readPublished("product"); product != "absent" && len(product) != 3<<20 || j.readPublished("list") != "" && j.readPublished("other") == "absent" {
			t.Errorf("the product has %d bytes, the list is %q and the other file %q", len(product), j.readPublished("list"), j.readPublished("other"))
		}
	}))
	ExpectEqual(t, "the list", j.readPublished("list"), "product\n")
}

func TestAppendIsNoChangeOfAnotherHardLinkThatTheJobHasGivenUp(t *testing.T) {
	base := t.TempDir()
	RunOnHost(base, "echo 1 >history; ln history latest; ln history removed")
	StartLiveJob(t, base).runAndWriteOutput(t, "echo 2 >next; mv next latest; rm removed; echo 2 >>history", true)
	ExpectTree(t, base, map[string]string{"history": `644 "1\n2\n"`, "latest": `644 "2\n"`})
}

func TestResumeUndoesALongAppendThatWasInterrupted(t *testing.T) {
	j := StartLiveJob(t, CreateFiles(t.TempDir(), map[string]string{"log": "start\n"}))
	resume := j.saveResumePoint()
	j.runAndCheckpoint(t, "head -c 17M /dev/zero >>log")
	var directories []string
	for stepIndex, hasStep := 0, true; hasStep && len(directories) < 2; stepIndex++ {
		directory := CreateFiles(t.TempDir(), map[string]string{"log": "start\n"})
		hasStep = j.failAtStep(directory, stepIndex)
		if size := Must(os.Stat(directory + "/log")).Size(); size > 100 && size < 17<<20 {
			directories = append(directories, directory)
		} else {
			Check(os.RemoveAll(directory))
		}
	}
	ExpectEqual(t, "the number of partial appends", len(directories), 2)
	resume()
	j.runAndCheckpoint(t, "echo other >>log")
	for _, directory := range directories {
		ExpectEqual(t, "the warnings", strings.Join(Must(j.writeLiveOutputWithSteps(directory, Additions{}, func() {})).Warnings, "; "), "")
		ExpectEqual(t, "the log", summarizeBytes(Must(os.ReadFile(directory+"/log"))), summarizeBytes([]byte("start\nother\n")))
	}
}

func TestRemovedFileStaysHiddenAtEachStepOfAFetchOfItsAppends(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, base string) {
		j := StartLiveJob(t, CreateFiles(base, map[string]string{"log": "start\n"}))
		mount := j.Mount(0, 0)
		mount.RunScript(t, "sleep 0.02; echo 1 >>log; sleep 0.02")
		j.Checkpoint(mount)
		mount.RunScript(t, "rm log")
		Must(j.writeLiveOutputWithSteps(base, Additions{}, func() { ExpectEqual(t, "the job's directory", mount.RunScript(t, "cat log 2>/dev/null || ls"), "") }))
		RunOnHost(base, "echo user >>log")
		ExpectEqual(t, "the file after someone else's append", mount.RunScript(t, "cat log"), "start 1 user")
	})
}

func TestListThatIsRotatedAfterAnInterruptedTransferGetsNoLineTwice(t *testing.T) {
	j := StartLiveJob(t, CreateFiles(t.TempDir(), map[string]string{"list": "old\n"}))
	j.runAndCheckpoint(t, "echo 1 >>list; echo 2 >>created; touch last")
	runOnEachFileSystem(t, func(t *testing.T, parent string) {
		for stepIndex, hasStep := 0, true; hasStep; stepIndex++ {
			directory := CreateFiles(filepath.Join(parent, fmt.Sprint(stepIndex)), map[string]string{"list": "old\n"})
			hasStep = j.failAtStep(directory, stepIndex)
			RunOnHost(directory, "mv list taken-1; [ ! -e created ] || mv created taken-2")
			Must(j.writeLiveOutputWithSteps(directory, Additions{}, func() {}))
			ExpectEqual(t, fmt.Sprint("the lines after step ", stepIndex), listSortedLines(Must(filepath.Glob(directory+"/[a-z]*"))...), "1 2 old")
		}
	})
}

func TestRecordWithoutAPathTruncatesNoRenamedFile(t *testing.T) {
	for _, line := range []string{"first", "other"} {
		base := CreateFiles(t.TempDir(), map[string]string{"log": "start\n"})
		j := StartLiveJob(t, base)
		j.runAndWriteOutput(t, "echo first >>log", false)
		// 2566f39d wrote ten fields.
		attribute, record := transfer.GetAppendAttribute(j.server.inputID), make([]byte, 256)
		length, err := unix.Getxattr(base+"/log", attribute, record)
		if err != nil {
			t.Skipf("read an extended attribute: %v", err)
		}
		Check(unix.Setxattr(base+"/log", attribute, []byte(strings.Join(strings.Fields(string(record[:length]))[:10], " ")), 0))
		RunOnHost(base, "mv log archive")
		j.runAndWriteOutput(t, "echo "+line+" >>archive", true)
		ExpectEqual(t, "the files", listFileContents(t, base), "archive:start archive:first archive:"+line)
	}
}
