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
