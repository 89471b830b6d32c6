package vm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func expectError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("%s returned %v, expected %v", operation, actual, expected)
	}
}

// trySnapshot freezes, captures and resumes the VM, and returns the first error.
func (r *rank) trySnapshot() error {
	frozen, err := r.vm.Freeze(r.ctx)
	if err != nil {
		return err
	}
	snapshot, err := frozen.Snapshot(r.ctx, sparsetest.NewWriter(r.image))
	if err == nil {
		snapshot.Discard()
	}
	return errors.Join(err, frozen.Resume())
}

// canSendUnixUrgentData reports whether the kernel has CONFIG_AF_UNIX_OOB.
func canSendUnixUrgentData(t *testing.T) bool {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	defer handle(pair[0]).close()
	defer handle(pair[1]).close()
	return !errors.Is(unix.Send(pair[0], []byte{0}, unix.MSG_OOB), unix.EOPNOTSUPP)
}

func TestUnsupportedStateIsNamedAndGuestRunsOn(t *testing.T) {
	for _, kind := range []string{"inotify", "netlink", "System V", "O_ASYNC", "reserved range", "seccomp filter", "main thread", "AIO", "out-of-band", "O_DIRECT", "pidfd", "SO_PASSCRED"} {
		if kind == "out-of-band" && !canSendUnixUrgentData(t) {
			continue // No guest can have this state.
		}
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := launchRank(t, newConfig(t), compileGuest(t, "unsupported.c"), kind)
			r.waitForStep()
			err := r.trySnapshot()
			for err == nil && r.ctx.Err() == nil { // The main thread may exit after the other one has started to wait.
				err = r.trySnapshot()
			}
			if unsupported, found := errors.AsType[*UnsupportedError](err); !found || !strings.Contains(unsupported.Feature, kind) {
				t.Errorf("error is %v, expected an UnsupportedError that names %q", err, kind)
			}
			r.finish()
		})
	}
}

func TestKillEndsFrozenVM(t *testing.T) {
	for name, kill := range map[string]func(*VM){
		"Kill":    (*VM).Kill,
		"SIGKILL": func(vm *VM) { _ = unix.Kill(vm.GetPID(), unix.SIGKILL) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := launchRank(t, newConfig(t), compileGuest(t, "threads.c"))
			r.waitForStep()
			frozen, err := r.vm.Freeze(r.ctx)
			check(t, err)
			kill(r.vm)
			if status := r.vm.Wait(); status.Signal != unix.SIGKILL {
				t.Errorf("exit status is %+v, expected SIGKILL", status)
			}
			_, err = frozen.Snapshot(r.ctx, sparsetest.NewWriter(nil))
			expectError(t, "Snapshot", err, ErrExited)
			expectError(t, "Resume", frozen.Resume(), ErrExited)
			_, err = r.vm.Freeze(r.ctx)
			expectError(t, "Freeze", err, ErrExited)
		})
	}
}

func TestKillAtAnyMomentGivesErrExited(t *testing.T) {
	for index := range 24 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			r := launchRank(t, newConfig(t), compileGuest(t, []string{"threads.c", "processes.c"}[index%2]))
			r.waitForStep()
			kill := []func(){r.vm.Kill, func() { _ = r.vm.Signal(unix.SIGKILL) }}[index/2%2]
			time.AfterFunc(time.Duration(index)*time.Millisecond, kill)
			err := r.trySnapshot()
			for err == nil || isTransient(err) && !errors.Is(err, ErrExited) {
				err = r.trySnapshot()
			}
			expectError(t, "the snapshot", err, ErrExited)
			r.vm.Wait()
		})
	}
}

func TestCanceledFreezeLeavesGuestRunning(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "processes.c"))
	r.waitForStep()
	ctx, cancel := context.WithCancel(r.ctx)
	cancel()
	_, err := r.vm.Freeze(ctx)
	expectError(t, "Freeze", err, context.Canceled)
	r.releaseStep()
	r.waitForStep()
	r.restart()
	r.finish()
}

