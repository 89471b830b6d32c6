package sandbox

import (
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// hostSocketsMaxAge lets the sandboxes of one job share a read of the socket table, which has a line
// for every stream between two ranks of the host.
const hostSocketsMaxAge = time.Second

var hostSockets struct {
	mu       sync.Mutex
	paths    []string
	readTime time.Time
}

// listHostSockets returns the paths of the UNIX sockets in the caller's network namespace. They
// must be hidden, because a read-only mount does not prevent a connection.
func listHostSockets() ([]string, error) {
	hostSockets.mu.Lock()
	defer hostSockets.mu.Unlock()
	if time.Since(hostSockets.readTime) > hostSocketsMaxAge {
		table, err := os.ReadFile("/proc/self/net/unix")
		if err != nil {
			return nil, err
		}
		hostSockets.paths, hostSockets.readTime = parseSocketPaths(string(table)), time.Now()
	}
	return hostSockets.paths, nil
}

// parseSocketPaths returns the distinct absolute paths in the format of /proc/net/unix.
func parseSocketPaths(table string) (paths []string) {
	for line := range strings.SplitSeq(table, "\n") {
		if prefix, path, found := strings.Cut(line, " /"); found && !strings.Contains(prefix, "@") {
			paths = append(paths, "/"+path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
