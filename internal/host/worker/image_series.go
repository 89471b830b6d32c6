package worker

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// imageSeries is the successive images of one rank, of the job directory or of the logs. It keeps the
// newest open, as the base of the next.
//
// It is the sparse.Writer of the next image. The store's writer is created at the first write,
// which keeps that work out of the pause unless staging memory runs out.
//
// One operation at a time writes it. Only fork and release may be called meanwhile.
type imageSeries struct {
	store *store.Store
	jobID string
	// referenceCount counts the rank and the operation that use the series.
	referenceCount atomic.Int32

	// baseMu is held while a snapshot becomes the base, so that fork sees both or neither.
	baseMu sync.Mutex
	base   *store.Image
	// baseIsLocal is false while base may lack blocks on this host.
	baseIsLocal bool
	snapshot    Snapshot
	streamTo    string
	// streamContext, if set, ends the stream of the pending snapshot early.
	streamContext context.Context
	// holderAddresses names the other stores that had the base, or an ancestor of it, when that was saved. baseMu guards it.
	holderAddresses []string

	// progress is that of the newest image, or nil before its first write.
	progress atomic.Pointer[imageProgress]

	mu     sync.Mutex
	writer *store.Writer
}

// imageProgress measures the transfers of an image's lineage from the creation of its writer on.
type imageProgress struct {
	writer     *store.Writer
	startBytes uint64
}

func newImageSeries(blocks *store.Store, jobID string) *imageSeries {
	s := &imageSeries{store: blocks, jobID: jobID}
	s.referenceCount.Store(1)
	return s
}

// retain keeps the series open until one more release.
func (s *imageSeries) retain() {
	s.referenceCount.Add(1)
}

func (s *imageSeries) release() {
	if s.referenceCount.Add(-1) == 0 {
		s.close()
	}
}

// fork returns a second series that continues from the same base, for a migration of rank.
func (s *imageSeries) fork(rank Rank) (forked *imageSeries, err error) {
	s.baseMu.Lock()
	defer s.baseMu.Unlock()
	rank.ForkBase()
	forked = newImageSeries(s.store, s.jobID)
	forked.holderAddresses = s.holderAddresses
	if s.base != nil {
		forked.base, err = s.base.Reopen()
	}
	return forked, err
}

func (s *imageSeries) setHolders(addresses ...string) {
	s.baseMu.Lock()
	defer s.baseMu.Unlock()
	s.holderAddresses = addresses
}

func (s *imageSeries) getWriter(ctx context.Context) (*store.Writer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writer != nil {
		return s.writer, nil
	}
	if err := s.fetchBase(ctx); err != nil {
		return nil, err
	}
	writer, err := s.newWriter(ctx, s.base)
	s.writer = writer
	return writer, err
}

func (s *imageSeries) newWriter(ctx context.Context, base *store.Image) (*store.Writer, error) {
	writer, err := s.store.NewWriter(ctx, s.jobID, base, store.WriterOptions{StreamTo: s.streamTo, StreamContext: s.streamContext})
	if err == nil {
		s.progress.Store(&imageProgress{writer, writer.GetTransferredBytes()})
	}
	return writer, err
}

// getTransferredBytes may be called at any time.
func (s *imageSeries) getTransferredBytes() uint64 {
	if progress := s.progress.Load(); progress != nil {
		return progress.writer.GetTransferredBytes() - progress.startBytes
	}
	return 0
}

// beginSave makes the stream of the pending snapshot end with streamContext, and estimates the size of its image.
func (s *imageSeries) beginSave(streamContext context.Context) (sizeBytes uint64) {
	if s.snapshot != nil && s.writer == nil {
		s.streamContext = streamContext
		s.progress.Store(nil)
	}
	if s.base != nil {
		sizeBytes = s.base.GetSizeBytes()
	}
	return max(sizeBytes, s.countPendingBytes())
}

// countPendingBytes returns the changes in the pending snapshot, or 0 if they are unknown.
func (s *imageSeries) countPendingBytes() uint64 {
	if sized, isSized := s.snapshot.(SizedSnapshot); isSized {
		return sized.GetChangedBytes()
	}
	return 0
}

func (s *imageSeries) fetchBase(ctx context.Context) error {
	if s.base == nil || s.baseIsLocal {
		return nil
	}
	err := s.base.Fetch(ctx)
	s.baseIsLocal = err == nil
	return err
}

// WriteAt implements sparse.Writer.
func (s *imageSeries) WriteAt(ctx context.Context, data []byte, offset uint64) error {
	writer, err := s.getWriter(ctx)
	if err != nil {
		return err
	}
	return writer.WriteAt(ctx, data, offset)
}

// Clear implements sparse.Writer.
func (s *imageSeries) Clear(ctx context.Context, extent sparse.Extent) error {
	writer, err := s.getWriter(ctx)
	if err != nil {
		return err
	}
	return writer.Clear(ctx, extent)
}

// setBase makes image, which may be on other hosts, the base.
func (s *imageSeries) setBase(image *store.Image) {
	s.close()
	s.base, s.baseIsLocal = image, false
}

// writeSnapshot turns the pending snapshot into the new base, and returns the bytes that it added.
// If streamTo is not empty, that host receives the new blocks while they are written.
func (s *imageSeries) writeSnapshot(ctx context.Context, streamTo string) (storedBytes uint64, err error) {
	defer s.discard()
	s.streamTo = streamTo
	pacing.GetTransfer(ctx, nil).AddExpectedBytes(int64(s.countPendingBytes()))
	if err := s.snapshot.WriteTo(ctx, s); err != nil {
		return 0, fmt.Errorf("write image: %w", err)
	}
	writer, err := s.getWriter(ctx)
	if err != nil {
		return 0, fmt.Errorf("write image: %w", err)
	}
	image, err := writer.Finish(ctx)
	if err != nil {
		return 0, fmt.Errorf("write image: %w", err)
	}
	s.baseMu.Lock()
	defer s.baseMu.Unlock()
	s.snapshot.Accept(image)
	s.snapshot, s.writer = nil, nil
	s.setBase(image)
	s.baseIsLocal = true
	return writer.GetStoredBytes(), nil
}

// describeBase returns the reference and size of the base, without holders.
func (s *imageSeries) describeBase() *gangpb.SavedImage {
	return &gangpb.SavedImage{Reference: s.base.GetReference(), SizeBytes: s.base.GetSizeBytes()}
}

// discard drops the pending snapshot and whatever was written of its image.
func (s *imageSeries) discard() {
	if s.snapshot != nil {
		s.snapshot.Discard()
	}
	if s.writer != nil {
		s.writer.Abort()
	}
	s.snapshot, s.writer, s.streamTo, s.streamContext = nil, nil, "", nil
}

func (s *imageSeries) close() {
	s.discard()
	if s.base != nil {
		s.base.Close()
		s.base = nil
	}
}
