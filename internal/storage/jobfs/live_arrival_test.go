package jobfs

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

func TestReplayCreatesDirectoriesWithoutItsLaterOutput(t *testing.T) {
	base := t.TempDir()
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	mount.RunScript(t, "mkdir early")
	j.Checkpoint(mount)
	image, volumeImages := j.Image, j.VolumeImages
	mount.RunScript(t, "mkdir -p late/sub; touch early/flag late/flag late/sub/flag")
	j.Checkpoint(mount)
	j.WriteLiveOutput(false)
	RunOnHost(base, "touch early/arrived late/sub/arrived")
	j.Stop()
	j.LaterOutput, j.Image, j.VolumeImages = j.Image, image, volumeImages
	j.StartServer()
	ExpectEqual(t, "the resumed job's view", j.Mount(0, 0).RunScript(t, "ls; mkdir late late/sub; find early late | sort"), "early early early/arrived late late/sub late/sub/arrived")
}

// waitForRecalls returns once the hosts have dropped the leases that a publication recalls.
func (j *publishingJob) waitForRecalls() {
	for _, mount := range j.mounts {
		mount.RunScript(j.t, "stat -f . >/dev/null") // Its response follows the recalls.
	}
}

func TestPublishedFileFollowsTheBase(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"out/input": "input\n", "out/restored": "original\n"}, PublishedPaths{Trees: []string{"out"}})
	first, second := j.mounts[0], j.mounts[1]
	RunOnHost(j.WorkingDirectory, "cp -p out/restored backup")
	first.RunScript(t, "mkdir out/new; for name in edited removed listed input kept restored new/edited ../unpublished; do echo job >out/$name; done; ln -s kept out/link")
	inode := second.RunScript(t, "stat -c %i out/kept; cat out/* >/dev/null 2>&1 || true")
	j.publish(Publication{})
	j.waitForRecalls()
	RunOnHost(j.WorkingDirectory, "cd out; echo user | tee edited input new/edited; rm removed listed; ln -sf input link; mv ../backup restored")
	const view = "test ! -e out/removed; cd out; ls; cat edited input new/edited link kept restored ../unpublished"
	const expected = "edited input kept link new restored user user user user job original job"
	for _, mount := range []TestMount{second, first} {
		ExpectEqual(t, "the view", mount.RunScript(t, view), expected)
	}
	ExpectEqual(t, "the inode of an unchanged file", first.RunScript(t, "stat -c %i out/kept"), inode)
	j.expectPublished("")
	j.restartMounts()
	RunOnHost(j.WorkingDirectory, "echo later >out/kept")
	ExpectEqual(t, "the view after a restart", j.mounts[0].RunScript(t, view), strings.Replace(expected, "job", "later", 1))
	j.mounts[0].RunScript(t, "echo again >out/edited; echo again >out/removed; rm out/input")
	j.publish(Publication{IsFinal: true})
	for name, contents := range map[string]string{"edited": "again\n", "removed": "again\n", "input": "absent", "listed": "absent", "kept": "later\n", "new/edited": "user\n", "restored": "original\n"} {
		ExpectEqual(t, name, j.readPublished("out/"+name), contents)
	}
}

func TestUnpublishedVersionStaysTheJobs(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	mount := j.mounts[0]
	mount.RunScript(t, "for name in rewritten open renamed; do echo first >$name; done")
	j.publish(Publication{})
	j.waitForRecalls()
	mount.RunScript(t, "echo second >rewritten; mv renamed moved")
	descriptor := j.openAndWrite("open", 0, "first")
	defer unix.Close(descriptor)
	RunOnHost(j.WorkingDirectory, "rm rewritten open renamed")
	ExpectEqual(t, "the job's files", j.mounts[1].RunScript(t, "ls; cat rewritten open moved"), "moved open rewritten second first first")

	// A partial publication may have left any file out.
	j.Checkpoint(j.mounts...)
	j.server.RecordPublication(j.sequence+1000, UnwrittenVersions{[][]byte{[]byte(".")}, j.sequence + 1000})
	j.waitForRecalls()
	ExpectEqual(t, "the files after a partial publication", j.mounts[1].RunScript(t, "cat rewritten moved"), "second first")
}

