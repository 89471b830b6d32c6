package joblog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// copyChunkSize is the unit in which a spool is copied into an image.
const copyChunkSize = 256 * sparse.PageSize

// spool is an append-only byte sequence. Its first baseSize bytes are in a region of an image, and
// the rest are in a file. Reads below a size that the caller has observed need no lock.
type spool struct {
	base     sparse.Reader
	region   sparse.Extent
	baseSize uint64
	file     *diskio.File
	// size and savedSize are guarded by Log.mu. savedSize is the size in the newest accepted image.
	size      uint64
	savedSize uint64

	// onDamage, if set, is called when the file does not have the bytes that were written to it.
	onDamage func(error)
	// mu guards checksums, which has one element for each whole page of the file, and lastPage, the bytes after them.
	mu        sync.Mutex
	checksums []uint32
	lastPage  []byte
}

func openSpool(disk *diskio.Disk, path string, base sparse.Reader, region sparse.Extent, baseSize uint64) (*spool, error) {
	file, err := disk.CreateFile(path, func() (*os.File, error) { return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600) })
	if err != nil {
		return nil, err
	}
	return &spool{base: base, region: region, baseSize: baseSize, file: file, size: baseSize, savedSize: baseSize}, nil
}

func (s *spool) appendBytes(data []byte) error {
	if _, err := s.file.WriteAt(data, int64(s.size-s.baseSize)); err != nil {
		return err
	}
	s.size += uint64(len(data))
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.lastPage = append(s.lastPage, data...); len(s.lastPage) >= sparse.PageSize; s.lastPage = s.lastPage[sparse.PageSize:] {
		s.checksums = append(s.checksums, blockmap.ComputeChecksum(s.lastPage[:sparse.PageSize]))
	}
	return nil
}

func (s *spool) readAt(ctx context.Context, buffer []byte, offset uint64) error {
	if offset < s.baseSize {
		length := min(uint64(len(buffer)), s.baseSize-offset)
		if err := s.base.ReadAt(ctx, buffer[:length], s.region.Offset+offset); err != nil {
			return err
		}
		buffer, offset = buffer[length:], offset+length
	}
	if len(buffer) == 0 {
		return nil
	}
	err := s.readFile(buffer, offset-s.baseSize)
	if errors.Is(err, blockmap.ErrDamaged) && s.onDamage != nil {
		s.onDamage(err)
	}
	return err
}

func (s *spool) readFile(buffer []byte, offset uint64) error {
	s.mu.Lock()
	checksums, lastPage := s.checksums, s.lastPage // Appends do not change their elements.
	s.mu.Unlock()
	if lastPageOffset := uint64(len(checksums)) * sparse.PageSize; offset+uint64(len(buffer)) > lastPageOffset {
		start := max(offset, lastPageOffset)
		copy(buffer[start-offset:], lastPage[start-lastPageOffset:])
		if buffer = buffer[:start-offset]; len(buffer) == 0 {
			return nil
		}
	}
	return blockmap.ReadVerified(s.file, buffer, offset, func(pageOffset uint64) uint32 { return checksums[pageOffset/sparse.PageSize] })
}

// writeRange copies the pages that cover the bytes [start, end) into the spool's region.
func (s *spool) writeRange(ctx context.Context, writer sparse.Writer, start, end uint64) error {
	if start == end {
		return nil
	}
	buffer := make([]byte, copyChunkSize)
	for offset := start - start%sparse.PageSize; offset < end; offset += copyChunkSize {
		chunk := buffer[:min(copyChunkSize, end-offset)]
		if err := s.readAt(ctx, chunk, offset); err != nil {
			return fmt.Errorf("read %s at offset %d: %w", s.file.Name(), offset, err)
		}
		if err := writer.WriteAt(ctx, sparse.PadToPage(chunk), s.region.Offset+offset); err != nil {
			return err
		}
	}
	return nil
}

// newRangeReader returns a reader of the bytes [start, end).
func (s *spool) newRangeReader(ctx context.Context, start, end uint64) io.Reader {
	return io.NewSectionReader(readerAtFunc(func(buffer []byte, offset int64) (int, error) {
		if err := s.readAt(ctx, buffer, uint64(offset)); err != nil {
			return 0, err
		}
		return len(buffer), nil
	}), int64(start), int64(end-start))
}

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }
