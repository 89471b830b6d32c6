package transfer

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ContentDigest is the SHA-256 of a file's pages that are not all zeros, each after its offset. With
// the file's size it identifies the contents, wherever the file system keeps holes.
type ContentDigest struct{ hash hash.Hash }

var zeroPage [sparse.PageSize]byte

// NewContentDigest returns the digest of an empty file.
func NewContentDigest() ContentDigest { return ContentDigest{sha256.New()} }

// AddData takes the parts of a file in order. offset is page-aligned.
func (d ContentDigest) AddData(data []byte, offset uint64) {
	header := make([]byte, 8)
	for page := range slices.Chunk(data, sparse.PageSize) {
		if !bytes.Equal(page, zeroPage[:len(page)]) {
			binary.LittleEndian.PutUint64(header, offset)
			d.hash.Write(header)
			d.hash.Write(page)
		}
		offset += sparse.PageSize
	}
}

// GetSum returns the digest of the parts added so far.
func (d ContentDigest) GetSum() []byte { return d.hash.Sum(nil) }
