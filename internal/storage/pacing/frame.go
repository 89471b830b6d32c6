package pacing

import (
	"context"
	"net"
	"time"
)

const (
	// maxFrameInterval bounds the wait of a transfer that yields, so that it never looks dead.
	maxFrameInterval = time.Second
	// maxChunkInterval bounds the wait within a frame, whose receiver times it.
	maxChunkInterval = 250 * time.Millisecond
	// During BeginPreemption, this host has too little CPU time for the scheduler to keep a fast link busy. So urgent frames
	// bypass it on a path that carries minUnscheduledRate bytes a second, whose queue drains quickly (journal/cheaper-moves.md).
	minUnscheduledRate = 400 * mebibyte
)

// Frame is a message that is sent in chunks. A nil Frame never waits.
type Frame struct {
	pacer    *Pacer
	transfer *Transfer
	path     *path
	grants   chan grant
	// firstGrant is the one that admitted the frame, until it is used.
	firstGrant grant

	// The mutex of the Pacer guards the remaining fields.
	isAdmitted bool
	// remainingBytes have no grant yet, and grantedBytes are being written to socket.
	remainingBytes, grantedBytes int
	socket                       Socket
	grantTime                    time.Time
}

// grant allows one write.
type grant struct {
	byteCount  int
	socketRate uint64
}

// Admit waits until transfer may begin a frame of length bytes for the host at address. Unless it fails, the
// caller must end the frame.
func (p *Pacer) Admit(ctx context.Context, transfer *Transfer, address string, length int) (*Frame, error) {
	if p == nil || length == 0 || transfer.GetClass() == Urgent && length < minUrgentBytes {
		return nil, nil
	}
	p.mu.Lock()
	f := &Frame{pacer: p, transfer: transfer, path: p.getPathLocked(address), grants: make(chan grant, 1)}
	if now := time.Now(); transfer.GetClass() == Urgent && p.preemptionCount > 0 && f.path.getUrgentBytes(now) >= minUnscheduledRate*urgentRateTime.Seconds() {
		f.path.addUrgentBytes(now, length)
		p.mu.Unlock()
		return nil, nil
	}
	p.mu.Unlock()
	var err error
	f.firstGrant, err = f.waitForGrant(ctx, length)
	return f, err
}

// WaitForChunk returns how many of the frame's remainingBytes the caller may now write to conn.
func (f *Frame) WaitForChunk(ctx context.Context, conn net.Conn, remainingBytes int) (byteCount int, err error) {
	granted := grant{byteCount: remainingBytes}
	socket, _ := conn.(Socket)
	if f != nil {
		if granted, f.firstGrant = f.firstGrant, (grant{}); granted.byteCount == 0 {
			if granted, err = f.waitForGrant(ctx, remainingBytes); err != nil {
				return 0, err
			}
		}
		f.pacer.mu.Lock()
		f.socket = socket
		f.pacer.mu.Unlock()
	}
	if socket != nil {
		socket.SetPacingRate(granted.socketRate)
	}
	return granted.byteCount, nil
}

// End reports that the last chunk is written, or will not be. It is idempotent.
func (f *Frame) End() {
	if f != nil {
		f.pacer.mu.Lock()
		defer f.pacer.mu.Unlock()
		f.pacer.removeLocked(f)
		f.endChunkLocked()
	}
}

// endChunkLocked leaves it to the socket to count the granted bytes.
func (f *Frame) endChunkLocked() {
	if f.socket != nil {
		f.path.sockets[f.socket] = time.Now()
	}
	f.path.grantedBytes -= f.grantedBytes
	f.grantedBytes, f.socket = 0, nil
	select {
	case f.pacer.wakeup <- struct{}{}:
	default:
	}
}

func (f *Frame) waitForGrant(ctx context.Context, remainingBytes int) (grant, error) {
	p := f.pacer
	p.mu.Lock()
	f.remainingBytes, p.waiting = remainingBytes, append(p.waiting, f)
	f.endChunkLocked()
	p.mu.Unlock()
	err := net.ErrClosed
	select {
	case granted := <-f.grants:
		return granted, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-p.ctx.Done():
	}
	f.End()
	return grant{}, err
}

// isOverdue reports whether the frame has yielded for as long as it may.
func (f *Frame) isOverdue(now time.Time) bool {
	if f.isAdmitted {
		return now.Sub(f.grantTime) >= maxChunkInterval
	}
	return now.Sub(f.transfer.admissionTime) >= maxFrameInterval
}
