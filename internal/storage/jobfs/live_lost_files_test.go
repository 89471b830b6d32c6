package jobfs

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

// listFileContents returns each line of the user's files below directory, after its path.
func listFileContents(t *testing.T, directory string) string {
	t.Helper()
	return TestMount{Config: fsclient.MountConfig{Path: directory}}.RunScript(t, `grep -r --exclude='.gang-*' '' | LC_ALL=C sort -s -t: -k1,1`)
}

// reopenAfterRestart checkpoints the job, closes descriptor, calls restart, and opens the same inode as a restored rank does.
func (j *TestJob) reopenAfterRestart(mount TestMount, descriptor, flags int, restart func()) (TestMount, int) {
	inode := getInodeNumber(descriptor)
	j.Checkpoint(mount)
	Check(unix.Close(descriptor))
	restart()
	mount = j.Mount(0, 0)
	return mount, mount.open(dirformat.GetReopenPath(inode), flags)
}

func TestFirstWriteToAnOpenFileReachesAPath(t *testing.T) {
	for _, test := range []struct {
		name, hostScript, jobScript string
		flags                       int
		expectedFiles               string
		expectedWarning             string
	}{
		{name: "renamed file", hostScript: "mv run/levels run/january", expectedFiles: "run/january:new"},
		{name: "renamed directory", hostScript: "mv run archive", expectedFiles: "archive/levels:new"},
		{name: "rotated file", hostScript: "mv run/levels run/levels.1; echo next >run/levels", flags: unix.O_APPEND, expectedFiles: "run/levels:next run/levels.1:old run/levels.1:new"},
		{name: "new name in use", hostScript: "mv run/levels january", jobScript: "echo path >>january", flags: unix.O_APPEND, expectedFiles: "january:old january:path january:new"},
		{name: "replaced file", hostScript: "sed -i s/old/other/ run/levels", expectedFiles: "run/levels:new run/levels.replaced:other", expectedWarning: `"run/levels"`},
		{name: "replaced log", hostScript: "sed -i s/old/other/ run/levels", flags: unix.O_APPEND, expectedFiles: "run/levels:other run/levels:new"},
		{name: "removed file", hostScript: "rm run/levels", expectedFiles: "run/levels:new"},
		{name: "removed directory", hostScript: "rm -r run", expectedFiles: "levels.job-output:new", expectedWarning: `"run/levels"`},
		{
			name: "reused name", hostScript: "sed -i s/old/other/ run/levels", jobScript: "echo own >run/levels",
			expectedFiles: "run/levels:own run/levels.job-output:new", expectedWarning: `"run/levels"`,
		},
	} {
		for _, event := range []string{"none", "lookup", "restart", "lookup and restart"} {
			t.Run(test.name+"/"+event, func(t *testing.T) {
				base := CreateFiles(t.TempDir(), map[string]string{"run/levels": "old\n"})
				j := StartLiveJob(t, base)
				mount := j.Mount(0, 0)
				descriptor := mount.open("run/levels", unix.O_RDWR|test.flags)
				j.Checkpoint(mount)
				if RunOnHost(base, test.hostScript); strings.Contains(event, "lookup") {
					mount.RunScript(t, "ls -R")
				}
				if strings.Contains(event, "restart") {
					mount, descriptor = j.reopenAfterRestart(mount, descriptor, unix.O_RDWR|test.flags, j.Restart)
				}
				mount.RunScript(t, test.jobScript)
				Must(unix.Write(descriptor, []byte("new\n")))
				Check(unix.Close(descriptor))
				j.Checkpoint(mount)
				warnings := strings.Join(j.WriteLiveOutput(true).Warnings, "; ")
				ExpectEqual(t, "the files", listFileContents(t, base), test.expectedFiles)
				if !strings.Contains(warnings, test.expectedWarning) || test.expectedWarning == "" && warnings != "" {
					t.Fatalf("warnings %q, expected %q", warnings, test.expectedWarning)
				}
			})
		}
	}
}

func TestWritesToAFileThatTheJobRemovedAreDiscarded(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"scratch": "old\n"})
	StartLiveJob(t, base).runAndWriteOutput(t, "exec 3<>scratch; rm scratch; ls; echo new >&3", true)
	ExpectTree(t, base, map[string]string{})
}

