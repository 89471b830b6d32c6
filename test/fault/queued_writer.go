package fault

import (
	"cmp"
	"errors"
	"io"
	"sync"
)

// queuedWriter writes to a file in the background, in the order of the calls of Write. A file on a busy disk
// can block for seconds, which must delay neither an observer nor a node. It is safe for concurrent use.
type queuedWriter struct {
	file io.WriteCloser

	mu     sync.Mutex
	queued []byte
	// drained is closed when the goroutine that writes queued ends. It is nil while none runs.
	drained chan struct{}
	err     error
}

// Write never blocks or fails. Flush and Close return the file's first error.
func (w *queuedWriter) Write(data []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queued = append(w.queued, data...)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(data), nil
}

func (w *queuedWriter) drainQueue() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queued) > 0 {
		data := w.queued
		w.queued = nil
		w.mu.Unlock()
		_, err := w.file.Write(data)
		w.mu.Lock()
		w.err = cmp.Or(w.err, err)
	}
	close(w.drained)
	w.drained = nil
}

// Flush returns once the file has the data of all earlier calls of Write.
func (w *queuedWriter) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if drained := w.drained; drained != nil {
		w.mu.Unlock()
		<-drained
		w.mu.Lock()
	}
	return w.err
}

func (w *queuedWriter) Close() error { return errors.Join(w.Flush(), w.file.Close()) }
