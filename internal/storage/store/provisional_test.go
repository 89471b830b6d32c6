package store

import (
	"testing"
	"time"
)

// checkImageCount waits, because batches of a failed transfer may still be in flight.
func (h *testHost) checkImageCount(t *testing.T, expectedCount uint64) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); h.getUsedBytes()/mebibyte != expectedCount; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the store uses %d bytes, expected %d images of 1 MiB", h.getUsedBytes(), expectedCount)
		}
	}
}

func TestProvisionalImageEnds(t *testing.T) {
	for name, end := range map[string]func(*testHost){
		"at the commit":          func(h *testHost) { checkNoError(t, h.Release(testJob, Generation{1, 2})) },
		"after a later commit":   func(h *testHost) { checkNoError(t, h.ReleaseRange(testJob, Generation{1, 2}, Generation{1, 4})) },
		"with its incarnation":   func(h *testHost) { checkNoError(t, h.ReleaseRange(testJob, Generation{1, 1}, Generation{2, 3})) },
		"when the disk was full": (*testHost).recordDiskFull,
	} {
		t.Run(name, func(t *testing.T) {
			primary, replica := startHost(t), startHost(t)
			checkNoError(t, primary.writeDense(t, mebibyte).ReplicateProvisionally(t.Context(), replica.address, Generation{1, 2}))
			checkNoError(t, replica.Release(testJob, Generation{1, 1}))
			replica.checkImageCount(t, 1)
			end(replica)
			replica.checkImageCount(t, 0)
		})
	}
}

func TestPinReleasesThePresavedPagesThatItReplaces(t *testing.T) {
	primary, replica := startHost(t), startHost(t)
	presaved := primary.writeDense(t, mebibyte)
	checkNoError(t, presaved.PinProvisionally(t.Context(), Generation{1, 2}))
	checkNoError(t, presaved.ReplicateProvisionally(t.Context(), replica.address, Generation{1, 2}))
	if own, other := primary.CountProvisionalBytes(testJob, []*Image{presaved.Image}), replica.CountProvisionalBytes(testJob, nil); own != 0 || other != mebibyte {
		t.Errorf("the stores count %d and %d provisional bytes of other hosts, expected 0 and %d", own, other, mebibyte)
	}
	saved := primary.write(t, presaved, "", change{data: generateData(newRandom(2), mebibyte)})
	presaved.Close()
	checkNoError(t, saved.Pin(t.Context(), Generation{1, 2}))
	replicate(t, saved.Image, replica, 2)
	for _, host := range []*testHost{primary, replica} {
		host.checkImageCount(t, 1)
		host.cutPower(t).checkHeld(t, saved)
	}
}

func TestPresaveOfAnUnchangedImageDoesNotExtendItsPin(t *testing.T) {
	host := startHost(t)
	committed := host.writeDense(t, mebibyte)
	checkNoError(t, committed.Pin(t.Context(), Generation{1, 1}))
	checkNoError(t, committed.PinProvisionally(t.Context(), Generation{1, 2}))
	host.recordDiskFull()
	if !host.isPinned(committed) {
		t.Fatal("the committed image lost its pin with the provisional one")
	}
	committed.Close()
	checkNoError(t, host.Release(testJob, Generation{1, 2}))
	host.checkImageCount(t, 0)
}

func TestAbortedImageStaysOnlyOnADiskWithSpace(t *testing.T) {
	for capacityBytes, expectedCount := range map[int64]uint64{8 * mebibyte: 1, 3 * mebibyte / 2: 0} {
		primary, replica := startHost(t), startHost(t)
		replica.disk.SetCapacity(capacityBytes)
		aborted := primary.writeDense(t, mebibyte)
		replicate(t, aborted.Image, replica, 2)
		checkNoError(t, replica.ReleaseRange(testJob, Generation{1, 1}, Generation{1, 3}))
		replica.checkImageCount(t, expectedCount)

		previousBytes := replica.servedBytes.Load()
		replicate(t, primary.write(t, aborted, "", change{data: generateData(newRandom(2), pageSize)}).Image, replica, 3)
		if sentBytes := uint64(replica.servedBytes.Load() - previousBytes); sentBytes/mebibyte != 1-expectedCount {
			t.Errorf("the next cut sent %d bytes to a disk of %d, expected %d whole images", sentBytes, capacityBytes, 1-expectedCount)
		}
	}
}

func TestFullReplicaFreesWhatItHasReceived(t *testing.T) {
	primary, replica := startHost(t), startHost(t)
	replica.disk.SetCapacity(3 * mebibyte)
	image := primary.write(t, version{}, replica.address, change{data: generateData(newRandom(1), 4*mebibyte)})
	_, err := image.Replicate(t.Context(), replica.address, Generation{1, 1})
	checkError(t, err, ErrDiskFull)
	replica.checkImageCount(t, 0)
}

func TestWriteReclaimsAnAbandonedStreamBeforeItFindsTheDiskFull(t *testing.T) {
	primary, replica := startHost(t), startHost(t)
	replica.disk.SetCapacity(4 * mebibyte)
	presaved := primary.writeDense(t, mebibyte/2)
	checkNoError(t, presaved.ReplicateProvisionally(t.Context(), replica.address, Generation{1, 1}))
	primary.write(t, version{}, replica.address, change{data: generateData(newRandom(2), 2*mebibyte)})
	for _, l := range replica.listLineages() {
		l.mu.Lock()
		for start := range l.streams {
			l.streams[start] = streamLease{renewalTime: time.Now().Add(-2 * abandonedStreamTime)}
		}
		l.mu.Unlock()
	}
	replica.writeDense(t, 2*mebibyte)
	if replica.wasDiskFullRecently() {
		t.Error("the store has recorded a full disk, expected it to keep its provisional image")
	}
}
