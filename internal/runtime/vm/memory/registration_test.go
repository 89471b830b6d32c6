package memory

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestLiveCaptureSplitsNoMappingThatHasGrown(t *testing.T) {
	f := newFixture(t, withTracking, 4*blockSize)
	f.mapAnonymous(arenaStart, chunkSize)
	f.fill(arenaStart, chunkSize, 1)
	outdated := f.listMappings()
	f.runSyscall(unix.SYS_MREMAP, arenaStart, chunkSize, 2*chunkSize, 0)
	snapshot, err := f.tracker.Capture(t.Context(), outdated, Options{Live: true, Freeze: f.visitMappings})
	check(t, err)
	snapshot.Discard()
	f.runSyscall(unix.SYS_MREMAP, arenaStart, 2*chunkSize, 3*chunkSize, 0)
}

// moveAwayAndBack lets a chunk merge with its neighbors again. Most kernels then end their registration, and leave their protection bits.
func (f *fixture) moveAwayAndBack(address uint64, whileAway func()) {
	const away, flags = arenaStart + 64*chunkSize, unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED
	f.runSyscall(unix.SYS_MREMAP, address, chunkSize, chunkSize, flags, away)
	whileAway()
	f.runSyscall(unix.SYS_MREMAP, away, chunkSize, chunkSize, flags, address)
}

func TestCapturesSeeWritesBesideAMappingThatHasMovedAndMerged(t *testing.T) {
	for name, capture := range map[string]func(*fixture){"frozen": func(f *fixture) { f.checkpoint() }, "live": (*fixture).startTracking} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, withTracking, 0)
			f.mapAnonymous(arenaStart, 3*chunkSize)
			f.runSyscall(unix.SYS_MADVISE, arenaStart, 3*chunkSize, unix.MADV_NOHUGEPAGE)
			f.fill(arenaStart, 3*chunkSize, 1)
			f.startTracking()
			// The chunk's own pages keep their bits too before Linux 6.13.
			const moved = arenaStart + chunkSize/4
			f.moveAwayAndBack(moved, f.startTracking)
			// The policy unprotects a chunk that seems mostly written, which would hide the defect.
			f.tracker.policy = policy{}
			for value := range uint64(6) {
				f.store(StoreRequest{Start: arenaStart, End: arenaStart + 3*chunkSize, RunBytes: pageSize, StrideBytes: chunkSize / 2, Value: value + 2})
				capture(f)
			}
			f.fill(arenaStart+2*chunkSize, pageSize, 1)
			f.checkpoint()
		})
	}
}
