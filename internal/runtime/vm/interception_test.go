package vm

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/watchdog"
)

// superviseAndFreeze reports whether the guest was still running.
func (r *rank) superviseAndFreeze() bool {
	r.t.Helper()
	_ = r.vm.superviseProcess(r.vm.pid) // It fails for a process that exits or calls execve.
	return r.freezeAndResume()
}

// The guest fails if one of its waits ends early or with EINTR.
func TestIgnoredSignalsDoNotInterruptSupervisedGuest(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "waits.c"))
	for round := 0; round%4 != 0 || r.superviseAndFreeze(); round++ {
		for _, tid := range proctree.ListThreads(r.vm.pid) {
			_ = unix.Tgkill(r.vm.pid, tid, unix.SIGWINCH) // The thread may have exited.
		}
		time.Sleep(5 * time.Millisecond)
	}
	r.expectDone()
}

func TestSupervisionDuringExecveWithThreads(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "execution.c"), "threads", "300")
	for r.superviseAndFreeze() {
		time.Sleep(100 * time.Microsecond)
	}
	r.expectDone()
}

// The tracer is blocked in Do, as if the agent were paused.
func TestWatchdogStopsSupervisedGuest(t *testing.T) {
	t.Parallel()
	config := newConfig(t)
	var err error
	config.Watchdog, err = watchdog.Start()
	check(t, err)
	t.Cleanup(config.Watchdog.Close)
	r := launchRank(t, config, "/bin/sh", "-c", "echo waiting; read line; echo done")
	r.waitForStep()
	r.superviseAndFreeze()
	r.waitUntilState(r.vm.pid, 'S')
	check(t, r.vm.tracer.Do(func() error {
		config.Watchdog.SetDeadline(time.Now())
		r.waitUntilState(r.vm.pid, 't')
		return nil
	}))
	config.Watchdog.SetDeadline(time.Time{})
	if status, _ := procfs.ReadStatus(r.vm.pid); unix.Tgkill(unix.Getpid(), status.TracerTID, 0) != nil {
		t.Errorf("the tracer is thread %d, expected one of this process", status.TracerTID)
	}
	r.expectDone()
}

func (r *rank) waitUntilState(tid int, state byte) {
	for stat, _ := proctree.ReadStat(tid); stat.State != state; stat, _ = proctree.ReadStat(tid) {
		if r.ctx.Err() != nil {
			r.t.Errorf("thread %d has state %c, expected %c", tid, stat.State, state)
			return
		}
		time.Sleep(time.Millisecond)
	}
}
