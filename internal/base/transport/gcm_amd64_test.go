package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"testing"
)

func newStandardGCM(key [gcmKeySize]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:])
	standard, _ := cipher.NewGCM(block)
	return standard
}

func TestGCMEqualsThatOfTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	generateBytes := func(length int) []byte {
		data := make([]byte, length)
		_, _ = source.Read(data)
		return data
	}
	for range 2000 {
		key, nonce := [gcmKeySize]byte(generateBytes(gcmKeySize)), generateBytes(gcmNonceSize)
		plaintext := generateBytes(wideGCMUnit*random.IntN(160) + random.IntN(2)*random.IntN(wideGCMUnit))
		prefix, tested := generateBytes(random.IntN(64)), newGCM(key)
		newOutput := func() []byte { return append(make([]byte, 0, len(prefix)+len(plaintext)+gcmTagSize), prefix...) }
		sealed := tested.Seal(newOutput(), nonce, plaintext, nil)
		if !bytes.Equal(sealed, newStandardGCM(key).Seal(newOutput(), nonce, plaintext, nil)) {
			t.Fatalf("the result of Seal for %d bytes differs from that of crypto/cipher", len(plaintext))
		}
		sealed = sealed[len(prefix):]
		if opened, err := tested.Open(newOutput(), nonce, sealed, nil); err != nil || !bytes.Equal(opened, append(newOutput(), plaintext...)) {
			t.Fatalf("Open of %d bytes gives other bytes or the error %v", len(plaintext), err)
		}
		sealed[random.IntN(len(sealed))] ^= 1 << random.IntN(8)
		if _, err := tested.Open(newOutput(), nonce, sealed, nil); err == nil {
			t.Fatalf("Open accepts %d bytes with a changed bit", len(sealed))
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	for name, aead := range map[string]cipher.AEAD{"standard": newStandardGCM([gcmKeySize]byte{}), "selected": newGCM([gcmKeySize]byte{})} {
		b.Run(name, func(b *testing.B) {
			nonce, plaintext, output := make([]byte, gcmNonceSize), make([]byte, maxRecordBytes), make([]byte, 0, 2*maxRecordBytes)
			b.SetBytes(maxRecordBytes)
			for b.Loop() {
				aead.Seal(output, nonce, plaintext, nil)
			}
		})
	}
}
