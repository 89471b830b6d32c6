package jobfs

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func (j *publishingJob) runAndPublish(script string) {
	j.t.Helper()
	j.mounts[0].RunScript(j.t, script)
	j.publish(Publication{})
}

func TestProductsSurviveARenameThatTheUserReverses(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"products/old": "old"}, PublishedPaths{All: true})
	j.runAndPublish("echo 1 >products/monday; mkdir products/deep; echo 2 >products/deep/tuesday")
	j.mounts[0].RunScript(t, "ls -R")
	expected := describeTree(j.WorkingDirectory)
	RunOnHost(j.WorkingDirectory, "mv products offline")
	j.runAndPublish("ls -R")
	RunOnHost(j.WorkingDirectory, "mv offline products")
	j.Checkpoint(j.mounts...)
	Must(j.writeLiveOutputWithSteps(j.WorkingDirectory, Additions{Publication: &Publication{Paths: j.publishedPaths, Sequence: j.sequence}}, func() {}))
	actual := describeTree(j.WorkingDirectory)
	for name, description := range expected {
		ExpectEqual(t, name, actual[name], description)
	}
}

func TestRestoredProductIsRemovedOnlyOnce(t *testing.T) {
	j, copies := startPublishingJob(t, nil, PublishedPaths{All: true}), t.TempDir()
	j.runAndPublish("echo 1 >restart; mkdir day; echo 2 >day/restart")
	RunOnHost(j.WorkingDirectory, "cp -a restart day "+copies)
	expected := describeTree(j.WorkingDirectory)
	j.runAndPublish("rm -r restart day")
	ExpectTree(t, j.WorkingDirectory, map[string]string{})
	RunOnHost(j.WorkingDirectory, "cp -a "+copies+"/* .")
	j.publish(Publication{})
	j.publish(Publication{IsFinal: true})
	ExpectTree(t, j.WorkingDirectory, expected)
}

func TestRemovalIsNotRepeatedInARenamedDirectory(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"old/order": "first"})
	j := StartLiveJob(t, base)
	j.runAndWriteOutput(t, "rm old/order", false)
	RunOnHost(base, "mv old new; echo second >new/order")
	j.runAndWriteOutput(t, "ls", true)
	ExpectTree(t, base, map[string]string{"new": "directory 755", "new/order": `644 "second\n"`})
}

func TestRestoredInputThatTheJobHasNotSeenKeepsABackup(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"levels": "january"})
	j := StartLiveJob(t, base)
	j.runAndWriteOutput(t, "mv levels archived", false)
	j.runAndCheckpoint(t, "echo february >levels")
	RunOnHost(base, "cp -p .gang-displaced-original-* levels")
	ExpectEqual(t, "whether there is a conflict", slices.ContainsFunc(j.WriteLiveOutput(true).Warnings, transfer.IsConflict), true)
	ExpectEqual(t, "the backup", listSortedLines(base+"/levels.replaced"), "january")
}

func TestSourceOfARenameStaysWhileItsDestinationIsOpen(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"run/previous": "old", "run/other": "other", "removed": "removed"}, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mv run next; rm removed")
	descriptor := j.openAndWrite("next/previous", unix.O_APPEND, " new")
	isRemovalPublished := func(name string) bool {
		return inspectServer(j.TestJob, func(s *Server) bool { return s.isRemovalPublished(s.tree.Inodes[dirformat.RootInode], name) })
	}
	ExpectEqual(t, "whether the removal is published at first", isRemovalPublished("removed"), false)
	j.expectPublished("next/other")
	ExpectTree(t, j.WorkingDirectory, map[string]string{"run": "directory 755", "run/previous": `644 "old"`, "next": "directory 755", "next/other": `644 "other"`})
	ExpectEqual(t, "whether the removals are published", fmt.Sprint(isRemovalPublished("removed"), isRemovalPublished("run")), "true false")
	Check(unix.Close(descriptor))
	j.expectPublished("next/previous")
	ExpectTree(t, j.WorkingDirectory, map[string]string{"next": "directory 755", "next/previous": `644 "old new"`, "next/other": `644 "other"`})
}

