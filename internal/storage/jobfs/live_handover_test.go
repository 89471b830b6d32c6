package jobfs

import (
	"math"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// runOnHostAfterPublication returns once the job's hosts have forgotten the names of directories.
func (j *publishingJob) runOnHostAfterPublication(script string) {
	j.publish(Publication{})
	RunOnHost(j.WorkingDirectory, script)
	inspectServer(j.TestJob, func(s *Server) bool {
		return recallLeases(&s.namespace, func(*session, heldLease) bool { return true })
	})
	j.waitForRecalls()
}

func TestPublishedPathBelongsToTheHost(t *testing.T) {
	const input = "mkdir inbox run; echo old | tee flag run/input >inbox/ready; ln -s target inbox/next; mkdir $OUT; cp -a inbox run $OUT"
	for name, test := range map[string]struct{ jobScript, hostScript, laterScript string }{
		"edit of equal size":    {"echo days=10 >>settings", "sed -i s/10/30/ settings", "cat settings"},
		"touched file":          {"touch flag", "rm flag", "test ! -e flag"},
		"equal copy":            {"echo raw | tee first >second", "cp -p first new; mv new first; cp -p second new; mv new second", "rm first; echo new >second"},
		"equal link":            {"ln -s a latest", "ln -sf a latest", "rm latest"},
		"linked input":          {"ln flag copy", "rm flag", "ls"},
		"new hard link":         {"echo raw >product", "ln product latest", "echo more >>product"},
		"other directory":       {"mkdir outbox; echo raw >outbox/product", "rm -r outbox; mv run outbox", "rm -r outbox"},
		"changed mode":          {"chmod 600 flag", "chmod 640 flag", "stat -c %a flag"},
		"created directory":     {"mkdir -p outbox/deep; echo raw >outbox/deep/product", "rm -r outbox", "test ! -e outbox; mkdir outbox"},
		"empty directory":       {"mkdir lock", "rmdir lock", "mkdir lock"},
		"listed directory":      {"mkdir lock", "rmdir lock", "ls"},
		"changed directory":     {"echo raw >run/product; rm run/input", "rm -r run", "ls; mkdir run"},
		"replaced directory":    {"mkdir outbox", "rmdir outbox; echo file >outbox", "cat outbox"},
		"removed after rename":  {"echo raw >run/product", "mv run archive", "rm -r archive; ls"},
		"touched, then renamed": {"touch run/input", "rm run/input; mv run archive", "ls; ls archive"},
		"moved below its name":  {"echo raw >run/product", "mv run old; mkdir run; mv old run", "ls -R run"},
		"renamed twice":         {"echo raw >run/product", "mv run archive", "mv archive final; ls"},
		"changed after rename":  {"echo raw >run/product", "mv run archive", "echo new >archive/product; ls"},
		"redelivered files":     {"rm inbox/*", "cp -a $OUT/inbox .", "ls inbox; rm inbox/ready"},
		"returned file":         {"mv flag inbox", "mv inbox/flag .", "echo more >>flag"},
		"returned directory":    {"rm -r run", "cp -a $OUT/run .", "cat run/input"},
	} {
		t.Run(name, func(t *testing.T) {
			j, plain := startPublishingJob(t, nil, PublishedPaths{All: true}), TestMount{Config: fsclient.MountConfig{Path: t.TempDir()}}
			variables, plainVariables := "OUT="+t.TempDir()+"/out; ", "OUT="+t.TempDir()+"/out; "
			expected := plain.RunScript(t, plainVariables+input+";"+test.jobScript+";"+test.hostScript+";"+test.laterScript)
			RunOnHost(j.WorkingDirectory, variables+input)
			j.mounts[0].RunScript(t, test.jobScript)
			j.runOnHostAfterPublication(variables + test.hostScript)
			ExpectEqual(t, "the job's output", j.mounts[1].RunScript(t, test.laterScript), expected)
			j.publish(Publication{IsFinal: true})
			ExpectTree(t, j.WorkingDirectory, describeTree(plain.Config.Path))
		})
	}
}

func TestRenameOfADirectoryBeforeARestartRepublishesNothing(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"run/input": ""}, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "echo raw | tee run/edited run/taken")
	j.runOnHostAfterPublication("echo user >run/edited; rm run/taken; mv run archive")
	j.restartMounts()
	ExpectEqual(t, "the job's view", j.mounts[0].RunScript(t, "ls; ls archive; cat archive/edited"), "archive edited input user")
	j.expectPublished("")
}

func TestJobRemovesItsDirectoryAtAPathThatAnotherJobHadRemoved(t *testing.T) {
	m := startSharedModel(t, 0, "mkdir run")
	for index, script := range []string{"rmdir run", "mkdir run", "touch run/product", "rm -r run"} {
		j := m.jobs[index%2]
		j.mount.RunScript(t, script)
		m.publish(j, false)
	}
	m.expectFiles(t.TempDir())
}

func TestOutputDoesNotRestoreALaterDirectoryAtARemovedPath(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"run/input": ""}, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "rm -r run")
	j.runOnHostAfterPublication("mkdir run")
	j.mounts[0].RunScript(t, "touch run/product")
	j.runOnHostAfterPublication("rm -r run")
	j.publish(Publication{IsFinal: true})
	ExpectTree(t, j.WorkingDirectory, map[string]string{})
}

