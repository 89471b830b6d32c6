package store

import (
	"math/rand/v2"
	"testing"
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
