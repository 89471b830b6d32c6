package memory

import (
	"iter"
	"os"
	"sort"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// HugePageArea is a temporary mapping with MADV_HUGEPAGE that receives whole chunks in place of their own addresses.
// The process then moves the huge pages there, so its mappings keep their flags. The zero value has no chunks.
type HugePageArea struct {
	// Address is where the first chunk lies. It is a multiple of HugePageSize.
	Address uint64

	chunks pageSet
	// offsets holds the position in the area of each extent of chunks, and then the area's size.
	offsets []uint64
}

// HugePageSize is the unit of a HugePageArea.
const HugePageSize = chunkSize

// PlanHugePageArea selects those of chunks, a result of ListFullChunks, that the stopped process has not populated.
func PlanHugePageArea(pid int, chunks []sparse.Extent) (area HugePageArea, err error) {
	full := pageSet(chunks)
	if len(full) == 0 || !probeScanFeatures().hasScan || !canUseHugePages() {
		return area, nil
	}
	space, err := openAddressSpace(pid, os.O_RDONLY)
	if err != nil {
		return area, err
	}
	defer space.close()
	var populated pageSet
	err = space.scan(full.getBounds(), scanQuery{anyOf: pageIsPresent | pageIsSwapped}, func(extent sparse.Extent, _ uint64) { populated.add(extent) })
	area.chunks, area.offsets = ListFullChunks(full.subtract(populated)), []uint64{0}
	for _, extent := range area.chunks {
		area.offsets = append(area.offsets, area.GetSize()+extent.Length)
	}
	return area, err
}

// ListFullChunks returns the chunks that lie entirely in one of pages, which are sorted and disjoint. A huge page for those
// takes no more memory than small ones. It does not join adjacent extents, which may belong to two mappings.
func ListFullChunks(pages []sparse.Extent) (chunks []sparse.Extent) {
	for _, extent := range pages {
		if start, end := (extent.Offset+chunkSize-1)&^(chunkSize-1), extent.End()&^(chunkSize-1); start < end {
			chunks = append(chunks, newExtent(start, end))
		}
	}
	return chunks
}

// GetSize returns the bytes that the area needs.
func (a HugePageArea) GetSize() uint64 {
	if len(a.offsets) == 0 {
		return 0
	}
	return a.offsets[len(a.offsets)-1]
}

// ListChunks returns the addresses whose pages the area receives.
func (a HugePageArea) ListChunks() []sparse.Extent { return a.chunks }

// ListMoves yields each part of target that the area holds, with its address there.
func (a HugePageArea) ListMoves(target sparse.Extent) iter.Seq2[sparse.Extent, uint64] {
	return func(yield func(sparse.Extent, uint64) bool) {
		for _, extent := range a.chunks.intersect(pageSet{target}) {
			if !yield(extent, a.translate(extent.Offset)) {
				return
			}
		}
	}
}

// translate takes an address in a.chunks.
func (a HugePageArea) translate(address uint64) uint64 {
	index := sort.Search(len(a.chunks), func(index int) bool { return a.chunks[index].End() > address })
	return a.Address + a.offsets[index] + address - a.chunks[index].Offset
}

// locate returns where a batch is written. Either all or none of its pages are in the area.
func (a HugePageArea) locate(pages pageSet) pageSet {
	if !a.chunks.overlaps(pages[0]) {
		return pages
	}
	located := make(pageSet, len(pages))
	for index, extent := range pages {
		located[index] = sparse.Extent{Offset: a.translate(extent.Offset), Length: extent.Length}
	}
	return located
}
