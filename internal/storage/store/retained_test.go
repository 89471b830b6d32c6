package store

import (
	"slices"
	"sync"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

var changingOperations = []vfstest.Operation{vfstest.Create, vfstest.MakeDirectory, vfstest.SyncDirectory, vfstest.Rename, vfstest.Remove, vfstest.Write, vfstest.Sync, vfstest.PunchHole}

// hangDisk blocks operations until release is called. The disk is avoided from the first of them on.
func (h *testHost) hangDisk(t *testing.T, operations ...vfstest.Operation) (release func()) {
	released := make(chan struct{})
	h.disk.SetHook(func(operation vfstest.Operation, path string) error {
		if slices.Contains(operations, operation) && path != h.getPath(identityFileName) {
			h.AvoidDisk(true)
			<-released
		}
		return nil
	})
	release = sync.OnceFunc(func() {
		h.disk.SetHook(nil)
		close(released)
		h.AvoidDisk(false)
	})
	t.Cleanup(release)
	return release
}

func TestImageOfAHungDiskIsReplicatedFromMemory(t *testing.T) {
	t.Parallel()
	primary, replica, older := startPair(t, mebibyte)
	primary.hangDisk(t, vfstest.Sync)
	newer := primary.write(t, older, "", change{data: generateData(newRandom(2), mebibyte/2)})
	checkError(t, newer.Pin(t.Context(), Generation{1, 2}), diskio.ErrAvoided)
	release := primary.hangDisk(t, changingOperations...)
	newest := primary.write(t, newer, "", change{offset: mebibyte / 4, data: generateData(newRandom(3), mebibyte/2)})
	for _, holder := range []*testHost{replica, startHost(t)} {
		replicate(t, newest.Image, holder, 3)
		holder.cutPower(t).checkHeld(t, newest)
	}
	checkError(t, newest.Pin(t.Context(), Generation{1, 3}), diskio.ErrAvoided)
	release()
	if len(primary.damaged) > 0 {
		t.Error("a hung disk was reported as damage")
	}
}

func TestRecoveredDiskTakesTheRetainedBlocks(t *testing.T) {
	t.Parallel()
	primary, _, older := startPair(t, mebibyte)
	release := primary.hangDisk(t, vfstest.Create)
	primary.AvoidDisk(true)
	newer := primary.write(t, older, "", change{data: generateData(newRandom(2), mebibyte/2)})
	checkError(t, newer.Pin(t.Context(), Generation{1, 2}), diskio.ErrAvoided)
	release()
	checkNoError(t, newer.Pin(t.Context(), Generation{1, 2}))
	primary.cutPower(t).checkHeld(t, newer)
}

func TestHungReadContinuesFromASource(t *testing.T) {
	t.Parallel()
	primary, replica, v := startPair(t, mebibyte)
	replica = replica.cutPower(t)
	image := replica.open(t, v.GetReference(), primary.address)
	replica.hangDisk(t, vfstest.Read)
	checkContents(t, image, v.model)
}

func TestRetainedBlocksAreFreedWithTheirImage(t *testing.T) {
	t.Parallel()
	host := startHost(t)
	host.AvoidDisk(true)
	for range 4 {
		v := host.writeDense(t, 4*mebibyte)
		checkContents(t, v.Image, v.model)
		if usedBytes, _ := host.GetUsage(); usedBytes != 0 {
			t.Fatalf("the avoided disk has %d bytes, expected 0", usedBytes)
		}
		v.Close()
	}
}
