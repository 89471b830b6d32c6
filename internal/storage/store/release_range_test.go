package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

func (h *testHost) isPinned(v version) bool {
	l := h.findLineage(testJob, v.lineage.id)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.roots[v.root.top] != nil && l.roots[v.root.top].isPinned
}

func TestReleaseRangeKeepsImagesThatOtherGenerationsPin(t *testing.T) {
	host := startHost(t)
	committed := host.writeDense(t, mebibyte)
	aborted := host.write(t, committed, "", change{data: generateData(newRandom(2), mebibyte)})
	current := host.write(t, aborted, "", change{data: generateData(newRandom(3), pageSize)})
	for index, v := range []version{committed, aborted, committed, current, current} {
		checkNoError(t, v.Pin(t.Context(), Generation{1, uint64(index + 1)}))
	}
	checkNoError(t, host.Release(testJob, Generation{1, 1}))
	host = host.cutPower(t)
	// This range starts below the floor.
	checkNoError(t, host.ReleaseRange(testJob, Generation{}, Generation{2, 0}))
	checkNoError(t, host.ReleaseRange(testJob, Generation{1, 1}, Generation{1, 5}))
	host = host.cutPower(t)
	if host.isPinned(aborted) {
		t.Error("the aborted image is pinned, expected it to be released")
	}
	host.sweep()
	host.checkHeld(t, committed)
	host.checkHeld(t, current)
}

func TestReleaseRangeFreesStreamedBlocks(t *testing.T) {
	primary, replica := startHost(t), startHost(t)
	primary.write(t, version{}, replica.address, change{data: generateData(newRandom(1), mebibyte)})
	checkNoError(t, replica.ReleaseRange(testJob, Generation{}, Generation{2, 0}))
	if usedBytes := replica.getUsedBytes(); usedBytes != 0 {
		t.Fatalf("the replica uses %d bytes, expected 0", usedBytes)
	}
}

func TestReleaseRangeKeepsTheStreamOfALaterGeneration(t *testing.T) {
	primary, replica := startHost(t), startHost(t)
	var sentBytes atomic.Uint64
	ctx := WithGeneration(t.Context(), Generation{1, 2})
	streamed, err := primary.tryWrite(ctx, version{}, replica.address, change{data: generateData(newRandom(1), mebibyte)})
	checkNoError(t, err)
	checkNoError(t, replica.ReleaseRange(testJob, Generation{}, Generation{1, 0}))
	replica.sweep()
	_, err = streamed.Replicate(WithSentCounter(ctx, &sentBytes), replica.address, Generation{1, 2})
	if checkNoError(t, err); sentBytes.Load() != 0 {
		t.Errorf("Replicate sent %d bytes that had been streamed, expected 0", sentBytes.Load())
	}
	_, err = streamed.Replicate(WithSentCounter(ctx, &sentBytes), startHost(t).address, Generation{1, 2})
	if checkNoError(t, err); sentBytes.Load() < mebibyte {
		t.Errorf("Replicate counted %d bytes for an empty store, expected at least %d", sentBytes.Load(), mebibyte)
	}
}

// requestPin begins a Replicate with generation 1.2, and returns its connection.
func requestPin(t *testing.T, image *Image, replica *testHost) *connection {
	c, err := image.lineage.store.pool.openConnection(t.Context(), replica.address, 0)
	checkNoError(t, err)
	t.Cleanup(c.close)
	c.timeout = 30 * time.Second
	request := peer{image.lineage, replica.address}.newRequest(pacing.Save)
	request.Operation = &storepb.Request_Pin{Pin: &storepb.Pin{Reference: image.GetReference(), Generation: encodeGeneration(Generation{1, 2})}}
	checkNoError(t, c.send(request, nil))
	return c
}

func receiveResponse(t *testing.T, c *connection) *storepb.Response {
	var response storepb.Response
	_, err := receiveFrame(c.reader, &response, nil)
	checkNoError(t, err)
	return &response
}

func TestReleaseEndsThePinOfASilentSender(t *testing.T) {
	for name, release := range map[string]func(*testHost) error{
		"range": func(h *testHost) error { return h.ReleaseRange(testJob, Generation{1, 1}, Generation{2, 0}) },
		"floor": func(h *testHost) error { return h.Release(testJob, Generation{2, 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			primary, replica := startHost(t), startHost(t)
			c := requestPin(t, primary.writeDense(t, mebibyte).Image, replica)
			for response := receiveResponse(t, c); response.GetStatus() != storepb.Status_STATUS_STALE; response = receiveResponse(t, c) {
				checkNoError(t, release(replica))
			}
		})
	}
}

func TestInterruptedCopyStaysUntilItsCutCommits(t *testing.T) {
	primary, replica := startHost(t), startHost(t)
	image := primary.writeDense(t, 8*mebibyte)
	c, transfer := requestPin(t, image.Image, replica), pacing.NewTransfer(pacing.Demand{Class: pacing.Save})
	for replica.getUsedBytes() < mebibyte {
		checkNoError(t, image.supplyDemand(t.Context(), transfer, c, peer{image.lineage, replica.address}, receiveResponse(t, c).GetDemand()))
	}
	c.close()
	l := replica.findLineage(testJob, image.lineage.id)
	for openCount := 1; openCount > 0; time.Sleep(time.Millisecond) {
		l.mu.Lock()
		openCount = len(l.roots)
		l.mu.Unlock()
	}
	if usedBytes := replica.getUsedBytes(); usedBytes < mebibyte {
		t.Errorf("the replica has %d bytes after its sender has left, expected %d", usedBytes, mebibyte)
	}
	checkNoError(t, replica.Release(testJob, Generation{1, 2}))
	replica.checkImageCount(t, 0)
}
