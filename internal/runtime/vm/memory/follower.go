package memory

import (
	"context"
	"errors"
	"os"
	"slices"
	"sort"
	"time"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// A model rewrites its arrays in a cycle, so a chunk that it has just written stays unchanged for a whole sweep. A follower
// finds those chunks by samples, which cost the process no fault. Its choices affect speed only.

// journal/ordered-precopy.md and journal/sweep-windows.md have the measurements behind these values.
const (
	// A follower polls pollsPerStepWindow times in writeCadence.computeStepWindow, and at least once in feedInterval.
	pollsPerStepWindow = 20
	// A sweep is complete once all but 1/unsweptShareDivisor of the memory is swept. Some chunks never change at their samples.
	unsweptShareDivisor = 64
	// Without a deadline, a follower ends after maxFollowWindowCount step windows, and no earlier than minFollowTimeout.
	maxFollowWindowCount = 40
	minFollowTimeout     = 10 * time.Second
)

// followProgress is the result of one poll, and of the batch that followed it.
type followProgress struct {
	time time.Time
	// rewrittenBytes omits the chunks that each step rewrites. They say nothing about the end of the sweep.
	sweptBytes, rewrittenBytes uint64
	sent                       pageSet
}

type follower struct {
	tracker *Tracker
	series  Series
	feed    *feed
	cadence writeCadence
	// deadline may be zero.
	deadline                   time.Time
	unswept                    []watchedChunk
	watchedBytes, unsweptBytes uint64
	// backlog holds the swept chunks that are not sent. The newest is last, and will stay unchanged longest.
	backlog []pageSet
	sent    pageSet
	// sweptChunks holds the chunks of backlog and sent, in the order of their writes.
	sweptChunks []pageSet
	// revisited holds the sent chunks that the next sweep has rewritten, until a refresher takes them.
	revisited pageSet
	// polls holds the latest poll, and the earlier ones that made progress.
	polls []followProgress
	// isRewriting says that the latest poll has found sent chunks written again.
	isRewriting bool
	batchTime   time.Time
	hasEnded    bool
}

func newFollower(s *Snapshot, deadline time.Time) *follower {
	changing := s.feed.changing
	return &follower{
		tracker: s.tracker, series: s.series, feed: s.feed, cadence: s.cadence, deadline: deadline, hasEnded: s.feed.freeze == nil,
		unswept: newWatchedChunks(changing), watchedBytes: changing.countBytes(), unsweptBytes: changing.countBytes(),
	}
}

// waitForBatch returns nothing once the process should be frozen, or cannot be followed.
func (f *follower) waitForBatch(ctx context.Context, maxBytes uint64) (batch pageSet) {
	for !f.hasEnded {
		now := time.Now()
		f.poll(now)
		if f.hasEnded = f.isFinished(now) || ctx.Err() != nil; f.hasEnded {
			if f.watchedBytes-f.unsweptBytes > f.watchedBytes/2 {
				f.tracker.recordSweep(f.cadence.describeSweep())
			}
			break
		}
		// Each batch stops the process for a moment.
		if now.Sub(f.batchTime) >= feedInterval || f.isSweepComplete() {
			batch, err := f.takeBatch(ctx, maxBytes)
			if f.hasEnded = err != nil; len(batch) > 0 {
				f.batchTime = now
				return batch
			}
		}
		time.Sleep(f.computePollInterval())
	}
	return nil
}

func (f *follower) computePollInterval() time.Duration {
	return min(f.cadence.computeStepWindow()/pollsPerStepWindow, feedInterval)
}

func (f *follower) poll(now time.Time) {
	if last := len(f.polls) - 1; last < 0 {
		f.cadence.start(now)
	} else if p := f.polls[last]; p.sweptBytes+p.rewrittenBytes == 0 && len(p.sent) == 0 {
		f.polls = f.polls[:last]
	}
	sampleChunks(f.tracker.pid, f.unswept, now)
	if slices.ContainsFunc(f.unswept, func(c watchedChunk) bool { return c.changeTime.Equal(now) }) {
		f.cadence.recordBurst(now)
	}
	window, rewritten := f.cadence.computeStepWindow(), f.releaseRewrittenChunks()
	f.isRewriting = len(rewritten) > 0
	f.forgetChunks(rewritten)
	for _, earlier := range f.listRecentPolls(now) {
		rewritten = rewritten.subtract(earlier.sent)
	}
	f.revisited = f.revisited.union(rewritten)
	progress := followProgress{time: now, rewrittenBytes: rewritten.countBytes()}
	// A step can end within a chunk, and the next completes it.
	f.unswept = slices.DeleteFunc(f.unswept, func(c watchedChunk) bool {
		isSwept := c.hasChanged[0] && c.hasChanged[1] || !c.changeTime.IsZero() && now.Sub(c.changeTime) >= window
		if isSwept {
			f.backlog, f.sweptChunks = append(f.backlog, c.pages), append(f.sweptChunks, c.pages)
			progress.sweptBytes += c.pages.countBytes()
		}
		return isSwept
	})
	f.polls, f.unsweptBytes = append(f.polls, progress), f.unsweptBytes-progress.sweptBytes
}

func (f *follower) forgetChunks(pages pageSet) {
	if len(pages) > 0 {
		f.sweptChunks = slices.DeleteFunc(f.sweptChunks, func(chunk pageSet) bool { return pages.overlaps(chunk.getBounds()) })
	}
}

// listRecentPolls returns those of the last step window, whose length changes.
func (f *follower) listRecentPolls(now time.Time) []followProgress {
	window := f.cadence.computeStepWindow()
	return f.polls[sort.Search(len(f.polls), func(index int) bool { return now.Sub(f.polls[index].time) < window }):]
}

func (f *follower) sumRecentProgress(now time.Time) (total followProgress) {
	for _, progress := range f.listRecentPolls(now) {
		total.sweptBytes, total.rewrittenBytes = total.sweptBytes+progress.sweptBytes, total.rewrittenBytes+progress.rewrittenBytes
	}
	return total
}

// releaseRewrittenChunks unprotects the sent chunks that the process has reached again, and returns them.
func (f *follower) releaseRewrittenChunks() (rewritten pageSet) {
	t := f.tracker
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(f.sent) == 0 || t.userfaultfd == nil {
		return nil
	}
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return nil // The process has exited.
	}
	defer space.close()
	protected, _ := space.listPages(f.sent.getBounds(), protectedPages) // An error leaves none.
	var chunks pageSet
	for _, pages := range f.sent.subtract(protected).splitIntoChunks() {
		chunks.add(sparse.Extent{Offset: pages[0].Offset / chunkSize * chunkSize, Length: chunkSize})
	}
	rewritten = f.sent.intersect(chunks)
	t.unprotectLocked(rewritten)
	f.sent = f.sent.subtract(rewritten)
	return rewritten
}

