package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// createPathEntries creates the entries that the host lacks. isRestored omits those in temporary directories.
func createPathEntries(m *mounter, entries []PathEntry, isRestored bool) error {
	for _, entry := range entries {
		path := filepath.Clean(entry.Path)
		if !canCreateEntry(m, path, isRestored) {
			continue
		}
		err := m.createPath(filepath.Dir(path), true)
		if err == nil && entry.SymlinkTarget == "" {
			err = m.createPath(path, true)
		} else if err == nil {
			err = m.modifyDirectory(filepath.Dir(path), func() error { return os.Symlink(entry.SymlinkTarget, path) })
		}
		if err != nil {
			return fmt.Errorf("%w the job: %w", ErrCannotExecute, err)
		}
	}
	return nil
}

// canCreateEntry reports whether path is absent, and neither the job nor a checkpoint provides its directory.
func canCreateEntry(m *mounter, path string, isRestored bool) bool {
	if isWithinAny(path, m.writableTargets) || isWithinAny(path, []string{"/proc", "/sys"}) {
		return false
	}
	var status unix.Stat_t
	ancestor := path
	for errors.Is(unix.Lstat(ancestor, &status), fs.ErrNotExist) {
		ancestor = filepath.Dir(ancestor)
	}
	if resolved, _ := filepath.EvalSymlinks(ancestor); ancestor == path || resolved != ancestor {
		return false
	}
	return !isRestored || !slices.ContainsFunc(m.temporaryDirectories, func(directory string) bool {
		var root unix.Stat_t
		return unix.Stat(directory, &root) == nil && root.Dev == status.Dev
	})
}
