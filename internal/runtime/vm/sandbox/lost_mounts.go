package sandbox

import (
	"cmp"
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
// renames that or an ancestor. The guest then finds the host's version, so the mount counts as lost. The exception is
// a file that the host replaces by one with the guest's contents, as the output of a job's predecessor does.

// spareDirectory has a second mount of each writable file. The guest may not enter it.
const spareDirectory = generatedDirectory + "/spare"

// maxComparisonCount bounds the comparisons of a file that the host keeps replacing.
const maxComparisonCount = 3

// FindLostMount returns the path of a writable mount at which the guest may have found other contents than its own, or "".
func (s *Sandbox) FindLostMount() string {
	if !s.view.config.hasSubpaths() {
		return findLostMount(&s.view.config, s.GetInitPID())
	}
	received, _ := s.call(context.Background(), request{View: &viewRequest{RepairsMounts: true}}, nil) // It fails only after the exit.
	return received.Leftovers.LostMount
}

func (c *Config) hasSubpaths() bool {
	return slices.ContainsFunc(c.Mounts, func(mount Mount) bool { return mount.Subpath != "" })
}

// repairAndFindLostMount is Sandbox.FindLostMount in the init.
func (v *view) repairAndFindLostMount() string {
	result := make(chan string)
	go func() {
		v.repairMu.Lock()
		defer v.repairMu.Unlock()
		path := findLostMount(v.config, os.Getpid())
		if path != "" {
			v.repairMounts()
			path = findLostMount(v.config, os.Getpid())
		}
		result <- cmp.Or(v.replacedFile, path)
	}()
	return <-result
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

// createSpareMounts sets spareMounts, and replaces each of those trees by a clone. It precedes their attachment,
// after which the host can put its own file at a target.
func (v *view) createSpareMounts(m *mounter, trees []tree) error {
	v.spareMounts = map[string]string{}
	if err := m.createPath(spareDirectory, true); err != nil {
		return err
	}
	isRoot := map[string]bool{}
	for _, mount := range v.config.Mounts {
		isRoot[filepath.Clean(mount.Target)] = mount.Writable && mount.Subpath != ""
	}
	for index, source := range trees {
		if source.isDirectory || !isRoot[source.target] {
			continue
		}
		spare := tree{descriptor: source.descriptor, target: spareDirectory + "/" + strconv.Itoa(index)}
		if err := errors.Join(createEntry(spare.target, false), moveTree(spare), unix.Close(spare.descriptor)); err != nil {
			return err
		}
		cloned, err := cloneTree(spare.target, source.target, writableAttributes)
		if err != nil {
			return err
		}
		v.spareMounts[source.target], trees[index].descriptor = spare.target, cloned.descriptor
	}
	return os.Chmod(spareDirectory, 0)
}

// listStableWritablePaths is Config.listWritablePaths with the spare mount of each file, which the host cannot detach.
func (v *view) listStableWritablePaths() (paths []string) {
	for _, path := range v.config.listWritablePaths() {
		paths = append(paths, cmp.Or(v.spareMounts[path], path))
	}
	return paths
}

// restoreFileMounts mounts each lost file again, if the host has one at its path, and sets replacedFile.
func (v *view) restoreFileMounts(isMountPoint map[string]bool) {
	for target, spare := range v.spareMounts {
		if isMountPoint[target] {
			continue
		}
		// The comparison is first, because the guest may change its file as soon as that is mounted.
		if v.replacedFile == "" && !isWithinAny(filepath.Dir(target), v.config.listWritableTargets()) && !hasGuestContents(target, spare) {
			v.replacedFile = target
		}
		if descriptor, _, err := openWithoutSymlinks(unix.AT_FDCWD, target, 0); err == nil {
			unix.Close(descriptor)
			coverPath(spare, target, writableAttributes)
		}
	}
}

// hasGuestContents compares the host's file at target with spare, and again if the host has replaced it meanwhile.
func hasGuestContents(target, spare string) bool {
	for range maxComparisonCount {
		before, err := os.Lstat(target)
		if err != nil || !haveSameContents(target, spare) {
			return false
		}
		if after, err := os.Lstat(target); err == nil && os.SameFile(before, after) {
			return true
		}
	}
	return false
}
