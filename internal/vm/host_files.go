package vm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/vm/vmpb"
)

// maxEagerCopyBytes is the size up to which a file of a mount is copied into the image before
// anything replaces it. Larger files are usually data sets. See journal/replaced-host-files.md.
const maxEagerCopyBytes = 128 << 20

// hostFileKey identifies a file as /proc shows it. The path is needed because /proc/PID/maps gives
// all subvolumes of Btrfs one device number.
type hostFileKey struct {
	inode inodeKey
	path  string
}

// hostFile is one version of a read-only file that the guest has mapped or open.
type hostFile struct {
	id      uint64
	path    string
	version contentVersion
	digest  *fileDigest
	// needsCopy says that images must hold the contents, and isStored that the last accepted one does.
	needsCopy, isStored bool
	// substitute is the memfd that a restore has filled because this host lacks the file.
	substitute *os.File
}

// contentVersion differs from fileVersion in that it survives the unlinking of the file.
type contentVersion struct {
	key              inodeKey
	size             int64
	modificationTime unix.Timespec
}

func readContentVersion(file *os.File) (contentVersion, error) {
	var stat unix.Stat_t
	err := useHandle(file, func(h handle) (err error) { stat, err = h.stat(); return err })
	if err == nil && stat.Mode&unix.S_IFMT != unix.S_IFREG {
		err = newUnsupportedError("a mapping of the device %s", file.Name())
	}
	return contentVersion{key: inodeKey{stat.Dev, stat.Ino}, size: stat.Size, modificationTime: stat.Mtim}, err
}

// hostFileSet holds the host files of a VM or of one snapshot.
type hostFileSet map[hostFileKey]*hostFile

// closeSubstitutes closes the substitutes of the files that are not in kept.
func (s hostFileSet) closeSubstitutes(kept hostFileSet) {
	for key, file := range s {
		if file.substitute != nil && kept[key] != file {
			file.substitute.Close()
		}
	}
}

// isKernelFileName reports whether the kernel made up path for a file that never had a name.
func isKernelFileName(path string) bool {
	directory := filepath.Dir(path)
	return strings.HasPrefix(path, memfdPrefix) || directory == "/" || directory == "/dev"
}

// findHostFile returns nil for a file that is found again by its path alone, or saved as an inode.
func (c *fileCapture) findHostFile(reference fileReference) (*hostFile, error) {
	path, isDeleted := strings.CutSuffix(reference.path, deletedSuffix)
	key := hostFileKey{reference.key, path}
	if reference.isPathOnly || reference.mode != 0 && reference.mode&unix.S_IFMT != unix.S_IFREG {
		return nil, nil
	}
	if file := c.snapshot.hostFiles[key]; file != nil {
		return file, nil
	}
	known := c.vm.hostFiles[key]
	class, mountPoint := c.vm.paths.classify(path)
	isSystemFile := mountPoint == "/"
	switch {
	case known != nil && known.substitute != nil:
	case class != classHost || !strings.HasPrefix(path, "/"), isSystemFile && isDeleted && isKernelFileName(path):
		return nil, nil
	case isSystemFile && !isDeleted && reference.isDescriptor:
		return nil, nil // Files such as /etc/passwd differ between hosts.
	}
	source, err := c.openHostFile(reference, known)
	switch {
	case err == nil:
		return c.addHostFile(key, source, reference, isSystemFile)
	case known != nil && known.isStored:
		c.snapshot.hostFiles[key] = known
		return known, nil
	case isDeleted || reference.isDescriptor:
		return nil, nil
	}
	return nil, err
}

// openHostFile prefers the link in /proc, since the path may lead to a newer file by now.
func (c *fileCapture) openHostFile(reference fileReference, known *hostFile) (*os.File, error) {
	const flags = unix.O_RDONLY | unix.O_NONBLOCK
	var file handle
	var err error
	switch {
	case known != nil && known.substitute != nil:
		err = useHandle(known.substitute, func(h handle) (err error) { file, err = h.reopen(flags); return err })
	case c.snapshot.state.IsPrecopy:
		file, err = openUnchangedLink(reference, flags)
	default:
		file, err = openHandle(reference.procPath, flags)
	}
	// The link of a mapping gives EPERM without CAP_CHECKPOINT_RESTORE on the host.
	if (errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOENT)) && !strings.HasSuffix(reference.path, deletedSuffix) {
		file, err = c.root.openBelow(reference.path, flags, 0)
	}
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(file), reference.path), nil
}

