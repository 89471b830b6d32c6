package memory

import (
	"context"
	"time"
)

// A cut waits for the longest sweep of all ranks, during which the others rewrite what they have prestaged. A refresher
// continues their followers until the capture. It unprotects chunks just ahead of the sweep, in the order of the previous one,
// so that the process takes no faults and keeps its huge pages. Its choices affect speed only.
type refresher struct {
	snapshot *Snapshot
	follower *follower
	// ahead holds the chunks that it has unprotected and the sweep has not reached.
	ahead pageSet
	// hasWrapped says that the second sweep has begun.
	hasWrapped bool
}

func (s *Snapshot) startRefresher(ctx context.Context, deadline time.Time) {
	if s.feed.freeze == nil {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	r, ended := &refresher{snapshot: s, follower: s.feed.follower}, make(chan struct{})
	s.tracker.mu.Lock()
	defer s.tracker.mu.Unlock()
	s.tracker.cancelRefresher, s.tracker.refresherEnded = cancel, ended
	go func() {
		defer close(ended)
		for isActive := true; isActive; {
			select {
			case now := <-time.After(r.follower.computePollInterval()):
				isActive = r.refresh(ctx, now) == nil
			case <-ctx.Done():
				isActive = false
			}
		}
	}()
}

// stopRefresher waits for its end, which may need Tracker.mu and a call of Options.Freeze.
func (t *Tracker) stopRefresher() {
	t.mu.Lock()
	cancel, ended := t.cancelRefresher, t.refresherEnded
	t.mu.Unlock()
	if cancel != nil {
		cancel()
		<-ended
	}
}

func (r *refresher) refresh(ctx context.Context, now time.Time) error {
	f := r.follower
	f.poll(now)
	if chunks := f.revisited.splitIntoChunks(); len(chunks) > 0 {
		f.backlog, f.sweptChunks, r.hasWrapped = append(f.backlog, chunks...), append(f.sweptChunks, chunks...), true
	}
	if f.revisited = nil; r.hasWrapped {
		r.unprotectAhead(now)
	}
	if now.Sub(f.batchTime) < feedInterval {
		return nil
	}
	batch, err := f.takeBatch(ctx, maxFeedBatchBytes)
	if len(batch) == 0 {
		return err
	}
	f.batchTime, r.ahead = now, r.ahead.subtract(batch)
	return r.snapshot.prestagePages(ctx, batch)
}

// unprotectAhead keeps as many bytes unprotected as the process has swept in the last step window.
func (r *refresher) unprotectAhead(now time.Time) {
	f := r.follower
	var released pageSet
	progress := f.sumRecentProgress(now)
	for len(f.sweptChunks) > 0 && r.ahead.countBytes() < progress.sweptBytes+progress.rewrittenBytes {
		pages := f.sweptChunks[0]
		if !f.sent.contains(pages) {
			break // The copies lag behind by a whole sweep.
		}
		f.sweptChunks, released, r.ahead = f.sweptChunks[1:], released.union(pages), r.ahead.union(pages)
	}
	if len(released) == 0 {
		return
	}
	// The samples precede the writes that they are to detect.
	chunks := newWatchedChunks(released)
	sampleChunks(f.tracker.pid, chunks, now)
	f.unswept, f.unsweptBytes, f.sent = append(f.unswept, chunks...), f.unsweptBytes+released.countBytes(), f.sent.subtract(released)
	f.tracker.mu.Lock()
	defer f.tracker.mu.Unlock()
	f.tracker.unprotectLocked(released)
}
