package store

import (
	"context"
	"fmt"

	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

var _ sparse.Feed = (*Image)(nil)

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

// OpenMovingImage is OpenImage for an image that only the store at sourceAddress has whole, and whose overlay it serves.
// The stores at holderAddresses, which have an ancestor of it, are asked first.
func (s *Store) OpenMovingImage(ctx context.Context, jobID string, reference Reference, sourceAddress string, holderAddresses []string) (*Image, error) {
	image, err := s.OpenImage(ctx, jobID, reference, []string{sourceAddress})
	if err != nil {
		return nil, err
	}
	image.sources.fallback = image.sources.sources[0]
	for _, holderAddress := range holderAddresses {
		image.sources.sources = append(image.sources.sources, peer{image.lineage, holderAddress})
	}
	return image, nil
}

// PrepareOverlay keeps handshakes out of a later ReadOverlay of an image with the same source.
func (i *Image) PrepareOverlay(ctx context.Context) {
	if writer, err := i.getOverlayWriter(); err == nil {
		i.lineage.store.pool.openIdle(ctx, writer.address, sparse.ParallelReadCount)
	}
}

// getOverlayWriter returns the image's first source, which serves its overlay.
func (i *Image) getOverlayWriter() (peer, error) {
	if len(i.sources.sources) == 0 {
		return peer{}, i.wrapError("read the overlay of", fmt.Errorf("0 sources, expected at least 1: %w", ErrInvalid))
	}
	return i.sources.sources[0].(peer), nil
}

// ReadOverlay implements sparse.Overlay. It is urgent unless ctx has another pacing.Demand.
func (i *Image) ReadOverlay(ctx context.Context, extents []sparse.Extent, buffer []byte) error {
	writer, err := i.getOverlayWriter()
	if err != nil {
		return err
	}
	request := writer.newRequest(i.lineage.store.getTransfer(ctx, pacing.Urgent).GetClass())
	request.Operation = &storepb.Request_GetOverlay{GetOverlay: &storepb.GetOverlay{Reference: i.GetReference(), Extents: encodeExtents(extents)}}
	received, err := writer.read(ctx, request, buffer, sourceTimeout)
	if err == nil && len(received) != len(buffer) {
		err = fmt.Errorf("received %d bytes, expected %d: %w", len(received), len(buffer), ErrInvalid)
	}
	if err == nil {
		i.lineage.job.transferredBytes.Add(uint64(len(buffer)))
	}
	return i.wrapError("read the overlay of", err)
}

// ListFeedBatch implements sparse.Feed.
func (i *Image) ListFeedBatch(ctx context.Context, region int, index uint32) ([]sparse.Extent, error) {
	writer, err := i.getOverlayWriter()
	if err != nil {
		return nil, err
	}
	request, response := writer.newRequest(pacing.Urgent), &storepb.Response{}
	request.Operation = &storepb.Request_ListFeedBatch{ListFeedBatch: &storepb.ListFeedBatch{Reference: i.GetReference(), Region: uint32(region), Index: index}}
	if _, err := writer.exchange(ctx, func(c *connection) error { return c.send(request, nil) }, response, nil, sourceTimeout); err != nil {
		return nil, i.wrapError("list the feed of", err)
	}
	extents, err := decodeExtents(response.Extents)
	return extents, i.wrapError("list the feed of", err)
}

func encodeExtents(extents []sparse.Extent) (encoded []*storepb.Extent) {
	for _, extent := range extents {
		encoded = append(encoded, &storepb.Extent{Offset: extent.Offset, Length: extent.Length})
	}
	return encoded
}

// decodeExtents accepts only whole pages of an image.
func decodeExtents(encoded []*storepb.Extent) ([]sparse.Extent, error) {
	extents := make([]sparse.Extent, len(encoded))
	for index, extent := range encoded {
		extents[index] = sparse.Extent{Offset: extent.GetOffset(), Length: extent.GetLength()}
		if _, err := convertToPages(extents[index]); err != nil {
			return nil, err
		}
	}
	return extents, nil
}

func (s *Store) serveListFeedBatch(request *storepb.Request) ([]*storepb.Extent, error) {
	list := request.GetListFeedBatch()
	overlay, err := s.findOverlay(request.GetJobId(), list.GetReference())
	if err != nil {
		return nil, err
	}
	feed, isFeed := overlay.(sparse.Feed)
	if !isFeed {
		return nil, fmt.Errorf("the overlay is not a feed: %w", ErrInvalid)
	}
	extents, err := feed.ListFeedBatch(s.ctx, int(list.GetRegion()), list.GetIndex())
	return encodeExtents(extents), err
}

func (s *Store) serveGetOverlay(request *storepb.Request, buffer *batchBuffer) ([]byte, error) {
	extents, err := decodeExtents(request.GetGetOverlay().GetExtents())
	if err != nil {
		return nil, err
	}
	var length uint64
	for _, extent := range extents {
		if length += extent.Length; length > sparse.MaxOverlayBytes {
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
