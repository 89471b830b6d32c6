package sandbox

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// The init maintains the mounts of a running guest on other threads than the main one, which may not change them.

// minRepairInterval merges the changes of a job's end, which detaches a mount for each of its VMs.
const minRepairInterval = 20 * time.Millisecond

// mountSource is the procfs.Mount.Device and Root of a mount.
type mountSource struct{ device, root string }

// startWatching makes each mount that the host adds read-only, because propagation copies the host's flags.
// It also restores each cover that the host detaches by replacing the file below it.
func (v *view) startWatching() error {
	table, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open the mount table: %w", err)
	}
	mounts, err := readOwnMounts()
	if err != nil {
		return err
	}
	writablePaths := v.listStableWritablePaths()
	v.writableMounts = map[mountSource]bool{}
	for _, mount := range mounts {
		if slices.Contains(writablePaths, mount.Path) {
			v.writableMounts[mountSource{mount.Device, mount.Root}] = true
		}
	}
	v.repairListedMounts(mounts)
	v.replacedPath, v.missedPath = "", "" // No guest has run yet.
	go func() {
		for {
			if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}}, -1); count > 0 {
				v.repairMu.Lock()
				v.repairMounts()
				v.repairMu.Unlock()
				collectGarbageIfDue()
				time.Sleep(minRepairInterval)
			}
		}
	}()
	v.hideRequests = make(chan []string, 1)
	go func() {
		for paths := range v.hideRequests {
			v.hideHostPaths(paths)
			collectGarbageIfDue()
		}
	}()
	return nil
}

// repairMounts ignores errors, which occur for paths that the guest cannot reach either. The caller holds repairMu.
func (v *view) repairMounts() {
	if mounts, err := readOwnMounts(); err == nil {
		v.repairListedMounts(mounts)
	}
}

func (v *view) repairListedMounts(mounts []procfs.Mount) {
	writablePaths, isMountPoint := v.config.listWritablePaths(), map[string]bool{}
	for _, mount := range mounts {
		isMountPoint[mount.Path] = true
		isWritable := slices.Contains(writablePaths, mount.Path) || v.writableMounts[mountSource{mount.Device, mount.Root}]
		if isProtected := slices.Contains(mount.Options, "ro") && slices.Contains(mount.Options, "nodev"); !isProtected && !isWritable {
			_ = unix.MountSetattr(unix.AT_FDCWD, mount.Path, unix.AT_NO_AUTOMOUNT|unix.AT_SYMLINK_NOFOLLOW, &unix.MountAttr{Attr_set: readOnlyAttributes})
		}
	}
	v.restoreMounts(isMountPoint)
	for path, source := range v.covers {
		if !isMountPoint[path] && v.isHostFile(path) {
			coverPath(source, path, readOnlyAttributes)
		}
	}
}

// isHostFile reports whether path exists, has no links, and is neither a mount point nor one of the guest's own files.
func (v *view) isHostFile(path string) bool {
	if isWithinAny(path, v.config.listWritableTargets()) {
		return false
	}
	descriptor, status, err := openWithoutSymlinks(unix.AT_FDCWD, path, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	var fileSystem unix.Statfs_t
	return unix.Fstatfs(descriptor, &fileSystem) == nil &&
		(status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 || slices.Contains(listHostPaths(v.hostMounts), path)) &&
		(fileSystem.Flags&unix.ST_RDONLY != 0 || fileSystem.Type == unix.OVERLAYFS_SUPER_MAGIC)
}

func coverPath(source, path string, attributes uint64) {
	if cover, err := cloneTree(source, path, attributes); err == nil {
		_ = moveTree(cover) // The host may have changed path again.
		unix.Close(cover.descriptor)
	}
}

func (v *view) hideHostPaths(paths []string) {
	for _, path := range paths {
		if !v.isHostFile(path) || containsAny(path, v.config.listWritablePaths()) {
			continue
		}
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			coverPath(emptyDirectoryPath, path, readOnlyAttributes)
		} else {
			coverPath(emptyFilePath, path, readOnlyAttributes)
		}
	}
}

// handleRequest does not wait for HiddenPaths, which may lie on a stalled file system that the guest does not use.
func (v *view) handleRequest(request *viewRequest, files []*os.File) error {
	result := make(chan error)
	switch {
	case request.ReplacedPath != "":
		go func() { result <- attachReplacement(int(files[0].Fd()), request.ReplacedPath) }()
	case request.RepairsMounts:
		return nil // The reply has the result.
	case request.RemovedPath != "" && containsAny(request.RemovedPath, v.config.listWritablePaths()):
		return fmt.Errorf("unmount %s: it contains a writable mount", request.RemovedPath)
	case request.RemovedPath != "":
		go func() { result <- removeMounts(request.RemovedPath) }()
	default:
		select {
		case v.hideRequests <- request.HiddenPaths:
			return nil
		default:
			return errors.New("earlier paths are still being hidden")
		}
	}
	return <-result
}

// attachReplacement leaves the old mount below the new one if it can, so that open files keep their paths.
func attachReplacement(descriptor int, path string) error {
	attributes := unix.MountAttr{Attr_set: readOnlyAttributes, Propagation: unix.MS_PRIVATE}
	if err := unix.MountSetattr(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &attributes); err != nil {
		return fmt.Errorf("make the new mount of %s read-only: %w", path, err)
	}
	// The kernel mounts nothing on a mount of a deleted file.
	if err := moveTree(tree{descriptor: descriptor, target: path}); !errors.Is(err, unix.ENOENT) {
		return err
	}
	return errors.Join(removeMounts(path), moveTree(tree{descriptor: descriptor, target: path}))
}

// removeMounts detaches every mount at path.
func removeMounts(path string) error {
	for {
		if err := unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); errors.Is(err, unix.EINVAL) {
			return nil
		} else if err != nil {
			return fmt.Errorf("unmount %s: %w", path, err)
		}
	}
}
