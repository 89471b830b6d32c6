package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

var devices = []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom", "/dev/tty"}

const (
	writableAttributes = unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
	readOnlyAttributes = writableAttributes | unix.MOUNT_ATTR_RDONLY
	// deviceAttributes allow I/O on a device, but no change of its mode or owner.
	deviceAttributes = unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_RDONLY
)

// tree is a detached mount with its submounts.
type tree struct {
	descriptor    int
	isDirectory   bool
	device, inode uint64 // Of a clone.
	target        string
	hiddenPaths   []string // Guest paths below target.
}

// sources holds what the new root directory needs from the host's.
type sources struct {
	opener                sourceOpener
	config                *Config
	hostMounts            []procfs.Mount
	hiddenPaths           []hiddenPath
	isResolved            map[hiddenPath]bool // By configured path.
	hidesRuntimeDirectory bool
	knownPipes            *pipeList
	// requestTrustedOverlay is set if the caller creates the overlay of the home directory.
	requestTrustedOverlay func() (tree, error)

	system            []tree      // The entries of the host's root directory, and the devices.
	temporary         []tree      // The entries of the host's temporary directories that the guest sees.
	home              *homeSource // Nil unless the guest has a private home directory and can read the host's.
	mounts            []tree      // Parents come before their children.
	rootSymlinks      []PathEntry // The links in the host's root directory.
	temporarySymlinks []PathEntry // Those in its temporary directories that the guest sees.
}

// openSourcesAndAssumeIdentity clones all host mounts that the guest will see. In between, the init
// changes from the caller's identity to the guest's. homeMounts is the result of cloneHomeMount.
func openSourcesAndAssumeIdentity(setup *setupRequest, homeMounts []*os.File) (s *sources, err error) {
	if err := configurePropagation(); err != nil {
		return nil, fmt.Errorf("set the propagation of mounts: %w", err)
	}
	s = &sources{config: &setup.Config, knownPipes: setup.KnownPipes, isResolved: map[hiddenPath]bool{}, hidesRuntimeDirectory: getLandlockVersion() < unixSocketLandlockVersion}
	if s.hostMounts, err = readOwnMounts(); err != nil {
		return nil, err
	}
	for _, path := range setup.HostSockets {
		s.hiddenPaths = append(s.hiddenPaths, hiddenPath{path: path, isSocket: true})
	}
	s.addHiddenPaths()
	ownMounts, err := s.openOwnMounts()
	if err != nil {
		return nil, err
	}
	if err := assumeIdentity(setup); err != nil {
		return nil, err
	}
	s.addHiddenPaths()
	// The root directory is last, because the other steps can trigger automounts.
	if err := errors.Join(s.openNamedPaths(), s.openHome(homeMounts), s.openSystem()); err != nil {
		return nil, err
	}
	s.mounts = append(s.mounts, ownMounts...) // Of two mounts with one target, the later is on top.
	slices.SortStableFunc(s.mounts, func(a, b tree) int { return cmp.Compare(len(a.target), len(b.target)) })
	return s, nil
}

// configurePropagation lets the host's later mounts appear if Landlock can protect them until the mount watcher does.
func configurePropagation() error {
	if getLandlockVersion() < minLandlockVersion {
		return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
	}
	// The first call clears MS_UNBINDABLE, which would make the clone of an ancestor fail. Each mount keeps its master.
	return errors.Join(unix.Mount("", "/", "", unix.MS_REC|unix.MS_SHARED, ""), unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""))
}

func readOwnMounts() ([]procfs.Mount, error) {
	table, err := os.ReadFile("/proc/self/mountinfo")
	return procfs.ParseMounts(string(table)), err
}

// openOwnMounts opens Config.Mounts.
func (s *sources) openOwnMounts() (trees []tree, err error) {
	defer s.opener.close()
	for _, mount := range s.config.Mounts {
		isOwn := isWithinAny(mount.Source, s.config.HiddenPaths)
		cloned, err := s.openMount(mount, func(hidden hiddenPath) bool { return isOwn || hidden.isMountable })
		if err != nil {
			return nil, err
		}
		trees = append(trees, cloned)
	}
	return trees, nil
}

