package hostfile

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
)

// MaxDataSetBytes bounds the total size of the data sets in the archive of one suspension. They pass
// through one host while the job is frozen, and a host that lacks one keeps its substitute in memory.
const MaxDataSetBytes = 4 << 30

// ListDataSets returns the size of each unmodified file for which OfferCopy and not RequireCopy was called.
func (s *Set) ListDataSets(ctx context.Context) (map[Digest]int64, error) {
	sizes := map[Digest]int64{}
	for _, file := range s.listFiles() {
		s.mu.Lock()
		isChanging := s.isChanging[file.Version.Inode]
		s.mu.Unlock()
		if !file.isOffered.Load() || file.NeedsCopy() || isChanging {
			continue
		}
		digest, err := file.WaitForDigest(ctx)
		if err != nil {
			return nil, err
		}
		if file.IsIntact() {
			sizes[digest] = file.Version.Size
		}
	}
	return sizes, nil
}

// SelectDataSets returns the smallest of the files whose sizes are given, up to MaxDataSetBytes in all.
func SelectDataSets(sizes map[Digest]int64) []Digest {
	digests := slices.SortedFunc(maps.Keys(sizes), func(a, b Digest) int {
		return cmp.Or(cmp.Compare(sizes[a], sizes[b]), bytes.Compare(a[:], b[:]))
	})
	var totalBytes int64
	for index, digest := range digests {
		if totalBytes += sizes[digest]; totalBytes > MaxDataSetBytes {
			return digests[:index]
		}
	}
	return digests
}

func (s *Set) compressFile(file *File, destination io.Writer, expected Digest) error {
	err := file.compress(destination, expected)
	if err != nil && !file.IsIntact() {
		s.withdrawOffer(file)
	}
	return err
}

// withdrawOffer keeps a data set that changes all the time from failing each attempt of a suspension.
func (s *Set) withdrawOffer(file *File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isChanging == nil {
		s.isChanging = map[uint64]bool{}
	}
	s.isChanging[file.Version.Inode] = true
}
