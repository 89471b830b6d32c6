package store

import (
	"encoding/binary"

	"github.com/klauspost/cpuid/v2"
)

const wordSize = 8

var hasWideShuffles = cpuid.CPU.Supports(cpuid.AVX2)

// splitWidePlanes is splitPlanes with AVX2. length is a positive multiple of 256.
//
//go:noescape
func splitWidePlanes(planes, data *byte, length int)

//go:noescape
func joinWidePlanes(data, planes *byte, length int)

// splitPlanes stores byte 0 of all words of data, then byte 1, and so on. Both arguments have the same number of pages.
func splitPlanes(planes, data []byte) {
	if hasWideShuffles && len(data) > 0 {
		splitWidePlanes(&planes[:len(data)][0], &data[0], len(data))
		return
	}
	for offset := 0; offset < len(data); offset += wordSize * wordSize {
		transposeBytes(planes[offset/wordSize:], len(data)/wordSize, data[offset:], wordSize)
	}
}

// joinPlanes reverses splitPlanes.
func joinPlanes(data, planes []byte) {
	if hasWideShuffles && len(data) > 0 {
		joinWidePlanes(&data[0], &planes[:len(data)][0], len(data))
		return
	}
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
