package vm

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
)

// The sizes up to which checkpoints hold a copy of a file that nothing has replaced yet. Larger
// files are usually data sets. See journal/replaced-host-files.md.
const (
	maxMappedCopyBytes = 1 << 30
	maxOpenCopyBytes   = 128 << 20
)

// hostFileKey identifies a file as /proc shows it. The path is needed because /proc/PID/maps gives
// all subvolumes of Btrfs one device number.
type hostFileKey struct {
	inode inodeKey
	path  string
}

// hostFile is a read-only file that the guest has mapped or open.
type hostFile struct {
	// File is nil for an open file that is being modified, such as a log. It is reopened by path.
	*hostfile.File
	// path is the guest path. For a substitute, it is that of the original.
	path string
}

// hostFileTable holds the host files of a VM or of one snapshot.
type hostFileTable map[hostFileKey]hostFile

// isKernelFileName reports whether the kernel made up path for a file that never had a name.
func isKernelFileName(path string) bool {
	directory := filepath.Dir(path)
	return strings.HasPrefix(path, memfdPrefix) || directory == "/" || directory == "/dev"
}

// findHostFile returns the zero value for a file that is found again by its path alone, or saved as an inode.
func (c *fileCapture) findHostFile(ctx context.Context, reference fileReference) (hostFile, error) {
	if reference.isPathOnly || reference.mode != 0 && reference.mode&unix.S_IFMT != unix.S_IFREG {
		return hostFile{}, nil
	}
	path, isDeleted := strings.CutSuffix(reference.path, deletedSuffix)
	key := hostFileKey{reference.key, path}
	file, isKnown := c.vm.hostFiles[key]
	switch class, mountPoint := c.classifyFile(reference); {
	case c.snapshot.hostFiles[key].File != nil:
		return c.snapshot.hostFiles[key], nil
	case file.File != nil && file.IsIntact():
	case class != classHost || !strings.HasPrefix(path, "/"), mountPoint == "/" && isDeleted && isKernelFileName(path):
		return hostFile{}, nil
	case isKnown && reference.isDescriptor && !isDeleted:
		file.File = c.findUnchangedVersion(ctx, reference, file)
	default:
		var err error
		if file, err = c.addHostFile(reference, path, isDeleted); err != nil || file.File == nil {
			return hostFile{}, err
		}
	}
	if file.File != nil && (isDeleted || file.Version.Size <= maxMappedCopyBytes) {
		file.RequireCopy()
	}
	c.snapshot.hostFiles[key] = file
	return file, nil
}

// findUnchangedVersion returns the current version of an open file if only its times have changed, and otherwise nil.
func (c *fileCapture) findUnchangedVersion(ctx context.Context, reference fileReference, previous hostFile) *hostfile.File {
	if previous.File == nil {
		return nil
	}
	current, err := c.addHostFile(reference, previous.path, false)
	if err != nil || current.File == nil || !previous.HasSameContents(ctx, current.File) {
		return nil
	}
	return current.File
}

// addHostFile returns the zero value for a file that cannot be kept and need not be.
func (c *fileCapture) addHostFile(reference fileReference, path string, isDeleted bool) (hostFile, error) {
	opened, err := c.openHostFile(reference)
	if err != nil && (isDeleted || reference.isDescriptor) {
		return hostFile{}, nil
	} else if err != nil {
		return hostFile{}, err
	}
	if stat, err := opened.stat(); err == nil && reference.isDescriptor && !isDeleted && stat.Size > maxOpenCopyBytes {
		opened.close()
		return hostFile{}, nil
	}
	file, err := c.vm.config.HostFiles.Add(os.NewFile(uintptr(opened), path))
	if errors.Is(err, hostfile.ErrNotRegular) {
		err = newUnsupportedError("a mapping of the device %s", path)
	}
	return hostFile{file, path}, err
}

// hostFileFlags keep the opening of a device from blocking.
const hostFileFlags = unix.O_RDONLY | unix.O_NONBLOCK

// openHostFile prefers the link in /proc, since the path may lead to a newer file by now.
func (c *fileCapture) openHostFile(reference fileReference) (file handle, err error) {
	if c.snapshot.state.IsPrecopy {
		file, err = openUnchangedLink(reference)
	} else {
		file, err = openHandle(reference.procPath, hostFileFlags)
	}
	// The link of a mapping gives EPERM without CAP_CHECKPOINT_RESTORE on the host.
	if (errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOENT)) && !strings.HasSuffix(reference.path, deletedSuffix) {
		return c.root.openBelow(reference.path, hostFileFlags, 0)
	}
	return file, err
}

// openUnchangedLink returns ENOENT if a running process has made the link lead to another file.
func openUnchangedLink(reference fileReference) (handle, error) {
	link, err := openHandle(reference.procPath, unix.O_PATH)
	if err != nil {
		return -1, err
	}
	defer link.close()
	if path, _ := os.Readlink(link.getProcPath()); path != reference.path {
		return -1, unix.ENOENT
	}
	return link.reopen(hostFileFlags)
}

// listFiles returns each file once for each of its paths, in a stable order.
func (t hostFileTable) listFiles() []hostFile {
	files := slices.DeleteFunc(slices.Collect(maps.Values(t)), func(file hostFile) bool { return file.File == nil })
	slices.SortFunc(files, func(a, b hostFile) int { return cmp.Or(cmp.Compare(a.ID, b.ID), strings.Compare(a.path, b.path)) })
	return slices.Compact(files)
}

// ListHostFiles returns the entries of Config.HostFiles that the snapshot refers to. The VM uses no others.
func (s *Snapshot) ListHostFiles() []*hostfile.File {
	files := slices.Clone(s.dataSets)
	for _, file := range s.hostFiles.listFiles() {
		files = append(files, file.File)
	}
	return files
}

// describeHostFiles waits for the digests.
func (s *Snapshot) describeHostFiles(ctx context.Context) ([]*vmpb.HostFile, error) {
	var descriptions []*vmpb.HostFile
	for _, file := range s.hostFiles.listFiles() {
		digest, err := file.WaitForDigest(ctx)
		if err != nil {
			return nil, err
		}
		descriptions = append(descriptions, &vmpb.HostFile{
			Id: file.ID, Path: []byte(file.path), Digest: digest[:], HasCopy: file.NeedsCopy(), Identity: s.hostIdentities[file.ID],
		})
	}
	return descriptions, nil
}
