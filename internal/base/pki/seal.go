package pki

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
)

// Seal encrypts and authenticates plaintext, so that only a holder of the authority's key can read or change it.
// Each label has a key of its own.
func (a *Authority) Seal(label string, plaintext []byte) ([]byte, error) {
	aead, err := a.deriveCipher(label)
	if err != nil {
		return nil, err
	}
	return aead.Seal(nil, nil, plaintext, nil), nil
}

// Unseal is the inverse of Seal. It fails if sealed was changed, or comes from another authority or label.
func (a *Authority) Unseal(label string, sealed []byte) ([]byte, error) {
	aead, err := a.deriveCipher(label)
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, nil, sealed, nil)
}

func (a *Authority) deriveCipher(label string) (cipher.AEAD, error) {
	const keyBytes = 32
	privateKey, ok := a.key.(*ecdsa.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("the authority's key has type %T, expected an ECDSA key", a.key)
	}
	secret, err := privateKey.Bytes()
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, label, keyBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
