package vm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// The home directory may be an overlay on the host's. A snapshot saves only the entries of its upper
// layer, but reads and restores them through the overlay, like those of any temporary directory.

// opaqueAttributes mark a directory of the upper layer that has replaced the host's.
var opaqueAttributes = []string{"user.overlay.opaque", "trusted.overlay.opaque"}

// errNotInOverlay is the result of openInHomeLayer for a path of another mount.
var errNotInOverlay = errors.New("the path is not in the overlay of the home directory")

// openInHomeLayer opens the upper layer's entry for the guest path.
func (vm *VM) openInHomeLayer(path string) (file handle, err error) {
	home, layer := vm.sandbox.GetHomeLayer()
	if class, mountPoint := vm.paths.classify(path); layer == nil || class != classTemporary || mountPoint != home {
		return -1, errNotInOverlay
	}
	err = useHandle(layer, func(root handle) (err error) {
		file, err = root.openBelow("."+path[len(home):], unix.O_PATH, 0)
		return err
	})
	return file, err
}

// classifyFile is pathClassifier.classify, but returns classHost for a file of the home directory that the guest has not changed.
func (c *fileCapture) classifyFile(reference fileReference) (pathClass, string) {
	path, isDeleted := strings.CutSuffix(reference.path, deletedSuffix)
	class, mountPoint := c.vm.paths.classify(path)
	if file, err := c.vm.openInHomeLayer(path); err == nil {
		file.close()
	} else if errors.Is(err, fs.ErrNotExist) && !isDeleted {
		class = classHost
	}
	return class, mountPoint
}

// correctHomeKey gives a mapped file the key that its descriptors have. Before Linux 6.8, /proc shows that of its layer.
func (c *fileCapture) correctHomeKey(reference fileReference) fileReference {
	home, layer := c.vm.sandbox.GetHomeLayer()
	if layer == nil || !pathname.IsWithin(reference.path, home) {
		return reference
	}
	if _, mountPoint := c.vm.paths.classify(reference.path); mountPoint != home {
		return reference
	}
	// The link needs CAP_CHECKPOINT_RESTORE on the host.
	if key, err := readKeyAndClose(openHandle(reference.procPath, unix.O_PATH)); err == nil {
		reference.key = key
	} else if key, err := readKeyAndClose(c.root.openBelow(reference.path, unix.O_PATH, 0)); err == nil {
		reference.key = key
	} else if key, err := readKeyAndClose(c.root.openBelow(home, unix.O_PATH, 0)); err == nil {
		reference.key.device = key.device // A file that the guest has created has its layer's inode number.
	}
	return reference
}

// readKeyAndClose takes the results of a function that opens a file.
func readKeyAndClose(file handle, openError error) (inodeKey, error) {
	if openError != nil {
		return inodeKey{}, openError
	}
	defer file.close()
	stat, err := file.stat()
	return inodeKey{stat.Dev, stat.Ino}, err
}

