package worker

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/pacing"
	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/store"
)

// chain is the successive images of one rank, of the job directory or of the logs. It keeps the
// newest open, as the base of the next.
//
// It is the sparse.Writer of the next image. The store's writer is created at the first write,
// which keeps that work out of the pause unless staging memory runs out.
//
// One operation at a time writes it. Only fork and release may be called meanwhile.
type chain struct {
	store *store.Store
	jobID string
	// referenceCount counts the rank and the operation that use the chain.
	referenceCount atomic.Int32

	// baseMu is held while a snapshot becomes the base, so that fork sees both or neither.
	baseMu sync.Mutex
	base   *store.Image
	// baseIsLocal is false while base may lack blocks on this host.
	baseIsLocal bool
	snapshot    Snapshot
	streamTo    string

	mu     sync.Mutex
	writer *store.Writer
}

func newChain(blocks *store.Store, jobID string) *chain {
	c := &chain{store: blocks, jobID: jobID}
	c.referenceCount.Store(1)
	return c
}

// retain keeps the chain open until one more release.
func (c *chain) retain() {
	c.referenceCount.Add(1)
}

func (c *chain) release() {
	if c.referenceCount.Add(-1) == 0 {
		c.close()
	}
}

// fork returns a second chain that continues from the same base, for a migration of rank.
func (c *chain) fork(rank Rank) (forked *chain, err error) {
	c.baseMu.Lock()
	defer c.baseMu.Unlock()
	rank.ForkBase()
	forked = newChain(c.store, c.jobID)
	if c.base != nil {
		forked.base, err = c.base.Reopen()
	}
	return forked, err
}

func (c *chain) getWriter(ctx context.Context) (*store.Writer, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writer != nil {
		return c.writer, nil
	}
	if err := c.fetchBase(ctx); err != nil {
		return nil, err
	}
	writer, err := c.store.NewWriter(ctx, c.jobID, c.base, store.WriterOptions{StreamTo: c.streamTo})
	c.writer = writer
	return writer, err
}

func (c *chain) fetchBase(ctx context.Context) error {
	if c.base == nil || c.baseIsLocal {
		return nil
	}
	err := c.base.Fetch(ctx)
	c.baseIsLocal = err == nil
	return err
}

// WriteAt implements sparse.Writer.
func (c *chain) WriteAt(ctx context.Context, data []byte, offset uint64) error {
	writer, err := c.getWriter(ctx)
	if err != nil {
		return err
	}
	return writer.WriteAt(ctx, data, offset)
}

// Clear implements sparse.Writer.
func (c *chain) Clear(ctx context.Context, extent sparse.Extent) error {
	writer, err := c.getWriter(ctx)
	if err != nil {
		return err
	}
	return writer.Clear(ctx, extent)
}

// adopt makes image, which may be on other hosts, the base.
func (c *chain) adopt(image *store.Image) {
	c.close()
	c.base, c.baseIsLocal = image, false
}

// writeSnapshot turns the pending snapshot into the new base, and returns the bytes that it added.
// If streamTo is not empty, that host receives the new blocks while they are written.
func (c *chain) writeSnapshot(ctx context.Context, streamTo string) (storedBytes uint64, err error) {
	defer c.discard()
	c.streamTo = streamTo
	if sized, isSized := c.snapshot.(SizedSnapshot); isSized {
		pacing.GetTransfer(ctx, nil).AddExpectedBytes(int64(sized.GetChangedBytes()))
	}
	if err := c.snapshot.WriteTo(ctx, c); err != nil {
		return 0, fmt.Errorf("write image: %w", err)
	}
	writer, err := c.getWriter(ctx)
	if err != nil {
		return 0, fmt.Errorf("write image: %w", err)
	}
	image, err := writer.Finish(ctx)
	if err != nil {
		return 0, fmt.Errorf("write image: %w", err)
	}
	c.baseMu.Lock()
	defer c.baseMu.Unlock()
	c.snapshot.Accept(image)
	c.snapshot, c.writer = nil, nil
	c.adopt(image)
	c.baseIsLocal = true
	return writer.GetStoredBytes(), nil
}

// describeBase returns the reference and size of the base, without holders.
func (c *chain) describeBase() *gangpb.SavedImage {
	return &gangpb.SavedImage{Reference: c.base.GetReference(), SizeBytes: c.base.GetSizeBytes()}
}

// discard drops the pending snapshot and whatever was written of its image.
func (c *chain) discard() {
	if c.snapshot != nil {
		c.snapshot.Discard()
	}
	if c.writer != nil {
		c.writer.Abort()
	}
	c.snapshot, c.writer, c.streamTo = nil, nil, ""
}

func (c *chain) close() {
	c.discard()
	if c.base != nil {
		c.base.Close()
		c.base = nil
	}
}
