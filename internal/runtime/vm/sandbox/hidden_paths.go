package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// hostSecrets are hidden in addition to Config.HiddenPaths, because a guest with UID 0 owns them.
var hostSecrets = []string{"/etc/shadow", "/etc/shadow-", "/etc/gshadow", "/etc/gshadow-", "/etc/ssh", "/etc/ssl/private"}

// runtimeDirectory is where services create sockets, also after a guest has started. If Landlock cannot
// refuse those, the guest sees only the paths in it that Config names.
const runtimeDirectory = "/run"

// hiddenPath is a canonical host path that a guest must not reach.
type hiddenPath struct {
	path     string
	isSocket bool
	// isMountable marks one of Config.SecretPaths.
	isMountable bool
}

// isStale reports whether another kind of file has replaced a socket, whose path the kernel lists as of its bind.
func (h hiddenPath) isStale() bool {
	if !h.isSocket {
		return false
	}
	info, err := os.Lstat(h.path)
	return err == nil && info.Mode().Type() != fs.ModeSocket
}

// addHiddenPaths adds those of the configured paths that the init can resolve with its current identity.
func (s *sources) addHiddenPaths() {
	add := func(paths []string, isMountable bool) {
		for _, path := range paths {
			if s.isResolved[hiddenPath{path: path, isMountable: isMountable}] {
				continue
			}
			resolved, isKnown := s.resolveHiddenPath(path)
			s.isResolved[hiddenPath{path: path, isMountable: isMountable}] = isKnown
			for _, alias := range listAliases(resolved, s.hostMounts) {
				s.hiddenPaths = append(s.hiddenPaths, hiddenPath{path: alias, isMountable: isMountable})
			}
		}
	}
	add(slices.Concat(s.config.HiddenPaths, hostSecrets), false)
	add(s.config.SecretPaths, true)
	if s.hidesRuntimeDirectory {
		add([]string{runtimeDirectory}, true)
	}
	isListed := map[hiddenPath]bool{}
	s.hiddenPaths = slices.DeleteFunc(s.hiddenPaths, func(hidden hiddenPath) (isRepeated bool) {
		isRepeated, isListed[hidden] = isListed[hidden], true
		return isRepeated
	})
}

// resolveHiddenPath returns the canonical form of path, or "" if there is nothing to hide. Only the overlay of the
// home directory can hide a path before it exists. isKnown is false if another identity may get another result.
func (s *sources) resolveHiddenPath(path string) (resolved string, isKnown bool) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(descriptor)
		resolved, err = os.Readlink(formatDescriptorPath(descriptor))
	} else if home := filepath.Clean(s.config.HomeDirectory); errors.Is(err, unix.ENOENT) && pathname.IsWithin(path, home) {
		if parent, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
			resolved = filepath.Join(parent, filepath.Base(path))
		}
	}
	return resolved, err == nil || errors.Is(err, unix.ENOENT)
}

// listAliases returns the canonical path, and those at which other mounts of its file system show it or a part of it.
func listAliases(path string, mounts []procfs.Mount) []string {
	if path == "" {
		return nil
	}
	aliases := []string{path}
	provider := procfs.FindMount(mounts, path)
	pathInFileSystem := filepath.Join(provider.Root, path[len(provider.Path):])
	for _, mount := range mounts {
		var alias, original string
		switch {
		case mount.Device != provider.Device:
		case pathname.IsWithin(pathInFileSystem, mount.Root):
			alias, original = filepath.Join(mount.Path, pathInFileSystem[len(mount.Root):]), path
		case pathname.IsWithin(mount.Root, pathInFileSystem):
			alias, original = mount.Path, filepath.Join(path, mount.Root[len(pathInFileSystem):])
		}
		if alias != "" && !pathname.IsWithin(alias, path) && isSameFile(alias, original) { // Another mount may cover it.
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstError := os.Lstat(firstPath)
	second, secondError := os.Lstat(secondPath)
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}

// isHidden reports whether the canonical path lies in a hidden one.
func (s *sources) isHidden(path string) bool {
	return slices.ContainsFunc(s.hiddenPaths, func(hidden hiddenPath) bool { return pathname.IsWithin(path, hidden.path) && !hidden.isStale() })
}
