package wire

import (
	"math/bits"
	"sync"
)

// bufferPools[n] holds buffers with a capacity of 2^n bytes.
var bufferPools [maxPayloadBits + 1]sync.Pool

// Buffer is a pooled payload with one owner at a time. A nil *Buffer is an empty payload.
type Buffer struct {
	data []byte
}

// NewBuffer returns a buffer of length bytes with undefined contents, where length <= MaxPayloadSize.
func NewBuffer(length int) *Buffer {
	if length == 0 {
		return nil
	}
	sizeClass := bits.Len(uint(length - 1))
	buffer, ok := bufferPools[sizeClass].Get().(*Buffer)
	if !ok {
		buffer = &Buffer{data: make([]byte, 1<<sizeClass)}
	}
	buffer.data = buffer.data[:length]
	return buffer
}

// Append returns a buffer with the contents of b followed by data. It takes ownership of b.
func Append(b *Buffer, data []byte) *Buffer {
	if b != nil && len(b.data)+len(data) <= cap(b.data) {
		b.data = append(b.data, data...)
		return b
	}
	larger := NewBuffer(len(b.Bytes()) + len(data))
	copy(larger.Bytes()[copy(larger.Bytes(), b.Bytes()):], data)
	b.Release()
	return larger
}

// Bytes returns the contents, which are valid until Release.
func (b *Buffer) Bytes() []byte {
	if b == nil {
		return nil
	}
	return b.data
}

// Release returns the buffer to its pool.
func (b *Buffer) Release() {
	if b != nil {
		bufferPools[bits.Len(uint(cap(b.data)-1))].Put(b)
	}
}

// Truncate keeps the first length bytes of a buffer that is not empty.
func (b *Buffer) Truncate(length int) { b.data = b.data[:length] }