func TestOldNameOfARenamedOpenFileIsNotCached(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"levels": "old\n"})
	j := StartLiveJob(t, base)
	first, second := j.Mount(0, 0), j.Mount(1, 1)
	second.RunScript(t, "cat levels")
	first.RunScript(t, "exec 3>>levels; mv "+base+"/levels "+base+"/january; echo new >&3")
	ExpectEqual(t, "the other host's view", second.RunScript(t, "cat january; test ! -e levels"), "old new")
}

func TestRestartFindsALargeOpenFileThatTheHostHasRenamed(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"grid": "old"})
	Check(os.Truncate(base+"/grid", maxSavedOpenBytes+1))
	j := StartLiveJob(t, base)
	mount := j.Mount(0, 0)
	_, descriptor := j.reopenAfterRestart(mount, mount.open("grid", unix.O_RDONLY), unix.O_RDONLY, func() {
		RunOnHost(base, "mv grid moved")
		j.Restart()
	})
	defer unix.Close(descriptor)
	ExpectEqual(t, "the beginning", string(Must(readDescriptor(descriptor))[:3]), "old")
}

func TestCheckpointSavesALargeOpenFileThatTheHostHasRemoved(t *testing.T) {
	for _, hostScript := range []string{"rm grid", "echo new >next; mv next grid"} {
		t.Run(hostScript, func(t *testing.T) {
			base := CreateFiles(t.TempDir(), map[string]string{"grid": "old"})
			Check(os.Truncate(base+"/grid", maxSavedOpenBytes+1))
			j := StartLiveJob(t, base)
			mount := j.Mount(0, 0)
			descriptor := mount.open("grid", unix.O_RDONLY)
			RunOnHost(base, hostScript)
			// The result of an examination that exceeds linkCountTimeout applies to the next snapshot.
			j.Checkpoint(mount)
			waitUntil(t, "the server has examined the file", func() bool { return inspectServer(j, (*Server).hasUnlinkedBaseFile) })
			_, descriptor = j.reopenAfterRestart(mount, descriptor, unix.O_RDONLY, j.Restart)
			defer unix.Close(descriptor)
			ExpectEqual(t, "the beginning", string(Must(readDescriptor(descriptor))[:3]), "old")
		})
	}
}

func (s *Server) hasUnlinkedBaseFile() bool {
	for node := range s.openBaseFiles {
		if node.Base.isOpen() && node.Base.hasNoHostLink {
			return true
		}
	}
	return false
}

func TestResumeRestoresTheOriginalIntoTheOpenFile(t *testing.T) {
	for name, test := range map[string]struct{ hostScript, laterScript, expectedFiles string }{
		"overwritten":       {"", "echo undone >restart", "restart:new"},
		"replaced":          {"", "sed -i s/old/undone/ restart", "restart:new"},
		"removed":           {"", "rm restart", "restart:new"},
		"renamed":           {"", "mv restart previous", "restart:new"},
		"replaced by other": {"sed -i s/old/other/ restart", "echo undone >restart", "restart:other restart.job-output:new"},
	} {
		t.Run(name, func(t *testing.T) {
			base := CreateFiles(t.TempDir(), map[string]string{"restart": "old\n"})
			j := StartLiveJob(t, base)
			mount := j.Mount(0, 0)
			resumed, descriptor := j.reopenAfterRestart(mount, mount.open("restart", unix.O_RDWR), unix.O_RDWR, func() {
				resume := j.saveResumePoint()
				RunOnHost(base, test.hostScript)
				j.runAndWriteOutput(t, test.laterScript, false)
				resume()
			})
			ExpectEqual(t, "the open file", string(Must(readDescriptor(descriptor))), "old\n")
			Must(unix.Write(descriptor, []byte("new\n")))
			Check(unix.Close(descriptor))
			j.Checkpoint(resumed)
			j.WriteLiveOutput(true)
			ExpectEqual(t, "the files", listFileContents(t, base), test.expectedFiles)
		})
	}
}

func TestLostFileTakesItsNameFromACachedVersion(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"levels": "old\n"})
	j := StartLiveJob(t, base)
	first, second := j.Mount(0, 0), j.Mount(1, 1)
	descriptor := first.open("levels", unix.O_WRONLY|unix.O_APPEND)
	RunOnHost(base, "sed -i s/old/other/ levels")
	ExpectEqual(t, "the views before the write", first.ReadText("levels")+second.ReadText("levels"), "other\nother\n")
	Must(unix.Write(descriptor, []byte("new\n")))
	Check(unix.Close(descriptor))
	ExpectEqual(t, "the views after it", first.ReadText("levels")+second.ReadText("levels"), "old\nnew\nold\nnew\n")
}
