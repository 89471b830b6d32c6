package fusedev

import (
	"sync"
	"time"
)

// waitClock runs while at least one request is unanswered.
type waitClock struct {
	mu           sync.Mutex
	requestCount int
	startTime    time.Time
	total        time.Duration
}

// isTimed excludes the requests without a reply, and the wait for a lock that the program itself holds.
func isTimed(opcode uint32) bool {
	return opcode != opForget && opcode != opBatchForget && opcode != OpInterrupt && opcode != OpSetlkw
}

func (w *waitClock) beginRequest(opcode uint32) {
	if !isTimed(opcode) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.requestCount++; w.requestCount == 1 {
		w.startTime = time.Now()
	}
}

func (w *waitClock) endRequest(opcode uint32) {
	if !isTimed(opcode) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.requestCount--; w.requestCount == 0 {
		w.total += time.Since(w.startTime)
	}
}

// GetWaitTime returns the total time in which the Device had read a request and not answered it.
func (d *Device) GetWaitTime() time.Duration {
	w := &d.waits
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.requestCount > 0 {
		return w.total + time.Since(w.startTime)
	}
	return w.total
}
