package store

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/pacing"
)

const (
	// failoverTimeout is the silence after which a read tries another source.
	failoverTimeout = time.Second
	// sourceTimeout is the silence after which a source counts as unavailable.
	sourceTimeout = 30 * time.Second
	// sourcePenalty separates the reads that try a source first although it has failed.
	sourcePenalty = 10 * time.Second
	// sourceRetryDelay separates the attempts of a read that waits for its sources.
	sourceRetryDelay = 100 * time.Millisecond
)

// source supplies the blocks that are not local.
type source interface {
	// readBlocks fills data with what the source has for blocks. The caller verifies it. The call
	// fails if the source is silent for timeout.
	readBlocks(ctx context.Context, blocks []block, data []byte, timeout time.Duration) error
}

// sourceSet spreads requests over the sources of an image.
type sourceSet struct {
	sources          []source
	isAwaited        atomic.Bool
	usesExtraSources bool
	// fallback, unless it is nil, has every block, and is asked after the sources that have not failed.
	fallback source

	mu           sync.Mutex
	requestCount int
	// failureTimes has the sources whose latest read failed, and suspects those that were probably silent
	// when the image was opened and have not answered since.
	failureTimes map[source]time.Time
	suspects     []source
}

// listByPreference rotates the sources and extra, and moves those that have failed to the end. One
// read in each sourcePenalty finds out whether such a source has recovered.
func (s *sourceSet) listByPreference(extra ...source) []source {
	s.mu.Lock()
	defer s.mu.Unlock()
	var healthy, failed []source
	sources := slices.Concat(s.sources, extra)
	for index := range sources {
		candidate := sources[(s.requestCount+index)%len(sources)]
		switch failureTime, hasFailed := s.failureTimes[candidate]; {
		case candidate == s.fallback:
			failed = slices.Insert(failed, 0, candidate)
		case !hasFailed:
			healthy = append(healthy, candidate)
		case time.Since(failureTime) < sourcePenalty:
			failed = append(failed, candidate)
		default:
			s.failureTimes[candidate] = time.Now()
			healthy = slices.Insert(healthy, 0, candidate)
		}
	}
	s.requestCount++
	return append(healthy, failed...)
}

func (s *sourceSet) isSuspect(candidate source) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.suspects, candidate)
}

// recordRead takes the error of a read from candidate, and whether blocks are still missing after it.
func (s *sourceSet) recordRead(candidate source, err error, isIncomplete bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.suspects = slices.DeleteFunc(s.suspects, func(other source) bool { return other == candidate })
	}
	// Beside a fallback, a source is not expected to have every block.
	if err == nil && (!isIncomplete || s.fallback != nil) {
		delete(s.failureTimes, candidate)
		return
	}
	if s.failureTimes == nil {
		s.failureTimes = map[source]time.Time{}
	}
	s.failureTimes[candidate] = time.Now()
}

// retryRead calls read once or, if the sources are awaited, for up to sourceTimeout while they are
// unavailable. Between the calls it occupies no read slot of the store.
func (s *sourceSet) retryRead(ctx context.Context, read func() error) error {
	if !s.isAwaited.Load() {
		return read()
	}
	startTime := time.Now()
	return retry.Until(ctx, sourceRetryDelay, func() (isFinal bool, err error) {
		err = read()
		return !errors.Is(err, ErrUnavailable) || time.Since(startTime) >= sourceTimeout, err
	})
}

// keepPolicy says whether a read fails when it cannot store the blocks that it downloaded. Only a
// read that must store them waits for the disk, so a restart does not.
type keepPolicy bool

const (
	keepIfPossible keepPolicy = false
	keepOrFail     keepPolicy = true
)

// readBlocks fills data with the verified contents of a batch of blocks, from the disk or a source.
// A faulty disk is tried last.
func (i *Image) readBlocks(ctx context.Context, blocks []block, data []byte, policy keepPolicy) error {
	l := i.lineage
	prefersSources := policy == keepIfPossible && l.store.disk.IsAvoided() && l.findOverlay(pageRun{blocks[0].address, 1}) == nil
	if prefersSources && i.readSources(ctx, blocks, data) == nil {
		return nil
	}
	missing, err := l.readLocal(ctx, blocks, data)
	if errors.Is(err, diskio.ErrAvoided) && !prefersSources && i.readSources(ctx, blocks, data) == nil {
		if policy == keepIfPossible {
			return nil
		}
		return l.retainBlocks(listRuns(blocks), data)
	}
	if err != nil || len(missing) == 0 {
		return err
	}
	missingBlocks := selectBlocks(blocks, missing)
	if len(missing) == len(blocks) {
		return i.downloadBlocks(ctx, missingBlocks, data, policy)
	}
	scratch := getBatchBuffer()
	defer batchBuffers.Put(scratch)
	if err := i.downloadBlocks(ctx, missingBlocks, scratch[:len(missing)*pageSize], policy); err != nil {
		return err
	}
	for position, index := range missing {
		copy(getPage(data, index), getPage(scratch[:], position))
	}
	return nil
}

