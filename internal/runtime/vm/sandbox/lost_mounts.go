package sandbox

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// The kernel detaches a mount when the host removes or replaces the mount point, and moves it when the host renames that or an
// ancestor. The guest keeps its open files and current directories, and finds the host's version by path, as a process of the host does.
// That is harmless while the host has no directory there, and for a live base, which is mounted again. Otherwise the mount counts as lost.
// That includes a file that the host replaces by an equal one, because an open for writing has failed with EROFS meanwhile.

// spareDirectory has a second mount of each writable file and live base. The guest may not enter it.
const spareDirectory = generatedDirectory + "/spare"

// FindLostMount returns the path of a writable mount at which the guest may have found other contents than its own, or "".
func (s *Sandbox) FindLostMount() string {
	if !s.view.config.hasSubpaths() && len(listLostMounts(&s.view.config, s.GetInitPID())) == 0 {
		return ""
	}
	received, _ := s.call(context.Background(), request{View: &viewRequest{RepairsMounts: true}}, nil) // It fails only after the exit.
	return received.Leftovers.LostMount
}

func (c *Config) hasSubpaths() bool {
	return slices.ContainsFunc(c.Mounts, func(mount Mount) bool { return mount.Subpath != "" })
}

// repairAndFindLostMount is Sandbox.FindLostMount in the init. With includesHarmless, it returns any mount that has been missing, because a restart brings it back.
func (v *view) repairAndFindLostMount(includesHarmless bool) string {
	result := make(chan string)
	go func() {
		v.repairMu.Lock()
		defer v.repairMu.Unlock()
		if len(listLostMounts(v.config, os.Getpid())) > 0 {
			v.repairMounts()
		}
		if includesHarmless {
			result <- cmp.Or(v.replacedPath, v.missedPath)
		} else {
			result <- v.replacedPath
		}
	}()
	return <-result
}

func listLostMounts(config *Config, initPID int) []string {
	mounts, err := procfs.ReadMounts(initPID)
	if err != nil || len(mounts) == 0 { // The init has exited.
		return nil
	}
	isMountPoint := map[string]bool{}
	for _, mount := range mounts {
		isMountPoint[mount.Path] = true
	}
	return config.listMissingMounts(isMountPoint)
}

func (c *Config) listMissingMounts(isMountPoint map[string]bool) []string {
	targets := c.listWritableTargets()
	// The job itself may move a mount point that lies in its own files.
	return slices.DeleteFunc(slices.Concat(c.ListTemporaryDirectories(), targets), func(path string) bool { return isMountPoint[path] || isWithinAny(filepath.Dir(path), targets) })
}

func isPresentOnHost(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// createSpareMounts sets spareMounts, and replaces each of those trees by a clone. It precedes their attachment,
// after which the host can put its own file at a target.
func (v *view) createSpareMounts(m *mounter, trees []tree) error {
	v.spareMounts, v.isFileMount = map[string]string{}, map[string]bool{}
	if err := m.createPath(spareDirectory, true); err != nil {
		return err
	}
	isRoot, isRestorable := map[string]bool{}, map[string]bool{}
	for _, mount := range v.config.Mounts {
		target := filepath.Clean(mount.Target)
		isRoot[target] = mount.Writable && mount.Subpath != ""
		// A clone of the spare would lack the mounts that the directory contains.
		isRestorable[target] = mount.HasLiveBase && !containsAny(target, append([]string{v.config.WorkingDirectory}, v.config.HostTrees...))
	}
	for index, source := range trees {
		if !isRoot[source.target] || source.isDirectory && !isRestorable[source.target] {
			continue
		}
		spare := tree{descriptor: source.descriptor, target: spareDirectory + "/" + strconv.Itoa(index)}
		if err := errors.Join(createEntry(spare.target, source.isDirectory), moveTree(spare), unix.Close(spare.descriptor)); err != nil {
			return err
		}
		cloned, err := cloneTree(spare.target, source.target, writableAttributes)
		if err != nil {
			return err
		}
		v.spareMounts[source.target], trees[index].descriptor = spare.target, cloned.descriptor
		v.isFileMount[source.target] = !source.isDirectory
	}
	return os.Chmod(spareDirectory, 0)
}

// listStableWritablePaths is Config.listWritablePaths with the spare mount of each that has one, which the host cannot detach.
func (v *view) listStableWritablePaths() (paths []string) {
	for _, path := range v.config.listWritablePaths() {
		paths = append(paths, cmp.Or(v.spareMounts[path], path))
	}
	return paths
}

// restoreMounts mounts each missing file and live base again, if the host has one at its path. It sets replacedPath and missedPath.
func (v *view) restoreMounts(isMountPoint map[string]bool) {
	for _, path := range v.config.listMissingMounts(isMountPoint) {
		switch spare := v.spareMounts[path]; {
		case v.replacedPath != "":
		case v.isFileMount[path], slices.Contains(v.config.ListTemporaryDirectories(), path), spare == "" && isPresentOnHost(path):
			v.replacedPath = path
		default:
			v.missedPath = cmp.Or(v.missedPath, path)
		}
	}
	for target, spare := range v.spareMounts {
		if isMountPoint[target] {
			continue
		}
		if descriptor, _, err := openWithoutSymlinks(unix.AT_FDCWD, target, 0); err == nil {
			unix.Close(descriptor)
			coverPath(spare, target, writableAttributes)
		}
	}
}
