package pki_test

import (
	"bytes"
	"testing"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
)

func TestSealedDataOpensOnlyUnchangedWithItsAuthorityAndLabel(t *testing.T) {
	authority, secret := pkitest.NewAuthority(t), []byte("TOKEN=secret")
	sealed, err := authority.Seal("label", secret)
	if err != nil || bytes.Contains(sealed, secret) {
		t.Fatalf("Seal returned %q and error %v, expected ciphertext", sealed, err)
	}
	restored, err := pki.ParseAuthority(authority.GetPEM())
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := restored.Unseal("label", sealed); !bytes.Equal(actual, secret) {
		t.Errorf("Unseal returned %q and error %v, expected %q", actual, err, secret)
	}
	if _, err := authority.Unseal("other label", sealed); err == nil {
		t.Error("another label opened the data")
	}
	if _, err := pkitest.NewAuthority(t).Unseal("label", sealed); err == nil {
		t.Error("another authority opened the data")
	}
	sealed[len(sealed)/2] ^= 1
	if _, err := authority.Unseal("label", sealed); err == nil {
		t.Error("changed data opened")
	}
}