// downloadBlocks reads blocks from the sources and stores them, unless another read does so first.
func (i *Image) downloadBlocks(ctx context.Context, blocks []block, data []byte, policy keepPolicy) error {
	l := i.lineage
	finishDownload, err := l.beginDownload(ctx, blocks)
	if err != nil {
		return err
	}
	if finishDownload == nil {
		return i.readBlocks(ctx, blocks, data, policy)
	}
	var writeErr error
	runs := listRuns(blocks)
	isKept := policy == keepOrFail || !l.store.disk.IsAvoided() && (!i.skipsPageCopies || blocks[0].level > 0)
	if err = i.readSources(ctx, blocks, data); err == nil && isKept && len(l.removePresent(slices.Clone(blocks))) > 0 {
		writeErr = l.writeOrRetain(runs, data, func() error { return l.writeToCache(runs, data) })
	}
	finishDownload()
	if err != nil || policy == keepIfPossible {
		return err
	}
	if writeErr == nil {
		l.store.writeback.add(l, runs, data, l.store.getTransfer(ctx, pacing.Urgent).GetClass() == pacing.Repair)
	}
	return writeErr
}

// beginDownload registers a download of blocks and returns the function that ends it. It returns
// nil if some of them have arrived meanwhile, for which it waits while another download has them.
func (l *lineage) beginDownload(ctx context.Context, blocks []block) (finish func(), err error) {
	l.mu.Lock()
	var other chan struct{}
	for _, b := range blocks {
		if l.present.contains(b.address) {
			// The next local read verifies the block, and sets the bit again if it is intact.
			l.present.removeRun(pageRun{b.address, 1})
			l.mu.Unlock()
			return nil, nil
		}
		if other == nil {
			other = l.downloads[b.address]
		}
	}
	if other != nil {
		l.mu.Unlock()
		select {
		case <-other:
			return nil, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(2 * failoverTimeout): // The other download may depend on a paused host.
			return func() {}, nil
		}
	}
	defer l.mu.Unlock()
	if l.store.getTransfer(ctx, pacing.Urgent).GetClass() == pacing.Repair {
		// A restore of the same image pre-empts this download, so it must not wait for it.
		return func() {}, nil
	}
	done := make(chan struct{})
	for _, b := range blocks {
		l.downloads[b.address] = done
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, b := range blocks {
			delete(l.downloads, b.address)
		}
		close(done)
	}, nil
}

// removePresent removes the blocks that are known to be local, in place.
func (l *lineage) removePresent(blocks []block) []block {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(blocks, func(b block) bool { return l.present.contains(b.address) })
}

// download is a batch of blocks that may come from several sources.
type download struct {
	hasher blockHasher
	blocks []block
	data   []byte
	// missing holds the indexes of the blocks for which data is not yet verified.
	missing []int
}

// readSources fills data with the verified contents of blocks from the image's sources.
func (i *Image) readSources(ctx context.Context, blocks []block, data []byte) error {
	d := download{hasher: i.lineage.hasher, blocks: blocks, data: data, missing: make([]int, len(blocks))}
	for index := range d.missing {
		d.missing[index] = index
	}
	sources := i.sources.listByPreference(i.listExtraSources(i.sources.sources)...)
	err := i.completeDownload(ctx, &d, sources)
	if err == nil {
		return nil
	}
	// A repair may have ended while the read was waiting.
	if added := i.listExtraSources(sources); len(added) > 0 && i.completeDownload(ctx, &d, added) == nil {
		return nil
	}
	return err
}

