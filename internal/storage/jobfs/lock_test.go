package jobfs

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

func setRangeLock(descriptor, command int, kind int16, start, length int64) error {
	return unix.FcntlFlock(uintptr(descriptor), command, &unix.Flock_t{Type: kind, Start: start, Len: length})
}

// Open file description locks let one process be several owners in a plain directory too.
func TestRandomLocksMatchPlainDirectory(t *testing.T) {
	input := CreateFiles(t.TempDir(), map[string]string{"file": ""})
	job := StartJob(t, input)
	mounts := []TestMount{job.Mount(0, 0), job.Mount(1, 1)}
	openPairs := make([][2]int, 4)
	openOwner := func(owner int) {
		openPairs[owner] = [2]int{mounts[owner%2].open("file", unix.O_RDWR), Must(unix.Open(filepath.Join(input, "file"), unix.O_RDWR|unix.O_CLOEXEC, 0))}
	}
	for owner := range openPairs {
		openOwner(owner)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for step := range 3000 {
		owner, choice, kind, start, length := random.IntN(4), random.IntN(20), random.IntN(3), random.Int64N(20), random.Int64N(6)
		operate := func(descriptor int) error {
			switch {
			case choice == 0:
				return unix.Close(descriptor)
			case choice < 5:
				return unix.Flock(descriptor, []int{unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN}[kind]|unix.LOCK_NB)
			}
			return setRangeLock(descriptor, unix.F_OFD_SETLK, []int16{unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK}[kind], start, length)
		}
		ExpectEqual(t, fmt.Sprint("step ", step), operate(openPairs[owner][0]), operate(openPairs[owner][1]))
		if choice == 0 {
			openOwner(owner)
		}
	}
	for _, pair := range openPairs {
		_, _ = unix.Close(pair[0]), unix.Close(pair[1])
	}
}

func TestLocksSurviveRestartAndMigration(t *testing.T) {
	for name, replaceMount := range map[string]func(*TestJob, TestMount){
		"restart":   func(job *TestJob, old TestMount) { job.Checkpoint(old); job.Restart() },
		"migration": func(_ *TestJob, old TestMount) { old.Disconnect() },
	} {
		t.Run(name, func(t *testing.T) {
			job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"file": ""}))
			holder := job.Mount(0, 0)
			held := holder.open("file", unix.O_RDWR)
			Check(setRangeLock(held, unix.F_SETLK, unix.F_WRLCK, 0, 10))
			Check(unix.Flock(held, unix.LOCK_EX))
			replaceMount(job, holder)
			_ = unix.Close(held)

			holder = job.MountWithConfig(1, fsclient.MountConfig{Restoring: true})
			Check(unix.Close(holder.open("file", unix.O_RDONLY))) // as the restorer does for a mapping
			held = holder.open("file", unix.O_RDWR)
			Check(holder.FinishRestore(context.Background()))
			other := job.Mount(2, 1).open("file", unix.O_RDWR)
			defer unix.Close(other)
			ExpectEqual(t, "fcntl lock", setRangeLock(other, unix.F_SETLK, unix.F_RDLCK, 0, 1), error(unix.EAGAIN))
			ExpectEqual(t, "flock lock", unix.Flock(other, unix.LOCK_SH|unix.LOCK_NB), error(unix.EAGAIN))
			Check(setRangeLock(held, unix.F_SETLK, unix.F_UNLCK, 0, 5))
			Check(setRangeLock(other, unix.F_SETLK, unix.F_RDLCK, 0, 5))
			conflict := unix.Flock_t{Type: unix.F_WRLCK}
			Check(unix.FcntlFlock(uintptr(other), unix.F_GETLK, &conflict))
			ExpectEqual(t, "remaining lock", conflict, unix.Flock_t{Type: unix.F_WRLCK, Start: 5, Len: 5})
			Check(unix.Close(held))
			Check(setRangeLock(other, unix.F_SETLK, unix.F_WRLCK, 0, 10))
			Check(unix.Flock(other, unix.LOCK_EX|unix.LOCK_NB))
		})
	}
}

// stopAndContinue interrupts a process as a freeze does.
func stopAndContinue(t *testing.T, process *os.Process) {
	Check(process.Signal(unix.SIGSTOP))
	waitUntil(t, "the process stops", func() bool {
		status := string(Must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.Pid))))
		return strings.Contains(status, ") T ") || strings.Contains(status, ") Z ")
	})
	Check(process.Signal(unix.SIGCONT))
}

func TestFreezeIsInvisibleToLockWaitsAndWrites(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"file": ""}))
	holder, waiter := job.Mount(0, 0), job.Mount(1, 1)
	held := holder.open("file", unix.O_RDWR)
	inode := getInodeNumber(held)
	Check(unix.Flock(held, unix.LOCK_EX))
	command := waiter.RunShell(`exec flock -F file sh -ec 'for index in $(seq 500); do echo x >>file; done'`)
	Check(command.Start())
	for range 10 {
		waitUntil(t, "the process waits for the lock", func() bool {
			return inspectServer(job, func(s *Server) bool { return len(s.tree.Inodes[inode].sharing.lockWaiters) == 1 })
		})
		stopAndContinue(t, command.Process)
	}
	ExpectEqual(t, "contents while locked", holder.ReadText("file"), "")
	Check(unix.Close(held))
	for range 100 {
		stopAndContinue(t, command.Process)
	}
	Check(command.Wait())
	ExpectEqual(t, "record count", strings.Count(holder.ReadText("file"), "x\n"), 500)
}

func TestMPIIOAcrossHosts(t *testing.T) {
	if _, err := exec.LookPath("mpicc.mpich"); err != nil {
		t.Skip("MPICH is not installed")
	}
	input := t.TempDir()
	Must(exec.Command("mpicc.mpich", "-o", filepath.Join(input, "mpiio"), "testdata/mpiio.c").Output())
	job := StartJob(t, input)
	first, second := job.Mount(0, 0).Config.Path, job.Mount(1, 1).Config.Path
	for _, pattern := range []string{"collective", "strided", "shared-pointer"} {
		command := exec.Command("mpirun.mpich", "-np", "1", "-wdir", first, "./mpiio", pattern, ":", "-np", "1", "-wdir", second, "./mpiio", pattern)
		command.Env = append(os.Environ(), "UCX_TLS=self,sm", "UCX_NET_DEVICES=lo")
		if output, err := command.CombinedOutput(); err != nil || strings.Count(string(output), ": 0 values missing") != 2 {
			t.Errorf("pattern %s: %v\n%s", pattern, err, output)
		}
	}
}
