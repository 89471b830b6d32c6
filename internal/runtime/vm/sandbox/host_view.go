package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// kernelDirectories are the entries of the root directory that never come from the host.
var kernelDirectories = []string{"/proc", "/sys", "/dev", generatedDirectory}

// hostMount is a read-only mount of a host file in a temporary directory, or one of Config.HostTrees.
type hostMount struct {
	Path          string
	Device, Inode uint64
	// HasSubmounts says that the sandbox has mounted something on or below it, which a replacement would lack.
	HasSubmounts bool
}

func listHostPaths(mounts []hostMount) (paths []string) {
	for _, mount := range mounts {
		paths = append(paths, mount.Path)
	}
	return paths
}

// view describes the guest's root directory once it is built.
type view struct {
	config     *Config
	hostMounts []hostMount
	foundPipes *pipeList
	// covers is mounter.covers.
	covers map[string]string
	// writableMounts identifies those of Config.listWritablePaths, which the host may move to other paths.
	writableMounts map[mountSource]bool
	// spareMounts maps the target of each writable mount of a file or a live base to a guest path that has the same file.
	spareMounts map[string]string
	isFileMount map[string]bool
	// replacedPath is the first target at which the guest may have found other contents than its own, and missedPath the first that was lost at all.
	replacedPath, missedPath string
	// repairMu guards both.
	repairMu sync.Mutex
	// hideRequests has the paths of viewRequest.HiddenPaths that wait to be hidden.
	hideRequests chan []string
	// homeLayer is the upper layer of the home directory, or nil if that is no overlay.
	homeLayer *os.File
	// hostHome is its lowest layer.
	hostHome *os.File
	// callerFiles are that layer and the file system context of the overlay.
	callerFiles []*os.File
}

// addToReply completes the reply to the setupRequest.
func (v *view) addToReply(message *reply, attached *attachments) {
	message.HostMounts, message.HasHomeOverlay, message.FoundPipes = v.hostMounts, v.homeLayer != nil, v.foundPipes
	attached.files = slices.Concat(v.callerFiles, attached.files)
}

// attachHostTrees is mounter.attach, and records the trees that belong in hostMounts.
func (v *view) attachHostTrees(m *mounter, trees []tree) error {
	for _, source := range trees {
		if slices.Contains(v.config.HostTrees, source.target) || isWithinAny(source.target, m.temporaryDirectories) && !slices.Contains(m.writableTargets, source.target) {
			hasSubmounts := len(source.hiddenPaths) > 0 || containsAny(source.target, slices.AppendSeq(v.config.listWritablePaths(), maps.Keys(m.covers)))
			v.hostMounts = append(v.hostMounts, hostMount{Path: source.target, Device: source.device, Inode: source.inode, HasSubmounts: hasSubmounts})
		}
	}
	return m.attach(trees...)
}

func (c *Config) listWritableTargets() (targets []string) {
	for _, mount := range c.Mounts {
		if mount.Writable {
			targets = append(targets, filepath.Clean(mount.Target))
		}
	}
	return targets
}

