package store

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"
	"unsafe"
)

func TestPoolUnmapsOnlyIdleSlabs(t *testing.T) {
	var pool batchPool
	var buffers []*batchBuffer
	for index := range 6 {
		buffer := pool.get()
		if slices.Contains(buffers, buffer) || uintptr(unsafe.Pointer(buffer))%batchSize != 0 {
			t.Fatalf("buffer %d at %p is taken or unaligned", index, buffer)
		}
		buffer[batchSize-1], buffers = byte(index), append(buffers, buffer)
	}
	for _, buffer := range buffers[:5] {
		pool.Put(buffer)
	}
	now := time.Now()
	for index, expectedCount := range []int{3, 2, 2} {
		pool.Put(pool.get())
		now = now.Add(trimInterval)
		pool.trim(now)
		if pool.trim(now); len(pool.slabs) != expectedCount {
			t.Fatalf("%d slabs remain after trim %d, expected %d", len(pool.slabs), index, expectedCount)
		}
	}
	if value := buffers[5][batchSize-1]; value != 5 {
		t.Errorf("a taken buffer holds %d, expected 5", value)
	}
}

func countTakenBuffers() (count int) {
	batchBuffers.mu.Lock()
	defer batchBuffers.mu.Unlock()
	for _, s := range batchBuffers.slabs {
		for _, isTaken := range s.isTaken {
			if isTaken {
				count++
			}
		}
	}
	return count
}

// The garbage collector does not free a lost buffer.
func TestFailedWritersReturnTheirBuffers(t *testing.T) {
	host, data, takenCount := startHost(t), generateData(newRandom(1), minBatchPageCount*pageSize), countTakenBuffers()
	for _, pageCount := range []int{1, minBatchPageCount} {
		writer, err := host.NewWriter(t.Context(), testJob, nil, WriterOptions{})
		checkNoError(t, err)
		writer.appender.group.cancel(context.Canceled)
		if _, err := writer.appender.appendPages(t.Context(), data, listIndexes(pageCount)); errors.Is(err, context.Canceled) != (pageCount == minBatchPageCount) {
			t.Errorf("appending %d pages returned %v, expected an error only for a full batch", pageCount, err)
		}
		writer.Abort()
	}
	if host.Close(); countTakenBuffers() > takenCount {
		t.Errorf("%d buffers are taken, expected at most %d", countTakenBuffers(), takenCount)
	}
}
