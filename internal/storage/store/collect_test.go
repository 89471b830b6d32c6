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
