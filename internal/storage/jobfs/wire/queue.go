package wire

import (
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// queueCapacity is the queue size in bytes above which WaitForCapacity blocks.
	queueCapacity = 4 << 20
	// frameOverhead approximates the memory of a queued message.
	frameOverhead = 256
	// maxSendDelay is how long a frame from PushDelayed waits for others.
	maxSendDelay = 2 * time.Millisecond
)

type queuedFrame struct {
	message proto.Message
	payload *Buffer
}

// SendQueue sends frames in order. Push never blocks, so callers can push under the lock that
// orders their state changes. Producers bound the queue with WaitForCapacity before they lock.
type SendQueue struct {
	wake chan struct{}

	mu        sync.Mutex
	frames    []queuedFrame
	sizeBytes int
	isClosed  bool
	// progress, if not nil, is closed when sizeBytes falls to queueCapacity.
	progress chan struct{}
}

// NewSendQueue returns an empty queue.
func NewSendQueue() *SendQueue { return &SendQueue{wake: make(chan struct{}, 1)} }

// Push appends a frame and takes ownership of message and payload.
func (q *SendQueue) Push(message proto.Message, payload *Buffer) {
	q.appendFrame(message, payload)
	q.WakeSender()
}

// PushDelayed is Push for a frame that nobody waits for. A burst of them wakes the sender and the receiver once.
func (q *SendQueue) PushDelayed(message proto.Message) {
	if isFirst := q.appendFrame(message, nil); isFirst {
		time.AfterFunc(maxSendDelay, q.WakeSender)
	}
}

func (q *SendQueue) appendFrame(message proto.Message, payload *Buffer) (isFirst bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.frames = append(q.frames, queuedFrame{message, payload})
	q.sizeBytes += frameOverhead + len(payload.Bytes())
	return len(q.frames) == 1
}

// Close makes Run return after it has sent the frames queued so far.
func (q *SendQueue) Close() {
	q.mu.Lock()
	q.isClosed = true
	q.mu.Unlock()
	q.WakeSender()
}

// WakeSender sends the frames from PushDelayed now.
func (q *SendQueue) WakeSender() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// WaitForCapacity blocks while the queue is full.
func (q *SendQueue) WaitForCapacity(ctx context.Context) error {
	for {
		q.mu.Lock()
		if q.sizeBytes <= queueCapacity {
			q.mu.Unlock()
			return nil
		}
		if q.progress == nil {
			q.progress = make(chan struct{})
		}
		progress := q.progress
		q.mu.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Run writes frames to output until Close or a write error.
func (q *SendQueue) Run(output io.Writer) error {
	writer := NewWriter(output)
	for {
		<-q.wake
		q.mu.Lock()
		frames, isClosed := q.frames, q.isClosed
		q.frames = nil
		q.mu.Unlock()
		for _, frame := range frames {
			if err := writer.WriteFrame(frame.message, frame.payload.Bytes()); err != nil {
				return err
			}
			q.releaseFrame(frame)
		}
		if err := writer.Flush(); err != nil || isClosed {
			return err
		}
	}
}

func (q *SendQueue) releaseFrame(frame queuedFrame) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.sizeBytes -= frameOverhead + len(frame.payload.Bytes())
	frame.payload.Release()
	if q.progress != nil && q.sizeBytes <= queueCapacity {
		close(q.progress)
		q.progress = nil
	}
}
