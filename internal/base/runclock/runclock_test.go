package runclock_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gang-cluster/gang/internal/base/runclock"
)

func TestStopwatchCountsOnlyWhatTheClockAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reading := runclock.Reading{Unpaused: time.Hour, Unblocked: time.Hour}
		stopwatch := runclock.Clock(func() (runclock.Reading, bool) { return reading, true }).StartStopwatch()
		// All values are in seconds.
		for _, step := range []struct {
			name                                string
			wall, unpaused, unblocked, expected time.Duration
		}{
			{"a step from before the start", 1, 3, 3, 1},
			{"a pause", 100, 0, 0, 1},
			{"running", 2, 2, 2, 3},
			{"a restore", 1, -3605, -3605, 3},
			{"running after it", 2, 2, 2, 5},
			{"a wait for the job directory", 50, 50, 0, 5},
			{"a wait beyond the bound", 20, 20, 0, 15},
		} {
			time.Sleep(step.wall * time.Second)
			reading.Unpaused += step.unpaused * time.Second
			reading.Unblocked += step.unblocked * time.Second
			if elapsed := stopwatch.GetElapsed(); elapsed != step.expected*time.Second {
				t.Errorf("after %s, %v have elapsed, expected %v", step.name, elapsed, step.expected*time.Second)
			}
		}
	})
}

func TestAfterWaitsForAStoppedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var now atomic.Int64
		expired := runclock.Clock(func() (runclock.Reading, bool) {
			return runclock.Reading{Unblocked: time.Duration(now.Load())}, true
		}).After(t.Context(), time.Second)
		select {
		case <-expired:
			t.Fatal("the timer expired while its clock stood still")
		case <-time.After(time.Minute):
		}
		now.Store(int64(time.Second))
		<-expired
	})
}

func TestFileClockReadsWhatWasStored(t *testing.T) {
	path := filepath.Join(t.TempDir(), "page")
	page, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer page.Close()
	clock, expected := runclock.NewFileClock(path), runclock.Reading{Unpaused: time.Hour, Unblocked: time.Second}
	if _, isValid := clock(); isValid {
		t.Error("an empty page gives a valid reading")
	}
	if err := expected.Store(page); err != nil {
		t.Fatal(err)
	}
	if reading, isValid := clock(); !isValid || reading != expected {
		t.Errorf("the reading is %v (valid: %t), expected %v", reading, isValid, expected)
	}
}
