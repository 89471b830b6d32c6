package store

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// preloadedLeafCount divides fanout, so that the leaves of one read have one parent.
const preloadedLeafCount = 16

var zeroPage [pageSize]byte

// WriterOptions configures a Writer.
type WriterOptions struct {
	// StreamTo is the optional address of a store that receives new blocks while they are written,
	// which paces the writer. A failure of the stream does not fail the writer.
	StreamTo string
	// StreamContext, if set, ends the stream early.
	StreamContext context.Context
	// Admit, if set, is called before byteCount bytes are stored. Its error fails the writer.
	Admit func(byteCount int) error
}

type generationKey struct{}

// WithGeneration returns a context for NewWriter. The destination of its stream then keeps the blocks when it releases lower generations.
func WithGeneration(ctx context.Context, generation Generation) context.Context {
	return context.WithValue(ctx, generationKey{}, generation)
}

// Writer builds an image as a set of changes to a base image. It implements sparse.Writer. The
// caller must end it with Finish or Abort.
type Writer struct {
	base        *Image
	damageCount uint64
	appender    *appender
	admit       func(byteCount int) error

	// stateMu is held shared by WriteAt and Clear, and exclusively to end the writer.
	stateMu  sync.RWMutex
	isClosed bool

	mu      sync.Mutex
	leaves  map[uint64]*leafChange // By first page.
	cleared []pageRange
	// deferred holds the nodes of sealed leaves.
	deferred nodeGroup
}

var _ sparse.Writer = (*Writer)(nil)

// leafChange holds the writes to one span of level 1.
type leafChange struct {
	span
	writtenSlots uint64
	// pages holds the written pages that are not holes, until all slots are written. Then the node
	// is stored and only top remains, which keeps the memory of a full image's writer small.
	pages []block
	top   block
}

func (c *leafChange) isSealed() bool { return c.writtenSlots == math.MaxUint64 }

// NewWriter starts an image based on base, or an empty one if base is nil. If base is not known to
// be complete, it is fetched first; ErrLost then means that only an image without a base can be
// written. ctx applies to this call alone, and base may be closed afterwards.
func (s *Store) NewWriter(ctx context.Context, jobID string, base *Image, options WriterOptions) (*Writer, error) {
	ownBase, err := s.openBase(jobID, base)
	if err != nil {
		return nil, fmt.Errorf("start image of job %s: %w", jobID, err)
	}
	damageCount, err := ownBase.fetch(ctx)
	if err != nil {
		ownBase.Close()
		return nil, ownBase.wrapError("fetch base", err)
	}
	w := &Writer{
		base:        ownBase,
		damageCount: damageCount,
		admit:       options.Admit,
		appender:    newAppender(ownBase.lineage, options.StreamTo, s.getTransfer(ctx, pacing.Save).GetClass()),
		leaves:      map[uint64]*leafChange{},
	}
	w.appender.generation, _ = ctx.Value(generationKey{}).(Generation)
	ownBase.lineage.job.recordSaveRequest(w.appender.generation)
	if options.StreamContext != nil {
		w.appender.streamContext = WithSentCounter(w.appender.streamContext, getSentCounter(options.StreamContext))
		context.AfterFunc(options.StreamContext, w.appender.stopStream)
	}
	return w, nil
}

func (s *Store) openBase(jobID string, base *Image) (*Image, error) {
	if base == nil {
		return s.openReference(jobID, encodeReference(rand.Uint64(), block{}))
	}
	if base.lineage.store != s || base.lineage.job.id != jobID {
		return nil, fmt.Errorf("base image belongs to another store or job (%s): %w", base.lineage.job.id, ErrInvalid)
	}
	if _, err := s.checkIdentity(); err != nil {
		return nil, err
	}
	return base.Reopen()
}

// WriteAt implements sparse.Writer. An error makes Finish fail too.
func (w *Writer) WriteAt(ctx context.Context, data []byte, offset uint64) error {
	return w.applyChange(sparse.Extent{Offset: offset, Length: uint64(len(data))}, func(pages pageRange) error {
		base := w.base.getTree(ctx)
		for page := pages.first; page < pages.end; {
			if page == pages.first || page%(preloadedLeafCount*fanout) == 0 {
				if err := preloadLeaves(base, page, pages.end); err != nil {
					return err
				}
			}
			pageCount := min(fanout-page%fanout, pages.end-page)
			if err := w.writeLeafPages(ctx, base, page, data[:pageCount*pageSize]); err != nil {
				return err
			}
			w.base.lineage.recordTransfer(pageCount * pageSize)
			page, data = page+pageCount, data[pageCount*pageSize:]
		}
		return nil
	})
}

// preloadLeaves caches the leaf nodes from page on with one read. It stops at endPage, or at a multiple of preloadedLeafCount.
func preloadLeaves(base tree, page, endPage uint64) error {
	const groupPageCount = preloadedLeafCount * fanout
	endPage = min(endPage, page-page%groupPageCount+groupPageCount)
	if page/fanout == (endPage-1)/fanout {
		return nil
	}
	_, siblings, err := base.findChildren(span{firstPage: page}.getParent().getParent())
	if err != nil {
		return err
	}
	var leaves []block
	for _, top := range siblings {
		if top.level == 1 && top.overlaps(pageRange{page, endPage}) {
			leaves = append(leaves, top)
		}
	}
	_, err = base.load(leaves)
	return err
}

// Clear implements sparse.Writer.
func (w *Writer) Clear(_ context.Context, extent sparse.Extent) error {
	return w.applyChange(extent, func(pages pageRange) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if pages.first < pages.end {
			w.cleared = appendRange(w.cleared, pages)
		}
		return nil
	})
}

