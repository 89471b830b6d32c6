package pki_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
)

func TestCertificateKeepsAnyIdentity(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	for seed := range 50 {
		expected := pki.Identity{
			Role: rapid.SampledFrom([]pki.Role{pki.RoleAdmin, pki.RoleUser, pki.RoleAgent, pki.RoleManager}).Example(seed),
			Name: rapid.StringMatching(`[a-zé/?#%&=@. ]{1,20}`).Example(seed),
			UID:  rapid.Uint32().Example(seed),
			GID:  rapid.Uint32().Example(seed + 1),
		}
		credentials, err := authority.IssueCredentials(expected, time.Hour)
		if err != nil {
			t.Fatalf("identity %+v: %v", expected, err)
		}
		if actual := credentials.GetIdentity(); actual != expected {
			t.Errorf("identity %+v, expected %+v", actual, expected)
		}
	}
}

func TestSavedCredentialsArePrivateAndLoad(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	directory := filepath.Join(t.TempDir(), "credentials")
	if _, err := pki.LoadCredentials(directory); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("load before save: error %v, expected fs.ErrNotExist", err)
	}
	if err := pkitest.IssueCredentials(t, authority, pki.RoleAgent, "host-0").Save(directory); err != nil {
		t.Fatal(err)
	}
	loaded, err := pki.LoadCredentials(directory)
	if err != nil {
		t.Fatal(err)
	}
	if loaded.GetIdentity().Name != "host-0" || loaded.GetAuthorityFingerprint() != authority.GetFingerprint() {
		t.Errorf("loaded %+v from authority %s", loaded.GetIdentity(), loaded.GetAuthorityFingerprint())
	}
	if info, err := os.Stat(filepath.Join(directory, pki.KeyFile)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("key file %v, error %v, expected mode 0600", info, err)
	}
}

func TestInvalidCredentialsAreRejected(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	own := pkitest.IssueCredentials(t, authority, pki.RoleUser, "ada").GetPEM()
	foreign := pkitest.IssueCredentials(t, pkitest.NewAuthority(t), pki.RoleUser, "ada").GetPEM()
	for name, text := range map[string]pki.PEM{
		"other authority": {Authority: foreign.Authority, Certificate: own.Certificate, Key: own.Key},
		"other key":       {Authority: own.Authority, Certificate: own.Certificate, Key: foreign.Key},
		"no authority":    {Certificate: own.Certificate, Key: own.Key},
	} {
		if _, err := pki.ParseCredentials(text); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if _, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleUser, Name: "ada"}, -time.Minute); err == nil {
		t.Error("expired certificate: accepted")
	}
	if _, err := authority.IssueCredentials(pki.Identity{Role: "root", Name: "ada"}, time.Hour); err == nil {
		t.Error("unknown role: accepted")
	}
}