func TestPartialPublicationLeavesOnlyItsUnwrittenFilesToTheJob(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	mount := j.mounts[0]
	mount.RunScript(t, "echo job | tee diverted written")
	RunOnHost(j.WorkingDirectory, "mkdir diverted")
	j.expectedWarningCount = 1
	j.publish(Publication{})
	j.waitForRecalls()
	RunOnHost(j.WorkingDirectory, "rmdir diverted; echo user >written")
	ExpectEqual(t, "the files after the partial publication", mount.RunScript(t, "cat diverted written; echo again | tee diverted >later"), "job user")
	j.expectedWarningCount = 0
	j.publish(Publication{})
	j.waitForRecalls()
	RunOnHost(j.WorkingDirectory, "echo user | tee diverted later")
	ExpectEqual(t, "the files after the next one", mount.RunScript(t, "cat diverted later"), "user user")
}

func TestFileInASeparateOutputStaysTheJobs(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true, HasSeparateOutput: true})
	j.mounts[0].WriteText("result", "job")
	j.publish(Publication{})
	j.waitForRecalls()
	RunOnHost(j.WorkingDirectory, "rm result")
	ExpectEqual(t, "the file", j.mounts[0].ReadText("result"), "job")
}

func TestPublishedLogShowsOthersAppendsAndGetsEachOwnOnce(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"log": "start\n"}, PublishedPaths{All: true})
	expected := "start"
	for _, line := range []string{"one", "two", "two"} {
		j.mounts[0].RunScript(t, "echo "+line+" >>log")
		j.expectPublished("log")
		j.waitForRecalls()
		RunOnHost(j.WorkingDirectory, "echo other >>log")
		expected += " " + line + " other"
		if line == "one" {
			ExpectEqual(t, "the job's view", j.mounts[1].RunScript(t, "cat log"), expected)
		}
	}
	// The run that sees the last line is rolled back after its output was written.
	image, volumeImages := j.Image, j.VolumeImages
	j.mounts[0].RunScript(t, "echo undone >>log")
	j.expectPublished("log")
	j.Stop()
	j.LaterOutput, j.Image, j.VolumeImages, j.sequence = j.Image, image, volumeImages, 0
	j.StartServer()
	j.mounts = []TestMount{j.Mount(0, 0)}
	j.mounts[0].RunScript(t, "echo last >>log")
	j.publish(Publication{IsFinal: true})
	ExpectEqual(t, "the log", strings.Join(strings.Fields(j.readPublished("log")), " "), expected+" last")
}

func TestChangeReachesEveryHardLink(t *testing.T) {
	for name, script := range map[string]string{
		"truncation":  "echo new >run/restart",
		"write":       "printf new | dd of=run/restart conv=notrunc status=none",
		"rename":      "mv run/restart run/renamed; echo new >run/renamed",
		"removal":     "exec 3<>run/restart; rm run/restart; printf new >&3",
		"mode":        "chmod 600 run/restart; echo new >run/restart",
		"other name":  "rm run/latest; echo new >run/restart",
		"replacement": "echo new >temporary; mv temporary run/restart",
	} {
		t.Run(name, func(t *testing.T) {
			base, plain := t.TempDir(), t.TempDir()
			for _, directory := range []string{base, plain} {
				RunOnHost(directory, "mkdir -p run archive/deep; echo old >run/restart; ln run/restart run/latest; ln run/restart archive/deep/copy")
			}
			RunOnHost(plain, script)
			j := StartLiveJob(t, base)
			mount := j.Mount(0, 0)
			mount.RunScript(t, script)
			j.Checkpoint(mount)
			ExpectEqual(t, "the warnings", strings.Join(j.WriteLiveOutput(true).Warnings, "; "), "")
			ExpectTree(t, base, describeTree(plain))
		})
	}
}

func TestHardLinkOutsideTheRootsIsNamed(t *testing.T) {
	base, outside := CreateFiles(t.TempDir(), map[string]string{"restart": "old"}), t.TempDir()+"/backup"
	Check(os.Link(base+"/restart", outside))
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	mount.WriteText("restart", "new")
	j.Checkpoint(mount)
	if warnings := j.WriteLiveOutput(true).Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], `"restart"`) {
		t.Errorf("warnings %q, expected one that names restart", warnings)
	}
	ExpectEqual(t, "the file outside the roots", string(Must(os.ReadFile(outside))), "old")
}

