package jobfs

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// createDelegated creates a file while the server answers nothing.
func createDelegated(job *testJob, mount testMount, name string) {
	for index := range 4 {
		mount.writeText(fmt.Sprint(name, ".", index), "")
	}
	check(inspectServer(job, func(*Server) error {
		mount.writeText(name, "replaced")
		mount.writeText(name, "contents")
		return unix.Truncate(mount.getPath(name), 3)
	}))
}

func TestOtherHostsSeeDelegatedCreations(t *testing.T) {
	for script, expected := range map[string]string{
		"cat file": "con", "ls file | wc -l": "1\n", "ls | wc -l": "5\n", "rm file; ls | wc -l": "4\n", "mv file new; cat new": "con",
		"ln file new; cat new": "con", "mkdir file 2>&- || echo exists": "exists\n", "printf x >> file; cat file": "conx",
	} {
		job := startJob(t, t.TempDir())
		creator, other := job.mount(0, 0), job.mount(1, 1)
		createDelegated(job, creator, "file")
		expectEqual(t, script, string(must(other.runShell(script).Output())), expected)
		other.writeText("later", "")
		expectEqual(t, "access to the other host's file", unix.Access(creator.getPath("later"), unix.F_OK), nil)
	}
}

func TestDelegatedCreationsAreInTheCheckpoint(t *testing.T) {
	const fileCount = 2*delegatedInodeCount + 10
	job := startJob(t, t.TempDir())
	mount := job.mount(0, 0)
	createDelegated(job, mount, "file")
	for index := range fileCount {
		mount.writeText(fmt.Sprint(index), fmt.Sprint(index))
	}
	job.checkpoint(mount)
	job.restart()
	mount = job.mount(0, 0)
	mount.writeText("new", "new")
	expectEqual(t, "entry count", len(must(os.ReadDir(mount.getPath(".")))), fileCount+6)
	for _, index := range []int{0, delegatedInodeCount, fileCount - 1} {
		expectEqual(t, "contents", mount.readText(fmt.Sprint(index)), fmt.Sprint(index))
	}
	expectEqual(t, "truncated contents", mount.readText("file"), "con")
}

func TestExclusiveCreationHasOneWinnerUnderDelegation(t *testing.T) {
	const nameCount = 500
	job := startJob(t, t.TempDir())
	mounts := []testMount{job.mount(0, 0), job.mount(0, 1), job.mount(1, 2)}
	createDelegated(job, mounts[0], "file")
	var winCount atomic.Int64
	var creators sync.WaitGroup
	for _, mount := range mounts {
		creators.Go(func() {
			for index := range nameCount {
				if descriptor, err := unix.Open(mount.getPath(fmt.Sprint(index)), unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644); err == nil {
					winCount.Add(1)
					check(unix.Close(descriptor))
				}
			}
		})
	}
	creators.Wait()
	expectEqual(t, "successful creations", winCount.Load(), nameCount)
}

func TestDelegatedLiveDirectoryShowsArrivalsAndKeepsSharedLogs(t *testing.T) {
	base := createFiles(t.TempDir(), map[string]string{"old": "old"})
	job := startLiveJob(t, base)
	mount := job.mount(0, 0)
	createDelegated(job, mount, "file")
	runOnHost(base, "echo arrived >arrival")
	expectEqual(t, "the host's files", mount.runScript(t, "cat old arrival; (set -C; : >old) 2>&- || echo exists"), "oldarrived exists")

	// The job's version outlasts the host's, also if only a listing has shown it.
	createDelegated(job, mount, "second")
	runOnHost(base, "echo listed. >listed")
	mount.runScript(t, "ls; echo changed 1<>listed; echo changed 1<>arrival")
	runOnHost(base, "rm listed arrival")
	expectEqual(t, "the changed files", mount.runScript(t, "cat listed arrival"), "changed changed")

	createDelegated(job, mount, "third")
	check(inspectServer(job, func(*Server) error {
		descriptor := mount.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
		must(unix.Write(descriptor, []byte("job\n")))
		return unix.Close(descriptor)
	}))
	runOnHost(base, "echo host >log")
	job.checkpoint(mount)
	job.writeLiveOutput(true)
	expectEqual(t, "the log", string(must(os.ReadFile(base+"/log"))), "host\njob\n")
	expectEqual(t, "the delegated file", string(must(os.ReadFile(base+"/file"))), "con")
}
