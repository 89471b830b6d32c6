package memory

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// A model rewrites its arrays in a cycle, so a chunk that it has just written stays unchanged for a whole sweep. A follower
// finds those chunks by samples, which cost the process no fault. Its choices affect speed only.

// journal/ordered-precopy.md has the measurements behind these values.
const (
	followPollInterval = 5 * time.Millisecond
	// A chunk has been swept once followSampleBytes of its first and last page have changed, or one of them followSettleTime ago.
	followSampleBytes = 256
	followSettleTime  = 100 * time.Millisecond
	// A follower ends once the process has rewritten more sent bytes than new ones within followWindow.
	followWindow      = 100 * time.Millisecond
	maxFollowIdleTime = 250 * time.Millisecond
	maxFollowTime     = 10 * time.Second
)

type watchedChunk struct {
	pages      pageSet
	hashes     [2]uint64
	hasChanged [2]bool
	changeTime time.Time
}

// followProgress is the result of one poll.
type followProgress struct {
	time                       time.Time
	sweptBytes, rewrittenBytes uint64
}

type follower struct {
	tracker *Tracker
	series  Series
	freeze  FreezeFunc
	unswept []watchedChunk
	// backlog holds the swept chunks that are not sent. The newest is last, and will stay unchanged longest.
	backlog []pageSet
	sent    pageSet
	// recent holds the polls of the last followWindow. It is empty before the first.
	recent                          []followProgress
	startTime, sweepTime, batchTime time.Time
	hasEnded                        bool
}

func newFollower(tracker *Tracker, series Series, changing pageSet, freeze FreezeFunc) *follower {
	f := &follower{tracker: tracker, series: series, freeze: freeze, hasEnded: freeze == nil}
	for _, pages := range changing.splitIntoChunks() {
		f.unswept = append(f.unswept, watchedChunk{pages: pages})
	}
	return f
}

// waitForBatch returns nothing once the process should be frozen, or cannot be followed.
func (f *follower) waitForBatch(ctx context.Context, maxBytes uint64) (batch pageSet) {
	for !f.hasEnded {
		now := time.Now()
		f.poll(now)
		if f.hasEnded = f.isFinished(now) || ctx.Err() != nil; f.hasEnded {
			break
		}
		// Each batch stops the process for a moment.
		if now.Sub(f.batchTime) >= feedInterval || len(f.unswept) == 0 {
			batch, err := f.takeBatch(ctx, maxBytes)
			if f.hasEnded = err != nil; len(batch) > 0 {
				f.batchTime = now
				return batch
			}
		}
		time.Sleep(followPollInterval)
	}
	return nil
}

func (f *follower) poll(now time.Time) {
	isFirst := len(f.recent) == 0
	if isFirst {
		f.startTime, f.sweepTime = now, now
	}
	progress := followProgress{time: now, rewrittenBytes: f.releaseRewrittenChunks()}
	for chunks := range slices.Chunk(f.unswept, maxSampleGroupLength) {
		for index, hash := range f.hashSamples(chunks) {
			c, side := &chunks[index/2], index%2
			if !isFirst && hash != c.hashes[side] && !c.hasChanged[side] {
				c.hasChanged[side], c.changeTime = true, now
			}
			c.hashes[side] = hash
		}
	}
	f.unswept = slices.DeleteFunc(f.unswept, func(c watchedChunk) bool {
		isSwept := c.hasChanged[0] && c.hasChanged[1] || !c.changeTime.IsZero() && now.Sub(c.changeTime) >= followSettleTime
		if isSwept {
			f.backlog, f.sweepTime = append(f.backlog, c.pages), now
			progress.sweptBytes += c.pages.countBytes()
		}
		return isSwept
	})
	f.recent = append(slices.DeleteFunc(f.recent, func(p followProgress) bool { return now.Sub(p.time) >= followWindow }), progress)
}

// maxSampleGroupLength chunks have the most samples that one system call can read.
const maxSampleGroupLength = 512

