package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/diskio"
)

// A sandbox's mount namespace is a copy of the caller's, and cannot drop single mounts of it. So each would have the mounts of
// all others, and the cost of a start and of each read of the mount table would grow with the sandboxes of a host.

// DirectorySet is a directory with one subdirectory for each sandbox, in which the caller may mount. While it has any,
// it is a mount point, so that a launcher can detach them all at once. It is safe for concurrent use.
type DirectorySet struct {
	// Path is that of the directory.
	Path string
	// Disk, if set, is that of Path.
	Disk *diskio.Disk

	mu    sync.Mutex
	count int
}

// Create returns a new directory, named as by os.MkdirTemp, for Config.OwnDirectory.
func (s *DirectorySet) Create(pattern string) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := os.MkdirAll(s.Path, 0o700); err != nil {
		return "", err
	}
	// The host detaches the mount if it removes the directory.
	if !isMountRoot(s.Path) && unix.Mount(s.Path, s.Path, "", unix.MS_BIND, "") == nil {
		// A shared mount would pass its submounts on to the one below. After either error, sandboxes are only slower.
		_ = unix.Mount("", s.Path, "", unix.MS_PRIVATE, "")
	}
	directory, err := os.MkdirTemp(s.Path, pattern)
	if err == nil {
		s.count++
	}
	return directory, err
}

// Remove deletes a result of Create with its contents, in the background if the disk is avoided.
func (s *DirectorySet) Remove(directory string) error {
	return s.Disk.RunCleanup(func() error { return s.removeDirectory(directory) })
}

func (s *DirectorySet) removeDirectory(directory string) error {
	err := os.RemoveAll(directory)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.count--
	}
	if s.count == 0 {
		_ = unix.Unmount(s.Path, unix.MNT_DETACH) // It may be no mount point.
	}
	return err
}

func isMountRoot(path string) bool {
	var status unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// detachSiblingMounts moves the calling thread to a copy of its mount namespace without the mounts in the siblings of ownDirectory.
func detachSiblingMounts(ownDirectory string) error {
	parent := filepath.Dir(ownDirectory)
	if ownDirectory == "" || !isMountRoot(parent) {
		return nil
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create a mount namespace: %w", err)
	}
	// Otherwise the detachment could propagate to the caller.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("stop mount propagation: %w", err)
	}
	descriptor, err := unix.OpenTree(unix.AT_FDCWD, ownDirectory, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return fmt.Errorf("clone the mounts of %s: %w", ownDirectory, err)
	}
	if err := unix.Unmount(parent, unix.MNT_DETACH); err != nil {
		return errors.Join(fmt.Errorf("detach %s: %w", parent, err), unix.Close(descriptor))
	}
	return errors.Join(moveTree(tree{descriptor: descriptor, target: ownDirectory}), unix.Close(descriptor))
}
