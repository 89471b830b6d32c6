// Package hostfile keeps the read-only files that a job's ranks have mapped or open, such as
// libraries, so that the ranks can resume on a host whose files are missing or differ.
//
// Each host has a Set of the files that its ranks use. A rank's image names a file only by path and
// digest. The contents are in one Archive for the whole job, which is part of every checkpoint.
//
// Invariants:
//   - The archive of a checkpoint holds each file whose copy a rank's image of that checkpoint requires.
//   - Contents are compared with their digest when they leave a host and when they enter one.
package hostfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"
)

// Source writes the compressed contents of the file with the given digest to destination.
type Source func(ctx context.Context, digest Digest, destination io.Writer) error

// Set holds the host files of one job on one host. The zero value is empty. It is safe for
// concurrent use.
type Set struct {
	fetches singleflight.Group

	mu          sync.Mutex
	files       map[*File]bool
	byVersion   map[Version]*File
	substitutes map[substituteKey]*File
	lastID      uint64
	source      Source
	// isChanging holds the data sets that were modified while they were read, by Version.Inode.
	isChanging map[uint64]bool
}

// Add takes ownership of file, and returns the set's entry for it.
func (s *Set) Add(file *os.File) (*File, error) {
	return s.add(file, "")
}

func (s *Set) add(file *os.File, substituteName string) (*File, error) {
	defer file.Close()
	stat, err := statRegularFile(file)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.byVersion[newVersion(stat)]; known != nil && known.IsIntact() {
		return known, nil
	}
	digest, err := startDigest(file, stat)
	if err != nil {
		return nil, err
	}
	kept, err := openContents(file)
	if err != nil {
		return nil, err
	}
	if s.files == nil {
		s.files, s.byVersion, s.substitutes = map[*File]bool{}, map[Version]*File{}, map[substituteKey]*File{}
	}
	s.lastID++
	entry := &File{ID: s.lastID, Version: newVersion(stat), SubstituteName: substituteName, file: kept, digest: digest}
	s.files[entry], s.byVersion[entry.Version] = true, entry
	return entry, nil
}

// Retain closes every file that is not in used. No VM may be using another one.
func (s *Set) Retain(used []*File) {
	isUsed := map[*File]bool{}
	for _, file := range used {
		isUsed[file] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for file := range s.files {
		if !isUsed[file] {
			file.file.Close()
			delete(s.files, file)
		}
	}
	maps.DeleteFunc(s.byVersion, func(_ Version, file *File) bool { return !isUsed[file] })
	maps.DeleteFunc(s.substitutes, func(_ substituteKey, file *File) bool { return !isUsed[file] })
}

// Close closes all files.
func (s *Set) Close() { s.Retain(nil) }

func (s *Set) listFiles() []*File {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.files))
}

// ListRequiredCopies returns the digests of the files that need a copy. It may repeat a digest.
func (s *Set) ListRequiredCopies(ctx context.Context) ([]Digest, error) {
	var digests []Digest
	for _, file := range s.listFiles() {
		if !file.NeedsCopy() {
			continue
		}
		digest, err := file.WaitForDigest(ctx)
		if err != nil {
			return nil, err
		}
		digests = append(digests, digest)
	}
	return digests, nil
}

// ReadFile is a Source of the files whose digests this host has given out.
func (s *Set) ReadFile(_ context.Context, digest Digest, destination io.Writer) error {
	var touched *File
	for _, file := range s.listFiles() {
		if value, isDone, _ := file.digest.getResult(); !isDone || value.digest != digest {
			continue
		}
		if file.IsIntact() {
			return s.compressFile(file, destination, digest)
		}
		touched = file
	}
	if touched != nil {
		if current, err := touched.file.copyPrefix(io.Discard, touched.Version.Size); err == nil && current.digest == digest {
			return s.compressFile(touched, destination, digest)
		}
		s.withdrawOffer(touched)
	}
	return fmt.Errorf("the file with digest %s is unused or was modified after the snapshot", digest)
}

// SetSource selects where FetchSubstitute finds the files of the images that are loaded next.
func (s *Set) SetSource(source Source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.source = source
}

// FetchSubstitute returns a sealed memfd with the contents that digest identifies. All ranks of the
// host share it. A new one gets the base name of path.
func (s *Set) FetchSubstitute(ctx context.Context, digest Digest, path string) (*File, error) {
	file, err, _ := s.fetches.Do(digest.String()+path, func() (any, error) { return s.fetchSubstitute(ctx, digest, path) })
	if err != nil {
		return nil, fmt.Errorf("restore the saved copy of %s: %w", path, err)
	}
	return file.(*File), nil
}

// substituteKey includes the path, because two files with equal contents have different identities.
type substituteKey struct {
	digest Digest
	path   string
}

func (s *Set) fetchSubstitute(ctx context.Context, digest Digest, path string) (*File, error) {
	s.mu.Lock()
	file, source := s.substitutes[substituteKey{digest, path}], s.source
	s.mu.Unlock()
	if file != nil {
		return file, nil
	}
	if source == nil {
		return nil, errors.New("no source of host files is set")
	}
	memfd, err := createSubstitute(ctx, source, digest, path)
	if err != nil {
		return nil, err
	}
	if file, err = s.add(memfd, memfd.Name()); err != nil {
		return nil, err
	}
	file.RequireCopy()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.substitutes[substituteKey{digest, path}] = file
	return file, nil
}
