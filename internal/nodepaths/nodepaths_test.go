package nodepaths

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestListHasRegisteredNodesAndTheirLocalClusters(t *testing.T) {
	root := t.TempDir()
	registryDirectory, defaultPaths = filepath.Join(root, "registry"), nil
	for _, name := range []string{"manager/node.lock", "reused/node.lock", "local/host-0/node.lock", "local/cluster.json", "local/client.yaml"} {
		path := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"manager", "manager", "reused", "local/host-0"} {
		if err := Register(filepath.Join(root, name)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Remove(filepath.Join(root, "reused", LockFileName)); err != nil {
		t.Fatal(err)
	}
	expected := []string{filepath.Join(root, "local"), filepath.Join(root, "manager")}
	if actual := slices.Sorted(slices.Values(List())); !slices.Equal(actual, expected) {
		t.Errorf("paths are %v, expected %v", actual, expected)
	}
	if err := Register(expected[1]); err != nil || len(listLinks()) != 2 {
		t.Errorf("the registry has %v after error %v, expected 2 links", listLinks(), err)
	}
}
