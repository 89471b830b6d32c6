package transfer

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// outputRoot confines file operations to the output directory and to the directories that were attached
// to it. It has the methods of os.Root, for which an attached link is a directory.
type outputRoot struct {
	// roots is indexed by local path. "." is the output directory.
	roots map[string]*os.Root
	// top is the output directory, for use by other goroutines.
	top *os.Root
	// hasAttributes caches the result of supportsAttributes.
	hasAttributes map[*os.Root]bool
	// held is set by holdDirectory.
	held *heldDirectory
}

type heldDirectory struct {
	localPath string
	root      *os.Root
	file      *os.File
}

// holdDirectory spares the operations on the entries of a directory the walk to it, until release is called. They then follow no link out of it.
func (o *outputRoot) holdDirectory(localPath string) (release func()) {
	parent, name := o.resolve(localPath)
	root, err := parent.OpenRoot(name)
	if err != nil {
		return func() {}
	}
	file, err := root.OpenFile(".", unix.O_PATH|unix.O_DIRECTORY|unix.O_NONBLOCK, 0)
	if err != nil {
		return func() { _ = root.Close() }
	}
	o.held = &heldDirectory{localPath, root, file}
	return func() { o.held, _, _ = nil, file.Close(), root.Close() }
}

// resolveEntry is resolve, but prefers the held directory.
func (o *outputRoot) resolveEntry(localPath string) (*os.Root, string) {
	if o.held != nil && o.held.localPath == path.Dir(localPath) && o.roots[localPath] == nil {
		return o.held.root, path.Base(localPath)
	}
	return o.resolve(localPath)
}

func openOutputRoot(directory string) (*outputRoot, error) {
	root, err := os.OpenRoot(directory)
	return &outputRoot{roots: map[string]*os.Root{".": root}, top: root, hasAttributes: map[*os.Root]bool{}}, err
}

// attachLink follows the link at localPath from now on, if it leads to a writable directory.
func (o *outputRoot) attachLink(localPath string) {
	if unix.Access(o.getHostPath(localPath), unix.W_OK|unix.X_OK) != nil {
		return
	}
	if root, err := os.OpenRoot(o.getHostPath(localPath)); err == nil {
		o.roots[localPath] = root
	}
}

// attachDirectory makes the absolute paths in directory valid local paths.
func (o *outputRoot) attachDirectory(directory string) error {
	if o.roots[directory] != nil {
		return nil
	}
	root, err := os.OpenRoot(directory)
	if err == nil {
		o.roots[directory] = root
	}
	return err
}

// attachSubstitute makes localPath, which does not exist, stand for the directory at temporaryPath.
func (o *outputRoot) attachSubstitute(localPath, temporaryPath string) error {
	parent, name := o.resolve(temporaryPath)
	root, err := parent.OpenRoot(name)
	if err == nil {
		o.roots[localPath] = root
	}
	return err
}

func (o *outputRoot) detachSubstitute(localPath string) {
	if root := o.roots[localPath]; root != nil {
		delete(o.roots, localPath)
		_ = root.Close()
	}
}

// resolve returns the innermost root that contains localPath, and the path within it. If none does, the
// result is an absolute path, which the output directory refuses.
func (o *outputRoot) resolve(localPath string) (*os.Root, string) {
	prefix := localPath
	for ; o.roots[prefix] == nil; prefix = path.Dir(prefix) {
		if prefix == "/" {
			return o.top, localPath
		}
	}
	name, _ := getPathWithin(prefix, localPath)
	return o.roots[prefix], name
}

func (o *outputRoot) contains(localPath string) bool {
	_, name := o.resolve(localPath)
	return !path.IsAbs(name)
}

func (o *outputRoot) getHostPath(localPath string) string {
	if path.IsAbs(localPath) {
		return localPath
	}
	return filepath.Join(o.top.Name(), localPath)
}

// isBelowLink reports whether localPath is in an attached link.
func (o *outputRoot) isBelowLink(localPath string) bool {
	root, _ := o.resolve(localPath)
	return root != o.top && !path.IsAbs(localPath)
}

func (o *outputRoot) Close() (err error) {
	for _, root := range o.roots {
		err = errors.Join(err, root.Close())
	}
	return err
}

