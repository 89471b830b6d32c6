package store

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Image is an open image. Its blocks are protected from collection until Close, and other hosts can
// read them. It implements sparse.Reader and is safe for concurrent use.
type Image struct {
	lineage *lineage
	root    *root
	sources *sourceSet
	// usesPeers makes the lineage's recent peers a last resort, for an image that was written here.
	usesPeers bool
	// skipsPageCopies keeps the pages that reads download off the disk.
	skipsPageCopies bool
	isClosed        atomic.Bool
}

var _ sparse.Reader = (*Image)(nil)

// OpenImage opens an image. Blocks that are missing or damaged locally are read from the stores at
// the addresses in sources, and kept. If a block cannot be read, the error is ErrLost when every
// source answered, and ErrUnavailable otherwise.
func (s *Store) OpenImage(ctx context.Context, jobID string, reference Reference, sources []string) (*Image, error) {
	return s.OpenImageWithSuspects(ctx, jobID, reference, sources, nil)
}

// OpenImageWithSuspects is OpenImage for sources of which those in suspects are probably silent. They
// are asked only together with the others that have not answered, so no read waits for them alone while another source is slow.
func (s *Store) OpenImageWithSuspects(ctx context.Context, jobID string, reference Reference, sources, suspects []string) (*Image, error) {
	image, err := s.openReference(jobID, reference)
	if err != nil {
		return nil, fmt.Errorf("open image of job %s: %w", jobID, err)
	}
	image.sources.usesExtraSources = true
	for _, sourceAddress := range sources {
		image.sources.sources = append(image.sources.sources, peer{image.lineage, sourceAddress})
		image.lineage.addPeer(sourceAddress)
	}
	for _, suspectAddress := range suspects {
		image.sources.suspects = append(image.sources.suspects, peer{image.lineage, suspectAddress})
	}
	if top := image.root.top; !top.isHole() {
		if err := image.readBlocks(ctx, []block{top}, make([]byte, pageSize), keepIfPossible); err != nil {
			image.Close()
			return nil, image.wrapError("open", err)
		}
	}
	return image, nil
}

func (s *Store) openReference(jobID string, reference Reference) (*Image, error) {
	lineageID, top, err := decodeReference(reference)
	if err != nil {
		return nil, err
	}
	l, err := s.acquireLineage(jobID, lineageID)
	if err != nil {
		return nil, err
	}
	defer l.release()
	return l.openImage(top, nil), nil
}

// Close ends the image's protection from collection, unless it is pinned. It is idempotent.
func (i *Image) Close() {
	if !i.isClosed.Swap(true) {
		i.lineage.closeRoot(i.root)
	}
}

// SkipPageCopies is for an image that is read once: ReadAt then does not store the pages that it
// downloads. It must precede any concurrent use of the image.
func (i *Image) SkipPageCopies() { i.skipsPageCopies = true }

// WaitForSources is for an image that a running job reads on demand: ReadAt and ListExtents then wait
// as long for sources that refuse connections as for silent ones. It applies to all handles from Reopen.
func (i *Image) WaitForSources() { i.sources.isAwaited.Store(true) }

// GetReference returns the name under which any store can open the image.
func (i *Image) GetReference() Reference { return encodeReference(i.lineage.id, i.root.top) }

// GetSizeBytes returns the bytes of data in the image, inherited pages included.
func (i *Image) GetSizeBytes() uint64 { return i.root.top.dataPageCount * pageSize }

// Reopen returns another handle, which keeps the image protected if this one is closed.
func (i *Image) Reopen() (*Image, error) {
	other := i.lineage.openImage(i.root.top, nil)
	other.sources, other.usesPeers = i.sources, i.usesPeers
	if err := i.checkOpen(); err != nil {
		other.Close()
		return nil, err
	}
	return other, nil
}

func (i *Image) checkOpen() error {
	if i.isClosed.Load() {
		return fmt.Errorf("image is %w", ErrClosed)
	}
	return i.lineage.job.checkOpen()
}

func (i *Image) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s image %016x of job %s: %w", operation, i.root.top.hash.high, i.lineage.job.id, err)
}

func (i *Image) newReader(ctx context.Context) blockReader {
	return func(blocks []block, data []byte) error { return i.readBlocks(ctx, blocks, data, keepIfPossible) }
}

func (i *Image) getTree(ctx context.Context) tree {
	return tree{i.root.top, i.lineage.store.nodes.newLoader(i.lineage, i.newReader(ctx))}
}

// processPages calls process concurrently for batches of the pages that filter selects in t.
func (i *Image) processPages(ctx context.Context, t tree, filter blockFilter, process func(context.Context, []block) error) error {
	group := newTaskGroup(ctx, i.lineage.store.readSlots)
	var batch []block
	err := t.walk(filter, func(page block) error {
		if len(batch) < batchPageCount {
			batch = append(batch, page)
			return nil
		}
		fullBatch := batch
		batch = append(make([]block, 0, batchPageCount), page)
		return group.start(ctx, func(ctx context.Context) error { return process(ctx, fullBatch) })
	})
	if err == nil && len(batch) > 0 {
		err = process(group.ctx, batch)
	}
	return group.finish(err)
}

