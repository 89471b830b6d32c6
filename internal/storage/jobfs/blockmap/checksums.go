package blockmap

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ErrDamaged reports that a disk does not return the bytes that were written to it.
var ErrDamaged = errors.New("data on the disk is damaged")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the checksum of a page for ReadVerified.
func ComputeChecksum(page []byte) uint32 { return crc32.Checksum(page, checksumTable) }

// NamedReader is a file, whose name is for errors.
type NamedReader interface {
	io.ReaderAt
	Name() string
}

// ReadVerified fills buffer from offset of file, which consists of whole pages. getChecksum returns the
// checksum that the page at an offset had when it was written.
func ReadVerified(file NamedReader, buffer []byte, offset uint64, getChecksum func(pageOffset uint64) uint32) error {
	start, end := roundDown(offset), roundDown(offset+uint64(len(buffer))+sparse.PageSize-1)
	if end-start > wire.MaxPayloadSize {
		length := start + wire.MaxPayloadSize - offset
		if err := ReadVerified(file, buffer[:length], offset, getChecksum); err != nil {
			return err
		}
		return ReadVerified(file, buffer[length:], offset+length, getChecksum)
	}
	pages := buffer
	if end-start != uint64(len(buffer)) {
		padded := wire.NewBuffer(int(end - start))
		defer padded.Release()
		pages = padded.Bytes()
		defer copy(buffer, pages[offset-start:])
	}
	if _, err := file.ReadAt(pages, int64(start)); errors.Is(err, unix.EIO) || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	for pageOffset := start; pageOffset < end; pageOffset += sparse.PageSize {
		if ComputeChecksum(pages[pageOffset-start:][:sparse.PageSize]) != getChecksum(pageOffset) {
			return &os.PathError{Op: "read", Path: file.Name(), Err: fmt.Errorf("%w: checksum mismatch in the page at offset %d", ErrDamaged, pageOffset)}
		}
	}
	return nil
}
