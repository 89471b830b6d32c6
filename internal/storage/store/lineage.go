package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const maxPeerCount = 4

// root is the state of an image that is open or pinned.
type root struct {
	top       block
	openCount int
	isPinned  bool
	// firstGeneration and generation are the lowest and the highest with which the image was pinned.
	firstGeneration, generation Generation
	// isComplete means that all blocks are local, as far as is known. Any damage in the lineage resets it.
	isComplete bool
	// wasComplete means that the image was complete or pinned at some time.
	wasComplete bool
	// isDamaged means that damage was found in this image, and it has not been complete since.
	isDamaged bool
	// overlay is set while Image.ServeOverlay is in force.
	overlay sparse.Overlay
}

// lineage holds the local blocks and roots of the images that descend from one image without a base.
type lineage struct {
	store  *Store
	job    *job
	id     uint64
	hasher blockHasher
	coder  batchCoder

	sweepMu sync.Mutex // Serializes sweeps.
	// isSweepPending is set while garbage waits for more, or for a lack of space. sweepMu guards it.
	isSweepPending bool
	syncMu         sync.Mutex // Serializes syncs.
	// abandonedChangeCount is the disk's at the latest sync. syncMu guards it.
	abandonedChangeCount uint64
	// writeMu serializes writes, which would each occupy a thread to wait for the inode lock. It also keeps a
	// buffered write from dirtying a large folio that a direct write must invalidate.
	writeMu sync.Mutex
	// directMu queues direct writes, so that other writes and sweeps wait for at most one of them.
	directMu sync.Mutex
	// gate is held shared to access segments and update present, and exclusively to free pages.
	gate sync.RWMutex
	// writeCount counts the writes in progress.
	writeCount atomic.Int64
	// transferredBytes is the lineage's part of job.transferredBytes.
	transferredBytes atomic.Uint64

	// mu is job.mu. It guards the remaining fields, the roots and the segments.
	mu *sync.Mutex
	// userCount counts the open images, writers and requests that keep the lineage in its job.
	userCount int
	roots     map[block]*root
	segments  map[uint64]*segment
	// overlays holds, by segment ID, the blocks that are retained in memory.
	overlays map[uint64]*diskio.Overlay
	// provisional may be nil. It counts in its root's openCount.
	provisional *provisionalImage
	// hasNewSegment means that the job's directory needs a sync.
	hasNewSegment bool
	// present caches the addresses that were recently written or verified.
	present addressSet
	// damageCount invalidates verifications that were in progress when damage was found.
	damageCount uint64
	// appendAddress is where the next writer continues. Its segment ID is 0 if there is none.
	appendAddress address
	// writerStartPages and streams protect, by segment ID, new pages that no root reaches yet.
	writerStartPages map[uint64]uint64
	streams          streamLeases
	// refusedRoot is that of the latest image that a full disk could not pin. Its batches that are still in flight get no lease.
	refusedRoot address
	// downloads maps the addresses being read from a source to a channel that closes afterwards.
	downloads  map[address]chan struct{}
	fetchCount int
	// peerAddresses are the stores that most recently had an image of the lineage, newest first.
	peerAddresses []string
	// hasGarbage means that blocks may have become unreachable since the last sweep.
	hasGarbage bool
	// sweptBytes is the disk use after the last sweep, without the pages that it had to skip.
	sweptBytes     uint64
	scrubPageIndex uint64
	scrubTime      time.Time
	// cacheDropTime is when a scrub last dropped the lineage's pages from the page cache.
	cacheDropTime time.Time
}

func newLineage(j *job, id uint64) *lineage {
	return &lineage{
		store:                j.store,
		job:                  j,
		id:                   id,
		hasher:               newBlockHasher(id),
		mu:                   &j.mu,
		roots:                map[block]*root{},
		segments:             map[uint64]*segment{},
		overlays:             map[uint64]*diskio.Overlay{},
		abandonedChangeCount: j.store.disk.CountEndedChanges(),
		present:              addressSet{},
		writerStartPages:     map[uint64]uint64{},
		streams:              streamLeases{},
		downloads:            map[address]chan struct{}{},
		scrubTime:            time.Now(),
		cacheDropTime:        time.Now(),
	}
}

func (l *lineage) recordTransfer(byteCount uint64) {
	l.transferredBytes.Add(byteCount)
	l.job.transferredBytes.Add(byteCount)
}

// release reverses Store.acquireLineage.
func (l *lineage) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.userCount--; l.userCount == 0 {
		l.dropRetainedBlocksLocked()
	}
	l.removeIfEmptyLocked()
}

func (l *lineage) removeIfEmptyLocked() {
	if l.userCount == 0 && len(l.roots) == 0 && len(l.segments) == 0 && l.job.lineages[l.id] == l {
		delete(l.job.lineages, l.id)
	}
}

func (l *lineage) getRootLocked(top block) *root {
	if l.roots[top] == nil {
		l.roots[top] = &root{top: top}
	}
	return l.roots[top]
}