// openHostPath clones path, read-only, for the same path in the guest.
func (s *sources) openHostPath(path string) (tree, error) {
	return s.openMount(Mount{Source: path, Target: path}, func(hiddenPath) bool { return false })
}

// openMount clones mount.Source, which must lie outside the hidden paths that isAllowed rejects.
func (s *sources) openMount(mount Mount, isAllowed func(hiddenPath) bool) (tree, error) {
	// The checks apply to an open descriptor, so that replacing a symlink cannot bypass them.
	descriptor, err := s.opener.openSource(mount)
	if err != nil {
		return tree{}, fmt.Errorf("open mount source %s: %w", filepath.Join(mount.Source, mount.Subpath), err)
	}
	defer unix.Close(descriptor)
	link := formatDescriptorPath(descriptor)
	source, err := os.Readlink(link)
	if err != nil {
		return tree{}, err
	}
	var hiddenPaths []string
	for _, hidden := range s.hiddenPaths {
		if pathname.IsWithin(source, hidden.path) {
			if !isAllowed(hidden) && !hidden.isStale() {
				return tree{}, fmt.Errorf("mount source %s is inside the hidden path %s: %w", mount.Source, hidden.path, fs.ErrPermission)
			}
		} else if pathname.IsWithin(hidden.path, source) && !hidden.isStale() {
			hiddenPaths = append(hiddenPaths, filepath.Join(mount.Target, strings.TrimPrefix(hidden.path, source)))
		}
	}
	attributes := uint64(readOnlyAttributes)
	if mount.Writable {
		attributes = writableAttributes
	}
	cloned, err := cloneTree(link, filepath.Clean(mount.Target), attributes)
	if err != nil {
		return tree{}, fmt.Errorf("mount source %s: %w", mount.Source, err)
	}
	cloned.hiddenPaths = hiddenPaths
	return cloned, nil
}

func formatDescriptorPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

func isWithinAny(path string, directories []string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return pathname.IsWithin(path, directory) })
}

func containsAny(directory string, paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return pathname.IsWithin(path, directory) })
}

// isUnreachable reports whether err means that a path does not exist for the guest.
func isUnreachable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.ENOTDIR) ||
		errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ESTALE)
}

// cloneTree clones the mounts at and below path, and adds attributes to all of them.
func cloneTree(path, target string, attributes uint64) (tree, error) {
	descriptor, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE|unix.AT_NO_AUTOMOUNT)
	if err != nil {
		return tree{}, fmt.Errorf("clone mount of %s: %w", path, err)
	}
	if err := unix.MountSetattr(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: attributes}); err != nil {
		return tree{}, fmt.Errorf("set attributes %#x on mount of %s: %w", attributes, path, err)
	}
	var status unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &status); err != nil {
		return tree{}, fmt.Errorf("get file type of %s: %w", path, err)
	}
	return tree{
		descriptor: descriptor, target: target, isDirectory: status.Mode&unix.S_IFMT == unix.S_IFDIR,
		device: unix.Mkdev(status.Dev_major, status.Dev_minor), inode: status.Ino,
	}, nil
}

// createFileSystem returns a new instance of a virtual file system.
func createFileSystem(kind, target string, attributes int, options map[string]string) (tree, error) {
	context, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return tree{}, fmt.Errorf("open file system type %s: %w", kind, err)
	}
	defer unix.Close(context)
	for key, value := range options {
		if value == "" {
			err = unix.FsconfigSetFlag(context, key)
		} else {
			err = unix.FsconfigSetString(context, key, value)
		}
		if err != nil {
			return tree{}, fmt.Errorf("set option %s=%s of %s for %s: %w", key, value, kind, target, err)
		}
	}
	if err := unix.FsconfigCreate(context); err != nil {
		return tree{}, fmt.Errorf("create %s for %s: %w", kind, target, err)
	}
	descriptor, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, attributes)
	if err != nil {
		return tree{}, fmt.Errorf("mount %s for %s: %w", kind, target, err)
	}
	return tree{descriptor: descriptor, target: target, isDirectory: true}, nil
}
