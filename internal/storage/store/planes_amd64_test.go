package store

import (
	"bytes"
	"testing"
)

// The test is not parallel, because it changes hasWideShuffles.
func TestPlanesHoldOneByteOfEachWord(t *testing.T) {
	isSupported := hasWideShuffles
	defer func() { hasWideShuffles = isSupported }()
	for _, hasWideShuffles = range []bool{false, isSupported} {
		for _, length := range []int{0, pageSize, 3 * pageSize, batchSize} {
			// The buffers are unaligned, and their last byte must stay zero.
			data, planes, joined := generateNoise(length + 1)[1:], make([]byte, length+2)[1:], make([]byte, length+2)[1:]
			splitPlanes(planes[:length], data)
			for offset, expected := range data {
				if actual := planes[offset%wordSize*length/wordSize+offset/wordSize]; actual != expected {
					t.Fatalf("byte %d of %d became %#x, expected %#x (AVX2: %t)", offset, length, actual, expected, hasWideShuffles)
				}
			}
			if joinPlanes(joined[:length], planes[:length]); !bytes.Equal(joined[:length], data) || planes[length] != 0 || joined[length] != 0 {
				t.Errorf("the joined planes of %d bytes differ from the data, or a byte after them has changed (AVX2: %t)", length, hasWideShuffles)
			}
		}
	}
}
