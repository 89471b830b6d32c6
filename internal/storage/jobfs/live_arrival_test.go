package jobfs

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOwnDirectoryShowsArrivalsAndNoEarlierEntries(t *testing.T) {
	for name, script := range map[string]string{
		"created":             "mv out/* .; rmdir out; mkdir -p out/sub",
		"removed and created": "rm -r out; mkdir -p out/sub",
		"renamed and created": "mv out previous; mkdir -p out/sub",
		"renamed into place":  "rm -r out; mkdir -p staging/sub; test ! -e staging/sub/arrived; mv staging out",
		"base directory":      "rm -r out; test ! -e other/sub/arrived; mv other out",
	} {
		t.Run(name, func(t *testing.T) {
			base := createFiles(t.TempDir(), map[string]string{"out/input": "1", "out/sub/input": "2"})
			runOnHost(base, "mkdir -p other/sub")
			j := startLiveJob(t, base)
			mount := j.mount(0, 0)
			mount.runScript(t, "echo 3 >out/own; echo 4 >out/sub/own; mkdir out/made; echo 5 >out/made/own")
			j.checkpoint(mount)
			j.writeLiveOutput(false)
			mount.runScript(t, script)
			const view = "find out | sort"
			expectEqual(t, "the new directory", mount.runScript(t, view), "out out/sub")
			runOnHost(base, "echo arrived >out/sub/arrived")
			expectEqual(t, "the file that arrived", mount.readText("out/sub/arrived"), "arrived\n")
			j.checkpoint(mount)
			j.restart()
			mount = j.mount(0, 0)
			expectEqual(t, "the view after a restart", mount.runScript(t, "mkdir out/made; echo more >>out/sub/arrived;"+view), "out out/made out/sub out/sub/arrived")
			j.checkpoint(mount)
			expectEqual(t, "the view of a successor", startSuccessor(t, j).mount(0, 0).runScript(t, view), "out out/made out/sub out/sub/arrived")
			expectEqual(t, "the warnings", strings.Join(j.writeLiveOutput(true).Warnings, "; "), "")
			expectEqual(t, "the output", testMount{&Mount{config: MountConfig{Path: base}}}.runScript(t, view+"; cat out/sub/arrived"), "out out/made out/sub out/sub/arrived arrived more")
		})
	}
}

func TestReplayCreatesDirectoriesWithoutItsLaterOutput(t *testing.T) {
	base := t.TempDir()
	j := startLiveJob(t, base)
	mount := j.mount(0, 0)
	mount.runScript(t, "mkdir early")
	j.checkpoint(mount)
	image, volumeImages := j.image, j.volumeImages
	mount.runScript(t, "mkdir -p late/sub; touch early/flag late/flag late/sub/flag")
	j.checkpoint(mount)
	j.writeLiveOutput(false)
	runOnHost(base, "touch early/arrived late/sub/arrived")
	j.stop()
	j.laterOutput, j.image, j.volumeImages = j.image, image, volumeImages
	j.startServer()
	expectEqual(t, "the resumed job's view", j.mount(0, 0).runScript(t, "ls; mkdir late late/sub; find early late | sort"), "early early early/arrived late late/sub late/sub/arrived")
}

// waitForRecalls returns once the hosts have dropped the leases that a publication recalls.
func (j *publishingJob) waitForRecalls() {
	for _, mount := range j.mounts {
		mount.runScript(j.t, "stat -f . >/dev/null") // Its response follows the recalls.
	}
}

func TestPublishedFileFollowsTheBase(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"out/input": "input\n", "out/restored": "original\n"}, PublishedPaths{Trees: []string{"out"}})
	first, second := j.mounts[0], j.mounts[1]
	runOnHost(j.workingDirectory, "cp -p out/restored backup")
	first.runScript(t, "mkdir out/new; for name in edited removed listed input kept restored new/edited ../unpublished; do echo job >out/$name; done; ln -s kept out/link")
	inode := second.runScript(t, "stat -c %i out/kept; cat out/* >/dev/null 2>&1 || true")
	j.publish(Publication{})
	j.waitForRecalls()
	runOnHost(j.workingDirectory, "cd out; echo user | tee edited input new/edited; rm removed listed; ln -sf input link; mv ../backup restored")
	const view = "test ! -e out/removed; cd out; ls; cat edited input new/edited link kept restored ../unpublished"
	const expected = "edited input kept link new restored user user user user job original job"
	for _, mount := range []testMount{second, first} {
		expectEqual(t, "the view", mount.runScript(t, view), expected)
	}
	expectEqual(t, "the inode of an unchanged file", first.runScript(t, "stat -c %i out/kept"), inode)
	j.expectPublished("")
	j.restartMounts()
	runOnHost(j.workingDirectory, "echo later >out/kept")
	expectEqual(t, "the view after a restart", j.mounts[0].runScript(t, view), strings.Replace(expected, "job", "later", 1))
	j.mounts[0].runScript(t, "echo again >out/edited; echo again >out/removed; rm out/input")
	j.publish(Publication{IsFinal: true})
	for name, contents := range map[string]string{"edited": "again\n", "removed": "again\n", "input": "absent", "listed": "absent", "kept": "later\n", "new/edited": "user\n", "restored": "original\n"} {
		expectEqual(t, name, j.readPublished("out/"+name), contents)
	}
}

