package store

import (
	"crypto/cipher"
	"encoding/binary"
	"math/bits"

	"github.com/klauspost/cpuid/v2"
)

// A page's GMAC tag is that of a page of zeros plus the sum of its blocks times powers of the hash key. With those
// powers in a table, the products are independent, take two blocks per instruction and need one reduction.
// The arithmetic is that of POLYVAL, which appendix A of RFC 8452 relates to GHASH.

var hasWideMultiplier = cpuid.CPU.Supports(cpuid.AVX2, cpuid.VPCLMULQDQ)

// fieldElement is a polynomial over GF(2), whose lowest coefficient is bit 0 of low.
type fieldElement struct{ low, high uint64 }

// keyPowers holds the factor of each block of a page.
type keyPowers [pageSize / 16]fieldElement

type wideHasher struct {
	powers       keyPowers
	zeroPageHash blockHash
}

// sumProducts stores the sums of the low, middle and high Karatsuba products.
//
//go:noescape
func sumProducts(page *[pageSize]byte, powers *keyPowers, sums *[3]fieldElement)

func newWideHasher(blockCipher cipher.Block, zeroPageHash blockHash) *wideHasher {
	var hashKey [16]byte
	blockCipher.Encrypt(hashKey[:], hashKey[:])
	reversed := fieldElement{binary.BigEndian.Uint64(hashKey[8:]), binary.BigEndian.Uint64(hashKey[:])}
	overflow := -(reversed.high >> 63)
	key := fieldElement{reversed.low<<1 ^ overflow&1, reversed.high<<1 ^ reversed.low>>63 ^ overflow&(0xc2<<56)} // Times x.
	h, power := &wideHasher{zeroPageHash: zeroPageHash}, key
	// The first power belongs to the block of lengths.
	for index := len(h.powers) - 1; index >= 0; index-- {
		power = reduceProducts([3]fieldElement{
			multiplyWords(power.low, key.low), multiplyWords(power.low^power.high, key.low^key.high), multiplyWords(power.high, key.high),
		})
		h.powers[index] = power
	}
	return h
}

// multiplyWords multiplies without carries.
func multiplyWords(first, second uint64) (product fieldElement) {
	for ; second != 0; second &= second - 1 {
		shift := bits.TrailingZeros64(second)
		product.low, product.high = product.low^first<<shift, product.high^first>>(64-shift)
	}
	return product
}

// reduceProducts combines the result of sumProducts, and divides it by x^128 modulo x^128 + x^127 + x^126 + x^121 + 1.
func reduceProducts(sums [3]fieldElement) fieldElement {
	low, middle, high := sums[0], sums[1], sums[2]
	words := [4]uint64{low.low, low.high ^ middle.low ^ low.low ^ high.low, high.low ^ middle.high ^ low.high ^ high.high, high.high}
	for index := range 2 {
		word := words[index]
		words[index+1] ^= word<<63 ^ word<<62 ^ word<<57
		words[index+2] ^= word ^ word>>1 ^ word>>2 ^ word>>7
	}
	return fieldElement{words[2], words[3]}
}

func (h *wideHasher) hashPage(page *[pageSize]byte) blockHash {
	var sums [3]fieldElement
	sumProducts(page, &h.powers, &sums)
	sum := reduceProducts(sums)
	return blockHash{h.zeroPageHash.high ^ bits.ReverseBytes64(sum.high), h.zeroPageHash.low ^ bits.ReverseBytes64(sum.low)}
}