// listOwnNames returns the entries of the temporary directory at path that are not the host's, and records the removed ones.
func (c *fileCapture) listOwnNames(directory handle, path string) ([]string, error) {
	layer, err := c.vm.openInHomeLayer(path)
	if errors.Is(err, errNotInOverlay) {
		return listNames(directory.getProcPath())
	} else if err != nil {
		return nil, err
	}
	defer layer.close()
	state := c.snapshot.state
	for _, attribute := range opaqueAttributes {
		if _, err := unix.Getxattr(layer.getProcPath(), attribute, nil); err == nil {
			state.RemovedPaths = append(state.RemovedPaths, []byte(path))
		}
	}
	names, err := listNames(layer.getProcPath())
	return slices.DeleteFunc(names, func(name string) bool {
		var stat unix.Stat_t
		isWhiteout := unix.Fstatat(int(layer), name, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil && stat.Mode&unix.S_IFMT == unix.S_IFCHR
		if isWhiteout {
			state.RemovedPaths = append(state.RemovedPaths, []byte(path+"/"+name))
		}
		return isWhiteout
	}), err
}

// HomeFile is a regular file of a saved VM's home directory.
type HomeFile struct {
	// Path is relative to that directory.
	Path                        string
	Mode                        uint32
	ModificationTimeNanoseconds int64
	// Extent is the range of the image that has the contents.
	Extent sparse.Extent
}

// ListHomeFiles returns the files that the VM in image would save from home if it ended.
func ListHomeFiles(ctx context.Context, image sparse.Reader, home string) (files []HomeFile, err error) {
	state, err := readState(ctx, image)
	if err == nil {
		err = validateState(state)
	}
	isHome := func(link *vmpb.Link) bool { return string(link.Path) == home }
	if err != nil || sandbox.IsStandardTemporaryDirectory(home) || !slices.ContainsFunc(state.Links, isHome) {
		return nil, err
	}
	for _, link := range state.Links {
		relative, isInside := strings.CutPrefix(string(link.Path), home+"/")
		if inode := state.Inodes[link.Inode]; isInside && inode.Mode&unix.S_IFMT == unix.S_IFREG && sandbox.IsSavedHomeFile(relative) {
			extent := sparse.Extent{Offset: getSlotExtent(inode.Slot).Offset, Length: inode.Size}
			files = append(files, HomeFile{relative, inode.Mode, inode.ModificationTimeNanoseconds, extent})
		}
	}
	return files, nil
}

// uncoverSavedFiles unmounts the host's files at whose paths the saved VM had its own.
func (r *Restoration) uncoverSavedFiles(ctx context.Context, state *vmpb.State) error {
	box := r.vm.sandbox
	hostPaths := box.ListHostPaths()
	for _, link := range state.Links {
		if path := string(link.Path); slices.Contains(hostPaths, path) {
			if err := box.RemoveHostPath(ctx, path); err != nil {
				return fmt.Errorf("restore the private %s: %w: %w", path, err, ErrIncompatibleHost)
			}
			r.vm.paths = newPathClassifier(r.vm.config, box.ListHostPaths()).addJobRoots(r.vm.config)
		}
	}
	return nil
}

// removeHostEntries repeats the guest's removals. A directory that the guest has created again is only emptied,
// because before Linux 6.6 an unprivileged overlay cannot mark it as opaque.
func (r *fileRestore) removeHostEntries() error {
	for _, removed := range r.state.RemovedPaths {
		paths := []string{string(removed)}
		if slices.ContainsFunc(r.state.Links, func(link *vmpb.Link) bool { return string(link.Path) == paths[0] }) {
			entries, _ := os.ReadDir(paths[0]) // This host may lack the directory.
			paths = nil
			for _, entry := range entries {
				paths = append(paths, string(removed)+"/"+entry.Name())
			}
		}
		for _, path := range paths {
			if err := removeTree(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeReplacedEntry removes the host's entry at path, unless it is a directory that inode merges with.
func removeReplacedEntry(path string, inode *vmpb.Inode) error {
	if info, err := os.Lstat(path); err == nil && (!info.IsDir() || inode.Mode&unix.S_IFMT != unix.S_IFDIR) {
		return removeTree(path)
	}
	return nil
}

// removeTree does not enter a mount, which may be the job's. It leaves the directories that lead to one.
func removeTree(path string) error {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return nil
	} else if err != nil {
		return &os.PathError{Op: "statx", Path: path, Err: err}
	}
	if status.Mode&unix.S_IFMT == unix.S_IFDIR {
		entries, _ := os.ReadDir(path) // The removal then fails.
		for _, entry := range entries {
			if err := removeTree(path + "/" + entry.Name()); err != nil {
				return err
			}
		}
	}
	if err := os.Remove(path); !errors.Is(err, unix.ENOTEMPTY) {
		return err
	}
	return nil
}
