package vm

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// maxUnreadDirectoryBytes is the st_size above which a host directory is listed only if it is being read.
const maxUnreadDirectoryBytes = 64 << 10

// maxRefreshCount bounds the paths that a snapshot looks up although the guest has not examined them since the last one.
const maxRefreshCount = 1 << 15

// identityState is what a VM keeps between snapshots for package fileview. captureMu guards it.
type identityState struct {
	mountPoints []*vmpb.PathIdentity // set by the first snapshot
	// hostPaths holds the host files that any snapshot found in use. They keep their identities.
	hostPaths map[string]bool
	// described holds what the last snapshot saved for the hostPaths that were not in use, or nil for a missing one.
	described map[string]*vmpb.PathIdentity
	// refreshIndex is the index of the first sorted path that the next snapshot looks up again.
	refreshIndex int
}

// encodeKey returns the device and inode numbers that the guest sees for a file.
func (vm *VM) encodeKey(native fileview.Key) *vmpb.FileIdentity {
	return fileview.Identity{Key: vm.view.GetTable().Translate(fileview.Identity{Key: native}).Key}.Encode()
}

func readDescriptorIdentity(pid int, number int32) (fileview.Identity, error) {
	return fileview.ReadIdentity(unix.AT_FDCWD, procfs.FormatPath(pid, "fd/"+strconv.Itoa(int(number))))
}

// readPathIdentity returns false for a path that is missing, or leads through the job directory and is not that itself.
func (vm *VM) readPathIdentity(root handle, path string) (fileview.Identity, bool) {
	if vm.paths.leadsThroughJobDirectory(path, vm.config.JobDirectory) {
		source := vm.findJobDirectorySource()
		if source == "" || path != filepath.Clean(vm.config.JobDirectory) {
			return fileview.Identity{}, false
		}
		// The mount point is in another root, as below $HOME, where a lookup would be a request. The source is the same inode.
		native, err := fileview.ReadIdentity(unix.AT_FDCWD, source)
		return native, err == nil
	}
	file, err := root.openBelow(path, unix.O_PATH, 0)
	if err != nil {
		return fileview.Identity{}, false
	}
	defer file.close()
	native, err := fileview.ReadIdentity(int(file), "")
	return native, err == nil
}

// describePath returns nil if readPathIdentity finds nothing.
func (c *capture) describePath(path string) *vmpb.PathIdentity {
	native, found := c.vm.readPathIdentity(c.files.root, path)
	if !found {
		return nil
	}
	return &vmpb.PathIdentity{Path: []byte(path), Identity: c.vm.encodeKey(native.Key)}
}

// describeUnusedPaths calls describe for each path that is not in s.described, and for maxRefreshCount others in turn.
func (s *identityState) describeUnusedPaths(paths []string, describe func(string) *vmpb.PathIdentity) (result []*vmpb.PathIdentity) {
	described := make(map[string]*vmpb.PathIdentity, len(paths))
	s.refreshIndex %= max(len(paths), 1)
	for index, path := range paths {
		identity, isKnown := s.described[path]
		if !isKnown || (index+len(paths)-s.refreshIndex)%len(paths) < maxRefreshCount {
			identity = describe(path)
		}
		if described[path] = identity; identity != nil {
			result = append(result, identity)
		}
	}
	s.described, s.refreshIndex = described, s.refreshIndex+maxRefreshCount
	return result
}

// listMountPoints omits the host's own mounts below the root directory's entries, whose servers may be stalled.
func (vm *VM) listMountPoints() ([]string, error) {
	mounts, err := procfs.ReadMounts(vm.pid)
	var paths []string
	for _, mount := range mounts {
		if _, isConfigured := vm.paths[mount.Path]; isConfigured || filepath.Dir(mount.Path) == "/" || filepath.Dir(mount.Path) == "/dev" || filepath.Dir(mount.Path) == "/etc" {
			paths = append(paths, mount.Path)
		}
	}
	return paths, err
}

