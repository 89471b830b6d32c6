package guestenv

import (
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/base/nodepaths"
)

// nodePathsLifetime lets the sandboxes of a host share one result of nodepaths.List.
const nodePathsLifetime = 500 * time.Millisecond

var nodePaths struct {
	sync.Mutex
	paths    []string
	listTime time.Time
}

// listNodePaths returns the keys and data of the nodes on this machine, which may start after a job.
// The result includes every node that had registered at minTime.
func listNodePaths(minTime time.Time) []string {
	nodePaths.Lock()
	defer nodePaths.Unlock()
	if !nodePaths.listTime.After(minTime) {
		nodePaths.listTime = time.Now()
		nodePaths.paths = nodepaths.List()
	}
	return nodePaths.paths
}

// listHomeSecrets returns the secrets in the job's home directory, in that of its owner's line of the user
// database, and in those of the local accounts.
func listHomeSecrets(jobHome, ownerEntry string) (paths []string) {
	const homeFieldIndex = 5
	homes := []string{jobHome}
	localEntries, _ := os.ReadFile("/etc/passwd") // A host may have no local accounts.
	for entry := range strings.SplitSeq(ownerEntry+"\n"+string(localEntries), "\n") {
		if fields := strings.Split(entry, ":"); len(fields) > homeFieldIndex {
			homes = append(homes, fields[homeFieldIndex])
		}
	}
	slices.Sort(homes)
	for _, home := range slices.Compact(homes) {
		paths = append(paths, nodepaths.ListHomeSecrets(home)...)
	}
	return paths
}
