package vm

import (
	"strconv"
	"testing"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

func TestUnusedPathsAreAllKeptAndRefreshedInTurn(t *testing.T) {
	var paths []string
	for index := range 3 * maxRefreshCount {
		paths = append(paths, strconv.Itoa(index))
	}
	var state identityState
	lookupCounts := map[string]int{}
	for snapshotIndex := range 4 {
		described := state.describeUnusedPaths(paths, func(path string) *vmpb.PathIdentity {
			lookupCounts[path]++
			return &vmpb.PathIdentity{Path: []byte(path)}
		})
		if len(described) != len(paths) {
			t.Fatalf("snapshot %d has %d paths, expected %d", snapshotIndex, len(described), len(paths))
		}
	}
	for _, path := range paths {
		if lookupCounts[path] != 2 {
			t.Fatalf("path %s was looked up %d times, expected once in the first snapshot and once in the next three", path, lookupCounts[path])
		}
	}
}
