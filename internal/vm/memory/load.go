package memory

import (
	"context"
	"fmt"
	"os"

	"github.com/gang-cluster/gang/internal/sparse"
)

// Load copies the pages at the addresses in extents from a region of image into the private
// mappings of a stopped process, whatever their protection. Holes are written as zeros. extents are
// page-aligned and disjoint. The work runs on cpus, if there are any.
func Load(ctx context.Context, pid int, region int, image sparse.Reader, extents []sparse.Extent, cpus []int) error {
	space, err := openAddressSpace(pid, os.O_RDWR)
	if err != nil {
		return fmt.Errorf("load memory of PID %d: %w", pid, err)
	}
	defer space.close()
	batches := pageSet(extents).splitIntoBatches()
	err = runInParallel(ctx, cpus, len(batches), func(ctx context.Context, index int) error {
		data := overflowBlocks.Get().(*block)
		defer overflowBlocks.Put(data)
		for extent, contents := range batches[index].layOut(data[:]) {
			if err := image.ReadAt(ctx, contents, sparse.GetRegion(region).Offset+extent.Offset); err != nil {
				return fmt.Errorf("read pages %#x-%#x: %w", extent.Offset, extent.End(), err)
			}
		}
		return space.writePages(batches[index], data[:])
	})
	if err != nil {
		return fmt.Errorf("load memory of PID %d: %w", pid, err)
	}
	return nil
}
