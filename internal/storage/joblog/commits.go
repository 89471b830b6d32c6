package joblog

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/gang-cluster/gang/api/gangpb"
)

// commitPositions are sizes of the log. They need no lock, which an append that hangs on the disk would hold.
type commitPositions struct {
	// accepted is that of the newest accepted snapshot, whose cut may still be aborted.
	accepted atomic.Uint64
	// committed is the size behind which no restart goes.
	committed atomic.Uint64
	// awaited covers the records that a follower holds back until their commit.
	awaited atomic.Uint64
}

// MarkCommitted records that the cut of the newest accepted snapshot is committed. It must precede the next cut, and never blocks.
func (l *Log) MarkCommitted() {
	if onCommit := l.onCommit.Swap(nil); onCommit != nil {
		(*onCommit)()
	}
	l.positions.committed.Store(l.positions.accepted.Load())
	go func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.notifyLocked()
	}()
}

// IsCommitAwaited reports whether a follower holds back records that no commit includes. It never blocks.
func (l *Log) IsCommitAwaited() bool {
	return l.positions.awaited.Load() > l.positions.committed.Load()
}

// FollowCommits is Read with follow, for a CommitBuffer that holds back heldStreams. It also sends the committed size.
func (l *Log) FollowCommits(ctx context.Context, heldStreams []gangpb.LogStream, send SendFunc) error {
	for start, committedSize := uint64(0), uint64(0); ; {
		var end uint64
		err := l.waitUntil(ctx, func() bool {
			end = max(l.publishedSize, l.positions.committed.Load())
			return end > start || l.positions.committed.Load() > committedSize
		})
		// The commit of a suspension is followed by Close at once.
		if size := l.positions.committed.Load(); size > committedSize {
			committedSize = size
			if err := send(&gangpb.LogBatch{CommittedSize: size}); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		err = l.sendRange(ctx, start, end, func(batch *gangpb.LogBatch) error {
			if slices.ContainsFunc(batch.Records, func(record *gangpb.LogRecord) bool { return slices.Contains(heldStreams, record.Stream) }) {
				l.awaitCommit(end)
			}
			return send(batch)
		})
		if err != nil {
			return err
		}
		start = end
	}
}

func (l *Log) awaitCommit(size uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.positions.awaited.Store(max(l.positions.awaited.Load(), size))
}