// completeDownload asks each of sources that is no suspect with a short timeout. It then asks all that have not
// answered at once, with a long timeout, so that a slow source does not wait behind one that is down.
func (i *Image) completeDownload(ctx context.Context, d *download, sources []source) error {
	var unanswered []source
	for _, candidate := range sources {
		if len(sources) == 1 || i.sources.isSuspect(candidate) {
			unanswered = append(unanswered, candidate)
			continue
		}
		err := d.readSource(ctx, candidate, failoverTimeout)
		if ctx.Err() == nil {
			i.sources.recordRead(candidate, err, len(d.missing) > 0)
		}
		if len(d.missing) == 0 || ctx.Err() != nil {
			return d.wrapContextError(ctx)
		}
		if err != nil {
			unanswered = append(unanswered, candidate)
		}
	}
	var failures []error
	for candidate, err := range d.readConcurrently(ctx, unanswered) {
		if ctx.Err() == nil {
			i.sources.recordRead(candidate, err, len(d.missing) > 0)
		}
		if len(d.missing) == 0 || ctx.Err() != nil {
			return d.wrapContextError(ctx)
		}
		failures = append(failures, err)
	}
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("read %v: %w", d.blocks[d.missing[0]], err)
	}
	return i.readPeers(ctx, d)
}

// readConcurrently reads the missing blocks from all sources. It yields each source with its error, once d has
// what that source sent.
func (d *download) readConcurrently(ctx context.Context, sources []source) iter.Seq2[source, error] {
	return func(yield func(source, error) bool) {
		if len(sources) == 1 {
			yield(sources[0], d.readSource(ctx, sources[0], sourceTimeout))
			return
		}
		type answer struct {
			source source
			data   []byte
			err    error
		}
		requested, answers := d.missing, make(chan answer, len(sources))
		ctx, cancel := context.WithCancel(ctx)
		var reads sync.WaitGroup
		defer reads.Wait()
		defer cancel()
		for _, candidate := range sources {
			data := make([]byte, len(requested)*pageSize)
			reads.Go(func() {
				answers <- answer{candidate, data, candidate.readBlocks(ctx, selectBlocks(d.blocks, requested), data, sourceTimeout)}
			})
		}
		for range sources {
			next := <-answers
			if next.err == nil {
				d.acceptBlocks(requested, next.data, true)
			}
			if !yield(next.source, next.err) {
				return
			}
		}
	}
}

// readPeers completes d from the lineage's recent peers. They were not promised to have the image,
// so one that does not answer leaves the block lost.
func (i *Image) readPeers(ctx context.Context, d *download) error {
	var peerAddresses []string
	if i.usesPeers {
		i.lineage.mu.Lock()
		peerAddresses = i.lineage.peerAddresses
		i.lineage.mu.Unlock()
	}
	for _, peerAddress := range peerAddresses {
		_ = d.readSource(ctx, peer{i.lineage, peerAddress}, 2*failoverTimeout)
		if len(d.missing) == 0 || ctx.Err() != nil {
			return d.wrapContextError(ctx)
		}
	}
	return fmt.Errorf("read %v from the local disk and %d sources: %w", d.blocks[d.missing[0]], len(i.sources.sources), ErrLost)
}

func (d *download) wrapContextError(ctx context.Context) error {
	if len(d.missing) == 0 {
		return nil
	}
	return fmt.Errorf("read %v: %w: %w", d.blocks[d.missing[0]], ErrUnavailable, ctx.Err())
}

func (d *download) readSource(ctx context.Context, candidate source, timeout time.Duration) error {
	received, isPartial := d.data, len(d.missing) < len(d.blocks)
	if isPartial {
		scratch := getBatchBuffer()
		defer batchBuffers.Put(scratch)
		received = scratch[:len(d.missing)*pageSize]
	}
	if err := candidate.readBlocks(ctx, selectBlocks(d.blocks, d.missing), received, timeout); err != nil {
		return err
	}
	d.acceptBlocks(d.missing, received, isPartial)
	return nil
}

// acceptBlocks takes the intact ones of the missing blocks from received, which has those with the indexes in requested.
// received is d.data itself unless isSeparate.
func (d *download) acceptBlocks(requested []int, received []byte, isSeparate bool) {
	var stillMissing []int
	for _, index := range d.missing {
		position, _ := slices.BinarySearch(requested, index)
		if page := getPage(received, position); !d.hasher.verifyBlock(d.blocks[index], page) {
			stillMissing = append(stillMissing, index)
		} else if isSeparate {
			copy(getPage(d.data, index), page)
		}
	}
	d.missing = stillMissing
}