func (o *outputRoot) Open(localPath string) (*os.File, error) {
	return o.OpenFile(localPath, os.O_RDONLY, 0)
}

func (o *outputRoot) OpenFile(localPath string, flags int, mode fs.FileMode) (*os.File, error) {
	root, name := o.resolveEntry(localPath)
	return root.OpenFile(name, flags, mode)
}

func (o *outputRoot) Lstat(localPath string) (fs.FileInfo, error) {
	root, name := o.resolveEntry(localPath)
	return root.Lstat(name)
}

func (o *outputRoot) Readlink(localPath string) (string, error) {
	root, name := o.resolve(localPath)
	return root.Readlink(name)
}

func (o *outputRoot) Mkdir(localPath string, mode fs.FileMode) error {
	root, name := o.resolve(localPath)
	return root.Mkdir(name, mode)
}

// createUnmarkedDirectory is Mkdir with dirformat.UnmarkedDirectoryPermissions, which os.Root refuses.
func (o *outputRoot) createUnmarkedDirectory(localPath string) error {
	return o.useParent(localPath, func(directory int, name string) error {
		return os.NewSyscallError("mkdirat", unix.Mkdirat(directory, name, dirformat.UnmarkedDirectoryPermissions))
	})
}

func (o *outputRoot) Chmod(localPath string, mode fs.FileMode) error {
	root, name := o.resolve(localPath)
	return root.Chmod(name, mode)
}

// setGroup does not follow a symbolic link, and succeeds if localPath has the group already.
func (o *outputRoot) setGroup(localPath string, groupID uint32) error {
	root, name := o.resolveEntry(localPath)
	if info, err := root.Lstat(name); err != nil || info.Sys().(*syscall.Stat_t).Gid == groupID {
		return err
	}
	return root.Lchown(name, -1, int(groupID))
}

// useDescriptor calls use with a descriptor of localPath.
func (o *outputRoot) useDescriptor(localPath string, flags int, use func(descriptor int) error) error {
	file, err := o.OpenFile(localPath, flags, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(int(file.Fd()))
}

// useParent calls use with a descriptor of the directory of localPath, and with the name in it.
func (o *outputRoot) useParent(localPath string, use func(directory int, name string) error) error {
	parent, name := path.Dir(localPath), path.Base(localPath)
	if o.roots[localPath] != nil && path.IsAbs(localPath) {
		parent, name = localPath, "."
	}
	if o.held != nil && o.held.localPath == parent {
		return use(int(o.held.file.Fd()), name)
	}
	return o.useDescriptor(parent, unix.O_PATH|unix.O_DIRECTORY, func(directory int) error { return use(directory, name) })
}

// setModificationTime does not follow a symbolic link.
func (o *outputRoot) setModificationTime(localPath string, modificationTime int64) error {
	return o.useParent(localPath, func(directory int, name string) error {
		times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(modificationTime)}
		return os.NewSyscallError("utimensat", unix.UtimesNanoAt(directory, name, times, unix.AT_SYMLINK_NOFOLLOW))
	})
}

// getAttribute returns an extended attribute of at most maxBytes.
func (o *outputRoot) getAttribute(localPath, name string, maxBytes int) (value []byte, err error) {
	err = o.useDescriptor(localPath, unix.O_NONBLOCK, func(descriptor int) error {
		buffer := make([]byte, maxBytes)
		length, err := unix.Fgetxattr(descriptor, name, buffer)
		if err == nil {
			value = buffer[:length]
		}
		return err
	})
	return value, err
}

