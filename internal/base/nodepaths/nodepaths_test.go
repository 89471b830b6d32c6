package nodepaths

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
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

func TestSecretFileIsListedUntilItIsReplaced(t *testing.T) {
	root := t.TempDir()
	registryDirectory, defaultPaths = filepath.Join(root, "registry"), nil
	kept, replaced := filepath.Join(root, "kept"), filepath.Join(root, "replaced")
	for _, path := range []string{kept, replaced} {
		if err := errors.Join(os.WriteFile(path, []byte("key"), 0o600), RegisterSecretFile(path)); err != nil {
			t.Fatal(err)
		}
	}
	if actual, expected := slices.Sorted(slices.Values(List())), []string{kept, replaced}; !slices.Equal(actual, expected) {
		t.Errorf("paths are %v, expected %v", actual, expected)
	}
	if err := errors.Join(os.Chtimes(replaced, time.Time{}, time.Unix(1, 0)), RegisterSecretFile(kept)); err != nil {
		t.Fatal(err)
	}
	if actual := List(); !slices.Equal(actual, []string{kept}) || len(listLinks()) != 1 {
		t.Errorf("paths are %v and links %v, expected only %s", actual, listLinks(), kept)
	}
}
