package memory

import (
	"context"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/sparse"
)

// ListOmittedPages returns the addresses of the changed pages that Options.OmitsPages left out. The
// image holds older contents or holes there, and the next capture counts them as changed.
func (s *Snapshot) ListOmittedPages() []sparse.Extent { return slices.Clone(s.omitted) }

// GetRegion returns the extent of the image that holds the snapshot's pages.
func (s *Snapshot) GetRegion() sparse.Extent { return s.tracker.region }

// ReadOverlay implements sparse.Overlay for the omitted pages, which it reads from the process. It
// may be called concurrently, and after Accept, for as long as the process stays frozen.
func (s *Snapshot) ReadOverlay(_ context.Context, extents []sparse.Extent, buffer []byte) error {
	pages := make(pageSet, len(extents))
	for index, extent := range extents {
		pages[index] = sparse.Extent{Offset: extent.Offset - s.tracker.region.Offset, Length: extent.Length}
		if extent.Length == 0 || pages[index].Offset >= sparse.RegionSize || s.omitted.countBytesWithin(pages[index]) != extent.Length {
			return fmt.Errorf("read overlay: the image range %#x-%#x is not omitted", extent.Offset, extent.End())
		}
	}
	if err := readPages(s.tracker.pid, s.access, pages, buffer); err != nil {
		return fmt.Errorf("read omitted pages of PID %d: %w", s.tracker.pid, err)
	}
	return nil
}
