package store

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
)

const (
	wordSize = 8
	// A batch is coded if that saves an eighth of its bytes.
	minSavingDivisor = 8
	// After a batch that was not worth coding, the next skippedBatchCount of its lineage are not tried.
	skippedBatchCount = 32
)

// batchCoder compresses the batches of one lineage for the link. Neighboring floating-point numbers share their
// sign, exponent and leading digits, which separating the bytes of each word into planes turns into runs.
type batchCoder struct {
	skipCount atomic.Int64
}

// encode returns the coded data in a prefix of buffer, or nil if coding does not pay.
func (c *batchCoder) encode(buffer *batchBuffer, data []byte) []byte {
	if c.skipCount.Add(-1) >= 0 {
		return nil
	}
	planes := getBatchBuffer()
	defer batchBuffers.Put(planes)
	splitPlanes(planes[:len(data)], data)
	scratch := codingBuffers.Get().(*[]byte)
	defer codingBuffers.Put(scratch)
	coded := s2.Encode(*scratch, planes[:len(data)])
	if len(coded) > len(data)-len(data)/minSavingDivisor {
		c.skipCount.Store(skippedBatchCount)
		return nil
	}
	return buffer[:copy(buffer[:], coded)]
}

var codingBuffers = sync.Pool{New: func() any { return new(make([]byte, s2.MaxEncodedLen(batchSize))) }}

// decodeBatch reverses batchCoder.encode. coded may lie in buffer.
func decodeBatch(buffer *batchBuffer, coded []byte) ([]byte, error) {
	length, err := s2.DecodedLen(coded)
	if err != nil || length > batchSize || length%pageSize != 0 {
		return nil, fmt.Errorf("coded batch has a length of %d bytes, expected whole pages up to %d: %w", length, batchSize, ErrInvalid)
	}
	planes := getBatchBuffer()
	defer batchBuffers.Put(planes)
	if _, err := s2.Decode(planes[:length], coded); err != nil {
		return nil, fmt.Errorf("decode batch: %w: %w", ErrInvalid, err)
	}
	joinPlanes(buffer[:length], planes[:length])
	return buffer[:length], nil
}

// splitPlanes stores byte 0 of all words of data, then byte 1, and so on.
func splitPlanes(planes, data []byte) {
	for offset := 0; offset < len(data); offset += wordSize * wordSize {
		transposeBytes(planes[offset/wordSize:], len(data)/wordSize, data[offset:], wordSize)
	}
}

func joinPlanes(data, planes []byte) {
	for offset := 0; offset < len(data); offset += wordSize * wordSize {
		transposeBytes(data[offset:], wordSize, planes[offset/wordSize:], len(data)/wordSize)
	}
}

// transposeBytes transposes a matrix of 8 by 8 bytes, whose rows are a stride apart, in registers.
func transposeBytes(destination []byte, destinationStride int, source []byte, sourceStride int) {
	load := func(row int) uint64 { return binary.LittleEndian.Uint64(source[row*sourceStride:]) }
	store := func(row int, value uint64) { binary.LittleEndian.PutUint64(destination[row*destinationStride:], value) }
	const bytes, pairs, halves = 0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff
	a, b := exchangeBits(load(0), load(1), bytes, 8)
	c, d := exchangeBits(load(2), load(3), bytes, 8)
	e, f := exchangeBits(load(4), load(5), bytes, 8)
	g, h := exchangeBits(load(6), load(7), bytes, 8)
	a, c = exchangeBits(a, c, pairs, 16)
	b, d = exchangeBits(b, d, pairs, 16)
	e, g = exchangeBits(e, g, pairs, 16)
	f, h = exchangeBits(f, h, pairs, 16)
	a, e = exchangeBits(a, e, halves, 32)
	b, f = exchangeBits(b, f, halves, 32)
	c, g = exchangeBits(c, g, halves, 32)
	d, h = exchangeBits(d, h, halves, 32)
	for row, value := range [...]uint64{a, b, c, d, e, f, g, h} {
		store(row, value)
	}
}

// exchangeBits exchanges the bits of first at mask<<shift with those of second at mask.
func exchangeBits(first, second, mask uint64, shift int) (uint64, uint64) {
	difference := (first>>shift ^ second) & mask
	return first ^ difference<<shift, second ^ difference
}
