package daemon

import (
	"strings"
	"testing"
)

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
