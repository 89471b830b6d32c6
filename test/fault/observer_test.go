package fault

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// startStoppedVM returns a VM with the stopped processes of a restore: the main process, and then memberCount members.
func startStoppedVM(t *testing.T, mainPID, memberCount int) (box *sandbox.Sandbox, pids []int) {
	directory := t.TempDir()
	requireSuccess(t, os.Symlink(fmt.Sprintf("/proc/%d", mainPID), filepath.Join(directory, filepath.Base(guest.MainProcessPath))))
	box, err := sandbox.Start(t.Context(), sandbox.Config{Hostname: "vm", MainPID: mainPID, Mounts: []sandbox.Mount{{Source: directory, Target: guest.LibraryDirectory}}})
	requireSuccess(t, err)
	t.Cleanup(box.Kill)
	guestPIDs := []int{mainPID}
	for index := range memberCount {
		guestPIDs = append(guestPIDs, sandbox.GetMemberPID(mainPID, index))
	}
	for _, guestPID := range guestPIDs {
		pid, err := box.StartRestorer(t.Context(), sandbox.RestorerConfig{GuestPID: guestPID, Executable: "/bin/sh"})
		requireSuccess(t, err)
		pids = append(pids, pid)
	}
	return box, pids
}

// TestObserverCountsSlots kills a shared VM whose main PID is not the default, as a failed restore does.
func TestObserverCountsSlots(t *testing.T) {
	requireRoot(t)
	sharedVM, sharedPIDs := startStoppedVM(t, 16000, 2)
	_, otherPIDs := startStoppedVM(t, sandbox.MainPID, 0)
	requireSlotCount := func(description string, observer *Observer, pids []int, expected int) {
		t.Helper()
		observer.updateProcesses(pids)
		if count := observer.sampleVMs(); count != expected {
			t.Errorf("%s: the observer counted %d slots, expected %d", description, count, expected)
		}
	}
	early, late := &Observer{processes: map[int]*observedVM{}}, &Observer{processes: map[int]*observedVM{}}
	defer early.updateProcesses(nil)
	defer late.updateProcesses(nil)
	requireSlotCount("a shared VM", early, sharedPIDs, 2)

	// A killed process stays until its tracer has waited for it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, pid := range sharedPIDs {
		requireSuccess(t, unix.PtraceSeize(pid))
		defer func() {
			sharedVM.BeginKill()
			for err := error(nil); err == nil || errors.Is(err, unix.EINTR); {
				_, err = unix.Wait4(pid, nil, unix.WALL, nil)
			}
		}()
	}
	sharedVM.BeginKill()
	requireSuccess(t, waitUntil("the exit of the init", func() bool { return hasExited(sharedVM.GetInitPID()) }))
	requireSlotCount("a VM that starts before a killed one is reaped", early, slices.Concat(sharedPIDs, otherPIDs), 3)
	requireSlotCount("a VM that is first seen after its init has exited", late, sharedPIDs, 0)
}