// captureIdentities runs once the descriptors and the address spaces are captured.
func (c *capture) captureIdentities() error {
	state, identities := c.snapshot.state, &c.vm.identities
	if identities.mountPoints == nil {
		paths, err := c.vm.listMountPoints()
		if err != nil {
			return err
		}
		for _, path := range paths {
			if identity := c.describePath(path); identity != nil {
				identities.mountPoints = append(identities.mountPoints, identity)
			}
		}
		for _, path := range c.vm.config.NamedHostPaths {
			if !slices.Contains(paths, path) {
				identities.hostPaths[path] = true
			}
		}
	}
	isVisited, openDirectories := map[uint32]bool{}, map[fileview.Key]bool{}
	for _, p := range c.processes {
		c.addHostPath(p.saved.WorkingDirectory)
		for index, d := range p.saved.Descriptors {
			if isVisited[d.Description] || p.descriptors[index].isExternal && p.descriptors[index].isSocket {
				continue
			}
			isVisited[d.Description] = true
			if err := c.captureDescriptionIdentity(p.pid, d, openDirectories); err != nil {
				return fmt.Errorf("descriptor %d of process %d: %w", d.Number, p.saved.Pid, err)
			}
		}
		if err := c.captureLockOwners(p); err != nil {
			return err
		}
	}
	c.vm.view.RetainListings(openDirectories)
	// A file that is still in use has its identity in State.host_files.
	unused := maps.Clone(identities.hostPaths)
	for key, file := range c.snapshot.hostFiles {
		if file.File != nil {
			c.snapshot.hostIdentities[file.ID] = c.vm.encodeKey(fileview.Key{Device: file.Version.Device, Inode: file.Version.Inode})
			identities.hostPaths[file.path] = true
			delete(unused, key.path)
		}
	}
	state.NamespaceIdentities = c.vm.captureNamespaceIdentities()
	state.PathIdentities = slices.Concat(identities.mountPoints, identities.describeUnusedPaths(slices.Sorted(maps.Keys(unused)), c.describePath))
	return nil
}

// addHostPath keeps the identity of a host file, and those of its ancestors, to which a traversal returns.
func (c *capture) addHostPath(file *vmpb.File) {
	if file.GetKind() != vmpb.File_KIND_HOST {
		return
	}
	for path := string(file.Path); len(path) > 1; path = filepath.Dir(path) {
		if class, _ := c.vm.paths.classify(path); class == classHost {
			c.vm.identities.hostPaths[path] = true
		}
	}
}

func (c *capture) captureDescriptionIdentity(pid int, d *vmpb.Descriptor, openDirectories map[fileview.Key]bool) error {
	description := c.snapshot.state.Descriptions[d.Description]
	file := description.GetFile()
	if kind := file.GetKind(); kind == vmpb.File_KIND_JOB || kind == vmpb.File_KIND_PROC {
		return nil
	}
	native, err := readDescriptorIdentity(pid, d.Number)
	if err != nil {
		return err
	}
	description.Identity = c.vm.encodeKey(native.Key)
	c.addHostPath(file)
	// A pipe may be an unlinked one of the job directory, whose file system must get no request now.
	isPipe := file.GetKind() == vmpb.File_KIND_SAVED && c.snapshot.state.Inodes[file.Inode].Mode&unix.S_IFMT == unix.S_IFIFO
	if file == nil || isPipe || description.Flags&unix.O_PATH != 0 {
		return nil
	}
	directory, err := fetchDescriptor(pid, int(d.Number))
	if err != nil {
		return err
	}
	defer directory.close()
	stat, err := directory.stat()
	if err != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		return err
	}
	openDirectories[native.Key] = true
	if file.Kind == vmpb.File_KIND_HOST && description.Offset == 0 && stat.Size > maxUnreadDirectoryBytes {
		return nil
	}
	if description.Listing, description.Offset, err = c.vm.view.CaptureListing(int(directory), native.Key, description.Offset); err != nil {
		return fmt.Errorf("list the open directory %s: %w", file.Path, err)
	}
	return nil
}
