package daemon

import (
	"io"
	"sync"
	"time"
)

const (
	// logWriteTimeout is how long a caller waits for the log, once in each stall.
	logWriteTimeout = 250 * time.Millisecond
	// maxPendingLogBytes bounds the records that wait for a stalled log.
	maxPendingLogBytes = 8 << 20
)

// LogWriter keeps a daemon running while its log is on a hung disk or in a full pipe. Write returns once its record is
// written, so that a crash loses none. After a timeout it only queues records, until the output has taken them all.
type LogWriter struct {
	output    io.Writer
	reportGap func(droppedCount int)

	mu           sync.Mutex
	pending      []byte
	droppedCount int
	// drained is closed once nothing is pending. It is nil while no write is in progress.
	drained   chan struct{}
	isStalled bool
}

// NewLogWriter calls reportGap, which may write a record, after a stall in which records did not fit the queue.
func NewLogWriter(output io.Writer, reportGap func(droppedCount int)) *LogWriter {
	return &LogWriter{output: output, reportGap: reportGap}
}

// Write takes one whole record. It reports no error of the output.
func (w *LogWriter) Write(record []byte) (int, error) {
	if drained := w.enqueue(record); drained != nil {
		select {
		case <-drained:
		case <-time.After(logWriteTimeout):
			w.mu.Lock()
			defer w.mu.Unlock()
			w.isStalled = w.isStalled || w.drained == drained
		}
	}
	return len(record), nil
}

// enqueue returns nil if the caller must not wait.
func (w *LogWriter) enqueue(record []byte) (drained chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isStalled && len(w.pending)+len(record) > maxPendingLogBytes {
		w.droppedCount++
		return nil
	}
	w.pending = append(w.pending, record...)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	if w.isStalled {
		return nil
	}
	return w.drained
}

func (w *LogWriter) drain() {
	w.mu.Lock()
	for len(w.pending) > 0 {
		records := w.pending
		w.pending = nil
		w.mu.Unlock()
		_, _ = w.output.Write(records) // Only this log could report the error.
		w.mu.Lock()
	}
	droppedCount := w.droppedCount
	close(w.drained)
	w.drained, w.isStalled, w.droppedCount = nil, false, 0
	w.mu.Unlock()
	if droppedCount > 0 {
		w.reportGap(droppedCount)
	}
}
