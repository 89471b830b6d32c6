package store

import (
	"context"
	"fmt"

	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

var _ sparse.Overlay = (*Image)(nil)

// ServeOverlay lets other hosts read overlay through their handles of this image, until withdraw is
// called. The store keeps nothing of it.
func (i *Image) ServeOverlay(overlay sparse.Overlay) (withdraw func()) {
	setOverlay := func(overlay sparse.Overlay) {
		i.lineage.mu.Lock()
		defer i.lineage.mu.Unlock()
		i.root.overlay = overlay
	}
	setOverlay(overlay)
	return func() { setOverlay(nil) }
}

// PrepareOverlay keeps handshakes out of a later ReadOverlay of an image with the same source.
func (i *Image) PrepareOverlay(ctx context.Context) {
	for _, writer := range i.sources.sources {
		i.lineage.store.pool.openIdle(ctx, writer.(peer).address, sparse.ParallelReadCount)
	}
}

// ReadOverlay implements sparse.Overlay. The image must have one source, which serves the overlay.
func (i *Image) ReadOverlay(ctx context.Context, extents []sparse.Extent, buffer []byte) error {
	if len(i.sources.sources) != 1 {
		return i.wrapError("read the overlay of", fmt.Errorf("%d sources, expected 1: %w", len(i.sources.sources), ErrInvalid))
	}
	get := &storepb.GetOverlay{Reference: i.GetReference()}
	for _, extent := range extents {
		get.Extents = append(get.Extents, &storepb.Extent{Offset: extent.Offset, Length: extent.Length})
	}
	writer := i.sources.sources[0].(peer)
	request := writer.newRequest(pacing.Urgent)
	request.Operation = &storepb.Request_GetOverlay{GetOverlay: get}
	received, err := writer.read(ctx, request, buffer, sourceTimeout)
	if err == nil && len(received) != len(buffer) {
		err = fmt.Errorf("received %d bytes, expected %d: %w", len(received), len(buffer), ErrInvalid)
	}
	if err == nil {
		i.lineage.job.transferredBytes.Add(uint64(len(buffer)))
	}
	return i.wrapError("read the overlay of", err)
}

func (s *Store) serveGetOverlay(request *storepb.Request, buffer *batchBuffer) ([]byte, error) {
	var extents []sparse.Extent
	var length uint64
	for _, encoded := range request.GetGetOverlay().GetExtents() {
		extent := sparse.Extent{Offset: encoded.GetOffset(), Length: encoded.GetLength()}
		if _, err := convertToPages(extent); err != nil {
			return nil, err
		}
		if extents, length = append(extents, extent), length+extent.Length; length > sparse.MaxOverlayBytes {
			return nil, fmt.Errorf("the extents exceed %d bytes: %w", sparse.MaxOverlayBytes, ErrInvalid)
		}
	}
	overlay, err := s.findOverlay(request.GetJobId(), request.GetGetOverlay().GetReference())
	if err == nil {
		err = overlay.ReadOverlay(s.ctx, extents, buffer[:length])
	}
	if err != nil {
		return nil, err
	}
	// An overlay that was withdrawn meanwhile may have changed during the read.
	if current, _ := s.findOverlay(request.GetJobId(), request.GetGetOverlay().GetReference()); current != overlay {
		return nil, fmt.Errorf("the overlay was withdrawn: %w", ErrClosed)
	}
	return buffer[:length], nil
}

func (s *Store) findOverlay(jobID string, reference Reference) (sparse.Overlay, error) {
	lineageID, top, err := decodeReference(reference)
	if err != nil {
		return nil, err
	}
	if l := s.findLineage(jobID, lineageID); l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if r := l.roots[top]; r != nil && r.overlay != nil {
			return r.overlay, nil
		}
	}
	return nil, fmt.Errorf("the image has no overlay: %w", ErrClosed)
}
