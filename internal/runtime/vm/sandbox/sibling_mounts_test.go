package sandbox

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSandboxHasOnlyItsOwnMountsOfADirectorySet(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		set := &DirectorySet{Path: host + "/set"}
		var directories []string
		for _, name := range []string{"own", "sibling"} {
			directory, err := set.Create(name)
			check(t, err)
			check(t, errors.Join(os.Mkdir(directory+"/mount", 0o755), unix.Mount("tmpfs", directory+"/mount", "tmpfs", 0, "")))
			check(t, os.WriteFile(directory+"/mount/name", []byte(name), 0o644))
			directories = append(directories, directory)
		}
		config := newConfig(unprivilegedID)
		config.OwnDirectory, config.Mounts = directories[0], []Mount{{Source: directories[0] + "/mount", Target: "/own"}}
		expectOutput(t, config, "cat /own/name; grep -c sibling /proc/self/mountinfo || true", "own0")
		for _, directory := range directories {
			// It fails unless the caller has kept the mount.
			check(t, unix.Unmount(directory+"/mount", unix.MNT_DETACH))
			check(t, set.Remove(directory))
		}
		check(t, os.Remove(set.Path))
	})
}
