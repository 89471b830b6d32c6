// Package sparse defines the image: an immutable, sparse array of 2^63 bytes.
//
// Everything in a checkpoint is an image: a rank, the job directory and the logs. Their producers
// know only the interfaces here, and package store makes images incremental, verified and durable.
package sparse

import "context"

const (
	// PageSize is the unit in which images are written and compared.
	PageSize = 4096
	// RegionSize is the size of a region. One region covers a process's virtual address space.
	RegionSize = 1 << 48
	// RegionCount is the number of regions in an image.
	RegionCount = 1 << 15
)

// Extent is the byte range [Offset, Offset+Length).
type Extent struct {
	Offset uint64
	Length uint64
}

// End returns the first offset after the extent.
func (e Extent) End() uint64 { return e.Offset + e.Length }

// Everything covers a whole image.
var Everything = Extent{Length: RegionSize * RegionCount}

// GetRegion returns the extent of the region with the given index.
func GetRegion(index int) Extent {
	return Extent{Offset: uint64(index) * RegionSize, Length: RegionSize}
}

// Reader reads an image. It is safe for concurrent use.
type Reader interface {
	// ReadAt fills buffer from offset, at any alignment. Holes read as zeros.
	ReadAt(ctx context.Context, buffer []byte, offset uint64) error
	// ListExtents returns the sorted, merged ranges inside within that hold data. A page of zeros
	// is always a hole. within must be page-aligned.
	ListExtents(ctx context.Context, within Extent) ([]Extent, error)
}

// Writer builds an image as a set of changes to a base image. It is safe for concurrent use.
//
// Each page is written at most once. A write takes precedence over a Clear of the same page,
// whatever their order. A page written with the contents that it has in the base stores nothing,
// so a producer that does not know what changed clears a range and writes all of it.
type Writer interface {
	// WriteAt stores data at offset. Both offset and len(data) are multiples of PageSize.
	// It does not retain data.
	WriteAt(ctx context.Context, data []byte, offset uint64) error
	// Clear drops the base image's pages in extent, which must be page-aligned.
	Clear(ctx context.Context, extent Extent) error
}

// ParallelReadCount reads of MaxOverlayBytes in flight fill a link of 10 Gbit/s with a round trip of 3 ms.
const ParallelReadCount = 16

// MaxOverlayBytes limits one call of Overlay.ReadOverlay.
const MaxOverlayBytes = 512 << 10

// Overlay supplies pages that belong to an image but were left out of it. In a migration they are
// the memory that keeps changing, which goes from process to process without being stored. It is
// safe for concurrent use.
type Overlay interface {
	// ReadOverlay fills buffer with extents, one after the other. They are page-aligned, lie in one
	// region, and are len(buffer) bytes long together.
	ReadOverlay(ctx context.Context, extents []Extent, buffer []byte) error
}

// MaxFeedExtentCount limits one result of Feed.ListFeedBatch.
const MaxFeedExtentCount = 2048

// Feed is the Overlay of a process that is still running. It says which pages to read when.
type Feed interface {
	Overlay
	// ListFeedBatch returns sorted extents, relative to the start of region, or none at the end of that region's feed.
	// index counts a region's batches from 0. A call may be repeated, and may wait for the process.
	ListFeedBatch(ctx context.Context, region int, index uint32) ([]Extent, error)
}