func TestProcessFollowsADirectoryThatTheHostRenames(t *testing.T) {
	for name, test := range map[string]struct{ hostScript, otherRankScript, newPath string }{
		"renamed":            {"mv runs/active runs/done", "true", "runs/done"},
		"moved":              {"mv runs/active archive/deep/done", "true", "archive/deep/done"},
		"ancestor renamed":   {"mv runs old", "true", "old/active"},
		"replaced":           {"mv runs/active runs/done; mkdir runs/active", "true", "runs/done"},
		"old name looked up": {"mv runs/active runs/done", "test ! -e runs/active", "runs/done"},
		"new name looked up": {"mv runs/active runs/done", "cat runs/done/input", "runs/done"},
	} {
		t.Run(name, func(t *testing.T) {
			base := CreateFiles(t.TempDir(), map[string]string{"runs/active/input": "input", "archive/deep/file": ""})
			j := StartLiveJob(t, base)
			mount := j.Mount(0, 0)
			directory := mount.open("runs/active", unix.O_RDONLY|unix.O_DIRECTORY)
			defer unix.Close(directory)
			RunOnHost(base, test.hostScript)
			j.Mount(1, 1).RunScript(t, test.otherRankScript)
			script := fmt.Sprintf("cd /proc/%d/fd/%d; ls; cat input; echo; echo written >output; cat output", os.Getpid(), directory)
			ExpectEqual(t, "the view from the directory", mount.RunScript(t, script), "input input written")
			j.Checkpoint(mount)
			j.WriteLiveOutput(true)
			ExpectEqual(t, "the output at the new path", string(Must(os.ReadFile(base+"/"+test.newPath+"/output"))), "written\n")
		})
	}
}

func TestChangedDirectoryFollowsTheHostsRename(t *testing.T) {
	const changes = "cd runs/active; echo own >own; echo changed >changed; echo more >>log; rm removed; mkdir made; echo inner >made/file; echo deep >sub/own"
	const view = "find . -type f | sort; cat own changed log input made/file sub/input"
	files := map[string]string{"runs/active/input": "input\n", "runs/active/changed": "old\n", "runs/active/log": "start\n", "runs/active/removed": "", "runs/active/sub/input": "sub\n", "archive/file": ""}
	for hostScript, laterScript := range map[string]string{
		"mv runs/active runs/done":                    "cat /proc/$0/input; ls runs",
		"mv runs/active archive/done":                 "ls runs; cat archive/done/own",
		"mv runs old":                                 "cat /proc/$0/input; ls",
		"mv runs/active runs/done; mkdir runs/active": "ls runs/active; echo new >runs/active/own",
		"mv runs/active runs/taken":                   "mkdir runs/active; echo new >runs/active/own",
	} {
		for _, isPublished := range []bool{false, true} {
			t.Run(fmt.Sprint(hostScript, " ", isPublished), func(t *testing.T) {
				j, plain := startPublishingJob(t, files, PublishedPaths{All: isPublished}), CreateFiles(t.TempDir(), files)
				var outputs []string
				for _, mount := range []TestMount{{Config: fsclient.MountConfig{Path: plain}}, j.mounts[0]} {
					mount.RunScript(t, changes)
					directory, other := mount.open("runs/active", unix.O_RDONLY|unix.O_DIRECTORY), mount
					if mount.Config.Path == plain {
						RunOnHost(plain, hostScript)
					} else {
						if other = j.mounts[1]; isPublished {
							j.publish(Publication{})
							j.waitForRecalls()
							mount.RunScript(t, "ls -R runs")
						}
						time.Sleep(fsclient.BaseDirectoryLifetime) // The cached names expire.
						RunOnHost(j.WorkingDirectory, hostScript)
					}
					link := fmt.Sprintf("%d/fd/%d", os.Getpid(), directory)
					output := mount.RunScript(t, strings.ReplaceAll(laterScript, "$0", link))
					outputs = append(outputs, output+" "+mount.RunScript(t, "cd /proc/"+link+"; echo again >changed; echo last >>log;"+view)+" "+other.RunScript(t, "find . | sort"))
					Check(unix.Close(directory))
				}
				ExpectEqual(t, "the job's view", outputs[1], outputs[0])
				j.publish(Publication{IsFinal: true})
				ExpectTree(t, j.WorkingDirectory, describeTree(plain))
			})
		}
	}
}

