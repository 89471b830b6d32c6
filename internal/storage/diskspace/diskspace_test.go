package diskspace

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

const mebibyte = 1 << 20

// fillDisk returns the free bytes at the first write that class refuses, and the bytes written until then.
func fillDisk(t *testing.T, class Class, diskBytes, freeBytes uint64) (remainingBytes, writtenBytes uint64) {
	for ; writtenBytes < freeBytes; writtenBytes += mebibyte {
		if err := class.checkUsage(diskBytes, freeBytes-writtenBytes, writtenBytes, writtenBytes); errors.Is(err, unix.ENOSPC) {
			return freeBytes - writtenBytes, writtenBytes
		}
	}
	t.Fatalf("class %v filled the disk", class)
	return 0, 0
}

func TestWriterLeavesRoomForItsCopyAndTheReserve(t *testing.T) {
	for class, expected := range map[Class]uint64{MPI: 451 * mebibyte, Batch: 161 * mebibyte, Input: 801 * mebibyte} {
		if _, actual := fillDisk(t, class, 1000*mebibyte, 1000*mebibyte); actual != expected {
			t.Errorf("class %v wrote %d bytes, expected %d", class, actual, expected)
		}
	}
}

func TestSmallWriterUsesTheReserve(t *testing.T) {
	if _, actual := fillDisk(t, MPI, 1000*mebibyte, 50*mebibyte); actual != 13*mebibyte {
		t.Errorf("the job wrote %d bytes, expected 13 MiB", actual)
	}
}

func TestGuardChecksOnceForEachInterval(t *testing.T) {
	admit, checkCount := NewGuard(t.TempDir(), MPI), 0
	for range 3 * checkInterval / 4096 {
		if err := admit(4096, func() uint64 { checkCount++; return 0 }); err != nil {
			t.Fatal(err)
		}
	}
	if checkCount != 3 {
		t.Errorf("the guard made %d checks, expected 3", checkCount)
	}
}

func TestWriterContinuesWhileSavesTakeTheReserve(t *testing.T) {
	const diskBytes = 1000 * mebibyte
	var meter growthMeter
	var unsavedBytes uint64
	for range 5 {
		// It appends 10 MiB between two saves and 10 MiB during each, and then only overwrites them.
		for _, freeBytes := range []uint64{500 * mebibyte, 20 * mebibyte} {
			for index := range 100 {
				if index < 10 {
					unsavedBytes += mebibyte
				}
				if err := meter.checkUsage(MPI, diskBytes, freeBytes, unsavedBytes); err != nil {
					t.Fatalf("a write with %d free bytes failed: %v", freeBytes, err)
				}
			}
		}
	}
}

func TestWriterCannotFillTheReserveThroughItsSaves(t *testing.T) {
	var meter growthMeter
	const savePeriod = 4
	for writtenMiB := uint64(0); meter.checkUsage(MPI, 1000*mebibyte, (90-writtenMiB)*mebibyte, (writtenMiB%savePeriod+1)*mebibyte) == nil; writtenMiB++ {
		if writtenMiB > 16 {
			t.Fatalf("the job wrote %d MiB into the reserve, expected at most 16", writtenMiB)
		}
	}
}