// openSystem clones the entries of the root directory one by one, because the guest's needs further entries.
func (s *sources) openSystem() error {
	entries, err := os.ReadDir("/")
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if path := "/" + entry.Name(); !slices.Contains(kernelDirectories, path) && !slices.Contains(standardTemporaryDirectories, path) {
			if err := s.openEntry(path, entry.Type(), &s.system, &s.rootSymlinks); err != nil {
				return err
			}
		}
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

// openEntry appends a directory or a regular file to trees, and a link to symlinks, unless the guest may not see it.
func (s *sources) openEntry(path string, fileType fs.FileMode, trees *[]tree, symlinks *[]PathEntry) (err error) {
	switch fileType {
	case fs.ModeSymlink:
		var target string
		if target, err = os.Readlink(path); err == nil {
			*symlinks = append(*symlinks, PathEntry{Path: path, SymlinkTarget: target})
		}
	case fs.ModeDir, 0:
		var cloned tree
		if cloned, err = s.openHostPath(path); err == nil {
			*trees = append(*trees, cloned)
		}
	}
	if isUnreachable(err) {
		return nil
	}
	return err
}

// openNamedPaths opens what the guest needs, beyond the host's root directory, to reach the paths that Config names.
func (s *sources) openNamedPaths() error {
	config, writableTargets := s.config, s.config.listWritableTargets()
	for _, path := range config.MountedPaths {
		if err := s.openMountedPath(path, writableTargets); errors.Is(err, unix.EACCES) {
			return fmt.Errorf("%w the job: %w", ErrCannotExecute, err)
		} else if err != nil {
			return err
		}
	}
	for _, path := range config.HostTrees {
		isMounted := slices.Contains(config.MountedPaths, path)
		// The mount point must have no link, and the guest finds what is missing here in the writable mount.
		if resolved, err := filepath.EvalSymlinks(path); err == nil && resolved == path && isWithinAny(path, writableTargets) {
			if cloned, err := s.openMount(Mount{Source: path, Target: path}, func(hidden hiddenPath) bool { return isMounted && hidden.isMountable }); err == nil {
				s.mounts = append(s.mounts, cloned)
			}
		}
	}
	isOpened := map[string]bool{}
	for _, path := range slices.Concat(writableTargets, config.MountedPaths, config.NamedPaths, []string{config.getPrivateHome()}) {
		entry := findTemporaryEntry(filepath.Clean(path))
		if entry == "" || isOpened[entry] || isWithinAny(entry, writableTargets) || entry == config.getPrivateHome() {
			continue
		}
		isOpened[entry] = true
		if info, err := os.Lstat(entry); err == nil {
			if err := s.openEntry(entry, info.Mode().Type(), &s.temporary, &s.temporarySymlinks); err != nil {
				return err
			}
		}
	}
	for _, path := range config.NamedPaths {
		isRuntimePath := s.hidesRuntimeDirectory && strings.HasPrefix(path, runtimeDirectory+"/")
		if !isWithinAny(path, writableTargets) && (isRuntimePath || config.UID == 0 && needsCapabilityToReach(path)) {
			if cloned, err := s.openMount(Mount{Source: path, Target: path}, func(hidden hiddenPath) bool { return hidden.isMountable && hidden.path == runtimeDirectory }); err == nil {
				s.mounts = append(s.mounts, cloned)
			}
		}
	}
	return nil
}

// openMountedPath verifies one of Config.MountedPaths, and gives it a mount only if it needs one. A mount
// would keep showing a file that the host has replaced.
func (s *sources) openMountedPath(path string, writableTargets []string) error {
	cloned, err := s.openMount(Mount{Source: path, Target: path}, func(hidden hiddenPath) bool { return hidden.isMountable })
	if err != nil {
		return err
	}
	home := s.config.getPrivateHome()
	isInOverlay := home != "" && strings.HasPrefix(path, home+"/.") && cloned.isDirectory
	if !isWithinAny(path, writableTargets) && (isInOverlay || s.isHidden(path) || slices.Contains(standardTemporaryDirectories, path) || needsCapabilityToReach(path)) {
		s.mounts = append(s.mounts, cloned)
		return nil
	}
	return unix.Close(cloned.descriptor)
}

// findTemporaryEntry returns the entry of a standard temporary directory that is or contains path, or "".
func findTemporaryEntry(path string) string {
	for _, directory := range standardTemporaryDirectories {
		if relative, isTemporary := strings.CutPrefix(path, directory+"/"); isTemporary {
			name, _, _ := strings.Cut(relative, "/")
			return directory + "/" + name
		}
	}
	return ""
}

// needsCapabilityToReach reports whether an ancestor of path denies the guest a search. A guest has no
// capabilities, but root may name any path, such as one in a user's home directory under sudo.
func needsCapabilityToReach(path string) (isDenied bool) {
	_ = runWithFileCapabilities(0, func() error {
		descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if isDenied = errors.Is(err, unix.EACCES); err == nil {
			unix.Close(descriptor)
		}
		return nil
	})
	return isDenied
}
