package vm

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/base/timedcall"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// A guest cannot tell a path that was deleted, which it should see as missing, from one that its new host
// never had. So a snapshot records the file system of each path that matters, and a restore accepts a missing
// path only if this host has that file system where the path would be. See journal/host-view.md.

// hostPathTimeout keeps a stalled file system that the guest does not use from blocking a snapshot or a restore.
const hostPathTimeout = 2 * time.Second

// Each snapshot and restore looks up every path. Beyond maxHostPathCount, an ancestor stands for a new one.
const maxHostPathCount, truncatedPathDepth = 1024, 3

var (
	// packagedPaths differ between hosts with every upgrade. The copies of host files cover that.
	packagedPaths = regexp.MustCompile(`^/(usr|lib[^/]*|bin|sbin|etc|run|proc|sys|dev)(/|$)`)
	// sharedFileSystems are the types whose files do not belong to one host.
	sharedFileSystems = regexp.MustCompile(`^(nfs4?|lustre|gpfs|beegfs|ceph|cifs|smb3|panfs|wekafs|pvfs2|gfs2|ocfs2|afs|9p|virtiofs|fuse\.(glusterfs|ceph-fuse|daos|juicefs))$`)
)

// hostPathTracker describes the host paths of one VM.
type hostPathTracker struct {
	call timedcall.Call[[]*vmpb.HostPath]

	mu        sync.Mutex
	kinds     map[string]vmpb.HostPath_Kind
	described []*vmpb.HostPath
	isStalled bool
}

// trackHostPaths adds paths that the host provides.
func (vm *VM) trackHostPaths(kind vmpb.HostPath_Kind, paths ...string) {
	t := &vm.hostPathTracker
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kinds == nil {
		t.kinds = map[string]vmpb.HostPath_Kind{}
	}
	for _, path := range paths {
		if class, _ := vm.paths.classify(path); class != classHost && class != classTemporary || packagedPaths.MatchString(path) {
			continue
		}
		if _, isKnown := t.kinds[path]; !isKnown && len(t.kinds) >= maxHostPathCount {
			path = truncatePath(path, truncatedPathDepth)
		}
		t.kinds[path] = max(t.kinds[path], kind)
	}
}

// truncatePath returns the ancestor of an absolute path that has at most depth components.
func truncatePath(path string, depth int) string {
	components := strings.Split(path, "/")
	return strings.Join(components[:min(len(components), depth+1)], "/")
}

// describeHostPaths adds the directories of files to the used paths, and describes all that this host has.
func (vm *VM) describeHostPaths(files []*vmpb.HostFile) []*vmpb.HostPath {
	hostOpens.drainEvents()
	vm.trackHostPaths(vmpb.HostPath_KIND_NAMED, vm.config.Sandbox.NamedPaths...)
	vm.trackHostPaths(vmpb.HostPath_KIND_USED, vm.config.UsedHostPaths...)
	for _, file := range files {
		vm.trackHostPaths(vmpb.HostPath_KIND_USED, filepath.Dir(string(file.Path)))
	}
	t := &vm.hostPathTracker
	t.mu.Lock()
	defer t.mu.Unlock()
	kinds, timeout := maps.Clone(t.kinds), hostPathTimeout
	if t.isStalled {
		timeout /= 100
	}
	described, ok := t.call.Run(timeout, func() []*vmpb.HostPath { return readHostPaths(kinds) })
	if t.isStalled = !ok; ok {
		t.described = described
	}
	return t.described
}

func readHostPaths(kinds map[string]vmpb.HostPath_Kind) (described []*vmpb.HostPath) {
	mounts, _ := procfs.ReadSharedOwnMounts() // Without them, only the file system's ID tells a difference.
	for _, path := range slices.Sorted(maps.Keys(kinds)) {
		if _, err := os.Stat(path); err == nil {
			mount, instance := describeFileSystem(path, mounts)
			described = append(described, &vmpb.HostPath{Path: []byte(path), Kind: kinds[path], Mount: mount, Instance: instance, IsEmpty: pathname.IsEmptyDirectory(path)})
		}
	}
	for _, mount := range mounts {
		isAutomounter := func(parent procfs.Mount) bool {
			return parent.FileSystemType == "autofs" && pathname.IsWithin(mount.Path, parent.Path)
		}
		if sharedFileSystems.MatchString(mount.FileSystemType) && !slices.ContainsFunc(mounts, isAutomounter) {
			described = append(described, &vmpb.HostPath{Path: []byte(mount.Path), Kind: vmpb.HostPath_KIND_MOUNT_POINT})
		}
	}
	return described
}

