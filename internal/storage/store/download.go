package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/storage/pacing"
)

const (
	// failoverTimeout is the silence after which a read tries another source.
	failoverTimeout = time.Second
	// sourceTimeout is the silence after which a source counts as unavailable.
	sourceTimeout = 30 * time.Second
	// sourcePenalty is how long a source that failed is tried after the others.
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
	failureTimes map[source]time.Time
}

// listByPreference rotates the sources and extra, and moves those that recently failed to the end.
func (s *sourceSet) listByPreference(extra ...source) []source {
	s.mu.Lock()
	defer s.mu.Unlock()
	var healthy, failed []source
	sources := slices.Concat(s.sources, extra)
	for index := range sources {
		candidate := sources[(s.requestCount+index)%len(sources)]
		if candidate == s.fallback {
			failed = slices.Insert(failed, 0, candidate)
		} else if time.Since(s.failureTimes[candidate]) < sourcePenalty {
			failed = append(failed, candidate)
		} else {
			healthy = append(healthy, candidate)
		}
	}
	s.requestCount++
	return append(healthy, failed...)
}

func (s *sourceSet) recordFailure(failed source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failureTimes == nil {
		s.failureTimes = map[source]time.Time{}
	}
	s.failureTimes[failed] = time.Now()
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
	if policy == keepIfPossible && l.store.WatchDisk().Err() != nil && i.readSources(ctx, blocks, data) == nil {
		return nil
	}
	missing, err := l.readLocal(ctx, blocks, data)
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
	isKept := policy == keepOrFail || !i.skipsPageCopies || blocks[0].level > 0
	if err = i.readSources(ctx, blocks, data); err == nil && isKept && len(l.removePresent(slices.Clone(blocks))) > 0 {
		writeErr = l.writeToCache(runs, data)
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

// completeDownload asks each of sources with a short timeout, then the silent ones with a long timeout.
func (i *Image) completeDownload(ctx context.Context, d *download, sources []source) error {
	var failures []error
	unanswered := sources
	timeouts := []time.Duration{failoverTimeout, sourceTimeout}
	if len(unanswered) == 1 {
		timeouts = timeouts[1:]
	}
	for _, timeout := range timeouts {
		candidates := unanswered
		unanswered, failures = nil, nil
		for _, candidate := range candidates {
			err := d.readSource(ctx, candidate, timeout)
			if len(d.missing) == 0 || ctx.Err() != nil {
				return d.wrapContextError(ctx)
			}
			if err != nil || i.sources.fallback == nil {
				i.sources.recordFailure(candidate)
			}
			if err != nil {
				unanswered, failures = append(unanswered, candidate), append(failures, err)
			}
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("read %v: %w", d.blocks[d.missing[0]], errors.Join(failures...))
	}
	return i.readPeers(ctx, d)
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
	var stillMissing []int
	for position, index := range d.missing {
		if page := getPage(received, position); !d.hasher.verifyBlock(d.blocks[index], page) {
			stillMissing = append(stillMissing, index)
		} else if isPartial {
			copy(getPage(d.data, index), page)
		}
	}
	d.missing = stillMissing
	return nil
}
