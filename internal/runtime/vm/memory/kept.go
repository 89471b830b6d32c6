package memory

import (
	"context"
	"slices"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// A chunk is kept if one of keepSampleCount pages is unchanged.
const keepSampleCount = 4

// PageMatcher reports whether an image has page at offset.
type PageMatcher func(ctx context.Context, page []byte, offset uint64) bool

// KeptPages is staging memory with chunks of ended processes, of which some pages equal those of an image.
// It does not know which. It is safe for concurrent use.
type KeptPages struct {
	pool *Pool

	mu sync.RWMutex
	// chunks is keyed by the offset of each in the image.
	chunks map[uint64]batch
}

// NewKeptPages returns an empty set that takes its memory from pool.
func NewKeptPages(pool *Pool) *KeptPages {
	return &KeptPages{pool: pool, chunks: map[uint64]batch{}}
}

// Add keeps the chunks of a stopped process that seem unchanged, as far as they can be read and the pool has
// room. addresses are sorted and disjoint. mayShare says that a relative of the process may map its pages.
func (k *KeptPages) Add(ctx context.Context, pid, region int, addresses []sparse.Extent, mayShare bool, matches PageMatcher) {
	chunks, regionOffset := pageSet(addresses).splitIntoChunks(), sparse.GetRegion(region).Offset
	// A chunk that is not kept is read from the image.
	_ = runInParallel(ctx, countCopyWorkers(), len(chunks), func(ctx context.Context, index int) error {
		pages, access, sample := chunks[index], readAccess{mayShare: mayShare}, make([]byte, pageSize)
		if !slices.ContainsFunc(selectSamples(pages), func(page sparse.Extent) bool {
			return readPages(pid, access, pageSet{page}, sample) == nil && matches(ctx, sample, regionOffset+page.Offset)
		}) {
			return nil
		}
		data := k.pool.acquireBlock()
		if data == nil {
			return ErrPoolExhausted
		}
		_ = readPages(pid, access, pages, data[:]) // The reader verifies each page.
		k.mu.Lock()
		defer k.mu.Unlock()
		k.chunks[regionOffset+pages[0].Offset/chunkSize*chunkSize] = batch{pages: pages, data: data}
		return nil
	})
}

// selectSamples returns up to keepSampleCount evenly spaced pages.
func selectSamples(pages pageSet) (samples []sparse.Extent) {
	all := slices.Collect(pages.split(pageSize))
	for group := range slices.Chunk(all, (len(all)+keepSampleCount-1)/keepSampleCount) {
		samples = append(samples, group[len(group)/2])
	}
	return samples
}

// CopyTo copies what is kept of the range at offset of the image into buffer, and reports whether there was any.
func (k *KeptPages) CopyTo(buffer []byte, offset uint64) (hasCopied bool) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	end, regionOffset := offset+uint64(len(buffer)), offset-offset%sparse.RegionSize
	for chunkOffset := offset / chunkSize * chunkSize; chunkOffset < end; chunkOffset += chunkSize {
		kept, isKept := k.chunks[chunkOffset]
		if !isKept {
			continue
		}
		for extent, contents := range kept.pages.layOut(kept.data[:]) {
			if extent.Offset += regionOffset; extent.Offset < end && offset < extent.End() {
				start := max(extent.Offset, offset)
				copy(buffer[start-offset:], contents[start-extent.Offset:])
				hasCopied = true
			}
		}
	}
	return hasCopied
}

// Release returns the memory to the pool, and leaves the set empty.
func (k *KeptPages) Release() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, kept := range k.chunks {
		k.pool.releaseBlock(kept.data)
	}
	clear(k.chunks)
}
