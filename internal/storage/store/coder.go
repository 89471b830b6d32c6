package store

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
)

const (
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
