package daemon

import (
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
)

func FuzzJoinToken(f *testing.F) {
	f.Add("gang1." + strings.Repeat("ab", 32) + ".secret\r\n")
	f.Add("gang1..")
	f.Fuzz(func(t *testing.T, text string) {
		fingerprint, secret, err := parseJoinToken(text)
		formatted := FormatJoinToken(&gangpb.CreateJoinTokenResponse{AuthorityFingerprint: fingerprint, Secret: secret})
		if err == nil && formatted != strings.TrimSpace(text) {
			t.Errorf("token %q is formatted as %q", text, formatted)
		}
	})
}
