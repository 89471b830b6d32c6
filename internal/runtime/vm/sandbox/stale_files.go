package sandbox

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const (
	// timestampGranularity is how long after a change of a directory another one may get the same time.
	timestampGranularity = time.Second
	// layerInodeMask removes the bits in which an overlay encodes a file's layer.
	layerInodeMask = 1<<56 - 1
)

// directoryWatcher polls directories, because inotify misses the changes that other hosts make.
type directoryWatcher map[string]directoryVersion

type directoryVersion struct {
	modificationTime time.Time
	// recheckTime is zero once the directory has been reported again after timestampGranularity.
	recheckTime time.Time
}

// hasChanged reports whether the entries of directory may have changed since the previous call.
func (w directoryWatcher) hasChanged(directory string) bool {
	info, err := os.Stat(directory)
	switch previous := w[directory]; {
	case err != nil:
		return false
	case !info.ModTime().Equal(previous.modificationTime):
		w[directory] = directoryVersion{info.ModTime(), time.Now().Add(timestampGranularity)}
	case !previous.recheckTime.IsZero() && time.Now().After(previous.recheckTime):
		w[directory] = directoryVersion{modificationTime: info.ModTime()}
	default:
		return false
	}
	return true
}

// replaceStaleFiles mounts the host's new version of each file whose old one the guest still finds, unless
// that would uncover one of hiddenPaths, which may have been added since the start.
func (s *Sandbox) replaceStaleFiles(directories directoryWatcher, hiddenPaths []string) {
	isChanged := map[string]bool{}
	if home, layer := s.GetHomeLayer(); layer != nil {
		if isChanged[home] = directories.hasChanged(home); isChanged[home] {
			s.addPinnedHomeFiles(home, layer)
		}
	}
	for _, mount := range s.listHostMounts() {
		parent := filepath.Dir(mount.Path)
		if _, isExamined := isChanged[parent]; !isExamined && !mount.HasSubmounts {
			isChanged[parent] = directories.hasChanged(parent)
		}
		if isChanged[parent] && !mount.HasSubmounts && !containsAny(mount.Path, hiddenPaths) {
			s.replaceIfStale(mount)
		}
	}
}

// addPinnedHomeFiles adds a hostMount for each file directly in home that the host has replaced while the
// guest has it open. The overlay cannot drop that lookup.
func (s *Sandbox) addPinnedHomeFiles(home string, layer *os.File) {
	root, err := unix.Open(procfs.FormatPath(s.GetInitPID(), "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(root)
	_ = unix.FsconfigReconfigure(int(s.view.homeContext.Fd())) // The host's change may have followed the last one.
	entries, _ := os.ReadDir(home)                             // The caller may lack the permission.
	for _, entry := range entries {
		path := home + "/" + entry.Name()
		var host, private unix.Stat_t
		if !entry.Type().IsRegular() || unix.Lstat(path, &host) != nil || unix.Fstatat(int(layer.Fd()), entry.Name(), &private, unix.AT_SYMLINK_NOFOLLOW) == nil {
			continue
		}
		descriptor, guest, err := openWithoutSymlinks(root, path, unix.RESOLVE_IN_ROOT)
		if err != nil {
			continue
		}
		unix.Close(descriptor)
		if guest.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 && (guest.Ino^host.Ino)&layerInodeMask != 0 {
			s.view.mu.Lock()
			s.view.hostMounts = append(s.view.hostMounts, hostMount{Path: path})
			s.view.mu.Unlock()
		}
	}
}

// openWithoutSymlinks follows no link, which could lead the caller where the guest may not go.
func openWithoutSymlinks(directory int, path string, resolveFlags uint64) (descriptor int, status unix.Statx_t, err error) {
	descriptor, err = unix.Openat2(directory, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolveFlags | unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return -1, status, err
	}
	if err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &status); err != nil {
		unix.Close(descriptor)
	}
	return descriptor, status, err
}

func (s *Sandbox) replaceIfStale(mount hostMount) {
	source, status, err := openWithoutSymlinks(unix.AT_FDCWD, mount.Path, 0)
	if err != nil {
		return
	}
	defer unix.Close(source)
	device, fileType := unix.Mkdev(status.Dev_major, status.Dev_minor), status.Mode&unix.S_IFMT
	if device == mount.Device && status.Ino == mount.Inode || fileType != unix.S_IFDIR && fileType != unix.S_IFREG {
		return
	}
	descriptor, err := unix.OpenTree(source, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return
	}
	clone := os.NewFile(uintptr(descriptor), mount.Path)
	defer clone.Close()
	s.view.mu.Lock()
	defer s.view.mu.Unlock()
	if index := slices.Index(s.view.hostMounts, mount); index >= 0 {
		// It fails if the type of the file has changed, and would fail again.
		_, _ = s.call(context.Background(), request{View: &viewRequest{ReplacedPath: mount.Path}}, []*os.File{clone})
		s.view.hostMounts[index].Device, s.view.hostMounts[index].Inode = device, status.Ino
	}
}
