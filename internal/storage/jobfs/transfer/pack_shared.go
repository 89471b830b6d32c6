package transfer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// A shared input is a large input file that is stored apart from its jobs, in an image that holds only
// this file. In a job's tree it is the object whose ID is its position in the job's list, counted from 1.
const (
	// MaxSharedInputCount bounds the shared inputs of one job. Its other files are in its own image.
	MaxSharedInputCount = 128
	// minSharedInputBytes is the size from which a file is worth a record of its own in the cluster.
	minSharedInputBytes = 16 << 20
	// digestWorkerCount is the number of files that are read at a time for their digests.
	digestWorkerCount = 4
	// timestampGranularity is the coarsest resolution of change times among file systems.
	timestampGranularity = 2 * time.Second
)

// SharedInput is a large file of an input directory.
type SharedInput struct {
	// Digest identifies the contents, apart from trailing zeros.
	Digest  []byte
	path    string
	version fileVersion
}

// fileVersion changes with the contents of a file.
type fileVersion struct {
	fileIdentity
	size                         int64
	modificationTime, changeTime unix.Timespec
}

func getFileVersion(path string) (fileVersion, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fileVersion{}, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return fileVersion{fileIdentity{status.Dev, status.Ino}, status.Size, status.Mtim, status.Ctim}, nil
}

// SharedInputFinder reads each version of a file once, however many input directories have it. The zero
// value is ready, and it is safe for concurrent use.
type SharedInputFinder struct {
	mu      sync.Mutex
	digests map[fileVersion][]byte
}

// FindSharedInputs returns the largest files that PackInput would send with these options.
func (f *SharedInputFinder) FindSharedInputs(ctx context.Context, directory string, options PackOptions) ([]SharedInput, error) {
	scanner, err := scanInput(ctx, directory, options)
	if err != nil {
		return nil, fmt.Errorf("read input directory %s: %w", directory, err)
	}
	entries := slices.DeleteFunc(scanner.entries, func(entry *jobfspb.Entry) bool { return !HasContents(entry) || entry.Size < minSharedInputBytes })
	slices.SortStableFunc(entries, func(a, b *jobfspb.Entry) int { return cmp.Compare(b.Size, a.Size) })
	inputs := make([]SharedInput, min(len(entries), MaxSharedInputCount))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(digestWorkerCount)
	for index := range inputs {
		inputs[index].path = scanner.sourcePaths[entries[index]]
		workers.Go(func() error { return f.computeDigest(ctx, &inputs[index]) })
	}
	if err := workers.Wait(); err != nil {
		return nil, fmt.Errorf("read input directory %s: %w", directory, err)
	}
	return inputs, nil
}

func (f *SharedInputFinder) computeDigest(ctx context.Context, input *SharedInput) (err error) {
	if input.version, err = getFileVersion(input.path); err != nil {
		return err
	}
	f.mu.Lock()
	input.Digest = f.digests[input.version]
	f.mu.Unlock()
	if input.Digest != nil {
		return nil
	}
	// Another change soon after the last one could leave the change time as it is.
	isStable := time.Since(time.Unix(input.version.changeTime.Unix())) > timestampGranularity
	if input.Digest, err = input.readContents(func([]byte, uint64) error { return ctx.Err() }); err != nil || !isStable {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.digests == nil {
		f.digests = map[fileVersion][]byte{}
	}
	f.digests[input.version] = input.Digest
	return nil
}

func (s SharedInput) readContents(handler DataHandler) (digest []byte, err error) {
	return readInputFile(s.path, uint64(s.version.size), make([]byte, wire.MaxPayloadSize), handler)
}

// Pack writes the file to w, for ImportInput. onProgress receives the bytes of each part.
func (s SharedInput) Pack(ctx context.Context, w io.Writer, onProgress func(byteCount int)) error {
	contents := &Listing{Entries: []*jobfspb.Entry{
		{Path: []byte("."), Mode: unix.S_IFDIR | 0o700},
		{Path: []byte("contents"), Mode: unix.S_IFREG | 0o400, Size: uint64(s.version.size)},
	}}
	return WriteStream(ctx, w, contents, func(_ *jobfspb.Entry, handler DataHandler) error {
		digest, err := s.readContents(func(data []byte, offset uint64) error {
			onProgress(len(data))
			return handler(data, offset)
		})
		if err == nil && !bytes.Equal(digest, s.Digest) {
			return fmt.Errorf("%s changed while it was read", s.path)
		}
		return err
	})
}

// markSharedInputs makes the entries of inputs refer to them. A file that has changed is left as it is.
func (s *inputScanner) markSharedInputs(inputs []SharedInput) {
	for entry, path := range s.sourcePaths {
		if entry.Size < minSharedInputBytes {
			continue
		}
		version, err := getFileVersion(path)
		index := slices.IndexFunc(inputs, func(input SharedInput) bool { return input.version == version })
		if err == nil && index >= 0 && uint64(version.size) == entry.Size {
			entry.SharedInput, entry.ContentDigest = uint32(index+1), inputs[index].Digest
		}
	}
}