func TestUnpublishedVersionStaysTheJobs(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	mount := j.mounts[0]
	mount.runScript(t, "for name in rewritten open renamed; do echo first >$name; done")
	j.publish(Publication{})
	j.waitForRecalls()
	mount.runScript(t, "echo second >rewritten; mv renamed moved")
	descriptor := mount.open("open", unix.O_RDWR)
	defer unix.Close(descriptor)
	runOnHost(j.workingDirectory, "rm rewritten open renamed")
	expectEqual(t, "the job's files", j.mounts[1].runScript(t, "ls; cat rewritten open moved"), "moved open rewritten second first first")

	// A partial publication may have left any file out.
	j.checkpoint(j.mounts...)
	j.server.RecordPublication(j.sequence+1000, true)
	j.waitForRecalls()
	expectEqual(t, "the files after a partial publication", j.mounts[1].runScript(t, "cat rewritten moved"), "second first")
}

func TestFileInASeparateOutputStaysTheJobs(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true, HasSeparateOutput: true})
	j.mounts[0].writeText("result", "job")
	j.publish(Publication{})
	j.waitForRecalls()
	runOnHost(j.workingDirectory, "rm result")
	expectEqual(t, "the file", j.mounts[0].readText("result"), "job")
}

func TestPublishedLogShowsOthersAppendsAndGetsEachOwnOnce(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"log": "start\n"}, PublishedPaths{All: true})
	expected := "start"
	for _, line := range []string{"one", "two", "two"} {
		j.mounts[0].runScript(t, "echo "+line+" >>log")
		j.expectPublished("log")
		j.waitForRecalls()
		runOnHost(j.workingDirectory, "echo other >>log")
		expected += " " + line + " other"
		if line == "one" {
			expectEqual(t, "the job's view", j.mounts[1].runScript(t, "cat log"), expected)
		}
	}
	// The run that sees the last line is rolled back after its output was written.
	image, volumeImages := j.image, j.volumeImages
	j.mounts[0].runScript(t, "echo undone >>log")
	j.expectPublished("log")
	j.stop()
	j.laterOutput, j.image, j.volumeImages, j.sequence = j.image, image, volumeImages, 0
	j.startServer()
	j.mounts = []testMount{j.mount(0, 0)}
	j.mounts[0].runScript(t, "echo last >>log")
	j.publish(Publication{IsFinal: true})
	expectEqual(t, "the log", strings.Join(strings.Fields(j.readPublished("log")), " "), expected+" last")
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
				runOnHost(directory, "mkdir -p run archive/deep; echo old >run/restart; ln run/restart run/latest; ln run/restart archive/deep/copy")
			}
			runOnHost(plain, script)
			j := startLiveJob(t, base)
			mount := j.mount(0, 0)
			mount.runScript(t, script)
			j.checkpoint(mount)
			expectEqual(t, "the warnings", strings.Join(j.writeLiveOutput(true).Warnings, "; "), "")
			expectTree(t, base, describeTree(plain))
		})
	}
}

