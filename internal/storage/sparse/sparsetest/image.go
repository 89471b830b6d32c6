// Package sparsetest provides an in-memory image for tests. It is also the reference model of the
// contracts in package sparse.
package sparsetest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

type page = [sparse.PageSize]byte

// Image is an immutable in-memory sparse.Reader. The zero value is empty.
type Image struct {
	pages map[uint64]*page
}

// ReadAt implements sparse.Reader.
func (i *Image) ReadAt(_ context.Context, buffer []byte, offset uint64) error {
	for len(buffer) > 0 {
		pageOffset := offset % sparse.PageSize
		length := min(uint64(len(buffer)), sparse.PageSize-pageOffset)
		if data := i.pages[offset-pageOffset]; data != nil {
			copy(buffer[:length], data[pageOffset:])
		} else {
			clear(buffer[:length])
		}
		buffer, offset = buffer[length:], offset+length
	}
	return nil
}

// ListExtents implements sparse.Reader.
func (i *Image) ListExtents(_ context.Context, within sparse.Extent) ([]sparse.Extent, error) {
	var extents []sparse.Extent
	for _, offset := range slices.Sorted(maps.Keys(i.pages)) {
		switch {
		case offset < within.Offset || offset >= within.End():
		case len(extents) > 0 && extents[len(extents)-1].End() == offset:
			extents[len(extents)-1].Length += sparse.PageSize
		default:
			extents = append(extents, sparse.Extent{Offset: offset, Length: sparse.PageSize})
		}
	}
	return extents, nil
}

// Writer is an in-memory sparse.Writer that rejects violations of that interface's contract.
type Writer struct {
	mu      sync.Mutex
	kept    map[uint64]*page
	written map[uint64]*page
}

// NewWriter starts an image based on base, which may be nil.
func NewWriter(base *Image) *Writer {
	writer := &Writer{kept: map[uint64]*page{}, written: map[uint64]*page{}}
	if base != nil {
		maps.Copy(writer.kept, base.pages)
	}
	return writer
}

// WriteAt implements sparse.Writer.
func (w *Writer) WriteAt(_ context.Context, data []byte, offset uint64) error {
	if offset%sparse.PageSize != 0 || len(data)%sparse.PageSize != 0 {
		return fmt.Errorf("write of %d bytes at offset %#x is not page-aligned", len(data), offset)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for contents := range slices.Chunk(data, sparse.PageSize) {
		if w.written[offset] != nil {
			return fmt.Errorf("page at offset %#x is written twice", offset)
		}
		w.written[offset] = (*page)(slices.Clone(contents))
		offset += sparse.PageSize
	}
	return nil
}

// Clear implements sparse.Writer.
func (w *Writer) Clear(_ context.Context, extent sparse.Extent) error {
	if extent.Offset%sparse.PageSize != 0 || extent.Length%sparse.PageSize != 0 {
		return fmt.Errorf("clear of %d bytes at offset %#x is not page-aligned", extent.Length, extent.Offset)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.kept, func(offset uint64, _ *page) bool {
		return offset >= extent.Offset && offset < extent.End()
	})
	return nil
}

// CountWrittenBytes returns the total length of all writes.
func (w *Writer) CountWrittenBytes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.written) * sparse.PageSize
}

// Finish returns the new image.
func (w *Writer) Finish() *Image {
	w.mu.Lock()
	defer w.mu.Unlock()
	pages := maps.Clone(w.kept)
	maps.Copy(pages, w.written)
	maps.DeleteFunc(pages, func(_ uint64, data *page) bool { return *data == page{} })
	return &Image{pages: pages}
}
