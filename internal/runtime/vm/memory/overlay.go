package memory

import (
	"context"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ListOmittedPages returns the addresses of the changed pages that Options.OmitsPages left out. The
// image holds older contents or holes there, and the next capture counts them as changed. WriteTo adds
// to those of a live snapshot.
func (s *Snapshot) ListOmittedPages() []sparse.Extent { return slices.Clone(s.omitted) }

// CountOmittedBytes returns the size of the omitted pages that no feed carries, and of those that Options.DefersPages left out.
func (s *Snapshot) CountOmittedBytes() uint64 {
	return s.omitted.countBytes() - s.delivered.countBytes() - s.pendingBytes + s.deferredBytes
}

// omitIfRewritten omits a batch of a live snapshot that has mostly been written again since the capture,
// because its copy would be stale at once. Samples cannot tell that of memory that is swept slowly.
func (s *Snapshot) omitIfRewritten(pages pageSet) bool {
	if !s.omittable.contains(pages) {
		return false
	}
	s.liveMu.Lock()
	defer s.liveMu.Unlock()
	var written pageSet
	query := scanQuery{required: pageIsWritten, anyOf: pageIsPresent | pageIsSwapped, returned: pageIsWritten}
	err := s.liveSpace.scan(pages.getBounds(), query, func(extent sparse.Extent, _ uint64) { written.add(extent) })
	if err != nil || written.intersect(pages).countBytes()*sampleCount <= pages.countBytes()*maxLiveChangedSampleCount {
		return false
	}
	s.omitted = s.omitted.union(pages)
	return true
}

// OmitPagesBeyond makes a live snapshot copy at most maxBytes, as far as it can leave pages to the next capture.
func (s *Snapshot) OmitPagesBeyond(maxBytes uint64) {
	var omitted pageSet
	s.batches = slices.DeleteFunc(s.batches, func(b batch) bool {
		isOmitted := s.changedBytes > maxBytes && s.omittable.contains(b.pages)
		if isOmitted {
			omitted, s.changedBytes = omitted.union(b.pages), s.changedBytes-b.pages.countBytes()
		}
		return isOmitted
	})
	s.omitted = s.omitted.union(omitted)
}

// GetRegion returns the extent of the image that holds the snapshot's pages.
func (s *Snapshot) GetRegion() sparse.Extent { return s.tracker.region }

// ReadOverlay implements sparse.Overlay for the omitted pages, which it reads from the process. It
// may be called concurrently, and after Accept, for as long as the process stays frozen. With a feed, it may run.
func (s *Snapshot) ReadOverlay(_ context.Context, extents []sparse.Extent, buffer []byte) error {
	pages := make(pageSet, len(extents))
	for index, extent := range extents {
		pages[index] = sparse.Extent{Offset: extent.Offset - s.tracker.region.Offset, Length: extent.Length}
		if extent.Length == 0 || pages[index].Offset >= sparse.RegionSize || s.omitted.countBytesWithin(pages[index]) != extent.Length {
			return fmt.Errorf("read overlay: the image range %#x-%#x is not omitted", extent.Offset, extent.End())
		}
	}
	if s.feed != nil {
		s.readFedPages(pages, buffer)
	} else if err := readPages(s.tracker.pid, s.access, pages, buffer); err != nil {
		return fmt.Errorf("read omitted pages of PID %d: %w", s.tracker.pid, err)
	}
	return nil
}
