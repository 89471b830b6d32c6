package fsclient

import (
	"path"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// fixedDirectoryLifetimeSeconds is how long the kernel caches the name of a fixed directory.
const fixedDirectoryLifetimeSeconds = 1

// fixedDirectories are those on the way to ClientConfig.MountPoints. Each path that leads through one would otherwise take
// a request. No rank can remove one, and a rename is announced to every mount.
type fixedDirectories struct {
	isFixed map[string]bool
	// jobPaths maps the inodes of those that a kernel has looked up.
	jobPaths sync.Map
}

func newFixedDirectories(mountPoints []string) *fixedDirectories {
	fixed := &fixedDirectories{isFixed: map[string]bool{}}
	for _, jobPath := range mountPoints {
		for ; jobPath != "." && jobPath != "/"; jobPath = path.Dir(jobPath) {
			fixed.isFixed[jobPath] = true
		}
	}
	fixed.jobPaths.Store(uint64(dirformat.RootInode), ".")
	return fixed
}

// findPath returns the job path of name in directory if that is fixed, or "".
func (f *fixedDirectories) findPath(directory uint64, name []byte) string {
	if parent, isFixed := f.jobPaths.Load(directory); isFixed && len(f.isFixed) > 0 {
		if jobPath := path.Join(parent.(string), string(name)); f.isFixed[jobPath] {
			return jobPath
		}
	}
	return ""
}

// replyLookup is replyEntry. fixedPath is the result of findPath.
func (m *Mount) replyLookup(request fusedev.Request, attributes *jobfspb.Attributes, fixedPath string) {
	if fixedPath == "" || !dirformat.IsDirectory(attributes.GetMode()) {
		m.replyEntry(request, attributes)
		return
	}
	m.seenDirectories.addInode(attributes.Inode)
	m.client.fixedDirectories.jobPaths.Store(attributes.Inode, fixedPath)
	entry := m.convertEntry(attributes)
	entry.EntryValid = fixedDirectoryLifetimeSeconds
	fusedev.Reply(request, &entry)
}
