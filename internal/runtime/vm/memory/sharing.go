package memory

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Relative is one of the processes that descend from one execve, and so may share pages copy-on-write.
type Relative struct {
	PID      int
	Mappings []Mapping
}

// Sharing tells which pages a process has in common with its relatives, at equal addresses. The first
// relative that has a page saves it, and lends it to the others.
type Sharing struct {
	// Borrowed holds the pages that each earlier relative saves, by the index of that relative.
	Borrowed [][]sparse.Extent

	borrowed, lent pageSet
}

// FindSharing returns the Options.Sharing of each relative. See journal/shared-pages.md.
func FindSharing(ctx context.Context, relatives []Relative) ([]*Sharing, error) {
	sharings := make([]*Sharing, len(relatives))
	spaces := make([]*addressSpace, 0, len(relatives))
	defer func() {
		for _, space := range spaces {
			space.close()
		}
	}()
	owned := make([]pageSet, len(relatives))
	for index, relative := range relatives {
		space, err := openAddressSpace(relative.PID, os.O_RDONLY)
		if err != nil {
			return nil, err
		}
		spaces = append(spaces, space)
		pages, err := space.scanMappings(relative.Mappings, probeScanFeatures())
		if err != nil {
			return nil, fmt.Errorf("scan memory of PID %d: %w", relative.PID, err)
		}
		sharing := &Sharing{Borrowed: make([][]sparse.Extent, index)}
		sharings[index], owned[index] = sharing, pages.populated
		for lender := range index {
			common, err := findCommonPages(ctx, spaces[lender], space, owned[lender].intersect(owned[index]))
			if err != nil {
				return nil, fmt.Errorf("compare memory of PIDs %d and %d: %w", relatives[lender].PID, relative.PID, err)
			}
			if len(common) > 0 {
				sharing.Borrowed[lender], sharing.borrowed = common, sharing.borrowed.union(common)
				owned[index], sharings[lender].lent = owned[index].subtract(common), sharings[lender].lent.union(common)
			}
		}
	}
	return sharings, nil
}

// listPages returns the borrowed and the lent pages. s may be nil.
func (s *Sharing) listPages() pageSet {
	if s == nil {
		return nil
	}
	return s.borrowed.union(s.lent)
}

// findCommonPages returns the candidates that two address spaces share.
func findCommonPages(ctx context.Context, first, second *addressSpace, candidates pageSet) (common pageSet, err error) {
	chunks := candidates.splitIntoChunks()
	results := make([]pageSet, len(chunks))
	err = runInParallel(ctx, countCopyWorkers(), len(chunks), func(_ context.Context, index int) (err error) {
		results[index], err = compareChunk(first, second, chunks[index])
		return err
	})
	for _, extent := range slices.Concat(results...) {
		common.add(extent)
	}
	return common, err
}

// compareChunk compares page frame numbers. Where the kernel hides them, as it does without
// CAP_SYS_ADMIN, and for swapped pages, it compares contents.
func compareChunk(first, second *addressSpace, pages pageSet) (common pageSet, err error) {
	// The kernel may move a page at any time and reuse its frame, so the first space is read twice.
	var readings [3]pagemapEntries
	for index, space := range []*addressSpace{first, second, first} {
		if readings[index], err = space.readEntries(pages.getBounds()); err != nil {
			return nil, err
		}
	}
	var undecided pageSet
	for page := range pages.split(pageSize) {
		a, b := readings[0].get(page.Offset), readings[1].get(page.Offset)
		switch frame := getFrameNumber(a); {
		case frame != 0 && getFrameNumber(b) != 0 && frame == getFrameNumber(readings[2].get(page.Offset)):
			if frame == getFrameNumber(b) {
				common.add(page)
			}
		case a&b&entryIsExclusive == 0:
			undecided.add(page)
		}
	}
	return common.union(findEqualPages(first, second, undecided)), nil
}

// findEqualPages takes the pages of one chunk. A page that cannot be read counts as different.
func findEqualPages(first, second *addressSpace, pages pageSet) (equal pageSet) {
	if len(pages) == 0 {
		return nil
	}
	a, b := overflowBlocks.Get().(*block), overflowBlocks.Get().(*block)
	defer overflowBlocks.Put(a)
	defer overflowBlocks.Put(b)
	for _, extent := range pages {
		firstCount, _ := first.memory.ReadAt(a[:extent.Length], int64(extent.Offset))
		secondCount, _ := second.memory.ReadAt(b[:extent.Length], int64(extent.Offset))
		for offset := 0; offset+pageSize <= min(firstCount, secondCount); offset += pageSize {
			if bytes.Equal(a[offset:offset+pageSize], b[offset:offset+pageSize]) {
				equal.add(sparse.Extent{Offset: extent.Offset + uint64(offset), Length: pageSize})
			}
		}
	}
	return equal
}
