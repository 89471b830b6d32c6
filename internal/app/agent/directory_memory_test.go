package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeTransfersWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes = 10 * smallDirectoryBytes
		memory := newTransferMemory(capacityBytes)
		expectWait := func(memoryBytes uint64, expected time.Duration) (release func()) {
			t.Helper()
			startTime := time.Now()
			release, err := memory.reserve(t.Context(), memoryBytes)
			if actual := time.Since(startTime); err != nil || actual != expected {
				t.Fatalf("reserve(%d) took %v with error %v, expected %v", memoryBytes, actual, err, expected)
			}
			return release
		}
		release := expectWait(2*capacityBytes, 0)
		expectWait(smallDirectoryBytes, 0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := memory.reserve(ctx, capacityBytes/2); err == nil {
			t.Fatal("a transfer started beside one that takes all memory")
		}
		time.AfterFunc(time.Second, release)
		releaseStalled := expectWait(capacityBytes/2, time.Second)
		expectWait(capacityBytes/2, 0)()
		defer expectWait(capacityBytes, maxReservationDuration)()
		releaseStalled()
	})
}
