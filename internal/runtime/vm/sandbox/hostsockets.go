package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// hostSocketsMaxAge lets the sandboxes of one job share a read of the socket table, which has a line
// for every stream between two ranks of the host.
const hostSocketsMaxAge = time.Second

// socketResolutionTimeout keeps a socket on a stalled file system from blocking every start.
const socketResolutionTimeout = 5 * time.Second

var hostSockets struct {
	mu       sync.Mutex
	paths    []string
	readTime time.Time
	// pending has each path whose resolution is in progress.
	pending sync.Map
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
		hostSockets.paths, hostSockets.readTime = resolveSocketPaths(parseSocketPaths(string(table))), time.Now()
	}
	return hostSockets.paths, nil
}

// resolveSocketPaths returns the canonical form of the paths that exist. It omits those that time out.
func resolveSocketPaths(paths []string) (resolvedPaths []string) {
	results := map[string]chan string{}
	for _, path := range paths {
		if _, isStalled := hostSockets.pending.LoadOrStore(path, true); isStalled {
			continue
		}
		result := make(chan string, 1)
		results[path] = result
		go func() {
			resolved, _ := filepath.EvalSymlinks(path)
			if (hiddenPath{path: resolved, isSocket: true}).isStale() {
				resolved = ""
			}
			hostSockets.pending.Delete(path)
			result <- resolved
		}()
	}
	deadline := time.Now().Add(socketResolutionTimeout)
	for _, result := range results {
		select {
		case path := <-result:
			if path != "" {
				resolvedPaths = append(resolvedPaths, path)
			}
		case <-time.After(max(time.Millisecond, time.Until(deadline))):
		}
	}
	return resolvedPaths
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
