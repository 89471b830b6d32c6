package memory

import (
	"context"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// FileSnapshot holds pages of a file in memory, such as a segment that several processes map. Any of them
// can write it, by a mapping or a system call, so every page is copied. The store omits the unchanged ones.
type FileSnapshot struct{ stagedPages }

// CaptureFile copies extents of a file, which belong at imageOffset plus their offsets. They are sorted,
// disjoint and page-aligned. Of options, it uses Pool and Overflow.
func CaptureFile(ctx context.Context, descriptor int, extents []sparse.Extent, imageOffset uint64, options Options) (*FileSnapshot, error) {
	s := &FileSnapshot{stagedPages{pool: options.Pool, imageOffset: imageOffset}}
	for _, pages := range pageSet(extents).splitIntoBatches(blockSize) {
		s.batches = append(s.batches, batch{pages: pages})
	}
	read := func(pages pageSet, buffer []byte) error { return readFilePages(descriptor, pages, buffer) }
	if err := s.stagePages(ctx, read, options.Overflow); err != nil {
		s.Release()
		return nil, err
	}
	return s, nil
}

func readFilePages(descriptor int, pages pageSet, buffer []byte) error {
	for extent, contents := range pages.layOut(buffer) {
		count, err := unix.Pread(descriptor, contents, int64(extent.Offset))
		if err != nil {
			return os.NewSyscallError("pread", err)
		}
		clear(contents[count:]) // The file may end within its last page.
	}
	return nil
}

// WriteTo writes the pages that did not go to Options.Overflow.
func (s *FileSnapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	return s.writeStagedPages(ctx, writer)
}

// Release frees the staging memory. Further calls do nothing.
func (s *FileSnapshot) Release() { s.releaseBlocks() }

// LoadFile writes extents of image, which are sorted and disjoint, to a file whose start is at imageOffset.
func LoadFile(ctx context.Context, descriptor int, image sparse.Reader, extents []sparse.Extent, imageOffset uint64) error {
	pieces := slices.Collect(pageSet(extents).split(loadBatchSize))
	return runInParallel(ctx, sparse.ParallelReadCount, len(pieces), func(ctx context.Context, index int) error {
		data := loadBuffers.Get().(*[loadBatchSize]byte)
		defer loadBuffers.Put(data)
		piece := pieces[index]
		if err := image.ReadAt(ctx, data[:piece.Length], piece.Offset); err != nil {
			return err
		}
		for position := uint64(0); position < piece.Length; {
			count, err := unix.Pwrite(descriptor, data[position:piece.Length], int64(piece.Offset-imageOffset+position))
			if err != nil {
				return os.NewSyscallError("pwrite", err)
			}
			position += uint64(count)
		}
		return nil
	})
}
