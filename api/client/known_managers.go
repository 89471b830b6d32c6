package client

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/base/config"
)

// followManagers keeps the addresses that the leader announces in the user's state directory, so that later clients still
// find the cluster once all configured managers are gone. The file is only a cache, so errors are ignored.
func (c *Client) followManagers() {
	directory, err := config.GetStateDirectory()
	if err != nil {
		return
	}
	path := filepath.Join(directory, "managers", c.GetAuthorityFingerprint())
	contents, _ := os.ReadFile(path)
	saved := strings.Fields(string(contents))
	c.leader.SetManagers(saved)
	var mu sync.Mutex
	c.leader.OnLeaderAnswer(func(announced []string) {
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(announced, saved) {
			saved = announced
			_ = os.MkdirAll(filepath.Dir(path), 0o700)
			_ = atomicfile.Write(path, []byte(strings.Join(announced, "\n")))
		}
	})
}