func TestChangesUnderBothNamesOfADirectoryFailTheJob(t *testing.T) {
	for hostScript, jobScript := range map[string]string{"mv active done": "touch done/second", "mv active done; mkdir active; mv done active": "true"} {
		base := CreateFiles(t.TempDir(), map[string]string{"active/input": ""})
		j := StartLiveJob(t, base)
		mount := j.Mount(0, 0)
		mount.RunScript(t, "touch active/first")
		RunOnHost(base, hostScript)
		mount.RunScript(t, jobScript)
		command := mount.RunShell("ls active")
		Check(command.Start())
		var err error
		select {
		case err = <-j.fatalErrors:
		case <-time.After(2 * time.Minute):
		}
		if !errors.Is(err, ErrBaseChanged) || !strings.Contains(err.Error(), base+"/active") {
			t.Errorf("error %v after %s, expected ErrBaseChanged with the path", err, hostScript)
		}
		_, err = j.server.Snapshot()
		ExpectEqual(t, "the refusal of a cut while the rank runs", errors.Is(err, ErrBaseChanged), true)
		mount.PrepareKill()
		_ = command.Wait()
		j.Checkpoint(mount)
		j.WriteLiveOutput(false)
		RunOnHost(base, "test -e active/first")
	}
}

func TestPublishedFileThatTheUserMovesBackStays(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].WriteText("result", "job")
	j.expectPublished("result")
	j.waitForRecalls()
	RunOnHost(j.WorkingDirectory, "mv result taken")
	j.mounts[0].RunScript(t, "test ! -e result")
	RunOnHost(j.WorkingDirectory, "mv taken result")
	j.publish(Publication{IsFinal: true})
	ExpectEqual(t, "the file", j.readPublished("result"), "job")
}

func TestResumeRestoresHardLinksAsOneFile(t *testing.T) {
	for _, undoneScript := range []string{"echo undone >restart", "chmod 600 restart"} {
		base := t.TempDir()
		RunOnHost(base, "mkdir archive; echo old >restart; ln restart archive/latest")
		j := StartLiveJob(t, base)
		resume := j.saveResumePoint()
		j.runAndWriteOutput(t, undoneScript, false)
		resume()
		j.runAndWriteOutput(t, "grep -q old restart && echo new >restart && grep -q new archive/latest", true)
		ExpectEqual(t, "the other name after "+undoneScript, string(Must(os.ReadFile(base+"/archive/latest"))), "new\n")
	}
}

func TestDirectoryArrivesWhereTheJobRemovedAPublishedOne(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mkdir request; touch request/first")
	j.publish(Publication{})
	j.mounts[0].RunScript(t, "rm -r request; test ! -e request")
	RunOnHost(j.WorkingDirectory, "mkdir next; touch next/second")
	j.publish(Publication{})
	RunOnHost(j.WorkingDirectory, "mv -T next request")
	ExpectEqual(t, "the new directory", j.mounts[1].RunScript(t, "ls request"), "second")
}

func TestRemovedDirectoryHidesOnlyWhatTheJobsTransferCreates(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, base string) {
		j := StartLiveJob(t, base)
		mount := j.Mount(0, 0)
		mount.RunScript(t, "mkdir -p own/deep foreign filled/deep rewritten; echo job | tee own/deep/file filled/deep/own rewritten/file")
		j.Checkpoint(mount)
		mount.RunScript(t, "rm -r own foreign filled rewritten")
		RunOnHost(base, "mkdir foreign; echo first >foreign/file")
		ExpectEqual(t, "the view before the transfer", mount.RunScript(t, "cat foreign/file; ls"), "first foreign")
		j.WriteLiveOutput(false)
		other := j.Mount(1, 1)
		ExpectEqual(t, "the view after the transfer", other.RunScript(t, "test ! -e own; ls"), "foreign")
		RunOnHost(base, "echo second >filled/deep/arrived; echo third >rewritten/file; touch -d @1600000000 rewritten/file")
		ExpectEqual(t, "the view after the arrivals", other.RunScript(t, "ls; cat filled/deep/* rewritten/file; rm filled/deep/arrived"), "filled foreign rewritten second third")
		j.Checkpoint(mount, other)
		ExpectEqual(t, "the warnings", strings.Join(j.WriteLiveOutput(true).Warnings, "; "), "")
		ExpectTree(t, base, map[string]string{
			"filled": "directory 755", "filled/deep": "directory 755", "foreign": "directory 755", "foreign/file": `644 "first\n"`,
			"rewritten": "directory 755", "rewritten/file": `644 "third\n"`,
		})
	})
}

