package hostfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/klauspost/compress/zstd"
)

// ErrNotRegular reports a file that has no contents of its own, such as a device.
var ErrNotRegular = errors.New("not a regular file")

// Version identifies the contents of a file on this host. It survives the unlinking of the file.
type Version struct {
	Device, Inode    uint64
	Size             int64
	modificationTime syscall.Timespec
}

func newVersion(stat *syscall.Stat_t) Version {
	return Version{Device: stat.Dev, Inode: stat.Ino, Size: stat.Size, modificationTime: stat.Mtim}
}

// File is one version of a read-only file. It stays readable when its path is removed or replaced.
type File struct {
	// ID is unique in the Set, and not zero.
	ID      uint64
	Version Version
	// SubstituteName is the name of the memfd, if the file stands in for one that this host lacks.
	SubstituteName string

	file      contents
	digest    *pendingDigest
	needsCopy atomic.Bool
	isOffered atomic.Bool
}

func statRegularFile(file *os.File) (*syscall.Stat_t, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s: %w", file.Name(), ErrNotRegular)
	}
	return info.Sys().(*syscall.Stat_t), nil
}

func formatProcPath(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }

// GetProcPath returns a path by which this process opens the file again.
func (f *File) GetProcPath() string { return formatProcPath(f.file.File) }

// IsIntact reports whether the file is open, has not been modified in place, and has been readable.
func (f *File) IsIntact() bool {
	stat, err := statRegularFile(f.file.File)
	_, _, digestError := f.digest.getResult()
	return err == nil && digestError == nil && newVersion(stat) == f.Version
}

// RequireCopy makes the job's checkpoints hold the file's contents.
func (f *File) RequireCopy() { f.needsCopy.Store(true) }

// OfferCopy makes the file a data set, whose contents the checkpoint of a suspension may hold.
func (f *File) OfferCopy() { f.isOffered.Store(true) }

// NeedsCopy reports whether RequireCopy was called.
func (f *File) NeedsCopy() bool { return f.needsCopy.Load() }

// WaitForDigest returns the digest of the contents.
func (f *File) WaitForDigest(ctx context.Context) (Digest, error) {
	hashes, err := f.waitForHashes(ctx)
	return hashes.digest, err
}

// HasSameContents reports whether other has the contents that f had when it entered its Set.
func (f *File) HasSameContents(ctx context.Context, other *File) bool {
	if f.Version.Size != other.Version.Size {
		return false
	}
	digest, err := f.WaitForDigest(ctx)
	isSame, _ := other.HasDigest(ctx, digest)
	return err == nil && isSame
}

// HasDigest reports whether the contents are those that an image names by saved.
func (f *File) HasDigest(ctx context.Context, saved Digest) (bool, error) {
	hashes, err := f.waitForHashes(ctx)
	return err == nil && hashes.matches(saved), err
}

func (f *File) waitForHashes(ctx context.Context) (contentHashes, error) {
	hashes, err := f.digest.waitForValue(ctx)
	if err != nil {
		return hashes, fmt.Errorf("hash %s: %w", f.file.Name(), err)
	}
	return hashes, nil
}

// compress writes a Zstandard stream of the contents, and fails unless they have the expected digest.
func (f *File) compress(destination io.Writer, expected Digest) error {
	encoder, err := zstd.NewWriter(destination, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true))
	if err != nil {
		return err
	}
	actual, err := f.file.copyPrefix(encoder, f.Version.Size)
	if err := errors.Join(err, encoder.Close()); err != nil {
		return fmt.Errorf("read %s: %w", f.file.Name(), err)
	}
	if actual.digest != expected {
		return fmt.Errorf("%s was modified after the snapshot", f.file.Name())
	}
	return nil
}