func TestHardLinkOutsideTheRootsIsNamed(t *testing.T) {
	base, outside := createFiles(t.TempDir(), map[string]string{"restart": "old"}), t.TempDir()+"/backup"
	check(os.Link(base+"/restart", outside))
	j := startLiveJob(t, base)
	mount := j.mount(0, 0)
	mount.writeText("restart", "new")
	j.checkpoint(mount)
	if warnings := j.writeLiveOutput(true).Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], `"restart"`) {
		t.Errorf("warnings %q, expected one that names restart", warnings)
	}
	expectEqual(t, "the file outside the roots", string(must(os.ReadFile(outside))), "old")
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
			base := createFiles(t.TempDir(), map[string]string{"runs/active/input": "input", "archive/deep/file": ""})
			j := startLiveJob(t, base)
			mount := j.mount(0, 0)
			directory := mount.open("runs/active", unix.O_RDONLY|unix.O_DIRECTORY)
			defer unix.Close(directory)
			runOnHost(base, test.hostScript)
			j.mount(1, 1).runScript(t, test.otherRankScript)
			script := fmt.Sprintf("cd /proc/%d/fd/%d; ls; cat input; echo; echo written >output; cat output", os.Getpid(), directory)
			expectEqual(t, "the view from the directory", mount.runScript(t, script), "input input written")
			j.checkpoint(mount)
			j.writeLiveOutput(true)
			expectEqual(t, "the output at the new path", string(must(os.ReadFile(base+"/"+test.newPath+"/output"))), "written\n")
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
				j, plain := startPublishingJob(t, files, PublishedPaths{All: isPublished}), createFiles(t.TempDir(), files)
				var outputs []string
				for _, mount := range []testMount{{&Mount{config: MountConfig{Path: plain}}}, j.mounts[0]} {
					mount.runScript(t, changes)
					directory, other := mount.open("runs/active", unix.O_RDONLY|unix.O_DIRECTORY), mount
					if mount.config.Path == plain {
						runOnHost(plain, hostScript)
					} else {
						if other = j.mounts[1]; isPublished {
							j.publish(Publication{})
							j.waitForRecalls()
							mount.runScript(t, "ls -R runs")
						}
						time.Sleep(baseDirectoryLifetime) // The cached names expire.
						runOnHost(j.workingDirectory, hostScript)
					}
					link := fmt.Sprintf("%d/fd/%d", os.Getpid(), directory)
					output := mount.runScript(t, strings.ReplaceAll(laterScript, "$0", link))
					outputs = append(outputs, output+" "+mount.runScript(t, "cd /proc/"+link+"; echo again >changed; echo last >>log;"+view)+" "+other.runScript(t, "find . | sort"))
					check(unix.Close(directory))
				}
				expectEqual(t, "the job's view", outputs[1], outputs[0])
				j.publish(Publication{IsFinal: true})
				expectTree(t, j.workingDirectory, describeTree(plain))
			})
		}
	}
}

func TestChangesUnderBothNamesOfADirectoryFailTheJob(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"active/input": ""})
	j := startLiveJob(t, base)
	mount := j.mount(0, 0)
	mount.runScript(t, "touch active/first")
	runOnHost(base, "mv active done")
	mount.runScript(t, "touch done/second")
	command := mount.runShell("ls active")
	check(command.Start())
	if err := <-j.fatalErrors; !errors.Is(err, ErrBaseChanged) || !strings.Contains(err.Error(), base+"/active") {
		t.Errorf("error %v, expected ErrBaseChanged with the path", err)
	}
	j.stop()
	_ = command.Wait()
}

func TestPublishedFileThatTheUserMovesBackStays(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].writeText("result", "job")
	j.expectPublished("result")
	j.waitForRecalls()
	runOnHost(j.workingDirectory, "mv result taken")
	j.mounts[0].runScript(t, "test ! -e result")
	runOnHost(j.workingDirectory, "mv taken result")
	j.publish(Publication{IsFinal: true})
	expectEqual(t, "the file", j.readPublished("result"), "job")
}

func TestResumeRestoresHardLinksAsOneFile(t *testing.T) {
	for _, undoneScript := range []string{"echo undone >restart", "chmod 600 restart"} {
		base := t.TempDir()
		runOnHost(base, "mkdir archive; echo old >restart; ln restart archive/latest")
		j := startLiveJob(t, base)
		resume := j.saveResumePoint()
		j.runAndWriteOutput(t, undoneScript, false)
		resume()
		j.runAndWriteOutput(t, "grep -q old restart && echo new >restart && grep -q new archive/latest", true)
		expectEqual(t, "the other name after "+undoneScript, string(must(os.ReadFile(base+"/archive/latest"))), "new\n")
	}
}

func TestDirectoryArrivesWhereTheJobRemovedAPublishedOne(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].runScript(t, "mkdir request; touch request/first")
	j.publish(Publication{})
	j.mounts[0].runScript(t, "rm -r request; test ! -e request")
	runOnHost(j.workingDirectory, "mkdir next; touch next/second")
	j.publish(Publication{})
	runOnHost(j.workingDirectory, "mv -T next request")
	expectEqual(t, "the new directory", j.mounts[1].runScript(t, "ls request"), "second")
}