func (w *Writer) applyChange(extent sparse.Extent, apply func(pageRange) error) error {
	w.stateMu.RLock()
	defer w.stateMu.RUnlock()
	pages, err := convertToPages(extent)
	if err == nil {
		err = context.Cause(w.appender.group.ctx)
	}
	if err == nil {
		err = apply(pages)
	}
	if err != nil {
		w.appender.group.cancel(err)
	}
	return w.wrapError(err)
}

func (w *Writer) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("write image of job %s: %w", w.base.lineage.job.id, err)
}

// writeLeafPages writes data, which lies within one span of level 1.
func (w *Writer) writeLeafPages(ctx context.Context, base tree, firstPage uint64, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	leaf := span{firstPage: firstPage}.getParent()
	baseTop, baseChildren, err := base.findChildren(leaf)
	if err != nil {
		return err
	}
	pages, err := w.storePages(ctx, firstPage, data, baseChildren)
	if err != nil {
		return err
	}
	slots := (uint64(1)<<(len(data)/pageSize) - 1) << (firstPage % fanout)
	sealed, err := w.recordPages(leaf, slots, pages)
	if sealed == nil {
		return err
	}
	children := new(node)
	sealed.applyTo(children)
	sealed.pages = nil
	var page [pageSize]byte
	var isNew bool
	if sealed.top, isNew = encodeTop(page[:], leaf, children, baseTop, baseChildren); !isNew {
		return nil
	}
	return w.deferNode(ctx, &sealed.top, page[:])
}

// storePages returns the blocks for the pages of data that are not zero. It stores those that
// differ from the base.
func (w *Writer) storePages(ctx context.Context, firstPage uint64, data []byte, baseChildren *node) ([]block, error) {
	pageCount := len(data) / pageSize
	pages, changedIndexes := make([]block, 0, pageCount), make([]int, 0, pageCount)
	for index := range pageCount {
		contents := getPage(data, index)
		if bytes.Equal(contents, zeroPage[:]) {
			continue
		}
		page := block{span: span{firstPage: firstPage + uint64(index)}, hash: w.base.lineage.hasher.hashPage(contents), dataPageCount: 1}
		if basePage := baseChildren[page.firstPage%fanout]; hasSameContents(page, basePage) {
			page = basePage
		} else {
			changedIndexes = append(changedIndexes, index)
		}
		pages = append(pages, page)
	}
	pacing.GetTransfer(ctx, nil).AddExpectedBytes(-int64(pageCount-len(changedIndexes)) * pageSize)
	if w.admit != nil {
		if err := w.admit(len(changedIndexes) * pageSize); err != nil {
			return nil, err
		}
	}
	addresses, err := w.appender.appendPages(ctx, data, changedIndexes)
	if err != nil {
		return nil, err
	}
	for i := range pages {
		if pages[i].address == (address{}) {
			pages[i].address, addresses = addresses[0], addresses[1:]
		}
	}
	return pages, nil
}

// recordPages returns the leaf's change if this call wrote its last slot.
func (w *Writer) recordPages(leaf span, slots uint64, pages []block) (sealed *leafChange, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change := w.leaves[leaf.firstPage]
	switch {
	case change == nil:
		change = &leafChange{span: leaf, pages: pages}
		w.leaves[leaf.firstPage] = change
	case change.writtenSlots&slots != 0:
		return nil, fmt.Errorf("a page in the %d bytes at offset %#x is written twice: %w", fanout*pageSize, leaf.firstPage*pageSize, ErrInvalid)
	default:
		change.pages = append(change.pages, pages...)
	}
	if change.writtenSlots |= slots; change.isSealed() {
		return change, nil
	}
	return nil, nil
}

// applyTo replaces the written slots of children.
func (c *leafChange) applyTo(children *node) {
	for slot := range children {
		if c.writtenSlots&(1<<slot) != 0 {
			children[slot] = block{}
		}
	}
	for _, page := range c.pages {
		children[page.firstPage%fanout] = page
	}
}

// Finish returns the new image, which is complete but not yet synced. Unless the stream failed, its
// destination has all new blocks. Finish ends the writer, also when it fails.
func (w *Writer) Finish(ctx context.Context) (*Image, error) {
	w.stateMu.Lock()
	defer w.stateMu.Unlock()
	if w.isClosed {
		return nil, w.wrapError(ErrClosed)
	}
	var top block
	err := context.Cause(w.appender.group.ctx)
	if err == nil {
		top, err = w.buildTree(ctx)
	}
	if err := w.appender.finish(ctx, err); err != nil {
		w.closeLocked(true)
		return nil, w.wrapError(err)
	}
	defer w.closeLocked(false)
	image := w.base.lineage.openImage(top, nil)
	image.usesPeers = true
	image.lineage.markComplete(image.root, w.damageCount)
	return image, nil
}

// Abort discards the image. It does nothing after Finish.
func (w *Writer) Abort() {
	w.appender.group.cancel(ErrClosed)
	w.stateMu.Lock()
	defer w.stateMu.Unlock()
	if !w.isClosed {
		_ = w.appender.finish(context.Background(), ErrClosed)
		w.closeLocked(true)
	}
}

func (w *Writer) closeLocked(isAborted bool) {
	w.isClosed, w.leaves, w.cleared, w.deferred = true, nil, nil, nodeGroup{}
	w.appender.release(isAborted)
	w.base.Close()
}

// GetStoredBytes returns the size of the new pages and nodes.
func (w *Writer) GetStoredBytes() uint64 { return w.appender.getStoredBytes() }

// GetTransferredBytes is Store.GetTransferredBytes for the writer's lineage. It may be called at any time, also after Finish.
func (w *Writer) GetTransferredBytes() uint64 { return w.base.lineage.transferredBytes.Load() }
