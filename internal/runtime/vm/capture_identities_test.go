package vm

import (
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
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

func TestJobDirectoryInAnotherRootKeepsItsIdentity(t *testing.T) {
	const home, jobDirectory = "/home/user", "/home/user/run"
	source := t.TempDir()
	config := Config{JobDirectory: jobDirectory, Sandbox: sandbox.Config{Mounts: []sandbox.Mount{
		{Source: source, Target: jobDirectory, Writable: true}, {Source: source, Subpath: "home", Target: home, Writable: true},
	}}}
	vm := &VM{config: config, paths: newPathClassifier(config, nil).addJobRoots(config)}
	expected, err := fileview.ReadIdentity(unix.AT_FDCWD, source)
	check(t, err)
	// The root handle is invalid, because no lookup may pass through the job directory.
	if actual, found := vm.readPathIdentity(-1, jobDirectory); !found || actual.Key != expected.Key {
		t.Errorf("the identity of %s is %v (found: %t), expected %v", jobDirectory, actual.Key, found, expected.Key)
	}
	if _, found := vm.readPathIdentity(-1, home); found {
		t.Errorf("%s has an identity, expected none", home)
	}
}