// openUnchangedLink returns ENOENT if a running process has made the link lead to another file.
func openUnchangedLink(reference fileReference, flags int) (handle, error) {
	link, err := openHandle(reference.procPath, unix.O_PATH)
	if err != nil {
		return -1, err
	}
	defer link.close()
	if path, _ := os.Readlink(link.getProcPath()); path != reference.path {
		return -1, unix.ENOENT
	}
	return link.reopen(flags)
}

// addHostFile takes ownership of source.
func (c *fileCapture) addHostFile(key hostFileKey, source *os.File, reference fileReference, isSystemFile bool) (*hostFile, error) {
	var file *hostFile
	defer func() {
		if c.snapshot.copySources[file] != source {
			source.Close()
		}
	}()
	version, err := readContentVersion(source)
	if err != nil {
		return nil, err
	}
	needsCopy := key.path != reference.path || !isSystemFile && version.size <= maxEagerCopyBytes
	if !needsCopy && reference.isDescriptor {
		return nil, nil
	}
	if file = c.vm.hostFiles[key]; file == nil || file.version != version {
		file = c.findOrCreateVersion(key.path, version)
	}
	if file.digest == nil || file.digest.hasFailed() {
		if file.digest, err = startFileDigest(source); err != nil {
			return nil, err
		}
	}
	if file.needsCopy = file.needsCopy || needsCopy; file.needsCopy && !file.isStored && c.snapshot.copySources[file] == nil {
		if version.size > slotSize {
			return nil, newUnsupportedError("the replaced file %s, of %d bytes", file.path, version.size)
		}
		c.snapshot.copySources[file] = source
	}
	c.snapshot.hostFiles[key] = file
	return file, nil
}

// findOrCreateVersion finds a file that is known by another key: on overlayfs and Btrfs, stat and
// /proc/PID/maps give different device numbers.
func (c *fileCapture) findOrCreateVersion(path string, version contentVersion) *hostFile {
	isModified := false
	for _, files := range []hostFileSet{c.snapshot.hostFiles, c.vm.hostFiles} {
		for _, known := range files {
			if known.version == version && known.path == path {
				return known
			}
			isModified = isModified || known.version.key == version.key
		}
	}
	// Other hosts may lack a file that was renamed or changed in place on this one.
	return &hostFile{id: c.assignHostFileID(), path: path, version: version, needsCopy: isModified}
}

// assignHostFileID returns a new ID whose slot is free.
func (c *fileCapture) assignHostFileID() uint64 {
	files := slices.Collect(maps.Values(c.vm.hostFiles))
	for {
		c.vm.lastHostFileID++
		slot := getCopyExtent(c.vm.lastHostFileID)
		if !slices.ContainsFunc(files, func(file *hostFile) bool { return getCopyExtent(file.id) == slot }) {
			return c.vm.lastHostFileID
		}
	}
}

// writeHostFiles writes the copies that the base image lacks, and lists the files in the state.
func (s *Snapshot) writeHostFiles(ctx context.Context, writer sparse.Writer) error {
	s.state.HostFiles = nil
	files := slices.SortedFunc(maps.Values(s.hostFiles), func(a, b *hostFile) int { return cmp.Compare(a.id, b.id) })
	for _, file := range slices.Compact(files) {
		digest, err := file.digest.waitForValue(ctx)
		if source := s.copySources[file]; source != nil && err == nil {
			err = writeCopy(ctx, writer, file, source)
		}
		if err != nil {
			return fmt.Errorf("save %s: %w", file.path, err)
		}
		s.state.HostFiles = append(s.state.HostFiles, &vmpb.HostFile{
			Id: file.id, Path: []byte(file.path), Digest: digest, HasCopy: file.needsCopy, Size: uint64(file.version.size),
		})
	}
	return nil
}

func writeCopy(ctx context.Context, writer sparse.Writer, file *hostFile, source *os.File) error {
	slot := getCopyExtent(file.id)
	if err := writer.Clear(ctx, slot); err != nil {
		return err
	}
	paddedSize := (file.version.size + sparse.PageSize - 1) &^ (sparse.PageSize - 1)
	buffer := make([]byte, min(paddedSize, fileChunkSize))
	for offset := int64(0); offset < paddedSize; offset += fileChunkSize {
		chunk := buffer[:min(paddedSize-offset, fileChunkSize)]
		count, err := source.ReadAt(chunk, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		clear(chunk[count:])
		if err := writer.WriteAt(ctx, chunk, slot.Offset+uint64(offset)); err != nil {
			return err
		}
	}
	version, err := readContentVersion(source)
	if err == nil && version != file.version {
		err = errors.New("the file has changed since the snapshot")
	}
	return err
}

func (s *Snapshot) closeCopySources() {
	for _, source := range s.copySources {
		source.Close()
	}
}
