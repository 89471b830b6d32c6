package sandbox

import (
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

func TestProgramStartsInItsWorkingDirectory(t *testing.T) {
	t.Parallel()
	sandbox := startSandbox(t, newConfig(unprivilegedID))
	command := Command{Path: "./sh", Arguments: []string{"sh", "-c", "test -e sh"}, WorkingDirectory: "/usr/missing"}
	if _, err := sandbox.Run(t.Context(), command); !errors.Is(err, ErrCannotExecute) || !strings.Contains(err.Error(), "working directory /usr/missing") {
		t.Errorf("error is %v, expected ErrCannotExecute with the working directory", err)
	}
	sandbox, command.WorkingDirectory = startSandbox(t, newConfig(unprivilegedID)), "/bin"
	_, err := sandbox.Run(t.Context(), command)
	check(t, err)
	if status := sandbox.Wait(); status != (ExitStatus{}) {
		t.Errorf("status is %+v, expected exit code 0", status)
	}
}

// The init cannot be reaped before the tracer of a killed guest has reaped that guest.
func TestCallOfTracerReturnsIfSandboxIsKilled(t *testing.T) {
	t.Parallel()
	sandbox := startSandbox(t, newConfig(unprivilegedID))
	pid, _ := startCommand(t, sandbox, "sleep", "1000")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	check(t, unix.PtraceSeize(pid))
	defer func() { _, _ = unix.Wait4(pid, nil, unix.WALL, nil) }()
	defer sandbox.BeginKill()

	check(t, sandbox.init.Signal(unix.SIGSTOP))
	for _, tid := range proctree.ListThreads(sandbox.GetInitPID()) {
		for stat, _ := proctree.ReadStat(tid); stat.State != 'T'; stat, _ = proctree.ReadStat(tid) {
			time.Sleep(time.Millisecond)
		}
	}
	result := make(chan error, 1)
	go func() { result <- sandbox.WatchMembers() }()
	socket, err := sandbox.control.socket.SyscallConn()
	check(t, err)
	for unreadBytes := 0; unreadBytes == 0; time.Sleep(time.Millisecond) {
		check(t, socket.Control(func(descriptor uintptr) { unreadBytes, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) }))
		check(t, err)
	}
	sandbox.BeginKill()
	select {
	case err := <-result:
		if !errors.Is(err, ErrExited) {
			t.Errorf("error is %v, expected ErrExited", err)
		}
	case <-time.After(time.Minute):
		t.Error("the call still waits one minute after the sandbox was killed")
	}
}