func TestInputThatIsMovedToAPrivatePathStays(t *testing.T) {
	home := CreateFiles(t.TempDir(), map[string]string{"file": "1", "tree/deep/leaf": "2", "replaced": "3", "temporary": "4", ".cache/other": "5"})
	expected := describeTree(home)
	delete(expected, "temporary")
	expected["replaced"], expected["replaced.replaced"] = `644 "new"`, expected["replaced"]
	roots, j := []transfer.Root{{Path: home, HasLiveBase: true}}, StartJob(t, t.TempDir())
	j.Stop()
	var stream bytes.Buffer
	Check(transfer.PackInput(t.Context(), t.TempDir(), &stream, transfer.PackOptions{Roots: roots, HomeDirectory: home}))
	writer := sparsetest.NewWriter(nil)
	Check(ImportInput(t.Context(), &stream, writer, 0))
	j.Image = writer.Finish()
	j.StartServer()
	j.runAndCheckpoint(t, strings.ReplaceAll("mv ~/file ~/.file; mv ~/tree ~/.cache; mv ~/replaced ~/.old; printf new >~/replaced; mv ~/temporary ~/.new; rm ~/.new", "~", dirformat.RootsDirectory+home))
	summary := Must(ApplyWithLease(j.MergeImages(), t.TempDir(), transfer.ApplyOptions{Roots: roots, IsFinal: true}, nil))
	ExpectTree(t, home, expected)
	ExpectEqual(t, fmt.Sprintf("the warnings %q name the three moves", summary.Warnings), strings.Count(fmt.Sprint(summary.Warnings), "which the job moved to"), 3)
}

func TestBlockedPublicationAppliesOnlyTheEarlierRemovals(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"earlier": "1", "later": "2"}, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "rm earlier")
	j.mounts[0].WriteText("history", "closed")
	descriptor := j.openAndWrite("history", unix.O_TRUNC, "open")
	defer unix.Close(descriptor)
	j.runAndPublish("echo 3 >marker; rm later")
	ExpectTree(t, j.WorkingDirectory, map[string]string{"later": `644 "2"`})
}

func TestManyWithheldRemovalsBringBackNoConsumedFile(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	RunOnHost(j.WorkingDirectory, "mkdir run; touch $(seq -f run/%0200g 30)")
	j.runAndPublish("echo 1 >run/product")
	var descriptors []int
	for index := range 30 {
		j.mounts[0].RunScript(t, fmt.Sprintf("mv run/%0200d run/%d", index+1, index))
		descriptors = append(descriptors, j.openAndWrite(fmt.Sprint("run/", index), 0, "open"))
	}
	j.expectPublished("")
	for _, descriptor := range descriptors {
		Check(unix.Close(descriptor))
	}
	RunOnHost(j.WorkingDirectory, "rm run/product")
	j.publish(Publication{IsFinal: true})
	ExpectEqual(t, "the consumed product and the number of paths", fmt.Sprint(j.readPublished("run/product"), " ", len(describeTree(j.WorkingDirectory))), "absent 31")
}

func TestPublishedModesAreNotSetAgain(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"input/file": "1"}, PublishedPaths{All: true})
	readModes := func() (modes string) {
		for _, name := range []string{"input", "input/file", "created"} {
			modes += fmt.Sprintf("%o ", Must(os.Stat(filepath.Join(j.WorkingDirectory, name))).Mode().Perm())
		}
		return modes
	}
	j.runAndPublish("chmod 775 input; chmod 664 input/file; mkdir -m 775 created")
	RunOnHost(j.WorkingDirectory, "chmod 707 input created; chmod 606 input/file")
	j.runAndPublish("touch input/new created/new")
	ExpectEqual(t, "the user's modes", readModes(), "707 606 707 ")
	j.runAndPublish("chmod 755 input created; chmod 644 input/file")
	ExpectEqual(t, "the job's later modes", readModes(), "755 644 755 ")
}

func TestFinalOutputJoinsOnlyUnchangedHardLinks(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{Trees: []string{"products"}})
	j.runAndPublish("mkdir -p work products/day; for name in moved edited kept; do echo 1 >work/$name; ln work/$name products; done; ln work/kept products/day")
	RunOnHost(j.WorkingDirectory, "rm -r products/moved products/day; echo 2 >products/edited")
	j.publish(Publication{IsFinal: true})
	RunOnHost(j.WorkingDirectory, `test "$(ls products | xargs) $(cat products/edited work/* | xargs)" = "edited kept 2 1 1 1"; test work/kept -ef products/kept`)
}

