package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/base/pki"
)

func TestEmptyDiskWithOnlyItselfInPeersFoundsNoCluster(t *testing.T) {
	for name, test := range map[string]struct {
		existingPath                string
		createsAuthority, isRefused bool
	}{
		"empty disk":    {existingPath: "etcd", isRefused: true},
		"init":          {createsAuthority: true},
		"etcd member":   {existingPath: "etcd/member"},
		"staged backup": {existingPath: "staged-backup"},
	} {
		manager := Manager{ListenAddress: "127.0.0.1:7400", CreatesAuthority: test.createsAuthority}
		manager.DataDirectory, manager.Logger = t.TempDir(), slog.New(slog.DiscardHandler)
		if _, err := pki.CreateAuthority(GetAuthorityDirectory(manager.DataDirectory, "")); err != nil {
			t.Fatal(err)
		}
		if err := os.MkdirAll(filepath.Join(manager.DataDirectory, test.existingPath), 0o700); err != nil {
			t.Fatal(err)
		}
		_, err := manager.openAuthority(map[string]string{"a": "127.0.0.1:7401"})
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "peers names no other manager") {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

func FuzzParsePeers(f *testing.F) {
	f.Add("a=manager-a:7401, b=[::1]:7401")
	f.Add("a=x:1,a=y:2")
	f.Fuzz(func(t *testing.T, text string) {
		var manager Manager
		manager.Name, manager.Peers = "a", strings.Split(text, ",")
		if peers, err := manager.parsePeers(); err == nil && (len(peers) != len(manager.Peers) || peers["a"] == "") {
			t.Errorf("%q gave peers %v, expected one for each entry, including a", text, peers)
		}
	})
}
