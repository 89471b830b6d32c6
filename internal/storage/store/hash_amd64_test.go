package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPageHashEqualsTheLibrarysGMAC(t *testing.T) {
	random, page := rand.NewChaCha8([32]byte{}), make([]byte, pageSize+1)
	for lineageID := range uint64(64) {
		hasher := newBlockHasher(lineageID)
		expectEqualHashes := func(page []byte) {
			if actual, expected := hasher.hashPage(page), hasher.computeTag(page); actual != expected {
				t.Fatalf("lineage %d hashes a page to %x, expected %x", lineageID, actual, expected)
			}
		}
		_, _ = random.Read(page)
		expectEqualHashes(page[1:])
		clear(page)
		for bit := lineageID; bit < 8*pageSize; bit += 64 {
			page[bit/8] ^= 1 << (bit % 8)
			expectEqualHashes(page[:pageSize])
		}
	}
}

func BenchmarkPageHashAndGMAC(b *testing.B) {
	hasher, page := newBlockHasher(1), make([]byte, pageSize)
	for name, hash := range map[string]func([]byte) blockHash{"hash": hasher.hashPage, "library": hasher.computeTag} {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(pageSize); b.Loop(); {
				hash(page)
			}
		})
	}
}

// BenchmarkHashOfUncachedPages reads its pages from memory, as a save does.
func BenchmarkHashOfUncachedPages(b *testing.B) {
	const length = 1024 * mebibyte
	data, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	checkNoError(b, err)
	defer func() { checkNoError(b, unix.Munmap(data)) }()
	checkNoError(b, errors.Join(unix.Madvise(data, unix.MADV_HUGEPAGE), unix.Madvise(data, unix.MADV_POPULATE_WRITE)))
	hasher := newBlockHasher(1)
	for b.SetBytes(length); b.Loop(); {
		for page := range slices.Chunk(data, pageSize) {
			hasher.hashPage(page)
		}
	}
}