// hashSamples returns two hashes for each chunk. Memory that is gone reads as zeros.
func (f *follower) hashSamples(chunks []watchedChunk) (hashes []uint64) {
	var remote []unix.RemoteIovec
	for _, c := range chunks {
		bounds := c.pages.getBounds()
		remote = append(remote, unix.RemoteIovec{Base: uintptr(bounds.Offset), Len: followSampleBytes},
			unix.RemoteIovec{Base: uintptr(bounds.End() - pageSize), Len: followSampleBytes})
	}
	buffer := make([]byte, len(remote)*followSampleBytes)
	for index := 0; index < len(remote); index++ {
		rest := buffer[index*followSampleBytes:]
		length, _ := unix.ProcessVMReadv(f.tracker.pid, []unix.Iovec{{Base: &rest[0], Len: uint64(len(rest))}}, remote[index:], 0)
		index += max(length, 0) / followSampleBytes
	}
	for sample := range slices.Chunk(buffer, followSampleBytes) {
		hashes = append(hashes, xxh3.Hash(sample))
	}
	return hashes
}

// releaseRewrittenChunks unprotects the sent chunks that the process has reached again, and returns their size.
func (f *follower) releaseRewrittenChunks() (byteCount uint64) {
	t := f.tracker
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(f.sent) == 0 || t.userfaultfd == nil {
		return 0
	}
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return 0 // The process has exited.
	}
	defer space.close()
	protected, _ := space.listPages(f.sent.getBounds(), protectedPages) // An error leaves none.
	var chunks pageSet
	for _, pages := range f.sent.subtract(protected).splitIntoChunks() {
		chunks.add(sparse.Extent{Offset: pages[0].Offset / chunkSize * chunkSize, Length: chunkSize})
	}
	rewritten := f.sent.intersect(chunks)
	for _, extent := range rewritten {
		_ = t.userfaultfd.unprotect(extent) // Protection that remains only costs faults.
	}
	f.sent = f.sent.subtract(rewritten)
	return rewritten.countBytes()
}

// isFinished follows a poll at now.
func (f *follower) isFinished(now time.Time) bool {
	var total followProgress
	for _, progress := range f.recent {
		total.sweptBytes, total.rewrittenBytes = total.sweptBytes+progress.sweptBytes, total.rewrittenBytes+progress.rewrittenBytes
	}
	isSweepComplete, isRewriting := len(f.unswept) == 0, f.recent[len(f.recent)-1].rewrittenBytes > 0
	return total.rewrittenBytes > total.sweptBytes || isSweepComplete && isRewriting || now.Sub(f.startTime) >= maxFollowTime ||
		len(f.backlog) == 0 && (isSweepComplete || now.Sub(f.sweepTime) >= maxFollowIdleTime)
}

// takeBatch protects the newest chunks of the backlog. It drops those that I/O may still write.
func (f *follower) takeBatch(ctx context.Context, maxBytes uint64) (batch pageSet, err error) {
	for len(f.backlog) > 0 && batch.countBytes() < maxBytes && len(batch) <= sparse.MaxFeedExtentCount-chunkSize/pageSize {
		batch, f.backlog = batch.union(f.backlog[len(f.backlog)-1]), f.backlog[:len(f.backlog)-1]
	}
	if len(batch) == 0 {
		return nil, nil
	}
	if batch, err = f.tracker.protectForDelivery(f.series, batch); err != nil {
		return nil, err
	}
	f.sent = f.sent.union(batch)
	if haveEnded, err := waitForTransfers(ctx, f.tracker.pid, f.freeze); !haveEnded {
		f.tracker.markChanged(batch)
		return nil, err
	}
	return batch, nil
}

func (t *Tracker) protectForDelivery(series Series, pages pageSet) (pageSet, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer space.close()
	pages = pages.intersect(t.registered)
	t.markChangedLocked(pages)
	if _, err := space.protectWrittenPages(pages); err != nil {
		return nil, err
	}
	b := &t.bases[series]
	b.delivered = b.delivered.union(pages)
	return pages, nil
}