func TestEmptyDirectoryArrivesWhereTheJobHadOne(t *testing.T) {
	base := t.TempDir()
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	mount.RunScript(t, "mkdir removed unmarked")
	j.Checkpoint(mount)
	mount.RunScript(t, "rmdir removed unmarked")
	j.Checkpoint(mount)
	resume := j.saveResumePoint()
	mount.RunScript(t, "mkdir undone")
	j.Checkpoint(mount)
	resume()
	// A transfer has not marked the last one yet.
	RunOnHost(base, "mkdir removed undone; mkdir -m 1700 unmarked")
	ExpectEqual(t, "the directories", j.Mount(0, 0).RunScript(t, "ls"), "removed undone")
}

func TestRemovedFileStaysHiddenWhileAPublicationAppendsToIt(t *testing.T) {
	for stepIndex, isPaused := int64(0), true; isPaused; stepIndex += 3 {
		isPaused = false
		t.Run(fmt.Sprint(stepIndex), func(t *testing.T) {
			j := startPublishingJob(t, map[string]string{"input": "old\n"}, PublishedPaths{All: true})
			mount := j.mounts[0]
			mount.RunScript(t, "mkdir removed renamed; for name in input created removed/list renamed/list; do echo own >>$name; done")
			j.Checkpoint(j.mounts...)
			mount.RunScript(t, "rm -r input created removed; mv renamed kept")
			publication := &Publication{Paths: j.publishedPaths}
			paused := j.startPausedTransfer(stepIndex, Additions{Publication: publication})
			view := mount.RunScript(t, "ls")
			select {
			case <-paused.done:
			default:
				isPaused = true
			}
			paused.finish(t, false)
			ExpectEqual(t, "the view during the publication", view, "kept")
			j.sequence = publication.Result.Sequence
			j.server.RecordPublication(j.sequence, j.unwritten)
			RunOnHost(j.WorkingDirectory, "echo other >>created")
			ExpectEqual(t, "the view after someone else's append", mount.RunScript(t, "ls"), "created kept")
		})
	}
}

func TestPublishedFileThatIsOpenForWritingFollowsTheBase(t *testing.T) {
	for name, test := range map[string]struct {
		redirection, script, expectedView, expectedFiles string
		warningCount                                     int
	}{
		"edit in place":     {">", "echo user >file", "user", "file:user file:later", 0},
		"replacement":       {">", "echo user >new; mv new file", "user", "file:job file:later file.replaced:user", 1},
		"removal":           {">", "rm file", "absent", "file:job file:later", 0},
		"append to a log":   {">>", "echo user >>file", "job user", "file:job file:user file:later", 0},
		"rotation of a log": {">>", "mv file file.1", "absent", "file:later file.1:job", 0},
		"emptied log":       {">>", "mv file file.1; : >file", "", "file:later file.1:job", 0},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", restarts), func(t *testing.T) {
				j := startPublishingJob(t, nil, PublishedPaths{All: true})
				j.runAndPublish("echo job " + test.redirection + "file")
				j.waitForRecalls()
				descriptor := j.mounts[0].open("file", unix.O_WRONLY|unix.O_APPEND)
				RunOnHost(j.WorkingDirectory, test.script)
				ExpectEqual(t, "the job's view", j.mounts[1].RunScript(t, "cat file 2>/dev/null || echo absent"), test.expectedView)
				if restarts {
					var mount TestMount
					mount, descriptor = j.reopenAfterRestart(j.mounts[0], descriptor, unix.O_WRONLY|unix.O_APPEND, j.Restart)
					j.mounts = []TestMount{mount}
					j.server.RecordPublication(j.sequence, j.unwritten)
				}
				Must(unix.Write(descriptor, []byte("later\n")))
				Check(unix.Close(descriptor))
				j.expectedWarningCount = test.warningCount
				j.publish(Publication{IsFinal: true})
				ExpectEqual(t, "the files", listFileContents(t, j.WorkingDirectory), test.expectedFiles)
			})
		}
	}
}

func TestOwnEmptyDirectoryStaysHiddenAtEachStepOfAFetch(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, base string) {
		j := StartLiveJob(t, base)
		mount := j.Mount(0, 0)
		mount.RunScript(t, "mkdir own other; touch -d @1000 own other")
		j.Checkpoint(mount)
		mount.RunScript(t, "rmdir own other")
		Must(j.writeLiveOutputWithSteps(base, Additions{}, func() { ExpectEqual(t, "the job's directory", mount.RunScript(t, "ls"), "") }))
		RunOnHost(base, "rmdir other; mkdir other")
		ExpectEqual(t, "the directory after someone else's mkdir", mount.RunScript(t, "ls"), "other")
	})
}