func TestFinalOutputRepeatsOnlyWhatWasNotWritten(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "echo 1 >consumed; echo 2 >diverted")
	RunOnHost(j.WorkingDirectory, "mkdir diverted")
	j.expectedWarningCount = 1
	j.publish(Publication{})
	j.expectedWarningCount = 0
	j.publish(Publication{})
	RunOnHost(j.WorkingDirectory, "rm consumed; rmdir diverted; test -e diverted.job-output")
	j.publish(Publication{IsFinal: true})
	ExpectTree(t, j.WorkingDirectory, map[string]string{"diverted": `644 "2\n"`})
}

func TestSecondRenameOfOneInputIsAConflict(t *testing.T) {
	for _, script := range []string{"mv queue/task/input claimed-%d", "mv queue/task claimed-%d", "mv queue/task/input %[1]d; rm %[1]d"} {
		base := CreateFiles(t.TempDir(), map[string]string{"queue/task/input": "1", "unused": "2"})
		jobs := []*TestJob{StartLiveJob(t, base), StartLiveJob(t, base)}
		for index, j := range jobs {
			j.runAndCheckpoint(t, fmt.Sprintf("rm unused; "+script, index))
		}
		ExpectEqual(t, "the first job's warnings after "+script, len(jobs[0].WriteLiveOutput(true).Warnings), 0)
		if warnings := jobs[1].WriteLiveOutput(true).Warnings; len(warnings) != 1 || !transfer.IsConflict(warnings[0]) || !strings.Contains(warnings[0], "queue/task") {
			t.Errorf("warnings %q after %s, expected one conflict for the task", warnings, script)
		}
	}
}

func TestRepeatedTransferReportsTheSameConflicts(t *testing.T) {
	files := map[string]string{"task": "1", "stations": "2"}
	const setUp = "touch -d @1000 task stations"
	base := CreateFiles(t.TempDir(), files)
	RunOnHost(base, setUp)
	j := StartLiveJob(t, base)
	j.runAndCheckpoint(t, "echo job >stations; mv task claimed")
	for script, expected := range map[string]bool{"true": false, "echo user >stations": true, "rm task": true} {
		for stepIndex := 0; ; stepIndex++ {
			directory := CreateFiles(t.TempDir(), files)
			RunOnHost(directory, setUp+"; "+script)
			if j.failAtStep(directory, stepIndex); len(Must(filepath.Glob(directory+"/*-revoked"))) == 0 {
				break
			}
			warnings := Must(j.writeLiveOutputWithSteps(directory, Additions{}, func() {})).Warnings
			ExpectEqual(t, fmt.Sprintf("whether %q has a conflict after %s and step %d", warnings, script, stepIndex), slices.ContainsFunc(warnings, transfer.IsConflict), expected)
		}
	}
}

func TestDisplacedFileReturnsWhenTheJobsIsRolledBack(t *testing.T) {
	j, output := StartJob(t, t.TempDir()), CreateFiles(t.TempDir(), map[string]string{"restart": "previous"})
	final := j.Image
	j.RunScript(t, j.Mount(0, 0), "echo interrupted >restart")
	Must(ApplyWithLease(j.MergeImages(), output, transfer.ApplyOptions{}, nil))
	Must(ApplyWithLease(final, output, transfer.ApplyOptions{IsFinal: true}, nil))
	ExpectTree(t, output, map[string]string{"restart": `644 "previous"`})
}

