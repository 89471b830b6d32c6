package sandbox

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// clockShift is the difference between the guest's clocks and those of the caller and the init.
type clockShift struct {
	Monotonic, Boottime time.Duration
}

// computeClockShift returns the shift that makes the clocks read the given values now, or nil if
// both are zero.
func computeClockShift(monotonic, boottime time.Duration) *clockShift {
	if monotonic == 0 && boottime == 0 {
		return nil
	}
	return &clockShift{
		Monotonic: monotonic - readClock(unix.CLOCK_MONOTONIC),
		Boottime:  boottime - readClock(unix.CLOCK_BOOTTIME),
	}
}

func readClock(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

const timeOffsetsPath = "/proc/self/timens_offsets"

// readTimeOffsets returns the offsets of the time namespace of the main thread's future children.
func readTimeOffsets() (clockShift, error) {
	text, err := os.ReadFile(timeOffsetsPath)
	if err != nil {
		return clockShift{}, err
	}
	var seconds, nanoseconds [2]time.Duration
	_, err = fmt.Sscanf(string(text), "monotonic %d %d\nboottime %d %d", &seconds[0], &nanoseconds[0], &seconds[1], &nanoseconds[1])
	if err != nil {
		return clockShift{}, fmt.Errorf("parse %s: %w", timeOffsetsPath, err)
	}
	return clockShift{seconds[0]*time.Second + nanoseconds[0], seconds[1]*time.Second + nanoseconds[1]}, nil
}

// timeNamespaces creates the time namespaces of guest processes.
type timeNamespaces struct {
	initOffsets clockShift
	// offsetsFile is opened while the init is dumpable, because it belongs to root afterwards.
	offsetsFile *os.File
}

func openTimeNamespaces() (*timeNamespaces, error) {
	offsets, err := readTimeOffsets()
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(timeOffsetsPath, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	return &timeNamespaces{initOffsets: offsets, offsetsFile: file}, nil
}

// create gives the future children of the main thread a new time namespace.
func (t *timeNamespaces) create(shift clockShift) error {
	if err := unix.Unshare(unix.CLONE_NEWTIME); err != nil {
		return fmt.Errorf("create time namespace: %w", err)
	}
	monotonic := unix.NsecToTimespec(int64(t.initOffsets.Monotonic + shift.Monotonic))
	boottime := unix.NsecToTimespec(int64(t.initOffsets.Boottime + shift.Boottime))
	text := fmt.Sprintf("monotonic %d %d\nboottime %d %d\n", monotonic.Sec, monotonic.Nsec, boottime.Sec, boottime.Nsec)
	if _, err := t.offsetsFile.WriteString(text); err != nil {
		return fmt.Errorf("set clock offsets %q: %w", text, err)
	}
	return nil
}
