package blockmap

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	chunkSize     = 1 << 20
	pagesPerChunk = chunkSize / sparse.PageSize
	// checksumGroupSize is the number of checksums that a chunk allocates at a time.
	checksumGroupSize = 32
	// maxChunkCount bounds the memory of all block maps to about 300 MB, plus 0.1% of their data.
	maxChunkCount = 1 << 20
)

// ErrTooManyChunks reports that the changes since the last accepted snapshot exceed the limit.
var ErrTooManyChunks = errors.New("too many changed file ranges between two checkpoints")

// chunk is a chunkSize-aligned range of a file within one layer.
type chunk struct {
	scratchOffset uint64
	// present has one bit for each page that the scratch file holds.
	present   [pagesPerChunk / 64]uint64
	checksums [pagesPerChunk / checksumGroupSize]*[checksumGroupSize]uint32
}

// getChecksum takes the offset of a present page, in its file or in the scratch file.
func (c *chunk) getChecksum(offset uint64) uint32 {
	page := offset % chunkSize / sparse.PageSize
	return c.checksums[page/checksumGroupSize][page%checksumGroupSize]
}

func (c *chunk) storeChecksums(pages []byte, offset uint64) {
	for page := offset % chunkSize / sparse.PageSize; len(pages) > 0; page, pages = page+1, pages[sparse.PageSize:] {
		if c.checksums[page/checksumGroupSize] == nil {
			c.checksums[page/checksumGroupSize] = new([checksumGroupSize]uint32)
		}
		c.checksums[page/checksumGroupSize][page%checksumGroupSize] = ComputeChecksum(pages[:sparse.PageSize])
	}
}

func (c *chunk) hasPage(offset uint64) bool {
	page := offset % chunkSize / sparse.PageSize
	return c != nil && c.present[page/64]&(1<<(page%64)) != 0
}

// markPages sets or clears the bits of the pages that overlap the file range [start, end).
func (c *chunk) markPages(start, end uint64, isPresent bool) {
	for offset := roundDown(start); offset < end; offset += sparse.PageSize {
		page := offset % chunkSize / sparse.PageSize
		c.present[page/64] &^= 1 << (page % 64)
		if isPresent {
			c.present[page/64] |= 1 << (page % 64)
		}
	}
}

// Scratch is one sparse, unlinked file that holds the changed pages of all files.
// It is safe for concurrent use.
type Scratch struct {
	// AdmitWrite, if it is set before the first write, may refuse each one.
	AdmitWrite diskspace.AdmitFunc
	file       *diskio.File

	mu          sync.Mutex
	endOffset   uint64
	freeOffsets []uint64
}

// CreateUnlinkedFile creates a file in directory that disappears when it is closed.
func CreateUnlinkedFile(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "jobfs-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// NewScratch creates the scratch file in directory, which is on disk.
func NewScratch(disk *diskio.Disk, directory string) (*Scratch, error) {
	file, err := disk.CreateFile(directory, func() (*os.File, error) { return CreateUnlinkedFile(directory) })
	if err != nil {
		return nil, fmt.Errorf("create scratch file: %w", err)
	}
	file.DefersSmallWrites = true
	return &Scratch{file: file}, nil
}

// Close deletes the scratch file.
func (s *Scratch) Close() error { return s.file.Close() }

// GetCapacity returns the size and the available space of the file system of the scratch file.
func (s *Scratch) GetCapacity() (totalBytes, freeBytes uint64, err error) {
	return s.file.GetCapacity()
}

// MeasureDiskUse returns the bytes that the scratch file occupies, or 0 if it is closed.
func (s *Scratch) MeasureDiskUse() uint64 { return s.file.MeasureDiskUse() }

// CountChunks returns the number of chunks in use.
func (s *Scratch) CountChunks() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.endOffset/chunkSize) - len(s.freeOffsets)
}

func (s *Scratch) allocateChunk() (*chunk, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.freeOffsets) - 1; last >= 0 {
		offset := s.freeOffsets[last]
		s.freeOffsets = s.freeOffsets[:last]
		return &chunk{scratchOffset: offset}, nil
	}
	if s.endOffset >= maxChunkCount*chunkSize {
		return nil, fmt.Errorf("%w: the limit is %d ranges of %d bytes", ErrTooManyChunks, maxChunkCount, chunkSize)
	}
	s.endOffset += chunkSize
	return &chunk{scratchOffset: s.endOffset - chunkSize}, nil
}

func (s *Scratch) freeChunk(c *chunk) {
	// Only disk usage depends on the hole: a page is written completely before its bit is set.
	s.file.FreeRange(int64(c.scratchOffset), chunkSize)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freeOffsets = append(s.freeOffsets, c.scratchOffset)
}

// FreeLayers reclaims the space of layers that no file and no snapshot uses any longer.
func (s *Scratch) FreeLayers(layers Layers) {
	for _, layer := range layers {
		for _, c := range layer.chunks {
			s.freeChunk(c)
		}
	}
}

func (s *Scratch) readAt(source *chunk, buffer []byte, offset uint64) error {
	if err := ReadVerified(s.file, buffer, offset, source.getChecksum); err != nil {
		return fmt.Errorf("read %d bytes of scratch file at offset %d: %w", len(buffer), offset, err)
	}
	return nil
}

func (s *Scratch) writeAt(data []byte, offset uint64) error {
	if s.AdmitWrite != nil {
		if err := s.AdmitWrite(len(data), s.MeasureDiskUse); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(data, int64(offset)); err != nil {
		return fmt.Errorf("write %d bytes to scratch file at offset %d: %w", len(data), offset, err)
	}
	return nil
}