// Whatever a consumer takes after a step of a writer that fails there, it gets each product once.
func TestInterruptedPublicationDeliversEachProductOnce(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mkdir out staging; echo 1 >out/a; echo 2 >>out/b; echo 3 >staging/c; echo 4 >staging/d; mv staging out/day; echo 5 >out/e")
	j.Checkpoint(j.mounts...)
	publish := func(directory string, onStep func()) error {
		_, err := j.writeLiveOutputWithSteps(directory, Additions{Publication: &Publication{Paths: j.publishedPaths}}, onStep)
		return err
	}
	for _, deletesTemporaryFiles := range []bool{false, true} {
		for stepIndex, hasStep := 0, true; hasStep; stepIndex++ {
			directory, archive, remainingCount := t.TempDir(), t.TempDir(), stepIndex
			_ = publish(directory, func() {
				if remainingCount--; remainingCount == -1 {
					revokeLeases(directory)
				}
			})
			hasStep = remainingCount < 0
			script := fmt.Sprintf(`for name in out/*; do [ ! -e $name ] || mv $name %s; done`, archive)
			if deletesTemporaryFiles {
				script += "; rm -rf out/.gang-partial-*"
			}
			RunOnHost(directory, script)
			Check(publish(directory, func() {}))
			var names []string
			for _, top := range []string{directory + "/out", archive} {
				names = slices.Concat(names, Must(filepath.Glob(top+"/*")), Must(filepath.Glob(top+"/day/*")))
			}
			lines := strings.Fields(listSortedLines(names...))
			if deletesTemporaryFiles {
				lines = slices.Compact(lines)
			}
			ExpectEqual(t, fmt.Sprint("the products after step ", stepIndex), strings.Join(lines, " "), "1 2 3 4 5")
		}
	}
}

func TestRenamedAndEmptyDirectoriesAppearInOrder(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mkdir -p staging/deep staging/empty; echo 1 >first; echo 2 >staging/deep/a; mv staging day; echo 3 >day/late; mkdir done; echo 4 >last")
	j.Checkpoint(j.mounts...)
	var states []string
	Must(j.writeLiveOutputWithSteps(j.WorkingDirectory, Additions{Publication: &Publication{Paths: j.publishedPaths}}, func() {
		states = append(states, strings.Join(slices.DeleteFunc([]string{"first", "day", "day/deep/a", "day/empty", "day/late", "done", "last"}, func(name string) bool {
			_, err := os.Lstat(filepath.Join(j.WorkingDirectory, name))
			return err != nil
		}), " "))
	}))
	const day = "first day day/deep/a day/empty"
	ExpectEqual(t, "the states", strings.Join(slices.Compact(states), ", "), ", first, "+day+", "+day+" day/late, "+day+" day/late done, "+day+" day/late done last")
}

func TestRepeatedFinalTransferKeepsItsConflictsAndRepeatsNoProduct(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, base string) {
		j := StartLiveJob(t, CreateFiles(base, map[string]string{"stations": "old"}))
		j.publishedPaths = PublishedPaths{All: true}
		j.Restart()
		j.runAndCheckpoint(t, "echo job >stations; echo 1 >product")
		RunOnHost(base, "echo user >stations")
		lease := Must(transfer.AcquireLease(t.Context(), base, "job", nil))
		for range 2 {
			var stream bytes.Buffer
			Check(ExportChangesWith(t.Context(), j.MergeImages(), Additions{Publication: &Publication{Paths: j.publishedPaths, IsFinal: true}}, &stream))
			summary := Must(lease.ApplyChanges(t.Context(), &stream, transfer.ApplyOptions{WorkingDirectory: base, HasLiveWorkingDirectory: true, IsFinal: true, HasEnded: true, MayBeRepeated: true}))
			ExpectEqual(t, "whether there is a conflict and a record", slices.ContainsFunc(summary.Warnings, transfer.IsConflict) && summary.HasKeptRecord, true)
			RunOnHost(base, "[ ! -e product ] || { cat product >>consumed; rm product; }")
		}
		Check(lease.DiscardOriginals())
		lease.Release()
		ExpectTree(t, base, map[string]string{"stations": `644 "job\n"`, "stations.replaced": `644 "user\n"`, "consumed": `644 "1\n"`})
	})
}

func TestRemovalThatASharedAttributeSuppressesIsReported(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"private/stale": "1"})
	j := StartLiveJob(t, base)
	RunOnHost(base, "cp -p private/stale copy")
	j.runAndWriteOutput(t, "rm private/stale", false)
	if _, err := unix.Getxattr(base, "user.gang.displaced."+filepath.Base(j.directory), nil); err != nil {
		t.Skipf("read an extended attribute: %v", err)
	}
	// Whoever may write the directory could have set its attribute.
	RunOnHost(base, "chmod 775 .; mv copy private/stale")
	if warnings := j.WriteLiveOutput(true).Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], `"private/stale"`) {
		t.Errorf("the warnings are %q, expected one for private/stale", warnings)
	}
}
