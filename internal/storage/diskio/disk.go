// Package diskio keeps a host from waiting for its faulty disk. Once the disk is avoided, callers abandon the system calls that
// do not end, and keep new data in memory. See journal/faulty-disks.md.
//
// Invariants:
//   - No call is abandoned or refused while the disk is not avoided.
//   - No change begins while an abandoned one is in progress, so a late change never undoes a later one.
package diskio

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// abandonDelay is how long a call may go on once the disk is avoided.
	abandonDelay = time.Second
	// lastResortTimeout replaces it for a read that begins on an avoided disk, which may have the only copy.
	lastResortTimeout = 10 * time.Second
	// maxAbandonedReadCount bounds the threads that hang in reads.
	maxAbandonedReadCount = 256
)

// ErrAvoided reports a call that was abandoned or refused. An abandoned change may still take effect.
var ErrAvoided = errors.New("the host's disk is faulty")

// IsDiskError reports whether err shows a fault of the disk, which a full disk or a missing directory does not.
func IsDiskError(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EROFS) || errors.Is(err, unix.EUCLEAN) || errors.Is(err, unix.EBADMSG)
}

// Disk is the state of one host's disk. It is safe for concurrent use. A nil Disk is never avoided, and has no memory.
type Disk struct {
	maxMemoryBytes     int64
	usedMemoryBytes    atomic.Int64
	abandonedReadCount atomic.Int64

	mu sync.Mutex
	// avoidance is done while the disk is avoided.
	avoidance context.Context
	avoid     context.CancelCauseFunc
	// abandonedChanges has a channel for each abandoned change that is in progress, which is closed at its end.
	abandonedChanges     []chan struct{}
	abandonedChangeCount uint64
}

// NewDisk returns a disk whose overlays hold at most maxMemoryBytes together.
func NewDisk(maxMemoryBytes uint64) *Disk {
	d := &Disk{maxMemoryBytes: int64(maxMemoryBytes)}
	d.avoidance, d.avoid = context.WithCancelCause(context.Background())
	return d
}

// SetAvoided takes the leader's decision.
func (d *Disk) SetAvoided(isAvoided bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if isAvoided {
		d.avoid(ErrAvoided)
	} else if d.avoidance.Err() != nil {
		d.avoidance, d.avoid = context.WithCancelCause(context.Background())
	}
}

