package store

import (
	"testing"
	"time"
)

func TestDeferredCollectionRunsAfterResume(t *testing.T) {
	host := startHost(t)
	resume := host.DeferCollection()
	host.writeDense(t, mebibyte).Close()
	time.Sleep(50 * time.Millisecond)
	if usedBytes, _ := host.GetUsage(); usedBytes == 0 {
		t.Fatal("a closed image was collected while collection was deferred")
	}
	resume()
	for usedBytes := uint64(1); usedBytes > 0; usedBytes, _ = host.GetUsage() {
		time.Sleep(time.Millisecond)
	}
}

func TestScarceSpaceCollectsAnAbandonedImage(t *testing.T) {
	for capacity, isCollected := range map[int64]bool{64 * mebibyte: false, 15 * mebibyte: true} {
		host := startHost(t)
		host.disk.SetCapacity(capacity)
		base := host.writeDense(t, 8*mebibyte)
		host.sweep()
		host.diskFullTime.Store(nil)
		host.write(t, base, "", change{data: generateData(newRandom(2), 2*mebibyte)}).Close()
		if usedBytes := host.getUsedBytes(); usedBytes < 9*mebibyte != isCollected {
			t.Errorf("the store uses %d of %d bytes, expected isCollected=%v", usedBytes, capacity, isCollected)
		}
	}
}

func TestToleratedGarbageIsCollectedOnceSpaceIsScarce(t *testing.T) {
	host := startHost(t)
	host.disk.SetCapacity(64 * mebibyte)
	base := host.writeDense(t, 8*mebibyte)
	host.sweep()
	host.diskFullTime.Store(nil)
	host.write(t, base, "", change{data: generateData(newRandom(2), 2*mebibyte)}).Close()
	host.checkImageCount(t, 10)
	host.disk.SetCapacity(15 * mebibyte)
	host.checkImageCount(t, 8)
}
