package sandbox

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// The kernel detaches a mount when the host removes or replaces the mount point, and moves it when the host
// renames that or an ancestor. A file is mounted again, because a host may replace one every minute. A
// directory is not, because working directories would stay in the detached mount.

// spareDirectory has a second mount of each writable file. The guest may not enter it.
const spareDirectory = generatedDirectory + "/spare"

// FindLostMount returns the path of a writable mount that is no longer there and cannot be restored, or "".
func (s *Sandbox) FindLostMount() string {
	if path := findLostMount(&s.view.config, s.GetInitPID()); path == "" {
		return ""
	}
	_, _ = s.call(context.Background(), request{View: &viewRequest{RepairsMounts: true}}, nil) // It fails only after the exit.
	return findLostMount(&s.view.config, s.GetInitPID())
}

// findLostMountAtExit is Sandbox.FindLostMount in the init.
func (v *view) findLostMountAtExit() string {
	if findLostMount(v.config, os.Getpid()) == "" {
		return ""
	}
	_ = v.handleRequest(&viewRequest{RepairsMounts: true}, nil) // It has no error.
	return findLostMount(v.config, os.Getpid())
}

func findLostMount(config *Config, initPID int) string {
	mounts, err := procfs.ReadMounts(initPID)
	if err != nil || len(mounts) == 0 { // The init has exited.
		return ""
	}
	isMountPoint := map[string]bool{}
	for _, mount := range mounts {
		isMountPoint[mount.Path] = true
	}
	targets := config.listWritableTargets()
	for _, path := range slices.Concat(config.ListTemporaryDirectories(), targets) {
		// The job itself may move a mount point that lies in its own files.
		if !isMountPoint[path] && !isWithinAny(filepath.Dir(path), targets) {
			return path
		}
	}
	return ""
}

// createSpareMounts sets spareMounts, after trees have been attached.
func (v *view) createSpareMounts(m *mounter, trees []tree) error {
	v.spareMounts = map[string]string{}
	if err := m.createPath(spareDirectory, true); err != nil {
		return err
	}
	for index, source := range trees {
		isRoot := func(mount Mount) bool {
			return mount.Writable && mount.Subpath != "" && filepath.Clean(mount.Target) == source.target
		}
		if source.isDirectory || !slices.ContainsFunc(v.config.Mounts, isRoot) {
			continue
		}
		spare, err := cloneTree(source.target, spareDirectory+"/"+strconv.Itoa(index), writableAttributes)
		if err != nil {
			return err
		}
		v.spareMounts[source.target] = spare.target
		if err := errors.Join(createEntry(spare.target, false), moveTree(spare), unix.Close(spare.descriptor)); err != nil {
			return err
		}
	}
	return os.Chmod(spareDirectory, 0)
}

// restoreFileMounts mounts each lost file again, if the host has one at its path.
func (v *view) restoreFileMounts(isMountPoint map[string]bool) {
	for target, spare := range v.spareMounts {
		if !isMountPoint[target] {
			if descriptor, _, err := openWithoutSymlinks(unix.AT_FDCWD, target, 0); err == nil {
				unix.Close(descriptor)
				coverPath(spare, target, writableAttributes)
			}
		}
	}
}
