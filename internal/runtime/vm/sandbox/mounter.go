package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// mounter attaches trees in the new root directory. Its methods take guest paths.
type mounter struct {
	// scaffolds are the tmpfs mounts that hold only mount points and generated files. They stay
	// writable until seal is called.
	scaffolds []int
	// hidingScaffolds are those of scaffolds that cover hidden directories.
	hidingScaffolds      []int
	temporaryDirectories []string
	// writableTargets are those of Config.Mounts, whose contents the mounter must not replace.
	writableTargets []string
	// covers maps each host path that is hidden or replaced to the guest path that can cover it again.
	covers map[string]string
}

// enterEmptyRoot replaces the root directory by an empty one, and releases all host mounts.
func (m *mounter) enterEmptyRoot() error {
	root, err := m.createScaffold("/proc") // Any existing directory can be the temporary mount point.
	if err != nil {
		return err
	}
	if err := errors.Join(moveTree(root), unix.Fchdir(root.descriptor)); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return fmt.Errorf("change the root mount: %w", err)
	}
	if err := unix.Unmount(".", unix.MNT_DETACH); err != nil {
		return fmt.Errorf("detach the host's root mount: %w", err)
	}
	return os.Chdir("/")
}

func (m *mounter) createScaffold(target string) (tree, error) {
	scaffold, err := createFileSystem("tmpfs", target, writableAttributes, map[string]string{"mode": "755"})
	if err == nil {
		m.scaffolds = append(m.scaffolds, scaffold.descriptor)
	}
	return scaffold, err
}

// coverDirectory mounts an empty scaffold on path.
func (m *mounter) coverDirectory(path string) error {
	scaffold, err := m.createScaffold(path)
	if err != nil {
		return err
	}
	return moveTree(scaffold)
}

// seal makes all scaffolds read-only.
func (m *mounter) seal() error {
	for _, descriptor := range m.scaffolds {
		err := unix.MountSetattr(descriptor, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY})
		// Linux detaches a mount, and then gives EINVAL, once the host has removed its mount point.
		if isRemoved := errors.Is(err, unix.EINVAL) && slices.Contains(m.hidingScaffolds, descriptor); err != nil && !isRemoved {
			return fmt.Errorf("make tmpfs read-only: %w", err)
		}
		unix.Close(descriptor)
	}
	return nil
}

func moveTree(source tree) error {
	err := unix.MoveMount(source.descriptor, "", unix.AT_FDCWD, source.target, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS)
	if err != nil {
		return fmt.Errorf("mount on %s: %w", source.target, err)
	}
	return nil
}

// attach mounts and closes each tree, and covers its hidden paths.
func (m *mounter) attach(trees ...tree) error {
	for _, source := range trees {
		if err := m.coverTemporaryParent(source.target); err != nil {
			return err
		}
		if err := m.createPath(source.target, source.isDirectory); err != nil {
			return fmt.Errorf("create mount point %s: %w", source.target, err)
		}
		if err := moveTree(source); err != nil {
			return err
		}
		unix.Close(source.descriptor)
		if err := m.hide(source.hiddenPaths...); err != nil {
			return err
		}
	}
	return nil
}

// coverTemporaryParent makes /tmp/a a scaffold for the mount point /tmp/a/b, and likewise in the other
// temporary directories. A write to the parent of a job directory then fails instead of vanishing.
func (m *mounter) coverTemporaryParent(target string) error {
	// The home directory is last, and may lie in another temporary directory.
	for _, directory := range slices.Backward(m.temporaryDirectories) {
		relative, isTemporary := strings.CutPrefix(target, directory+"/")
		if !isTemporary {
			continue
		}
		name, _, hasParent := strings.Cut(relative, "/")
		if !hasParent {
			return nil
		}
		if err := os.Mkdir(directory+"/"+name, 0o755); errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
		return m.coverDirectory(directory + "/" + name)
	}
	return nil
}

// bind mounts the guest path source read-only on target.
func (m *mounter) bind(source, target string) error {
	cloned, err := cloneTree(source, target, readOnlyAttributes)
	if err != nil {
		return err
	}
	return m.attach(cloned)
}

