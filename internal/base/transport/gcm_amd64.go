package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"

	"github.com/klauspost/cpuid/v2"
)

// wideGCM is AES-128-GCM with two blocks in each instruction. Its output is that of crypto/cipher, which also handles
// whatever isWide excludes. GHASH uses the arithmetic of POLYVAL (RFC 8452, appendix A). No branch or address depends on a secret.

const (
	gcmKeySize, gcmNonceSize, gcmTagSize = 16, 12, 16
	// wideGCMUnit is the bytes of one iteration of cryptAndHash.
	wideGCMUnit = 128
)

var hasWideGCM = cpuid.CPU.Supports(cpuid.AESNI, cpuid.AVX2, cpuid.VAES, cpuid.VPCLMULQDQ)

var errRecordAuthentication = errors.New("message authentication failed")

// fieldElement is a polynomial over GF(2), whose lowest coefficient is bit 0 of low.
type fieldElement struct{ low, high uint64 }

// fieldLanes has one element for each block of a vector register.
type fieldLanes [2]fieldElement

// wideGCMKeys has the layout that cryptAndHash reads. Each value is in both lanes.
type wideGCMKeys struct {
	roundKeys [11][2 * aes.BlockSize]byte
	// strides holds the hash key to the powers 2, 4, 6 and 8.
	strides [4]fieldLanes
}

type wideGCM struct {
	cipher.AEAD
	block cipher.Block
	keys  wideGCMKeys
	// lanePowers holds the hash key to the powers 2 and 1.
	lanePowers fieldLanes
}

//go:noescape
func expandKey(key *[gcmKeySize]byte, roundKeys *[11][2 * aes.BlockSize]byte)

// multiplyLanes multiplies each lane of product by that of factor.
//
//go:noescape
func multiplyLanes(product, factor *fieldLanes)

// cryptAndHash applies the key stream that follows the counter block first to length bytes of input. It then hashes every
// second block of ciphertext, which is input or output, into each lane of sums. length is a positive multiple of wideGCMUnit.
//
//go:noescape
func cryptAndHash(keys *wideGCMKeys, first *[aes.BlockSize]byte, output, input, ciphertext *byte, length int, sums *fieldLanes)

func multiplyElements(first, second fieldElement) fieldElement {
	product := fieldLanes{first}
	multiplyLanes(&product, &fieldLanes{second})
	return product[0]
}

// newGCM returns AES-128-GCM. The output of its Open must not overlap the input.
func newGCM(key [gcmKeySize]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // Neither fails for these sizes.
	standard, _ := cipher.NewGCM(block)
	if !hasWideGCM {
		return standard
	}
	g := &wideGCM{AEAD: standard, block: block}
	expandKey(&key, &g.keys.roundKeys)
	var hashKey [aes.BlockSize]byte
	block.Encrypt(hashKey[:], hashKey[:])
	reversed := fieldElement{binary.BigEndian.Uint64(hashKey[8:]), binary.BigEndian.Uint64(hashKey[:])}
	overflow := -(reversed.high >> 63)
	factor := fieldElement{reversed.low<<1 ^ overflow&1, reversed.high<<1 ^ reversed.low>>63 ^ overflow&(0xc2<<56)} // Times x.
	square := multiplyElements(factor, factor)
	g.lanePowers, g.keys.strides[0] = fieldLanes{square, factor}, fieldLanes{square, square}
	for index := 1; index < len(g.keys.strides); index++ {
		g.keys.strides[index] = g.keys.strides[index-1]
		multiplyLanes(&g.keys.strides[index], &g.keys.strides[0])
	}
	return g
}

func isWide(destination, nonce []byte, textLength, outputLength int, additionalData []byte) bool {
	return textLength > 0 && textLength%wideGCMUnit == 0 && len(nonce) == gcmNonceSize && len(additionalData) == 0 && cap(destination)-len(destination) >= outputLength
}

// crypt fills output from input, and returns the tag of ciphertext, which is one of the two.
func (g *wideGCM) crypt(nonce, output, input, ciphertext []byte) (tag [gcmTagSize]byte) {
	var first [aes.BlockSize]byte
	copy(first[:], nonce)
	first[aes.BlockSize-1] = 1
	var sums fieldLanes
	cryptAndHash(&g.keys, &first, &output[0], &input[0], &ciphertext[0], len(input), &sums)
	multiplyLanes(&sums, &g.lanePowers)
	sum := fieldElement{low: 8 * uint64(len(input))} // The block of lengths.
	for _, lane := range sums {
		sum.low, sum.high = sum.low^lane.low, sum.high^lane.high
	}
	sum = multiplyElements(sum, g.lanePowers[1])
	g.block.Encrypt(first[:], first[:])
	binary.BigEndian.PutUint64(tag[:], sum.high^binary.BigEndian.Uint64(first[:]))
	binary.BigEndian.PutUint64(tag[8:], sum.low^binary.BigEndian.Uint64(first[8:]))
	return tag
}

// Seal implements cipher.AEAD.
func (g *wideGCM) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	if !isWide(destination, nonce, len(plaintext), len(plaintext)+gcmTagSize, additionalData) {
		return g.AEAD.Seal(destination, nonce, plaintext, additionalData)
	}
	result := destination[:len(destination)+len(plaintext)]
	tag := g.crypt(nonce, result[len(destination):], plaintext, result[len(destination):])
	return append(result, tag[:]...)
}

// Open implements cipher.AEAD.
func (g *wideGCM) Open(destination, nonce, sealed, additionalData []byte) ([]byte, error) {
	length := len(sealed) - gcmTagSize
	if !isWide(destination, nonce, length, length, additionalData) {
		return g.AEAD.Open(destination, nonce, sealed, additionalData)
	}
	result := destination[:len(destination)+length]
	if tag := g.crypt(nonce, result[len(destination):], sealed[:length], sealed[:length]); subtle.ConstantTimeCompare(tag[:], sealed[length:]) != 1 {
		clear(result[len(destination):])
		return nil, errRecordAuthentication
	}
	return result, nil
}