func TestPublishedModeStaysOnAFileThatTheUserMovesBack(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"key": "old"}, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "chmod 600 key")
	j.runOnHostAfterPublication("mv key taken")
	j.mounts[0].RunScript(t, "test ! -e key")
	RunOnHost(j.WorkingDirectory, "mv taken key")
	j.publish(Publication{IsFinal: true})
	ExpectTree(t, j.WorkingDirectory, map[string]string{"key": `600 "old"`})
}

func TestDirectoryWithAnUnpublishedChangeOutlastsItsRemoval(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mkdir -p outbox/deep; echo raw >outbox/first")
	j.publish(Publication{})
	j.mounts[0].RunScript(t, "echo raw >outbox/deep/second")
	RunOnHost(j.WorkingDirectory, "rm -r outbox")
	ExpectEqual(t, "the job's files", j.mounts[1].RunScript(t, "find . -type f"), "./outbox/deep/second")
	j.expectPublished("outbox/deep/second")
}

func TestWhiteoutHidesOnlyTheTimesOfSavedVersions(t *testing.T) {
	base := t.TempDir()
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	for _, instant := range []string{"1600000000.5", "1700000000.5"} {
		mount.RunScript(t, "echo job >forcing; touch -d @"+instant+" forcing")
		j.Checkpoint(mount)
	}
	mount.RunScript(t, "rm forcing")
	for instant, expected := range map[string]string{"1600000000.5": "", "1600000000": "", "1650000000": "forcing", "1700000000": "", "1700000000.6": "forcing"} {
		RunOnHost(base, "touch -d @"+instant+" forcing")
		inspectServer(j, func(s *Server) bool {
			if entry := s.tree.FindLink("forcing"); entry != nil {
				s.dropBaseLink(entry)
			}
			return true
		})
		ExpectEqual(t, "the listing with a file of "+instant, mount.RunScript(t, "ls"), expected)
	}
}

func TestJoinedTimesKeepEveryInstantAndTheWidestGaps(t *testing.T) {
	var times *jobfspb.TimeRange
	instants := []int64{math.MinInt64, math.MaxInt64}
	for index := range int64(2 * maxTimeGapCount) {
		instants = append(instants, index*index*int64(time.Second))
	}
	for _, instant := range instants {
		times = joinTimes(times, &jobfspb.TimeRange{First: instant, Last: instant})
	}
	for _, instant := range instants {
		ExpectEqual(t, "the inclusion of a saved time", isWithinTimes(times, instant), true)
	}
	ExpectEqual(t, "the number of gaps", len(times.Gaps)/2, maxTimeGapCount)
	ExpectEqual(t, "the inclusion of a time in a wide gap", isWithinTimes(times, -1) || isWithinTimes(times, instants[len(instants)-1]-1), false)
}

// resumeAfterOutput runs undoneScript, writes the output, and continues from before the script.
func (j *publishingJob) resumeAfterOutput(undoneScript, hostScript string) {
	j.Checkpoint(j.mounts...)
	resume := j.saveResumePoint()
	j.mounts[0].RunScript(j.t, undoneScript)
	j.Checkpoint(j.mounts...)
	j.startPausedTransfer(math.MaxInt64, Additions{Publication: &Publication{Paths: j.publishedPaths, Sequence: j.sequence, IsFinal: true}}).finish(j.t, false)
	RunOnHost(j.WorkingDirectory, hostScript)
	j.earlierPublication, j.sequence = EarlierPublication{Sequence: math.MaxUint64}, 0
	resume()
	j.mounts = []TestMount{j.Mount(0, 0), j.Mount(1, 1)}
}

func TestResumePublishesOnlyWhatTheRolledBackRunHasChanged(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mkdir empty run; echo raw | tee moved edited kept rewritten removed run/product")
	j.publish(Publication{})
	j.resumeAfterOutput("echo undone | tee rewritten created; rm removed; rmdir empty; mv run done", "rm moved; echo user >edited")
	j.resumeAfterOutput("true", "true")
	ExpectEqual(t, "the job's view", j.mounts[0].RunScript(t, "ls; cat edited rewritten removed run/product"), "edited empty kept removed rewritten run user raw raw raw")
	j.resumeAfterOutput("echo undone >rewritten", "rm kept")
	j.expectPublished("rewritten")
	j.publish(Publication{IsFinal: true})
	ExpectEqual(t, "the files", listFileContents(t, j.WorkingDirectory), "edited:user removed:raw rewritten:raw run/product:raw")
}

func TestResumeDoesNotReviveAConsumedDirectory(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mkdir -p outbox/deep; echo raw | tee outbox/first outbox/deep/first")
	j.runOnHostAfterPublication("rm -r outbox")
	j.resumeAfterOutput("mkdir outbox; echo undone >outbox/undone", "true")
	ExpectEqual(t, "the job's view", j.mounts[0].RunScript(t, "ls; mkdir outbox; echo raw >outbox/second"), "")
	j.publish(Publication{IsFinal: true})
	ExpectEqual(t, "the files", listFileContents(t, j.WorkingDirectory), "outbox/second:raw")
}