// ReadAt implements sparse.Reader.
func (i *Image) ReadAt(ctx context.Context, buffer []byte, offset uint64) error {
	return i.sources.retryRead(ctx, func() error {
		return i.readPages(ctx, buffer, offset, func(ctx context.Context, batch []block) error { return i.copyPages(ctx, batch, buffer, offset) })
	})
}

// readPages zeroes the holes in buffer, which starts at offset, and has fill store its pages.
func (i *Image) readPages(ctx context.Context, buffer []byte, offset uint64, fill func(context.Context, []block) error) error {
	extent := sparse.Extent{Offset: offset, Length: uint64(len(buffer))}
	if err := checkBounds(extent); err != nil {
		return i.wrapError("read", err)
	}
	if err := i.checkOpen(); err != nil || len(buffer) == 0 {
		return i.wrapError("read", err)
	}
	pages := pageRange{offset / pageSize, (extent.End() + pageSize - 1) / pageSize}
	subtree, err := i.getTree(ctx).narrow(pages)
	if err != nil {
		return i.wrapError("read", err)
	}
	var filled []pageRange
	selectPages := selectRange(pages)
	err = i.processPages(ctx, subtree, func(blocks []block) ([]block, error) {
		blocks, err := selectPages(blocks)
		for _, b := range blocks {
			if b.level == 0 {
				filled = appendRange(filled, pageRange{b.firstPage, b.firstPage + 1})
			}
		}
		return blocks, err
	}, fill)
	clearHoles(buffer, offset, convertToExtents(filled))
	return i.wrapError("read", err)
}

// copyPages reads pages into their part of buffer, which starts at the image offset offset.
func (i *Image) copyPages(ctx context.Context, pages []block, buffer []byte, offset uint64) error {
	start, length := pages[0].firstPage*pageSize, uint64(len(pages)*pageSize)
	isContiguous := start >= offset && start-offset+length <= uint64(len(buffer))
	for index, page := range pages {
		isContiguous = isContiguous && page.firstPage == pages[0].firstPage+uint64(index)
	}
	if isContiguous {
		return i.readBlocks(ctx, pages, buffer[start-offset:][:length], keepIfPossible)
	}
	scratch := getBatchBuffer()
	defer batchBuffers.Put(scratch)
	if err := i.readBlocks(ctx, pages, scratch[:length], keepIfPossible); err != nil {
		return err
	}
	for index, page := range pages {
		pageOffset := page.firstPage * pageSize
		start := max(pageOffset, offset)
		copy(buffer[start-offset:], getPage(scratch[:], index)[start-pageOffset:])
	}
	return nil
}

// clearHoles zeroes the parts of buffer, which starts at offset, that lie outside the sorted extents.
func clearHoles(buffer []byte, offset uint64, extents []sparse.Extent) {
	position := offset
	for _, extent := range extents {
		clear(buffer[position-offset : max(extent.Offset, offset)-offset])
		position = min(extent.End(), offset+uint64(len(buffer)))
	}
	clear(buffer[position-offset:])
}

// ListExtents implements sparse.Reader. It reads no node of a range that has no hole.
func (i *Image) ListExtents(ctx context.Context, within sparse.Extent) (extents []sparse.Extent, err error) {
	err = i.sources.retryRead(ctx, func() error {
		extents, err = i.listExtents(ctx, within)
		return err
	})
	return extents, err
}

func (i *Image) listExtents(ctx context.Context, within sparse.Extent) ([]sparse.Extent, error) {
	pages, err := convertToPages(within)
	if err == nil {
		err = i.checkOpen()
	}
	if err != nil || within.Length == 0 {
		return nil, i.wrapError("list extents of", err)
	}
	var ranges []pageRange
	err = i.getTree(ctx).walk(func(blocks []block) ([]block, error) {
		sparseBlocks := blocks[:0]
		for _, b := range blocks {
			switch {
			case !b.overlaps(pages):
			case b.dataPageCount == b.getPageCount():
				ranges = appendRange(ranges, pageRange{max(b.firstPage, pages.first), min(b.getEndPage(), pages.end)})
			default:
				sparseBlocks = append(sparseBlocks, b)
			}
		}
		return sparseBlocks, nil
	}, func(block) error { return nil })
	if err != nil {
		return nil, i.wrapError("list extents of", err)
	}
	return convertToExtents(ranges), nil
}

// ListChanges returns the sorted, merged ranges whose contents differ from those in older. It reads
// only nodes, and none that the images share.
func (i *Image) ListChanges(ctx context.Context, older *Image) ([]sparse.Extent, error) {
	var ranges []pageRange
	for _, pair := range [][2]*Image{{i, older}, {older, i}} {
		if err := pair[0].checkOpen(); err != nil {
			return nil, i.wrapError("list changes of", err)
		}
		other := pair[1].getTree(ctx)
		err := pair[0].getTree(ctx).walk(
			func(blocks []block) ([]block, error) { return other.subtract(blocks, hasSameContents) },
			func(page block) error {
				ranges = appendRange(ranges, pageRange{page.firstPage, page.firstPage + 1})
				return nil
			})
		if err != nil {
			return nil, i.wrapError("list changes of", err)
		}
	}
	return convertToExtents(ranges), nil
}
