package memory

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	// A batch is kept if one of keepSampleCount pages is unchanged.
	keepSampleCount = 4
	// keepRoundChunkCount bounds the chunks that exist twice, in temporary memory and in the process.
	keepRoundChunkCount = 64
	// minTemporaryBytes is how much of a block of temporary memory a chunk must fill.
	minTemporaryBytes = chunkSize / 8 * 7
)

// PageMatcher reports whether an image has page at offset. It may wait for another host, so calls overlap as reads do.
type PageMatcher func(ctx context.Context, page []byte, offset uint64) bool

// KeptPages holds memory of ended processes, of which some pages equal those of an image. It does not know
// which. It is safe for concurrent use.
//
// What exceeds the staging memory goes to temporary memory. That replaces the pages of the process and is freed
// as its successor grows, so a rollback needs no more memory than the running process.
type KeptPages struct {
	pool *Pool

	mu sync.RWMutex
	// pieces is keyed by the offset of a chunk in the image. A later piece takes precedence.
	pieces map[uint64][]keptPiece
	blocks []*keptBlock
}

type keptBlock struct {
	data *block
	// temporaryPool is nil for staging memory.
	temporaryPool *Pool
	unreadBytes   atomic.Int64
}

// keptPiece is a range of the image within one chunk.
type keptPiece struct {
	offset   uint64
	contents []byte
	block    *keptBlock
}

// Predecessor is a stopped process that will not run again.
type Predecessor struct {
	PID, Region int
	// Addresses are the sorted and disjoint anonymous pages that the image has too.
	Addresses []sparse.Extent
	// MayShare says that a relative of the process may map its pages.
	MayShare bool
	// Discard frees pages of the process. If it is nil or fails, only staging memory is used.
	Discard func([]sparse.Extent) error
}

// NewKeptPages returns an empty set that takes its memory from pool.
func NewKeptPages(pool *Pool) *KeptPages {
	return &KeptPages{pool: pool, pieces: map[uint64][]keptPiece{}}
}

// Add keeps what the staging memory still has of the process's captures, and then the chunks that seem unchanged, as
// far as they can be read and there is room. A page that is not kept is read from the image.
func (k *KeptPages) Add(ctx context.Context, process Predecessor, matches PageMatcher) {
	regionOffset := sparse.GetRegion(process.Region).Offset
	staged := k.selectStagedBatches(ctx, process.PID, matches)
	var extents []sparse.Extent
	for _, released := range staged {
		extents = append(extents, released.pages...)
	}
	k.addUnchangedChunks(ctx, process, uniteUnsorted(extents), matches)
	for _, released := range staged {
		k.addBlock(&keptBlock{data: released.data}, released.pages, regionOffset)
	}
}

// uniteUnsorted takes extents that may overlap.
func uniteUnsorted(extents []sparse.Extent) pageSet {
	if len(extents) <= 1 {
		return extents
	}
	return uniteUnsorted(extents[:len(extents)/2]).union(uniteUnsorted(extents[len(extents)/2:]))
}

// selectStagedBatches returns those whose samples all match, so that one of another cut rarely covers a right page.
func (k *KeptPages) selectStagedBatches(ctx context.Context, pid int, matches PageMatcher) (selected []releasedBatch) {
	batches := k.pool.acquireReleasedBatches(pid)
	isSelected := make([]bool, len(batches))
	_ = runInParallel(ctx, sparse.ParallelReadCount, len(batches), func(ctx context.Context, index int) error {
		released := batches[index]
		isSelected[index] = !slices.ContainsFunc(selectSamples(released.pages), func(sample sparse.Extent) bool {
			page := released.data[released.pages.countBytesWithin(newExtent(0, sample.Offset)):][:pageSize]
			return !matches(ctx, page, released.imageOffset+sample.Offset) && slices.Max(page) != 0 // Zeros are a hole.
		})
		return nil
	})
	for index, released := range batches {
		if isSelected[index] {
			selected = append(selected, released)
		} else {
			k.pool.releaseBlock(released.data)
		}
	}
	return selected
}

