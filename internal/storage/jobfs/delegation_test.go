package jobfs

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// createDelegated creates a file while the server answers nothing.
func createDelegated(job *TestJob, mount TestMount, name string) {
	for index := range 4 {
		mount.WriteText(fmt.Sprint(name, ".", index), "")
	}
	Check(inspectServer(job, func(*Server) error {
		mount.WriteText(name, "replaced")
		mount.WriteText(name, "contents")
		return unix.Truncate(mount.GetPath(name), 3)
	}))
}

func TestOtherHostsSeeDelegatedCreations(t *testing.T) {
	for script, expected := range map[string]string{
		"cat file": "con", "ls file | wc -l": "1\n", "ls | wc -l": "5\n", "rm file; ls | wc -l": "4\n", "mv file new; cat new": "con",
		"ln file new; cat new": "con", "mkdir file 2>&- || echo exists": "exists\n", "printf x >> file; cat file": "conx",
	} {
		job := StartJob(t, t.TempDir())
		creator, other := job.Mount(0, 0), job.Mount(1, 1)
		createDelegated(job, creator, "file")
		ExpectEqual(t, script, string(Must(other.RunShell(script).Output())), expected)
		other.WriteText("later", "")
		ExpectEqual(t, "access to the other host's file", unix.Access(creator.GetPath("later"), unix.F_OK), nil)
	}
}

func TestDelegatedCreationsAreInTheCheckpoint(t *testing.T) {
	const fileCount = 2*wire.DelegatedInodeCount + 10
	job := StartJob(t, t.TempDir())
	mount := job.Mount(0, 0)
	createDelegated(job, mount, "file")
	for index := range fileCount {
		mount.WriteText(fmt.Sprint(index), fmt.Sprint(index))
	}
	job.Checkpoint(mount)
	job.Restart()
	mount = job.Mount(0, 0)
	mount.WriteText("new", "new")
	ExpectEqual(t, "entry count", len(Must(os.ReadDir(mount.GetPath(".")))), fileCount+6)
	for _, index := range []int{0, wire.DelegatedInodeCount, fileCount - 1} {
		ExpectEqual(t, "contents", mount.ReadText(fmt.Sprint(index)), fmt.Sprint(index))
	}
	ExpectEqual(t, "truncated contents", mount.ReadText("file"), "con")
}

func TestExclusiveCreationHasOneWinnerUnderDelegation(t *testing.T) {
	const nameCount = 500
	job := StartJob(t, t.TempDir())
	mounts := []TestMount{job.Mount(0, 0), job.Mount(0, 1), job.Mount(1, 2)}
	createDelegated(job, mounts[0], "file")
	var winCount atomic.Int64
	var creators sync.WaitGroup
	for _, mount := range mounts {
		creators.Go(func() {
			for index := range nameCount {
				if descriptor, err := unix.Open(mount.GetPath(fmt.Sprint(index)), unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644); err == nil {
					winCount.Add(1)
					Check(unix.Close(descriptor))
				}
			}
		})
	}
	creators.Wait()
	ExpectEqual(t, "successful creations", winCount.Load(), nameCount)
}

func TestDelegatedLiveDirectoryShowsArrivalsAndKeepsSharedLogs(t *testing.T) {
	base := CreateFiles(t.TempDir(), map[string]string{"old": "old"})
	job := StartLiveJob(t, base)
	mount := job.Mount(0, 0)
	createDelegated(job, mount, "file")
	RunOnHost(base, "echo arrived >arrival")
	ExpectEqual(t, "the host's files", mount.RunScript(t, "cat old arrival; (set -C; : >old) 2>&- || echo exists"), "oldarrived exists")

	// The job's version outlasts the host's, also if only a listing has shown it.
	createDelegated(job, mount, "second")
	RunOnHost(base, "echo listed. >listed")
	mount.RunScript(t, "ls; echo changed 1<>listed; echo changed 1<>arrival")
	RunOnHost(base, "rm listed arrival")
	ExpectEqual(t, "the changed files", mount.RunScript(t, "cat listed arrival"), "changed changed")

	// The server finds the other name of a changed file without a lookup.
	RunOnHost(base, "mkdir other; echo original >other/first")
	mount.RunScript(t, "cat other/first")
	createDelegated(job, mount, "linked")
	RunOnHost(base, "ln other/first twin")
	mount.RunScript(t, "echo modified 1<>other/first")
	RunOnHost(base, "rm twin")
	ExpectEqual(t, "the hard link", mount.RunScript(t, "cat twin"), "modified")

	createDelegated(job, mount, "third")
	Check(inspectServer(job, func(*Server) error {
		descriptor := mount.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
		Must(unix.Write(descriptor, []byte("job\n")))
		return unix.Close(descriptor)
	}))
	RunOnHost(base, "echo host >log")
	job.Checkpoint(mount)
	job.WriteLiveOutput(true)
	ExpectEqual(t, "the log", string(Must(os.ReadFile(base+"/log"))), "host\njob\n")
	ExpectEqual(t, "the delegated file", string(Must(os.ReadFile(base+"/file"))), "con")
}
