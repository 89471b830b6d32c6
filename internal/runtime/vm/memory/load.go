package memory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// loadBatchSize keeps a batch in a core's cache from its arrival until it is in the process.
const loadBatchSize = sparse.MaxOverlayBytes

// A load advances through loadStripeCount parts of the memory at once. In a rollback, the wait for changed
// pages from the disk then overlaps the page faults for the kept ones.
const loadStripeCount = 8

var loadBuffers = sync.Pool{New: func() any { return new([loadBatchSize]byte) }}

// Load copies the pages at the addresses in extents from a region of image into the private
// mappings of a stopped process, whatever their protection. Holes are written as zeros. extents are
// page-aligned and disjoint. With proc_mem.force_override=ptrace, the calling thread must trace the process.
func Load(ctx context.Context, pid int, region int, image sparse.Reader, extents []sparse.Extent) error {
	return HugePageArea{}.Load(ctx, pid, region, image, extents)
}

// Load is the function Load, except that the area receives its chunks.
func (a HugePageArea) Load(ctx context.Context, pid int, region int, image sparse.Reader, extents []sparse.Extent) error {
	return a.loadPages(ctx, pid, extents, func(ctx context.Context, pages pageSet, buffer []byte) error {
		for extent, contents := range pages.layOut(buffer) {
			if err := image.ReadAt(ctx, contents, sparse.GetRegion(region).Offset+extent.Offset); err != nil {
				return fmt.Errorf("read pages %#x-%#x: %w", extent.Offset, extent.End(), err)
			}
		}
		return nil
	})
}

// LoadOverlay is Load for the pages that a snapshot omitted.
func (a HugePageArea) LoadOverlay(ctx context.Context, pid int, region int, overlay sparse.Overlay, extents []sparse.Extent) error {
	return a.loadPages(ctx, pid, extents, func(ctx context.Context, pages pageSet, buffer []byte) error {
		imageExtents := slices.Clone(pages)
		for index := range imageExtents {
			imageExtents[index].Offset += sparse.GetRegion(region).Offset
		}
		return overlay.ReadOverlay(ctx, imageExtents, buffer)
	})
}

func (a HugePageArea) loadPages(ctx context.Context, pid int, pages pageSet, read func(context.Context, pageSet, []byte) error) error {
	space, err := openAddressSpace(pid, os.O_RDWR)
	if err != nil {
		return fmt.Errorf("load memory of PID %d: %w", pid, err)
	}
	defer space.close()
	// One worker fills a huge page, because each of several concurrent faults would allocate and clear one.
	batches := interleaveBatches(slices.Concat(pages.subtract(a.chunks).splitIntoBatches(loadBatchSize), pages.intersect(a.chunks).splitIntoChunks()))
	loadBatch := func(ctx context.Context, index int) error {
		data := loadBuffers.Get().(*[loadBatchSize]byte)
		defer loadBuffers.Put(data)
		for _, part := range batches[index].splitIntoBatches(loadBatchSize) {
			buffer := data[:part.countBytes()]
			if err := read(ctx, part, buffer); err != nil {
				return err
			}
			if err := space.writePages(a.locate(part), buffer); err != nil {
				return err
			}
		}
		return nil
	}
	isDenied := make([]bool, len(batches))
	err = runInParallel(ctx, sparse.ParallelReadCount, len(batches), func(ctx context.Context, index int) error {
		err := loadBatch(ctx, index)
		if isDenied[index] = errors.Is(err, unix.EIO); isDenied[index] {
			return nil
		}
		return err
	})
	for index := 0; index < len(batches) && err == nil; index++ {
		if isDenied[index] {
			err = loadBatch(ctx, index) // Only the tracer's thread may be allowed to write read-only pages.
		}
	}
	if err != nil {
		return fmt.Errorf("load memory of PID %d: %w", pid, err)
	}
	return nil
}

// interleaveBatches returns batches in an order that takes one from each stripe in turn.
func interleaveBatches(batches []pageSet) []pageSet {
	interleaved, stripeLength := make([]pageSet, 0, len(batches)), (len(batches)+loadStripeCount-1)/loadStripeCount
	for position := range stripeLength {
		for index := position; index < len(batches); index += stripeLength {
			interleaved = append(interleaved, batches[index])
		}
	}
	return interleaved
}
