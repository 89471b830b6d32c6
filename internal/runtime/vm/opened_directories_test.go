package vm

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

func TestSnapshotRecordsDirectoriesThatWereOpenedEarlier(t *testing.T) {
	t.Parallel()
	config := newConfig(t)
	// The guest has its own temporary directories.
	directory, err := os.MkdirTemp("/var/lib", "gang-test-")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	check(t, os.Chmod(directory, 0o755))
	for _, name := range []string{"/read", "/listed", "/unused"} {
		check(t, errors.Join(os.Mkdir(directory+name, 0o755), os.WriteFile(directory+name+"/data", []byte("1\n"), 0o644)))
	}
	r := launchRank(t, config, "/bin/sh", "-c", `read line <$0/read/data; : $0/listed/*; echo waiting; read line; echo waiting; read line`, directory)
	r.waitForStep()
	for range 2 { // The second VM knows the directories only from the image.
		r.restart()
		state, err := readState(r.ctx, r.image)
		check(t, err)
		var used []string
		for _, path := range state.HostPaths {
			if name, isTested := strings.CutPrefix(string(path.Path), directory); isTested && path.Kind == vmpb.HostPath_KIND_USED {
				used = append(used, name)
			}
		}
		if actual := strings.Join(used, " "); actual != "/listed /read" {
			t.Errorf("the image has the used directories %q, expected /listed and /read", actual)
		}
	}
}
