package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	// batchPageCount limits one disk operation and one frame.
	batchPageCount = 256
	batchSize      = batchPageCount * pageSize
)

// getPage returns the page of data with the given index.
func getPage(data []byte, index int) []byte { return data[index*pageSize : (index+1)*pageSize] }

// pageRange is the range [first, end) of image pages.
type pageRange struct{ first, end uint64 }

func checkBounds(extent sparse.Extent) error {
	if limit := sparse.Everything.Length; extent.Offset > limit || extent.Length > limit-extent.Offset {
		return fmt.Errorf("extent of %d bytes at offset %#x exceeds the image: %w", extent.Length, extent.Offset, ErrInvalid)
	}
	return nil
}

func convertToPages(extent sparse.Extent) (pageRange, error) {
	if extent.Offset%pageSize != 0 || extent.Length%pageSize != 0 {
		return pageRange{}, fmt.Errorf("extent of %d bytes at offset %#x is not page-aligned: %w", extent.Length, extent.Offset, ErrInvalid)
	}
	return pageRange{extent.Offset / pageSize, extent.End() / pageSize}, checkBounds(extent)
}

// appendRange appends pages to ranges, or extends the last range if they overlap or touch it.
func appendRange(ranges []pageRange, pages pageRange) []pageRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].first <= pages.first && pages.first <= ranges[last].end {
		ranges[last].end = max(ranges[last].end, pages.end)
		return ranges
	}
	return append(ranges, pages)
}

// mergeRanges sorts and merges ranges in place.
func mergeRanges(ranges []pageRange) []pageRange {
	slices.SortFunc(ranges, func(a, b pageRange) int { return cmp.Compare(a.first, b.first) })
	merged := ranges[:0]
	for _, pages := range ranges {
		merged = appendRange(merged, pages)
	}
	return merged
}

func convertToExtents(ranges []pageRange) []sparse.Extent {
	var extents []sparse.Extent
	for _, pages := range mergeRanges(ranges) {
		extents = append(extents, sparse.Extent{Offset: pages.first * pageSize, Length: (pages.end - pages.first) * pageSize})
	}
	return extents
}

// pageRun is a range of pages in a segment.
type pageRun struct {
	address
	pageCount uint64
}

func (r pageRun) getOffset() int64   { return int64(r.page * pageSize) }
func (r pageRun) getLength() int64   { return int64(r.pageCount * pageSize) }
func (r pageRun) getEndPage() uint64 { return r.page + r.pageCount }

// listRuns returns the addresses of blocks, in the same order.
func listRuns(blocks []block) []pageRun {
	var runs []pageRun
	for _, b := range blocks {
		if last := len(runs) - 1; last >= 0 && b.address == (address{runs[last].segmentID, runs[last].getEndPage()}) {
			runs[last].pageCount++
		} else {
			runs = append(runs, pageRun{b.address, 1})
		}
	}
	return runs
}

const chunkPageCount = 2048

// addressSet is a sparse bitmap. Its keys are the first addresses of aligned chunks.
type addressSet map[address]*[chunkPageCount / 64]uint64

func locateBit(a address) (chunk address, word uint64, mask uint64) {
	index := a.page % chunkPageCount
	return address{a.segmentID, a.page - index}, index / 64, 1 << (index % 64)
}

func (s addressSet) contains(a address) bool {
	chunk, word, mask := locateBit(a)
	bits := s[chunk]
	return bits != nil && bits[word]&mask != 0
}

func (s addressSet) addRun(run pageRun) {
	for page := run.page; page < run.getEndPage(); page += 64 - page%64 {
		chunk, word, mask := locateWord(run, page)
		if s[chunk] == nil {
			s[chunk] = new([chunkPageCount / 64]uint64)
		}
		s[chunk][word] |= mask
	}
}

func (s addressSet) removeRun(run pageRun) {
	for page := run.page; page < run.getEndPage(); page += 64 - page%64 {
		if chunk, word, mask := locateWord(run, page); s[chunk] != nil {
			s[chunk][word] &^= mask
		}
	}
}

// locateWord is locateBit for the pages of run from page to the end of its word.
func locateWord(run pageRun, page uint64) (chunk address, word uint64, mask uint64) {
	chunk, word, _ = locateBit(address{run.segmentID, page})
	return chunk, word, (1<<min(run.getEndPage()-page, 64) - 1) << (page % 64)
}

// removeChunks frees the chunks of a segment that lie entirely below endPage.
func (s addressSet) removeChunks(segmentID, endPage uint64) {
	maps.DeleteFunc(s, func(chunk address, _ *[chunkPageCount / 64]uint64) bool {
		return chunk.segmentID == segmentID && chunk.page+chunkPageCount <= endPage
	})
}