// WatchAvoidance returns a context that is done once the disk is avoided.
func (d *Disk) WatchAvoidance() context.Context {
	if d == nil {
		return context.Background()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.avoidance
}

// IsAvoided returns the argument of the latest SetAvoided.
func (d *Disk) IsAvoided() bool { return d.WatchAvoidance().Err() != nil }

// WaitForAbandonedChanges returns how many changes have ever been abandoned, once all have ended. It returns ErrAvoided instead of
// waiting for an avoided disk.
func (d *Disk) WaitForAbandonedChanges() (count uint64, err error) {
	for d != nil {
		d.mu.Lock()
		d.abandonedChanges = slices.DeleteFunc(d.abandonedChanges, hasEnded)
		if len(d.abandonedChanges) == 0 {
			defer d.mu.Unlock()
			return d.abandonedChangeCount, nil
		}
		ended, avoidance := d.abandonedChanges[0], d.avoidance
		d.mu.Unlock()
		select {
		case <-ended:
		case <-avoidance.Done():
			return 0, ErrAvoided
		}
	}
	return 0, nil
}

// CountEndedChanges returns how many abandoned changes have ended.
func (d *Disk) CountEndedChanges() uint64 {
	if d == nil {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.abandonedChanges = slices.DeleteFunc(d.abandonedChanges, hasEnded)
	return d.abandonedChangeCount - uint64(len(d.abandonedChanges))
}

func hasEnded(ended chan struct{}) bool {
	select {
	case <-ended:
		return true
	default:
		return false
	}
}

// pendingCall is a call on its own goroutine. value and err are valid once ended is closed.
type pendingCall[T any] struct {
	ended chan struct{}
	value T
	err   error
}

// runCall returns once call has ended, or timeout after the end of avoidance.
func runCall[T any](avoidance context.Context, timeout time.Duration, call func() (T, error)) (pending *pendingCall[T], isAbandoned bool) {
	pending = &pendingCall[T]{ended: make(chan struct{})}
	go func() {
		defer close(pending.ended)
		pending.value, pending.err = call()
	}()
	select {
	case <-pending.ended:
		return pending, false
	case <-avoidance.Done():
	}
	select {
	case <-pending.ended:
		return pending, false
	case <-time.After(timeout):
		return pending, true
	}
}

// discardResult waits for an abandoned call, and closes its value if that is an io.Closer.
func (p *pendingCall[T]) discardResult() {
	<-p.ended
	if closer, isCloser := any(p.value).(io.Closer); isCloser && p.err == nil {
		closer.Close()
	}
}

// RunChange returns the result of a call that changes the disk, or ErrAvoided. An abandoned write stores whatever its buffer has
// by then, so its range is undefined until it is written again.
func RunChange[T any](d *Disk, change func() (T, error)) (value T, err error) {
	if d == nil {
		return change()
	}
	if _, err := d.WaitForAbandonedChanges(); err != nil {
		return value, err
	}
	pending, isAbandoned := runCall(d.WatchAvoidance(), abandonDelay, change)
	if !isAbandoned {
		return pending.value, pending.err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.abandonedChanges = append(d.abandonedChanges, pending.ended)
	d.abandonedChangeCount++
	go pending.discardResult()
	return value, ErrAvoided
}

// RunRead returns the result of a call that changes neither the disk nor the caller's memory, or ErrAvoided.
func RunRead[T any](d *Disk, read func() (T, error)) (value T, err error) {
	if d == nil {
		return read()
	}
	avoidance, timeout := d.WatchAvoidance(), abandonDelay
	if avoidance.Err() != nil {
		if timeout = lastResortTimeout; d.abandonedReadCount.Load() >= maxAbandonedReadCount {
			return value, ErrAvoided
		}
	}
	pending, isAbandoned := runCall(avoidance, timeout, read)
	if !isAbandoned {
		return pending.value, pending.err
	}
	d.abandonedReadCount.Add(1)
	go func() {
		defer d.abandonedReadCount.Add(-1)
		pending.discardResult()
	}()
	return value, ErrAvoided
}

// ApplyChange is RunChange for a call without a value.
func (d *Disk) ApplyChange(change func() error) error {
	_, err := RunChange(d, func() (struct{}, error) { return struct{}{}, change() })
	return err
}

// RunCleanup returns the result of a call that frees what nothing uses again, such as the last close of an unlinked file. Once the
// disk is avoided, it leaves the call to the background and returns nil.
func (d *Disk) RunCleanup(cleanUp func() error) error {
	if d == nil {
		return cleanUp()
	}
	pending, isAbandoned := runCall(d.WatchAvoidance(), 0, func() (struct{}, error) { return struct{}{}, cleanUp() })
	if isAbandoned {
		return nil
	}
	return pending.err
}

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadAt is RunRead for file.ReadAt. It reads into a buffer of its own, which an abandoned read keeps.
func (d *Disk) ReadAt(file io.ReaderAt, data []byte, offset int64) (length int, err error) {
	if d == nil {
		return file.ReadAt(data, offset)
	}
	pooled := readBuffers.Get().(*[]byte)
	*pooled = slices.Grow((*pooled)[:0], len(data))[:len(data)]
	length, err = RunRead(d, func() (int, error) { return file.ReadAt(*pooled, offset) })
	if !errors.Is(err, ErrAvoided) {
		copy(data, (*pooled)[:length])
		readBuffers.Put(pooled)
	}
	return length, err
}
