// Package pkitest creates authorities and credentials for tests.
package pkitest

import (
	"os"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/pki"
)

// NewAuthority returns the authority of a new cluster.
func NewAuthority(t testing.TB) *pki.Authority {
	t.Helper()
	authority, err := pki.CreateAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

// IssueCredentials returns credentials with the user and group ID of the test process.
func IssueCredentials(t testing.TB, authority *pki.Authority, role pki.Role, name string) *pki.Credentials {
	t.Helper()
	identity := pki.Identity{Role: role, Name: name, UID: uint32(os.Getuid()), GID: uint32(os.Getgid())}
	credentials, err := authority.IssueCredentials(identity, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}