// openImage protects the blocks that top reaches from collection until the image is closed.
func (l *lineage) openImage(top block, sources []source) *Image {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.openImageLocked(top, sources)
}

func (l *lineage) openImageLocked(top block, sources []source) *Image {
	r := l.getRootLocked(top)
	r.openCount++
	l.userCount++
	return &Image{lineage: l, root: r, sources: &sourceSet{sources: sources}}
}

func (l *lineage) closeRoot(r *root) {
	l.mu.Lock()
	r.openCount--
	l.dropRootIfUnusedLocked(r)
	l.mu.Unlock()
	l.release()
}

func (l *lineage) dropRootIfUnusedLocked(r *root) {
	if r.openCount == 0 && !r.isPinned {
		delete(l.roots, r.top)
		l.recordGarbageLocked()
	}
}

func (l *lineage) recordGarbageLocked() {
	l.hasGarbage = true
	l.store.wakeCollector()
}

// markComplete records that r is complete, unless damage was found since damageCount was read.
func (l *lineage) markComplete(r *root, damageCount uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.wasComplete = true
	if l.damageCount != damageCount {
		return false
	}
	r.isComplete, r.isDamaged = true, false
	l.streams.end(r.top.address)
	return true
}

func (l *lineage) addPeer(peerAddress string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(l.peerAddresses), func(other string) bool { return other == peerAddress })
	l.peerAddresses = append([]string{peerAddress}, others[:min(len(others), maxPeerCount-1)]...)
}

// getLocalTree returns a tree that reads only cached and local nodes, and reports no damage.
func (l *lineage) getLocalTree(top block) tree {
	return tree{top, l.store.nodes.newLoader(l, func(blocks []block, data []byte) error {
		missing, err := l.readSegments(blocks, data)
		if err == nil && len(missing) > 0 {
			return fmt.Errorf("read local %v: %w", blocks[missing[0]], ErrLost)
		}
		return err
	})}
}

// readLocal fills data with local blocks and returns the indexes of those that fail verification.
// If such a block should have been there, it reports damage.
func (l *lineage) readLocal(ctx context.Context, blocks []block, data []byte) (missing []int, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// Expectations are taken first: a block that arrives during the read is not damage.
	expectedRoots, wasPresent := l.listExpectations(blocks)
	if missing, err = l.readSegments(blocks, data); err != nil || len(missing) == 0 {
		return nil, err
	}
	missingBlocks := selectBlocks(blocks, missing)
	var damagedRoots []*root
	for _, r := range expectedRoots {
		others, err := l.getLocalTree(r.top).subtract(slices.Clone(missingBlocks), isSameBlock)
		if errors.Is(err, ErrLost) || (err == nil && len(others) < len(missing)) {
			damagedRoots = append(damagedRoots, r)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// A sweep may have freed blocks meanwhile. It then removed their roots and their present bits.
	damagedRoots = slices.DeleteFunc(damagedRoots, func(r *root) bool { return l.roots[r.top] != r || r.isDamaged })
	if len(damagedRoots) > 0 || slices.ContainsFunc(missing, func(i int) bool { return wasPresent[i] && l.present.contains(blocks[i].address) }) {
		l.reportDamageLocked(fmt.Errorf("%v failed verification", missingBlocks[0]), damagedRoots)
	}
	return missing, nil
}

// listExpectations returns the roots that should be complete, and which of blocks should be present.
func (l *lineage) listExpectations(blocks []block) (roots []*root, isPresent []bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.roots {
		if r.wasComplete && !r.isDamaged {
			roots = append(roots, r)
		}
	}
	isPresent = make([]bool, len(blocks))
	for i, b := range blocks {
		isPresent[i] = l.present.contains(b.address)
	}
	return roots, isPresent
}

// reportDamageLocked forgets what is present, so that the next Fetch verifies every block, and
// calls OnDamage for the pinned ones among damagedRoots.
func (l *lineage) reportDamageLocked(cause error, damagedRoots []*root) {
	if l.job.closeErr != nil {
		return
	}
	l.store.logger.Error("local copy is damaged", "job", l.job.id, "lineage", fmt.Sprintf("%016x", l.id), "error", cause)
	// The fault may have removed the job's directory and pin record too.
	l.job.version++
	l.job.isDirectoryDurable.Store(false)
	l.forgetPresenceLocked()
	for _, r := range damagedRoots {
		r.isDamaged = true
		l.notifyIfDamagedLocked(r)
	}
}

// forgetPresenceLocked makes the next Fetch verify every block.
func (l *lineage) forgetPresenceLocked() {
	l.damageCount++
	clear(l.present)
	for _, r := range l.roots {
		r.isComplete = false
	}
}

func (l *lineage) notifyIfDamagedLocked(r *root) {
	if onDamage := l.store.config.OnDamage; r.isDamaged && r.isPinned && onDamage != nil {
		go onDamage(l.job.id, encodeReference(l.id, r.top), r.generation)
	}
}

func selectBlocks(blocks []block, indexes []int) []block {
	selected := make([]block, len(indexes))
	for i, index := range indexes {
		selected[i] = blocks[index]
	}
	return selected
}
