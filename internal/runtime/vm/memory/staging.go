package memory

import (
	"context"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// stagedPages holds pages on their way into an image.
type stagedPages struct {
	pool *Pool
	// pid is 0 for a file.
	pid int
	// imageOffset is where address 0 belongs.
	imageOffset uint64
	batches     []batch
}

type batch struct {
	pages pageSet
	data  *block // nil if the pages went to Options.Overflow, or are live.
}

type batchReader func(pages pageSet, buffer []byte) error

func (s *stagedPages) stagePages(ctx context.Context, read batchReader, overflow sparse.Writer) error {
	return runInParallel(ctx, countCopyWorkers(), len(s.batches), func(ctx context.Context, index int) error {
		batch := &s.batches[index]
		if batch.data != nil {
			return nil // It was prestaged.
		}
		batch.data = s.pool.acquireBlock()
		switch {
		case batch.data != nil:
			return read(batch.pages, batch.data[:])
		case overflow == nil:
			return ErrPoolExhausted
		default:
			return s.copyBatch(ctx, overflow, batch.pages, read)
		}
	})
}

// copyBatch moves pages from their source to writer without staging memory.
func (s *stagedPages) copyBatch(ctx context.Context, writer sparse.Writer, pages pageSet, read batchReader) error {
	data := overflowBlocks.Get().(*block)
	defer overflowBlocks.Put(data)
	if err := read(pages, data[:]); err != nil {
		return err
	}
	return s.writeBatch(ctx, writer, pages, data)
}

func (s *stagedPages) writeBatch(ctx context.Context, writer sparse.Writer, pages pageSet, data *block) error {
	for extent, contents := range pages.layOut(data[:]) {
		if err := writer.WriteAt(ctx, contents, s.imageOffset+extent.Offset); err != nil {
			return fmt.Errorf("write pages %#x-%#x: %w", extent.Offset, extent.End(), err)
		}
	}
	return nil
}

// writeStagedPages omits the pages that went to Options.Overflow.
func (s *stagedPages) writeStagedPages(ctx context.Context, writer sparse.Writer) error {
	return runInParallel(ctx, imageWorkerCount, len(s.batches), func(ctx context.Context, index int) error {
		if batch := s.batches[index]; batch.data != nil {
			return s.writeBatch(ctx, writer, batch.pages, batch.data)
		}
		return nil
	})
}

// releaseOverlappingBlocks removes the batches that have any of pages.
func (s *stagedPages) releaseOverlappingBlocks(pages pageSet) {
	s.batches = slices.DeleteFunc(s.batches, func(b batch) bool {
		isOverlapping := slices.ContainsFunc(b.pages, pages.overlaps)
		if isOverlapping {
			s.pool.releaseBlock(b.data)
		}
		return isOverlapping
	})
}

func (s *stagedPages) releaseBlocks() {
	for _, batch := range s.batches {
		if batch.data != nil {
			s.pool.releaseBatch(releasedBatch{batch, s.pid, s.imageOffset})
		}
	}
	s.batches = nil
}