func (k *KeptPages) addUnchangedChunks(ctx context.Context, process Predecessor, staged pageSet, matches PageMatcher) {
	space, err := openAddressSpace(process.PID, os.O_RDONLY)
	if err != nil {
		return
	}
	defer space.close()
	space.access.mayShare = process.MayShare
	chunks, regionOffset := pageSet(process.Addresses).splitIntoChunks(), sparse.GetRegion(process.Region).Offset
	var temporaryPool *Pool
	if process.Discard != nil {
		temporaryPool, _ = NewPool(uint64(len(chunks)) * blockSize) // A nil pool is empty.
	}
	for round := range slices.Chunk(chunks, keepRoundChunkCount) {
		replaced := make([]pageSet, len(round))
		_ = runInParallel(ctx, sparse.ParallelReadCount, len(round), func(ctx context.Context, index int) error {
			pages, sample := round[index], make([]byte, pageSize)
			if !slices.ContainsFunc(selectSamples(pages.subtractSorted(staged)), func(page sparse.Extent) bool {
				return space.readPages(pageSet{page}, sample) == nil && matches(ctx, sample, regionOffset+page.Offset)
			}) {
				return nil
			}
			kept := &keptBlock{data: k.pool.acquireBlock()}
			if kept.data == nil && pages.countBytes() >= minTemporaryBytes && (!process.MayShare || space.isExclusive(pages)) {
				if kept.data, kept.temporaryPool = temporaryPool.acquireBlock(), temporaryPool; kept.data != nil {
					replaced[index] = pages
				}
			}
			if kept.data != nil {
				_ = space.readPages(pages, kept.data[:]) // The reader verifies each page.
				k.addBlock(kept, pages, regionOffset)
			}
			return nil
		})
		if extents := uniteUnsorted(slices.Concat(replaced...)); len(extents) > 0 && process.Discard(extents) != nil {
			temporaryPool = nil
		}
	}
}

// subtractSorted is subtract for a large other, of which it visits only the relevant part.
func (s pageSet) subtractSorted(other pageSet) pageSet {
	bounds := s.getBounds()
	other = other.seek(bounds.Offset)
	return s.subtract(other[:min(len(other), len(other)-len(other.seek(bounds.End()))+1)])
}

func (k *KeptPages) addBlock(kept *keptBlock, pages pageSet, regionOffset uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept.unreadBytes.Store(int64(pages.countBytes()))
	k.blocks = append(k.blocks, kept)
	contents := kept.data[:]
	for extent := range pages.split(chunkSize) {
		offset := regionOffset + extent.Offset
		chunkOffset := offset / chunkSize * chunkSize
		k.pieces[chunkOffset], contents = append(k.pieces[chunkOffset], keptPiece{offset, contents[:extent.Length], kept}), contents[extent.Length:]
	}
}

// selectSamples returns up to keepSampleCount evenly spaced pages.
func selectSamples(pages pageSet) (samples []sparse.Extent) {
	all := slices.Collect(pages.split(pageSize))
	for group := range slices.Chunk(all, max((len(all)+keepSampleCount-1)/keepSampleCount, 1)) {
		samples = append(samples, group[len(group)/2])
	}
	return samples
}

// CopyTo copies what is kept of the range at offset of the image into buffer, and reports whether there was any.
// A second copy of a range may give zeros.
func (k *KeptPages) CopyTo(buffer []byte, offset uint64) (hasCopied bool) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	end := offset + uint64(len(buffer))
	for chunkOffset := offset / chunkSize * chunkSize; chunkOffset < end; chunkOffset += chunkSize {
		for _, piece := range k.pieces[chunkOffset] {
			if start := max(piece.offset, offset); start < min(piece.offset+uint64(len(piece.contents)), end) {
				piece.block.recordRead(copy(buffer[start-offset:], piece.contents[start-piece.offset:]))
				hasCopied = true
			}
		}
	}
	return hasCopied
}

func (b *keptBlock) recordRead(byteCount int) {
	if b.unreadBytes.Add(-int64(byteCount)) == 0 && b.temporaryPool != nil {
		b.free()
	}
}

func (b *keptBlock) free() {
	_ = unix.Madvise(b.data[:], unix.MADV_DONTNEED) // It cannot fail for a private mapping.
}

// Release frees the memory, and leaves the set empty.
func (k *KeptPages) Release() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, kept := range k.blocks {
		if kept.temporaryPool == nil {
			k.pool.releaseBlock(kept.data)
		} else if kept.unreadBytes.Load() != 0 {
			kept.free()
		}
	}
	clear(k.pieces)
	k.blocks = nil
}
