package vm

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/watchdog"
)

func (r *rank) expectDone() {
	r.t.Helper()
	if output := r.finish(); output != "done\n" {
		r.t.Errorf("output is %q, expected \"done\"", output)
	}
}

// freezeAndResume reports whether the guest was still running.
func (r *rank) freezeAndResume() bool {
	r.t.Helper()
	frozen, err := r.vm.Freeze(r.ctx)
	if err == nil {
		err = frozen.Resume()
	}
	if !errors.Is(err, ErrExited) {
		check(r.t, err)
	}
	return err == nil
}

func TestFreezeDuringExecveWithThreads(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "execution.c"), "threads", "500")
	for r.freezeAndResume() {
		time.Sleep(100 * time.Microsecond)
	}
	r.expectDone()
}

func TestBlockedChildOfVforkIsFrozenAndNotSaved(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "execution.c"), "vfork")
	r.waitForStep()
	r.freezeAndResume()
	err := r.trySnapshot()
	if unsupported, found := errors.AsType[*UnsupportedError](err); !found || !unsupported.Transient || !strings.Contains(unsupported.Feature, "vfork") {
		t.Errorf("error is %v, expected a transient UnsupportedError that names vfork", err)
	}
	r.releaseStep()
	r.waitForStep()
	r.restart()
	r.expectDone()
}

// waitUntilStopped returns once no thread of the main process runs or sleeps.
func (r *rank) waitUntilStopped() {
	r.t.Helper()
	isActive := func(tid int) bool {
		stat, _ := proctree.ReadStat(tid)
		return stat.State == 'R' || stat.State == 'S'
	}
	for slices.ContainsFunc(proctree.ListThreads(r.vm.pid), isActive) {
		check(r.t, r.ctx.Err())
		time.Sleep(time.Millisecond)
	}
}

// The guest fails if one of its waits ends early or with EINTR.
func TestWatchdogStopsGuestInvisibly(t *testing.T) {
	t.Parallel()
	config := newConfig(t)
	var err error
	config.Watchdog, err = watchdog.Start()
	check(t, err)
	t.Cleanup(config.Watchdog.Close)
	r := launchRank(t, config, compileGuest(t, "waits.c"))
	for round := 0; !r.vm.hasExited(); round++ {
		check(t, r.ctx.Err())
		config.Watchdog.SetDeadline(time.Now())
		if r.waitUntilStopped(); round%2 == 0 {
			r.freezeAndResume()
		}
		config.Watchdog.SetDeadline(time.Time{})
		time.Sleep(10 * time.Millisecond)
	}
	r.expectDone()
}
