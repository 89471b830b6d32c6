package transfer

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// outputRoot confines file operations to the output directory and to the linked directories that
// were attached to it. It has the methods of os.Root, for which an attached link is a directory.
type outputRoot struct {
	// roots is indexed by local path. "." is the output directory.
	roots map[string]*os.Root
}

func openOutputRoot(directory string) (*outputRoot, error) {
	root, err := os.OpenRoot(directory)
	return &outputRoot{roots: map[string]*os.Root{".": root}}, err
}

// attachLink follows localPath from now on, if it is a link with expectedTarget to a writable directory.
func (o *outputRoot) attachLink(localPath, expectedTarget string) {
	if target, err := o.Readlink(localPath); err != nil || target != expectedTarget {
		return
	}
	if unix.Access(o.getHostPath(localPath), unix.W_OK|unix.X_OK) != nil {
		return
	}
	if root, err := os.OpenRoot(o.getHostPath(localPath)); err == nil {
		o.roots[localPath] = root
	}
}

// resolve returns the innermost root that contains localPath, and the path within it.
func (o *outputRoot) resolve(localPath string) (*os.Root, string) {
	prefix := localPath
	for o.roots[prefix] == nil {
		prefix = path.Dir(prefix)
	}
	name, _ := getPathWithin(prefix, localPath)
	return o.roots[prefix], name
}

func (o *outputRoot) getHostPath(localPath string) string {
	return filepath.Join(o.roots["."].Name(), localPath)
}

func (o *outputRoot) isBelowLink(localPath string) bool {
	root, _ := o.resolve(localPath)
	return root != o.roots["."]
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
	root, name := o.resolve(localPath)
	return root.OpenFile(name, flags, mode)
}

func (o *outputRoot) Lstat(localPath string) (fs.FileInfo, error) {
	root, name := o.resolve(localPath)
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

func (o *outputRoot) Chmod(localPath string, mode fs.FileMode) error {
	root, name := o.resolve(localPath)
	return root.Chmod(name, mode)
}

func (o *outputRoot) Chtimes(localPath string, accessTime, modificationTime time.Time) error {
	root, name := o.resolve(localPath)
	return root.Chtimes(name, accessTime, modificationTime)
}

func (o *outputRoot) Remove(localPath string) error {
	root, name := o.resolve(localPath)
	return root.Remove(name)
}

func (o *outputRoot) Symlink(target, localPath string) error {
	root, name := o.resolve(localPath)
	return root.Symlink(target, name)
}

func (o *outputRoot) createPipe(localPath string, mode fs.FileMode) error {
	directory, err := o.OpenFile(path.Dir(localPath), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Mkfifoat(int(directory.Fd()), path.Base(localPath), uint32(mode)); err != nil {
		return os.NewSyscallError("mkfifoat", err)
	}
	return o.Chmod(localPath, mode)
}

// Rename requires both paths to be in one directory.
func (o *outputRoot) Rename(oldPath, newPath string) error {
	root, oldName := o.resolve(oldPath)
	return root.Rename(oldName, path.Join(path.Dir(oldName), path.Base(newPath)))
}

// renameWithFlags is Rename with the flags of renameat2. It returns errors.ErrUnsupported on a file
// system without them, such as NFS.
func (o *outputRoot) renameWithFlags(oldPath, newPath string, flags uint) error {
	directory, err := o.OpenFile(path.Dir(oldPath), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	err = unix.Renameat2(int(directory.Fd()), path.Base(oldPath), int(directory.Fd()), path.Base(newPath), flags)
	if errors.Is(err, unix.EINVAL) {
		return errors.ErrUnsupported
	}
	return err
}

// renameExclusively is Rename, but returns fs.ErrExist if newPath exists.
func (o *outputRoot) renameExclusively(oldPath, newPath string) error {
	if err := o.renameWithFlags(oldPath, newPath, unix.RENAME_NOREPLACE); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if _, err := o.Lstat(newPath); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return o.Rename(oldPath, newPath)
}

// Link makes a copy if the paths are in different roots, which may be different file systems.
func (o *outputRoot) Link(oldPath, newPath string) error {
	oldRoot, oldName := o.resolve(oldPath)
	newRoot, newName := o.resolve(newPath)
	if oldRoot == newRoot {
		return oldRoot.Link(oldName, newName)
	}
	source, err := oldRoot.Open(oldName)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	destination, err := newRoot.OpenFile(newName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Sync(), destination.Close())
}