func TestRotationAfterAHandoverRepeatsNoLine(t *testing.T) {
	for name, test := range map[string]struct{ earlyHostScript, lateHostScript, expectedFiles string }{
		"rotated while open":        {"mv log log.1", "", "log:second log.1:old log.1:first other:data"},
		"rotated before the output": {"echo foreign >>log", "mv log log.1", "log:second log.1:old log.1:first log.1:foreign other:data"},
	} {
		t.Run(name, func(t *testing.T) {
			j := startPublishingJob(t, map[string]string{"log": "old\n"}, PublishedPaths{All: true})
			j.runAndPublish("echo first >>log")
			descriptor := -1
			if test.lateHostScript == "" {
				descriptor = j.mounts[0].open("log", unix.O_WRONLY|unix.O_APPEND)
			}
			RunOnHost(j.WorkingDirectory, test.earlyHostScript)
			j.runAndPublish("ls -l; echo data >other")
			if descriptor < 0 {
				descriptor = j.mounts[0].open("log", unix.O_WRONLY|unix.O_APPEND)
			}
			Must(unix.Write(descriptor, []byte("second\n")))
			Check(unix.Close(descriptor))
			RunOnHost(j.WorkingDirectory, test.lateHostScript)
			j.publish(Publication{IsFinal: true})
			ExpectEqual(t, "the files", listFileContents(t, j.WorkingDirectory), test.expectedFiles)
		})
	}
}

func TestWriteAfterARestartReachesAPublishedFileThatTheHostHasTaken(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.runAndPublish("echo first >>log")
	mount, descriptor := j.reopenAfterRestart(j.mounts[0], j.mounts[0].open("log", unix.O_WRONLY|unix.O_APPEND), unix.O_WRONLY|unix.O_APPEND, func() {
		RunOnHost(j.WorkingDirectory, "mv log log.1")
		j.Restart()
		j.server.RecordPublication(j.sequence, j.unwritten)
		j.Mount(1, 1).RunScript(t, "ls")
	})
	j.mounts = []TestMount{mount}
	Must(unix.Write(descriptor, []byte("second\n")))
	Check(unix.Close(descriptor))
	j.publish(Publication{IsFinal: true})
	ExpectEqual(t, "the files", listFileContents(t, j.WorkingDirectory), "log:second log.1:first")
}

func TestWriteExaminesAllNamesOfAPublishedFile(t *testing.T) {
	for name, test := range map[string]struct {
		jobScripts                []string
		hostScript, expectedFiles string
	}{
		"removed name":  {[]string{"ln first last"}, "rm first", "last:old last:new"},
		"replaced name": {[]string{"ln first last"}, "sed -i s/old/other/ first", "first:other last:old last:new"},
		"third name":    {[]string{"ln first second", "echo one >second", "ln first last"}, "", "first:one first:new last:one last:new second:one second:new"},
	} {
		t.Run(name, func(t *testing.T) {
			j := startPublishingJob(t, map[string]string{"first": "old\n"}, PublishedPaths{All: true})
			for _, script := range test.jobScripts {
				j.runAndPublish(script)
			}
			RunOnHost(j.WorkingDirectory, test.hostScript)
			j.mounts[0].RunScript(t, "echo new >>last")
			j.publish(Publication{IsFinal: true})
			ExpectEqual(t, "the files", listFileContents(t, j.WorkingDirectory), test.expectedFiles)
		})
	}
}

func TestSecondRenameRemovesADirectoryThatTheHostHasMovedBack(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"queue/item/input": "work\n"}, PublishedPaths{All: true})
	j.runAndPublish("mkdir running; mv queue/item running")
	j.runAndPublish("echo done >running/item/result")
	RunOnHost(j.WorkingDirectory, "mv running/item queue")
	time.Sleep(fsclient.BaseDirectoryLifetime) // The cached names expire.
	j.mounts[0].RunScript(t, "mv queue/item running")
	j.publish(Publication{IsFinal: true})
	ExpectEqual(t, "the paths", runInDirectory(t, j.WorkingDirectory, "find queue running | sort"), "queue running running/item running/item/input running/item/result")
}