// setAttribute also works on the user's own read-only file, although an extended attribute needs write permission.
func (o *outputRoot) setAttribute(localPath, name string, value []byte) error {
	return o.useDescriptor(localPath, unix.O_NONBLOCK, func(descriptor int) error {
		var status unix.Stat_t
		err := unix.Fsetxattr(descriptor, name, value, 0)
		if !errors.Is(err, unix.EACCES) || unix.Fstat(descriptor, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG || unix.Fchmod(descriptor, status.Mode|unix.S_IWUSR) != nil {
			return err
		}
		return errors.Join(unix.Fsetxattr(descriptor, name, value, 0), unix.Fchmod(descriptor, status.Mode))
	})
}

func (o *outputRoot) removeAttribute(localPath, name string) error {
	return o.useDescriptor(localPath, unix.O_NONBLOCK, func(descriptor int) error { return unix.Fremovexattr(descriptor, name) })
}

// supportsAttributes reports whether the file system of the root that contains localPath has extended attributes.
func (o *outputRoot) supportsAttributes(localPath string) bool {
	root, _ := o.resolve(localPath)
	if _, isKnown := o.hasAttributes[root]; !isKnown {
		_, err := unix.Getxattr(root.Name(), provisionalAttribute, nil)
		o.hasAttributes[root] = !errors.Is(err, errors.ErrUnsupported)
	}
	return o.hasAttributes[root]
}

// listNames returns the names that can be read from a directory.
func (o *outputRoot) listNames(localPath string) []string {
	directory, err := o.OpenFile(localPath, unix.O_DIRECTORY, 0)
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	return names
}

func (o *outputRoot) syncDirectory(localPath string) error {
	directory, err := o.Open(localPath)
	if err != nil {
		return err
	}
	return syncAndClose(directory)
}

// removeWithType fails if localPath has become a directory, or has ceased to be one.
func (o *outputRoot) removeWithType(localPath string, isDirectory bool) error {
	flags := 0
	if isDirectory {
		flags = unix.AT_REMOVEDIR
	}
	return o.useParent(localPath, func(directory int, name string) error { return unix.Unlinkat(directory, name, flags) })
}

func (o *outputRoot) Remove(localPath string) error {
	root, name := o.resolveEntry(localPath)
	return root.Remove(name)
}

func (o *outputRoot) Symlink(target, localPath string) error {
	root, name := o.resolve(localPath)
	return root.Symlink(target, name)
}

func (o *outputRoot) createPipe(localPath string, mode fs.FileMode) error {
	if err := o.useParent(localPath, func(directory int, name string) error { return unix.Mkfifoat(directory, name, 0o600) }); err != nil {
		return os.NewSyscallError("mkfifoat", err)
	}
	return o.Chmod(localPath, mode)
}

func (o *outputRoot) Rename(oldPath, newPath string) error {
	return o.renameWithFlags(oldPath, newPath, 0)
}

// renameWithFlags is Rename with the flags of renameat2. It returns errors.ErrUnsupported on a file
// system without them, such as NFS.
func (o *outputRoot) renameWithFlags(oldPath, newPath string, flags uint) error {
	return o.useParent(oldPath, func(oldDirectory int, oldName string) error {
		return o.useParent(newPath, func(newDirectory int, newName string) error {
			if flags == 0 {
				return os.NewSyscallError("renameat", unix.Renameat(oldDirectory, oldName, newDirectory, newName))
			}
			err := unix.Renameat2(oldDirectory, oldName, newDirectory, newName, flags)
			if errors.Is(err, unix.EINVAL) {
				return errors.ErrUnsupported
			}
			return err
		})
	})
}

// renameExclusively is Rename, but returns fs.ErrExist if newPath exists.
func (o *outputRoot) renameExclusively(oldPath, newPath string) error {
	if err := o.renameWithFlags(oldPath, newPath, unix.RENAME_NOREPLACE); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if o.createHardLink(oldPath, newPath) == nil {
		return o.Remove(oldPath)
	}
	// The file system may lack hard links too.
	if _, err := o.Lstat(newPath); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return o.Rename(oldPath, newPath)
}

func (o *outputRoot) createHardLink(oldPath, newPath string) error {
	return o.useParent(oldPath, func(oldDirectory int, oldName string) error {
		return o.useParent(newPath, func(newDirectory int, newName string) error {
			return os.NewSyscallError("linkat", unix.Linkat(oldDirectory, oldName, newDirectory, newName, 0))
		})
	})
}

// Link makes a copy if the paths are on different mounts.
func (o *outputRoot) Link(oldPath, newPath string) error {
	if err := o.createHardLink(oldPath, newPath); !errors.Is(err, unix.EXDEV) {
		return err
	}
	source, err := o.Open(oldPath)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	destination, err := o.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	permissions := info.Mode().Perm()
	if o.setGroup(newPath, info.Sys().(*syscall.Stat_t).Gid) != nil {
		permissions &^= 0o070 &^ (permissions << 3)
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Chmod(permissions), o.setModificationTime(newPath, info.ModTime().UnixNano()), destination.Sync(), destination.Close())
}
