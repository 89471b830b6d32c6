package vm

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/base/retry"
)

// replacementQueue holds sockets that the guest must get in place of others, before it is captured or runs on.
type replacementQueue struct {
	mu    sync.Mutex
	files map[FileID]*os.File
	// stoppingThreads holds the host IDs of the threads that a freeze in progress has interrupted.
	stoppingThreads sync.Map
	directories     reentryQueue
}

func (q *replacementQueue) contains(id FileID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.files[id] != nil
}

func (q *replacementQueue) isEmpty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.files) == 0
}

func (q *replacementQueue) takeAll() (files map[FileID]*os.File) {
	q.mu.Lock()
	defer q.mu.Unlock()
	files, q.files = q.files, nil
	return files
}

// QueueReplacement takes ownership of file. The next freeze installs it in place of the socket id, in every process.
func (vm *VM) QueueReplacement(id FileID, file *os.File) {
	q := &vm.replacements
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.files == nil {
		q.files = map[FileID]*os.File{}
	}
	q.files[id] = file
}

// IsThreadStopping reports whether a freeze in progress will stop the thread before it runs any further instruction.
func (vm *VM) IsThreadStopping(threadID int) bool {
	_, isStopping := vm.replacements.stoppingThreads.Load(threadID)
	return isStopping
}

// ApplyReplacements freezes the VM briefly, until no replacement is queued or the VM has exited.
func (vm *VM) ApplyReplacements(ctx context.Context) error {
	for !vm.replacements.isEmpty() {
		err := vm.runWhileFrozen(ctx, func() error { return nil })
		if err == nil && !vm.replacements.isEmpty() { // A process waits in vfork.
			err = retry.Sleep(ctx, 100*time.Millisecond)
		}
		if err != nil {
			closeReplacements(vm.replacements.takeAll())
			if errors.Is(err, ErrExited) {
				return nil
			}
			return err
		}
	}
	return nil
}

func closeReplacements(files map[FileID]*os.File) {
	for _, file := range files {
		file.Close()
	}
}

// installQueuedReplacements runs on the tracer's thread.
func (f *Frozen) installQueuedReplacements() error {
	if f.incomplete != nil {
		return nil
	}
	files := f.vm.replacements.takeAll()
	defer closeReplacements(files)
	if len(files) == 0 {
		return nil
	}
	return f.installFiles(files)
}
