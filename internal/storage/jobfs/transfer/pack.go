package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ErrInputTooLarge reports an input directory above MaxInputEntryCount or MaxInputBytes.
var ErrInputTooLarge = errors.New("input directory is too large")

var errFileChanged = errors.New("the file changed while it was read")

// PackOptions configures PackInput.
type PackOptions struct {
	// Exclude lists absolute paths that are left out, with everything below them and links to them.
	// A path that contains the input directory itself excludes only what is outside that directory.
	Exclude []string
	// OutputOnly lists directories that are uploaded without their contents.
	OutputOnly []string
	// IncludedPaths are uploaded although they are in one of those directories. They come from FindRoots.
	IncludedPaths []string
	// Roots are uploaded besides the directory. They come from FindRoots.
	Roots []Root
	// WorkingDirectory is the path at which the job sees the directory. The default is the directory's true path.
	WorkingDirectory string
	// IsOutputDirectory says that the job's changes replace the directory's files.
	IsOutputDirectory bool
	// HasLiveWorkingDirectory is Root.HasLiveBase for the directory.
	HasLiveWorkingDirectory bool
	// LivePaths are directories and regular files in the directory that get a live base instead of an upload. They have no symbolic links.
	LivePaths []string
	// HomeDirectory has no symbolic links. In a live base, its dot files are no output, except at WrittenPaths. Both come from FindRoots.
	HomeDirectory string
	WrittenPaths  []string
	// Stdin, if set, is stored beside the directory, for ReadStdin.
	Stdin *io.SectionReader
	// SharedInputs are left out, and named by their positions in this list.
	SharedInputs []SharedInput
	// OnProgress, if set, receives the total number of bytes read so far.
	OnProgress func(bytes int64)
}

// PackInput writes directory and options.Roots to w, for ImportInput. It checks the limits before it writes
// anything. Symbolic links stay links. Sockets and devices are left out.
func PackInput(ctx context.Context, directory string, w io.Writer, options PackOptions) error {
	scanner, err := scanInput(ctx, directory, options)
	if err != nil {
		return fmt.Errorf("read input directory %s: %w", directory, err)
	}
	scanner.markSharedInputs(options.SharedInputs)
	scanner.markResolvedPaths()
	contents := &Listing{Entries: scanner.entries}
	if options.Stdin != nil {
		if contents.Stdin, err = newStdinEntry(uint64(options.Stdin.Size())); err != nil {
			return err
		}
	}
	buffer := make([]byte, wire.MaxPayloadSize)
	var totalBytes int64
	err = WriteStream(ctx, w, contents, func(entry *jobfspb.Entry, handler DataHandler) error {
		sendData := func(data []byte, offset uint64) error {
			if totalBytes += int64(len(data)); options.OnProgress != nil {
				options.OnProgress(totalBytes)
			}
			return handler(data, offset)
		}
		if entry == contents.Stdin {
			return readSparseFile(options.Stdin, entry.Size, buffer, sendData)
		}
		if entry.Mode&dirformat.ModeUnreadable != 0 || len(entry.BasePath) > 0 {
			return nil
		}
		return scanner.readCurrentVersion(entry, buffer, sendData)
	})
	if err != nil {
		return fmt.Errorf("read input directory %s: %w", directory, err)
	}
	return nil
}

// readCurrentVersion reads the version that a listed file has now, and makes entry describe it.
func (s *inputScanner) readCurrentVersion(entry *jobfspb.Entry, buffer []byte, handler DataHandler) error {
	file, err := os.OpenFile(s.sourcePaths[entry], os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	before, err := file.Stat()
	if err != nil {
		return err
	}
	status, name := before.Sys().(*syscall.Stat_t), string(entry.Path)
	if !before.Mode().IsRegular() || s.hasHardLink[name] && s.firstPaths[fileIdentity{status.Dev, status.Ino}] != name {
		return errFileChanged
	}
	entry.Size, entry.ModificationTime = uint64(before.Size()), *dirformat.EncodeTime(before.ModTime())
	if entry.ContentDigest, err = readWithDigest(file, entry.Size, buffer, handler); err != nil {
		return err
	}
	after, err := file.Stat()
	if err != nil || after.Size() == before.Size() && after.Sys().(*syscall.Stat_t).Ctim == status.Ctim {
		return err
	}
	// An append, as to a log, leaves the version that was read intact.
	digest, err := readWithDigest(file, entry.Size, buffer, func([]byte, uint64) error { return s.ctx.Err() })
	if err == nil && !slices.Equal(digest, entry.ContentDigest) {
		return errFileChanged
	}
	return err
}

// readInputFile is readWithDigest for a path.
func readInputFile(sourcePath string, size uint64, buffer []byte, handler DataHandler) ([]byte, error) {
	file, err := os.Open(sourcePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readWithDigest(file, size, buffer, handler)
}

// readWithDigest is readSparseFile, and returns the digest of the contents.
func readWithDigest(file sparseFile, size uint64, buffer []byte, handler DataHandler) ([]byte, error) {
	digest := NewContentDigest()
	err := readSparseFile(file, size, buffer, func(data []byte, offset uint64) error {
		digest.AddData(data, offset)
		return handler(data, offset)
	})
	return digest.GetSum(), err
}

type sparseFile interface {
	io.ReaderAt
	io.Seeker
}

// readSparseFile reads the first size bytes of a file, without its holes.
func readSparseFile(file sparseFile, size uint64, buffer []byte, handler DataHandler) error {
	for offset := uint64(0); offset < size; {
		// An error means a final hole or no support for SEEK_DATA. Reading on is correct for both.
		if dataOffset, err := file.Seek(int64(offset), unix.SEEK_DATA); err == nil {
			offset = min(uint64(dataOffset), size-1) &^ (sparse.PageSize - 1)
		} else if errors.Is(err, unix.ENXIO) {
			offset = (size - 1) &^ (sparse.PageSize - 1)
		}
		data := buffer[:min(uint64(len(buffer)), size-offset)]
		if _, err := file.ReadAt(data, int64(offset)); errors.Is(err, io.EOF) {
			return fmt.Errorf("the file became shorter than %d bytes while it was read", size)
		} else if err != nil {
			return err
		}
		if err := handler(data, offset); err != nil {
			return err
		}
		offset += uint64(len(data))
	}
	return nil
}
