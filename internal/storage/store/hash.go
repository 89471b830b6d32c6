package store

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"
)

// blockHash decides whether two blocks of a lineage are equal, and detects damage.
type blockHash struct{ high, low uint64 }

func newBlockHash(sum []byte) blockHash {
	return blockHash{binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(sum[8:])}
}

// blockHasher computes the hashes of one lineage. It is safe for concurrent use.
//
// A page's hash is its GMAC tag, a polynomial of degree 257 over GF(2^128) in a key that derives
// from the lineage's random ID. No program sees that ID, so two different pages have equal hashes
// with a probability of at most 257/2^128, whatever their structure. Nodes contain page hashes and
// thus depend on the key, which voids that bound; they get SHA-256. See journal/page-hash.md.
type blockHasher struct {
	gmac cipher.AEAD
	// getWideHasher is nil on a CPU that lacks its instructions.
	getWideHasher func() *wideHasher
}

// gmacNonce is constant, because the tag serves as a universal hash and authenticates nothing.
var gmacNonce [12]byte

func newBlockHasher(lineageID uint64) blockHasher {
	key := sha256.Sum256(binary.LittleEndian.AppendUint64([]byte("gang page hash"), lineageID))
	blockCipher, err := aes.NewCipher(key[:aes.BlockSize])
	if err != nil {
		panic(err) // The key has a valid length.
	}
	gmac, err := cipher.NewGCM(blockCipher)
	if err != nil {
		panic(err) // Only GODEBUG=fips140=only refuses it.
	}
	h := blockHasher{gmac: gmac}
	if hasWideMultiplier {
		h.getWideHasher = sync.OnceValue(func() *wideHasher { return newWideHasher(blockCipher, h.computeTag(make([]byte, pageSize))) })
	}
	return h
}

func (h blockHasher) hashPage(page []byte) blockHash {
	if h.getWideHasher == nil {
		return h.computeTag(page)
	}
	return h.getWideHasher().hashPage((*[pageSize]byte)(page))
}

func (h blockHasher) computeTag(page []byte) blockHash {
	return newBlockHash(h.gmac.Seal(nil, gmacNonce[:], nil, page))
}

func hashNode(page []byte) blockHash {
	sum := sha256.Sum256(page)
	return newBlockHash(sum[:])
}

// verifyBlock reports whether data is the undamaged contents of b.
func (h blockHasher) verifyBlock(b block, data []byte) bool {
	if b.level == 0 && h.hashPage(data) == b.hash || b.level > 0 && hashNode(data) == b.hash {
		return true
	}
	// The first release wrote XXH3-128. It still detects damage. It never decides equality, because a
	// writer compares it with a hash of the current kind and so stores the page again.
	sum := xxh3.Hash128(data)
	return blockHash{sum.Hi, sum.Lo} == b.hash
}
