package memory

import (
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// journal/memory-capture.md has the measurements behind these values.
const (
	// chunkSize is the unit of decisions. It is a huge page, which protection never divides.
	chunkSize = 2 << 20
	// minTrackedBytes is the size below which a mapping is always copied.
	minTrackedBytes = 256 << 10
	// hotShareDivisor: once more than 1/hotShareDivisor of a chunk's pages are written between two
	// captures, their write faults cost more than a copy of the chunk.
	hotShareDivisor = 3
	// A write splits a protected huge page, which slows every later access to it. So such chunks count as hot, unless
	// they are more than 1/splitShareDivisor of all: then their copies would cost a sparse writer too much.
	splitShareDivisor = 8
	// sampleCount pages of an unprotected chunk are compared between captures.
	sampleCount = 16
	// A chunk becomes tracked if at most this many samples changed. A huge page is cheaper to copy,
	// and splitting it slows the process.
	maxChangedSampleCount     = 4
	maxChangedHugeSampleCount = 1
	// A chunk that proved hot under protection stays unprotected for 2^failureCount captures. Samples
	// alone would protect it again at once if it is rewritten with equal values.
	maxFailureCount = 6
	// In a migration, an unprotected page costs a transfer, which takes about three times as long as a
	// fault. So a live capture protects every chunk unless more than this many sixteenths of it changed.
	maxLiveChangedSampleCount = 11
	// A chunk that changed more than that counts as rewritten for one sweep of the model over its arrays, and at
	// least for minRewrittenTime. Samples that are closer together can miss its next change.
	minRewrittenTime = 2 * time.Second
)

type chunkMode uint8

const (
	chunkIsNew     chunkMode = iota // Not seen before.
	chunkIsSampled                  // Unprotected, with the hashes of its samples.
	chunkIsTracked                  // Protected at every capture.
	chunkIsHot                      // Unprotected until its backoff ends.
)

type chunk struct {
	mode         chunkMode
	failureCount uint8
	// isStable is set while a chunk that was tracked at a checkpoint remains so.
	isStable     bool
	backoffCount uint8
	// isChanging says that the last presave found too many changes. A checkpoint follows too soon to show that they have ended.
	isChanging   bool
	sampleHashes [sampleCount]uint32
	// rewriteTime is when a capture last found that most of the chunk had changed, or a presave that it isChanging.
	rewriteTime time.Time
}

// pageReader reads a batch of pages.
type pageReader interface {
	readPages(pages pageSet, buffer []byte) error
}

// policy decides for each chunk between write protection and a plain copy. A chunk is protected
// only after samples have shown that it changes little, because a write to a protected huge page
// splits it, and a process that rewrites all its memory would lose more to faults than to copies.
type policy struct {
	chunks map[uint64]chunk // By address.
	sweep  sweepHistory
	// unsampledBytes is the populated size of the chunks that were new in the latest decision.
	unsampledBytes uint64
}

// decision lists whole chunks.
type decision struct {
	protect, unprotect pageSet
	// renewed is the part of protect that was tracked before.
	renewed pageSet
}

// captureKind selects the thresholds of a decision.
type captureKind uint8

const (
	captureIsFrozen captureKind = iota
	// A pre-copy also protects chunks that were never seen, because it gains nothing without protection.
	captureIsPrecopy
	// A presave protects only chunks that have stopped changing. The cut would store any other page a second time.
	captureIsPresave
	// Prestaging is a presave that precedes every cut, so a chunk that proves hot backs off as it would in the cut.
	captureIsPrestaging
)

// decide advances every chunk that has populated pages, and forgets the others.
func (p *policy) decide(pages pageStates, reader pageReader, kind captureKind) decision {
	isLive, marksHot := kind != captureIsFrozen, kind == captureIsFrozen || kind == captureIsPrestaging
	var result decision
	now := time.Now()
	chunks := make(map[uint64]chunk, len(p.chunks))
	sampler := sampler{reader: reader, populated: pages.populated}
	p.unsampledBytes = 0
	keepsHugePages := marksHot && p.hasFewSplitChunks(pages)
	for piece := range pages.populated.split(chunkSize) {
		extent := sparse.Extent{Offset: piece.Offset - piece.Offset%chunkSize, Length: chunkSize}
		if _, isDecided := chunks[extent.Offset]; isDecided {
			continue
		}
		state := p.chunks[extent.Offset]
		populatedBytes, writtenBytes := pages.countChunkBytes(extent)
		if state.mode == chunkIsNew {
			p.unsampledBytes += populatedBytes
		}
		switch {
		case isLive && state.mode != chunkIsTracked && now.Sub(state.rewriteTime) < max(minRewrittenTime, p.sweep.duration):
		case !marksHot && state.mode == chunkIsTracked && kind.isMostlyWritten(populatedBytes, writtenBytes):
			state.mode, state.sampleHashes, state.rewriteTime = chunkIsSampled, sampler.hashSamples(extent.Offset), now
			result.unprotect.add(extent)
		case marksHot && state.mode == chunkIsTracked && (kind.isMostlyWritten(populatedBytes, writtenBytes) || keepsHugePages && isSplit(populatedBytes, writtenBytes)):
			state.markHot()
			result.unprotect.add(extent) // This also lets khugepaged restore a huge page.
		case !isLive && state.mode == chunkIsHot && state.backoffCount > 0:
			state.backoffCount--
		case kind.precedesCut() && state.mode == chunkIsHot && state.backoffCount > 0:
		case state.mode == chunkIsNew && kind == captureIsPrecopy:
			state.mode = chunkIsTracked
		case state.mode != chunkIsTracked:
			isHuge := pages.huge.overlaps(extent)
			limit := kind.getSampleLimit(isHuge)
			if !isLive && state.isChanging {
				limit = -1
			}
			changedCount := state.recordSamples(sampler.hashSamples(extent.Offset), limit, now)
			if state.isChanging = kind.precedesCut() && changedCount > captureIsFrozen.getSampleLimit(isHuge); state.isChanging {
				state.rewriteTime = now
			}
		}
		if state.mode == chunkIsTracked && writtenBytes > 0 {
			result.protect.add(extent)
			if p.chunks[extent.Offset].mode == chunkIsTracked {
				result.renewed.add(extent)
			}
		}
		state.isStable = state.mode == chunkIsTracked && (state.isStable || !isLive)
		chunks[extent.Offset] = state
	}
	p.chunks = chunks
	return result
}

func (p *pageStates) countChunkBytes(chunk sparse.Extent) (populatedBytes, writtenBytes uint64) {
	populatedBytes = p.populated.countBytesWithin(chunk)
	return populatedBytes, populatedBytes - min(populatedBytes, p.protected.countBytesWithin(chunk))
}

// isSplit reports whether a tracked chunk could be a huge page but for a few writes.
func isSplit(populatedBytes, writtenBytes uint64) bool {
	return populatedBytes == chunkSize && writtenBytes > 0 && writtenBytes <= chunkSize/hotShareDivisor
}

// hasFewSplitChunks returns false for a process without huge pages.
func (p *policy) hasFewSplitChunks(pages pageStates) bool {
	splitCount := 0
	for address, state := range p.chunks {
		if state.mode == chunkIsTracked && isSplit(pages.countChunkBytes(sparse.Extent{Offset: address, Length: chunkSize})) {
			splitCount++
		}
	}
	return len(pages.huge) > 0 && splitCount*splitShareDivisor <= len(p.chunks)
}

// listChunks returns the chunks for which isSelected is true.
func (p *policy) listChunks(isSelected func(chunk) bool) (selected pageSet) {
	for _, address := range slices.Sorted(maps.Keys(p.chunks)) {
		if isSelected(p.chunks[address]) {
			selected.add(sparse.Extent{Offset: address, Length: chunkSize})
		}
	}
	return selected
}

// markStable starts with the chunks of pages as tracked.
func (p *policy) markStable(pages pageSet) {
	p.chunks = map[uint64]chunk{}
	for piece := range pages.split(chunkSize) {
		p.chunks[piece.Offset-piece.Offset%chunkSize] = chunk{mode: chunkIsTracked, isStable: true}
	}
}

func (c *chunk) markHot() {
	c.mode, c.failureCount = chunkIsHot, min(c.failureCount+1, maxFailureCount)
	c.backoffCount = 1<<c.failureCount - 2 // Sampling takes two more captures.
}

func (k captureKind) precedesCut() bool { return k == captureIsPresave || k == captureIsPrestaging }

// isMostlyWritten reports whether a protected chunk costs more in faults than it saves.
func (k captureKind) isMostlyWritten(populatedBytes, writtenBytes uint64) bool {
	if k == captureIsPrecopy {
		return writtenBytes*sampleCount > populatedBytes*maxLiveChangedSampleCount
	}
	return writtenBytes > populatedBytes/hotShareDivisor
}

// getSampleLimit returns how many samples of a chunk may change if it is to be protected.
func (k captureKind) getSampleLimit(isHuge bool) int {
	switch {
	case k.precedesCut():
		return 0
	case k == captureIsPrecopy:
		return maxLiveChangedSampleCount
	case isHuge:
		return maxChangedHugeSampleCount
	default:
		return maxChangedSampleCount
	}
}

// recordSamples returns how many samples have changed, or 0 if the chunk had none.
func (c *chunk) recordSamples(hashes [sampleCount]uint32, limit int, now time.Time) (changedCount int) {
	for index, hash := range hashes {
		if c.mode == chunkIsSampled && hash != c.sampleHashes[index] {
			changedCount++
		}
	}
	if changedCount > maxLiveChangedSampleCount {
		c.rewriteTime = now
	}
	if c.mode == chunkIsSampled && changedCount <= limit {
		c.mode = chunkIsTracked
	} else {
		c.mode, c.sampleHashes = chunkIsSampled, hashes
	}
	return changedCount
}

// sampler hashes the same pseudorandom pages of a chunk at every capture.
type sampler struct {
	reader    pageReader
	populated pageSet
	buffer    [sampleCount * pageSize]byte
}

// hashSamples returns zero for a page that is unpopulated or cannot be read.
func (s *sampler) hashSamples(chunkAddress uint64) (hashes [sampleCount]uint32) {
	const stride = chunkSize / sampleCount
	var pages pageSet
	for start := chunkAddress; start < chunkAddress+chunkSize; start += stride {
		// Fibonacci hashing keeps the samples out of phase with the strides of arrays.
		pageIndex := (start / stride * 0x9e3779b97f4a7c15 >> 32) * (stride / pageSize) >> 32
		if page := (sparse.Extent{Offset: start + pageIndex*pageSize, Length: pageSize}); s.populated.overlaps(page) {
			pages = append(pages, page)
		}
	}
	if s.reader.readPages(pages, s.buffer[:]) == nil {
		for page, data := range pages.layOut(s.buffer[:]) {
			hashes[(page.Offset-chunkAddress)/stride] = uint32(xxh3.Hash(data))
		}
	}
	return hashes
}
