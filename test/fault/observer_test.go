package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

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

// TestBlockedFileDelaysNoRecord appends more than the capacity of a FIFO that has no active reader.
func TestBlockedFileDelaysNoRecord(t *testing.T) {
	const recordCount = 50000
	path := filepath.Join(t.TempDir(), "history")
	requireSuccess(t, unix.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDWR, 0)
	requireSuccess(t, err)
	defer reader.Close()
	history, err := OpenHistory(path, func() time.Duration { return 0 })
	requireSuccess(t, err)
	appended := make(chan struct{})
	go func() {
		defer close(appended)
		for index := range recordCount {
			history.Append(Record{Time: time.Duration(index)})
		}
	}()
	select {
	case <-appended:
	case <-time.After(waitTimeout):
		t.Fatalf("Append blocked for %v, expected that it never waits for the file", waitTimeout)
	}
	decoder := json.NewDecoder(reader)
	for index := range recordCount {
		var record Record
		if err := decoder.Decode(&record); err != nil || record.Time != time.Duration(index) {
			t.Fatalf("record %d has the time %d (error: %v), expected its index", index, record.Time, err)
		}
	}
	requireSuccess(t, history.Close())
}

func TestObserverRecordsItsGaps(t *testing.T) {
	path, startTime := filepath.Join(t.TempDir(), "history"), time.Now()
	history, err := OpenHistory(path, func() time.Duration { return time.Since(startTime) })
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var stall Period
	stallOnce := sync.OnceFunc(func() {
		stall.StartTime = history.GetTime()
		time.Sleep(minGapDuration)
		stall.EndTime = history.GetTime()
		cancel()
	})
	(&Observer{History: history, StoreDirectory: t.TempDir(), ListProcesses: func() []int { stallOnce(); return nil }}).Run(ctx)
	requireSuccess(t, history.Close())
	records, err := ReadHistories(path)
	requireSuccess(t, err)
	if !slices.ContainsFunc(records, func(r Record) bool {
		return r.Gap != nil && r.Gap.contains(stall.StartTime) && r.Gap.contains(stall.EndTime)
	}) {
		t.Errorf("none of %d records is a gap that covers %v", len(records), stall)
	}
}