func TestDiscardedSnapshotsLoseNoChanges(t *testing.T) {
	t.Parallel()
	program := compileGuest(t, "memory.c")
	expected := runSteps(t, program, func(*rank, func()) {})
	actual := runSteps(t, program, func(r *rank, advance func()) {
		frozen := r.freezeAndSave()
		// A hold takes several snapshots of one freeze.
		writer := sparsetest.NewWriter(r.image)
		snapshot, err := frozen.Snapshot(r.ctx, writer)
		check(t, err)
		r.accept(snapshot, writer)
		check(t, frozen.Resume())
		advance()
		check(t, r.trySnapshot())
		r.restart()
	})
	if actual != expected {
		t.Errorf("output:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestClocksStandStillWhileVMIsSaved(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "threads.c"))
	r.waitForStep()
	r.freezeAndSave()
	r.vm.Kill()
	// This is the image of a host that booted a day earlier.
	state, err := readState(r.ctx, r.image)
	check(t, err)
	state.MonotonicNanoseconds += (24 * time.Hour).Nanoseconds()
	writer := sparsetest.NewWriter(r.image)
	check(t, writeState(r.ctx, writer, state))
	r.image = writer.Finish()
	restoration := r.prepareRestore()
	check(t, restoration.Load(r.ctx, r.image, nil))
	r.finishRestore(restoration)
	r.checkpoint()
	restored, err := readState(r.ctx, r.image)
	check(t, err)
	monotonic, boottime := restored.MonotonicNanoseconds-state.MonotonicNanoseconds, restored.BoottimeNanoseconds-state.BoottimeNanoseconds
	if min(monotonic, boottime) < 0 || max(monotonic, boottime) > time.Hour.Nanoseconds() {
		t.Errorf("the clocks advanced by %d and %d ns, expected them to continue from the image", monotonic, boottime)
	}
}

func TestLoadRejectsIncompatibleHost(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "threads.c"))
	r.waitForStep()
	r.freezeAndSave()
	r.vm.Kill()

	state, err := readState(r.ctx, r.image)
	check(t, err)
	state.CpuClass = "another"
	writer := sparsetest.NewWriter(r.image)
	check(t, writeState(r.ctx, writer, state))
	expectError(t, "Load on another CPU", r.prepareRestore().Load(r.ctx, writer.Finish(), nil), ErrIncompatibleHost)

	// A very large mapped file has no copy.
	state.CpuClass = GetCPUClass()
	for _, file := range state.HostFiles {
		file.Digest[0]++
		file.HasCopy = false
	}
	writer = sparsetest.NewWriter(r.image)
	check(t, writeState(r.ctx, writer, state))
	expectError(t, "Load with other mapped files", r.prepareRestore().Load(r.ctx, writer.Finish(), nil), ErrIncompatibleHost)
}

func TestReplacedJobFileIsReopenedByInode(t *testing.T) {
	t.Parallel()
	config := newConfig(t)
	config.ResolveJobFiles = func(_ context.Context, files []JobFile) error {
		for index, file := range files {
			if file.Path == "log" {
				files[index].Path = fmt.Sprintf("inode-%d", file.Inode)
			}
		}
		return nil
	}
	r := launchRank(t, config, "sh", "-c", "echo first > log; exec 3< log; echo waiting; read line; cat <&3")
	r.waitForStep()
	r.freezeAndSave()
	r.vm.Kill()
	directory := config.Sandbox.Mounts[1].Source
	var stat unix.Stat_t
	check(t, unix.Stat(directory+"/log", &stat))
	check(t, os.Rename(directory+"/log", fmt.Sprintf("%s/inode-%d", directory, stat.Ino)))
	check(t, os.WriteFile(directory+"/log", []byte("second\n"), 0o644))
	restoration := r.prepareRestore()
	check(t, restoration.Load(r.ctx, r.image, nil))
	r.finishRestore(restoration)
	if output := r.finish(); output != "first\n" {
		t.Errorf("the guest read %q, expected \"first\"", output)
	}
}