// hide makes each path an empty directory or an empty file. It skips those that the guest cannot
// reach anyway.
func (m *mounter) hide(paths ...string) error {
	for _, path := range paths {
		info, err := os.Stat(path)
		switch {
		case isUnreachable(err):
			continue
		case err == nil && info.IsDir():
			m.covers[path], err = emptyDirectoryPath, m.hideDirectory(path)
		case err == nil && !info.Mode().IsRegular():
			err = hideFile(emptyFilePath, path) // What replaces a socket or a named pipe may be data.
		case err == nil:
			m.covers[path], err = emptyFilePath, hideFile(emptyFilePath, path)
		}
		if err != nil {
			return fmt.Errorf("hide %s: %w", path, err)
		}
	}
	return nil
}

func (m *mounter) hideDirectory(path string) error {
	scaffold, err := m.createScaffold(path)
	if err != nil {
		return err
	}
	m.hidingScaffolds = append(m.hidingScaffolds, scaffold.descriptor)
	return attachCover(scaffold)
}

func hideFile(source, path string) error {
	cover, err := cloneTree(source, path, readOnlyAttributes)
	if err != nil {
		return err
	}
	defer unix.Close(cover.descriptor)
	return attachCover(cover)
}

// attachCover accepts that the host has just removed the cover's target.
func attachCover(cover tree) error {
	if err := moveTree(cover); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// createPath creates a directory or an empty file with its parents, unless it exists. Afterwards the
// guest can reach it, and without a symbolic link, because a checkpoint identifies files by path.
func (m *mounter) createPath(path string, isDirectory bool) error {
	if path == "/" {
		return nil
	}
	parent := filepath.Dir(path)
	if err := m.createPath(parent, true); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	isReplaceable := func() bool { return !isWithinAny(parent, m.writableTargets) } // There may be hundreds.
	switch {
	case err == nil && info.Mode().Type() == fs.ModeSymlink && isReplaceable():
		return m.replaceSymlink(path, isDirectory)
	case err == nil && (info.IsDir() != isDirectory || info.Mode().Type() == fs.ModeSymlink):
		return fmt.Errorf("%s exists with mode %s, which is the wrong file type", path, info.Mode())
	case errors.Is(err, fs.ErrPermission) && isReplaceable():
		if err := m.coverDirectory(parent); err != nil {
			return err
		}
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return m.modifyDirectory(parent, func() error { return createEntry(path, isDirectory) })
}

// modifyDirectory calls modify, and again on a scaffold if directory is read-only.
func (m *mounter) modifyDirectory(directory string, modify func() error) error {
	if err := modify(); !errors.Is(err, unix.EROFS) {
		return err
	}
	if err := m.replaceWithScaffold(directory); err != nil {
		return err
	}
	return modify()
}

// replaceSymlink replaces a link by a mount of its target, or by an empty entry if that has another type.
func (m *mounter) replaceSymlink(path string, isDirectory bool) error {
	target, cloneError := cloneTree(path, path, readOnlyAttributes)
	if err := m.modifyDirectory(filepath.Dir(path), func() error { return os.Remove(path) }); err != nil {
		return err
	}
	if cloneError == nil && target.isDirectory == isDirectory {
		return m.attach(target)
	}
	return createEntry(path, isDirectory)
}

// createEntry accepts an existing entry, because ranks that share a mount create it concurrently.
func createEntry(path string, isDirectory bool) error {
	if isDirectory {
		return os.MkdirAll(path, 0o755)
	}
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return file.Close()
}

// replaceWithScaffold makes room for a new entry in a read-only directory: it covers the directory
// and mounts each of its entries again.
func (m *mounter) replaceWithScaffold(directory string) error {
	trees, symlinks, err := cloneEntries(directory)
	if err != nil {
		return err
	}
	if err := m.coverDirectory(directory); err != nil {
		return err
	}
	return errors.Join(m.attach(trees...), createSymlinks(symlinks))
}

// cloneEntries returns a mount of each entry of directory, and the targets of its links by path.
func cloneEntries(directory string) (trees []tree, symlinks map[string]string, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, nil, err
	}
	symlinks = map[string]string{}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if target, err := os.Readlink(path); err == nil {
			symlinks[path] = target
		} else if cloned, err := cloneTree(path, path, writableAttributes); err == nil { // A clone stays read-only if it was.
			trees = append(trees, cloned)
		} else if !isUnreachable(err) {
			return nil, nil, err
		}
	}
	return trees, symlinks, nil
}

func createSymlinks(targetsByPath map[string]string) error {
	for path, target := range targetsByPath {
		if err := os.Symlink(target, path); err != nil {
			return err
		}
	}
	return nil
}