// describeFileSystem returns the fields of a vmpb.HostPath for an existing path.
func describeFileSystem(path string, mounts []procfs.Mount) (mount, instance []byte) {
	realPath, _ := filepath.EvalSymlinks(path)
	provider := procfs.FindMount(mounts, realPath)
	mount = fmt.Appendf(nil, "%s %q on %q", provider.FileSystemType, provider.Root, provider.Path)
	if sharedFileSystems.MatchString(provider.FileSystemType) {
		return mount, nil
	}
	var fileSystem unix.Statfs_t
	_ = unix.Statfs(path, &fileSystem) // Some file systems have no ID anyway.
	hostname, _ := os.Hostname()
	return mount, fmt.Appendf(nil, "%s %x", hostname, fileSystem.Fsid.Val)
}

// verifyHostPaths returns ErrIncompatibleHost if this host lacks a path that the host of state had.
func (vm *VM) verifyHostPaths(state *vmpb.State) error {
	if missing := vm.config.MissingMounts; len(missing) > 0 {
		return fmt.Errorf("mount %s: %w: %w", missing[0], os.ErrNotExist, ErrIncompatibleHost)
	}
	if len(state.HostPaths) == 0 {
		vm.resolveMountedLinks(state)
	}
	for _, saved := range state.HostPaths {
		if saved.Kind != vmpb.HostPath_KIND_MOUNT_POINT {
			vm.trackHostPaths(saved.Kind, string(saved.Path))
		}
	}
	var call timedcall.Call[[]byte]
	lacking, _ := call.Run(hostPathTimeout, func() []byte {
		mounts, _ := procfs.ReadSharedOwnMounts()
		if index := slices.IndexFunc(state.HostPaths, func(saved *vmpb.HostPath) bool { return isLacking(saved, mounts) }); index >= 0 {
			return state.HostPaths[index].Path
		}
		return nil
	})
	if lacking != nil {
		return fmt.Errorf("%s, which the rank's previous host had, is missing or not mounted: %w: %w", lacking, os.ErrNotExist, ErrIncompatibleHost)
	}
	return nil
}

// resolveMountedLinks handles an image of the first three releases, whose VMs had a mount in place of a
// symbolic link of the host. A restore opens files only by their canonical paths.
func (vm *VM) resolveMountedLinks(state *vmpb.State) {
	var paths []*[]byte
	for _, use := range listFileUses(state, vmpb.File_KIND_HOST) {
		paths = append(paths, &use.file.Path)
	}
	for _, file := range state.HostFiles {
		paths = append(paths, &file.Path)
	}
	for _, identity := range state.PathIdentities {
		paths = append(paths, &identity.Path)
	}
	for _, mount := range append(slices.Clone(vm.config.Sandbox.NamedPaths), "/opt") {
		target, err := filepath.EvalSymlinks(mount)
		for _, path := range paths {
			if class, _ := vm.paths.classify(string(*path)); err == nil && class != classJob && pathname.IsWithin(string(*path), mount) {
				*path = append([]byte(target), (*path)[len(mount):]...)
			}
		}
	}
}

func isLacking(saved *vmpb.HostPath, mounts []procfs.Mount) bool {
	path := string(saved.Path)
	if saved.Kind == vmpb.HostPath_KIND_MOUNT_POINT {
		// A mount that has failed leaves its mount point empty. A host that is not meant to have it has none.
		return procfs.FindMount(mounts, path).Path != path && pathname.IsEmptyDirectory(path)
	}
	ancestor := path
	for _, err := os.Stat(ancestor); errors.Is(err, fs.ErrNotExist); _, err = os.Stat(ancestor) {
		ancestor = filepath.Dir(ancestor)
	}
	if ancestor == path && (saved.IsEmpty || !pathname.IsEmptyDirectory(path)) {
		return false
	}
	mount, instance := describeFileSystem(ancestor, mounts)
	return string(mount) != string(saved.Mount) || saved.Kind == vmpb.HostPath_KIND_USED && string(instance) != string(saved.Instance)
}

// FindLostMount is sandbox.Sandbox.FindLostMount.
func (vm *VM) FindLostMount() string { return vm.sandbox.FindLostMount() }
