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
)

var (
	systemDirectories = []string{"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32", "/etc", "/opt"}
	devices           = []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom", "/dev/tty"}
	// hostSecrets are hidden in addition to Config.HiddenPaths, because a guest with UID 0 owns them.
	hostSecrets = []string{"/etc/shadow", "/etc/shadow-", "/etc/gshadow", "/etc/gshadow-", "/etc/ssh", "/etc/ssl/private"}
)

const (
	writableAttributes = unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
	readOnlyAttributes = writableAttributes | unix.MOUNT_ATTR_RDONLY
	// deviceAttributes allow I/O on a device, but no change of its mode or owner.
	deviceAttributes = unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_RDONLY
)

// tree is a detached mount with its submounts.
type tree struct {
	descriptor  int
	isDirectory bool
	target      string
	hiddenPaths []string // Guest paths below target.
}

// hiddenPath is a canonical host path that a guest must not reach.
type hiddenPath struct {
	path     string
	isSocket bool
}

// isStale reports whether another kind of file has replaced a socket, whose path the kernel lists as of its bind.
func (h hiddenPath) isStale() bool {
	if !h.isSocket {
		return false
	}
	info, err := os.Lstat(h.path)
	return err == nil && info.Mode().Type() != fs.ModeSocket
}

// sources holds what the new root directory needs from the host's.
type sources struct {
	system      []tree
	mounts      []tree // Parents come before their children.
	copiedFiles []tree
	symlinks    map[string]string // System directories that are symlinks, by path.
}

// openSourcesAndAssumeIdentity clones all host mounts that the guest will see. In between, the init
// changes from the caller's identity to the guest's.
func openSourcesAndAssumeIdentity(setup *setupRequest) (*sources, error) {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return nil, fmt.Errorf("make mounts private: %w", err)
	}
	hiddenPaths := resolveHiddenPaths(slices.Concat(setup.Config.HiddenPaths, hostSecrets))
	for _, path := range setup.HostSockets {
		hiddenPaths = append(hiddenPaths, hiddenPath{path: path, isSocket: true})
	}
	opened := &sources{symlinks: map[string]string{}}
	if err := opened.openSystem(hiddenPaths); err != nil {
		return nil, err
	}
	ownMounts, err := openMounts(&setup.Config, hiddenPaths, false)
	if err != nil {
		return nil, err
	}
	if err := assumeIdentity(setup); err != nil {
		return nil, err
	}
	userMounts, err := openMounts(&setup.Config, hiddenPaths, true)
	if err != nil {
		return nil, err
	}
	if opened.copiedFiles, err = openCopiedFiles(&setup.Config, hiddenPaths); err != nil {
		return nil, err
	}
	opened.mounts = append(userMounts, ownMounts...) // Of two mounts with one target, the later is on top.
	slices.SortStableFunc(opened.mounts, func(a, b tree) int { return cmp.Compare(len(a.target), len(b.target)) })
	return opened, nil
}

// openMounts opens the mounts whose AsGuest equals asGuest.
func openMounts(config *Config, hiddenPaths []hiddenPath, asGuest bool) (trees []tree, err error) {
	for _, mount := range config.Mounts {
		if mount.AsGuest != asGuest {
			continue
		}
		isOwn := !asGuest && slices.ContainsFunc(config.HiddenPaths, func(hidden string) bool { return pathname.IsWithin(mount.Source, hidden) })
		cloned, err := openMount(mount, hiddenPaths, isOwn)
		if err != nil {
			return nil, err
		}
		trees = append(trees, cloned)
	}
	return trees, nil
}

func (s *sources) openSystem(hiddenPaths []hiddenPath) error {
	for _, path := range systemDirectories {
		if target, err := os.Readlink(path); err == nil && pathname.IsWithin(filepath.Join("/", target), "/usr") {
			s.symlinks[path] = target
			continue
		}
		cloned, err := openMount(Mount{Source: path, Target: path}, hiddenPaths, false)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		s.system = append(s.system, cloned)
	}
	for _, path := range devices {
		cloned, err := cloneTree(path, path, deviceAttributes)
		if err != nil {
			return err
		}
		s.system = append(s.system, cloned)
	}
	return nil
}

// resolveHiddenPaths returns the canonical form of those paths that the init can reach.
func resolveHiddenPaths(paths []string) []hiddenPath {
	var resolvedPaths []hiddenPath
	for _, path := range paths {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			resolvedPaths = append(resolvedPaths, hiddenPath{path: resolved})
		}
	}
	return resolvedPaths
}

// openMount clones mount.Source. Unless isOwn is set, the source must lie outside hiddenPaths.
func openMount(mount Mount, hiddenPaths []hiddenPath, isOwn bool) (tree, error) {
	// The checks apply to an open descriptor, so that replacing a symlink cannot bypass them.
	descriptor, err := unix.Open(mount.Source, unix.O_PATH|unix.O_CLOEXEC, 0)
	if mount.AsGuest && errors.Is(err, unix.EACCES) {
		return tree{}, fmt.Errorf("%w the job: open mount source %s: %w", ErrCannotExecute, mount.Source, err)
	}
	if err != nil {
		return tree{}, fmt.Errorf("open mount source %s: %w", mount.Source, err)
	}
	defer unix.Close(descriptor)
	if mount.Subpath != "" {
		how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
		if descriptor, err = unix.Openat2(descriptor, mount.Subpath, how); err != nil {
			return tree{}, fmt.Errorf("open %s in mount source %s: %w", mount.Subpath, mount.Source, err)
		}
		defer unix.Close(descriptor)
	}
	link := "/proc/self/fd/" + strconv.Itoa(descriptor)
	source, err := os.Readlink(link)
	if err != nil {
		return tree{}, err
	}
	attributes := uint64(readOnlyAttributes)
	if mount.Writable {
		attributes = writableAttributes
	}
	cloned, err := cloneTree(link, filepath.Clean(mount.Target), attributes)
	if err != nil {
		return tree{}, fmt.Errorf("mount source %s: %w", mount.Source, err)
	}
	for _, hidden := range hiddenPaths {
		if pathname.IsWithin(source, hidden.path) {
			if !isOwn && !hidden.isStale() {
				return tree{}, fmt.Errorf("mount source %s is inside the hidden path %s: %w", mount.Source, hidden.path, fs.ErrPermission)
			}
		} else if pathname.IsWithin(hidden.path, source) && !hidden.isStale() {
			cloned.hiddenPaths = append(cloned.hiddenPaths, filepath.Join(cloned.target, strings.TrimPrefix(hidden.path, source)))
		}
	}
	return cloned, nil
}

// cloneTree clones the mounts at and below path, and adds attributes to all of them.
func cloneTree(path, target string, attributes uint64) (tree, error) {
	descriptor, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return tree{}, fmt.Errorf("clone mount of %s: %w", path, err)
	}
	if err := unix.MountSetattr(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: attributes}); err != nil {
		return tree{}, fmt.Errorf("set attributes %#x on mount of %s: %w", attributes, path, err)
	}
	var status unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status); err != nil {
		return tree{}, fmt.Errorf("get file type of %s: %w", path, err)
	}
	return tree{descriptor: descriptor, target: target, isDirectory: status.Mode&unix.S_IFMT == unix.S_IFDIR}, nil
}

// createFileSystem returns a new instance of a virtual file system.
func createFileSystem(kind, target string, attributes int, options map[string]string) (tree, error) {
	context, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return tree{}, fmt.Errorf("open file system type %s: %w", kind, err)
	}
	defer unix.Close(context)
	for key, value := range options {
		if err := unix.FsconfigSetString(context, key, value); err != nil {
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