func (f *follower) isSweepComplete() bool {
	return f.unsweptBytes <= f.watchedBytes/unsweptShareDivisor
}

// isFinished follows a poll at now.
func (f *follower) isFinished(now time.Time) bool {
	total, deadline := f.sumRecentProgress(now), f.deadline
	if deadline.IsZero() {
		deadline = f.cadence.startTime.Add(max(minFollowTimeout, maxFollowWindowCount*f.cadence.computeStepWindow()))
	}
	return total.rewrittenBytes > total.sweptBytes || f.isSweepComplete() && f.isRewriting || !now.Before(deadline) || f.cadence.hasTimedOut(now) ||
		len(f.backlog) == 0 && (f.isSweepComplete() || f.cadence.isIdle(now, f.unsweptBytes, false))
}

// takeBatch protects the newest chunks of the backlog. It drops those that I/O may still write.
func (f *follower) takeBatch(ctx context.Context, maxBytes uint64) (batch pageSet, err error) {
	for len(f.backlog) > 0 && batch.countBytes() < maxBytes && len(batch) <= sparse.MaxFeedExtentCount-chunkSize/pageSize {
		batch, f.backlog = batch.union(f.backlog[len(f.backlog)-1]), f.backlog[:len(f.backlog)-1]
	}
	if len(batch) == 0 {
		return nil, nil
	}
	swept := batch
	if batch, err = f.tracker.protectForDelivery(f.series, f.feed, swept); err != nil {
		return nil, err
	}
	f.forgetChunks(swept.subtract(batch))
	if f.sent = f.sent.union(batch); len(f.polls) > 0 {
		latest := &f.polls[len(f.polls)-1]
		latest.sent = latest.sent.union(batch)
	}
	if haveEnded, err := waitForTransfers(ctx, f.tracker.pid, f.feed.freeze); !haveEnded {
		f.tracker.markChanged(batch)
		return nil, err
	}
	return batch, nil
}

// protectForDelivery refuses the follower of an aborted migration, which may still wait for a write. It would confirm the
// outdated copy of a later destination.
func (t *Tracker) protectForDelivery(series Series, source *feed, pages pageSet) (pageSet, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	b := &t.bases[series]
	if b.feed != source {
		return nil, errors.New("the feed's snapshot is no longer the newest of its series")
	}
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer space.close()
	pages = pages.intersect(t.registered)
	t.markChangedLocked(pages)
	t.prestaged.releaseOverlappingBlocks(pages) // Their copies are outdated, and would count as delivered again.
	if _, err := t.protectLocked(space, pages); err != nil {
		return nil, err
	}
	b.delivered = b.delivered.union(pages)
	return pages, nil
}
