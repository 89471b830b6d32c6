package jobfs

import (
	"bytes"
	"maps"
	"path"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A lock in a live base excludes only the jobs that share its claim, so a file can change between the job's read and its write. While the job holds such a
// lock, the tree has the versions that it has read. The first change of another version is a conflict. See journal/locked-updates.md.

const (
	// maxLockedReadCount is the size at which Tree.lockedReads is cleared. Only a job that keeps a lock for long reaches it.
	maxLockedReadCount = 1 << 14
	// maxLockFileBytes is the size above which a file that the job writes is data, whose lock guards no other file.
	maxLockFileBytes = 4096
)

// updateBaseLocks follows a change of the locks of node.
func (s *Server) updateBaseLocks(node *Inode) {
	switch _, wasLocked := s.baseLocks[node]; {
	case len(node.sharing.locks) == 0:
		if delete(s.baseLocks, node); wasLocked && len(s.baseLocks) == 0 {
			s.tree.lockedReads = nil
		}
	case node.getParent().Base != nil || node.isLostFile():
		s.baseLocks[node] = struct{}{}
	}
}

// beginLockedSection precedes a lock of node. A read after it replaces an earlier one, although the job may have held another lock all the time.
func (s *Server) beginLockedSection(node *Inode) {
	if node.getParent().Base != nil || node.isLostFile() {
		s.claims.readsSinceLock = map[string]bool{}
	}
	// Each job may have created a lock file or database in a directory that it had tested for.
	if node.live.GetFollowsTest() {
		node.updateLiveState(func(live *jobfspb.LiveState) { live.FollowsTest = false })
	}
}

// recordLockedDescriptors follows the first lock of c.node, and covers the reads from descriptors that are open already.
func (s *Server) recordLockedDescriptors(c *call) error {
	node := c.node
	if node.Base.isOpen() && node.live.GetWasRead() {
		if err := ignoreGuestError(s.updateBaseAttributes(c, node)); err != nil {
			return err
		}
	}
	if len(s.baseLocks) == 1 {
		for other := range s.openBaseFiles {
			if other.Base.isOpen() && other.live.GetWasRead() {
				s.recordLockedRead(other)
			}
		}
	}
	if node.Base == nil || node.live.GetWasRead() {
		s.recordLockedRead(node)
	}
	return nil
}

// recordLockedRead follows an open of node for reading.
func (s *Server) recordLockedRead(node *Inode) {
	if len(s.baseLocks) == 0 || !dirformat.IsRegular(node.Mode) {
		return
	}
	for _, entry := range node.Links {
		jobPath := entry.getJobPath()
		// The job may still use its first read of a guarded file, until it takes another lock.
		if entry.Parent.Base != nil && (s.tree.lockedReads[jobPath].GetMode() == 0 || !s.isGuarded(node) || s.claims.readsSinceLock != nil && !s.claims.readsSinceLock[jobPath]) {
			if s.claims.readsSinceLock != nil && len(s.claims.readsSinceLock) < maxLockedReadCount {
				s.claims.readsSinceLock[jobPath] = true
			}
			s.tree.addLockedRead(&jobfspb.Entry{Path: []byte(jobPath), Mode: node.Mode, Size: node.size, ModificationTime: node.modificationTime})
		}
	}
}

func (n *Inode) mayGuardOtherFiles() bool { return n.Version == 0 || n.size <= maxLockFileBytes }

// isGuarded reports whether the job holds a lock that may be meant for node. HDF5 locks each file that it writes, for as long as that is open.
func (s *Server) isGuarded(node *Inode) bool {
	for locked := range s.baseLocks {
		if locked == node || locked.mayGuardOtherFiles() {
			return true
		}
	}
	return false
}

// recordLockedAbsence follows a lookup that has not found name in directory.
func (s *Server) recordLockedAbsence(directory *Inode, name string) {
	if len(s.baseLocks) == 0 || directory.Base == nil {
		return
	}
	if jobPath := path.Join(directory.GetJobPath(), name); s.tree.lockedReads[jobPath] == nil {
		s.tree.addLockedRead(&jobfspb.Entry{Path: []byte(jobPath)})
	}
}

func (t *Tree) addLockedRead(version *jobfspb.Entry) {
	if t.lockedReads == nil || len(t.lockedReads) >= maxLockedReadCount {
		t.lockedReads = map[string]*jobfspb.Entry{}
	}
	t.lockedReads[string(version.Path)] = version
}

// forgetLockedAbsence precedes the removal or renaming of entry, which shows that the job knows of the file.
func (t *Tree) forgetLockedAbsence(entry *Link) {
	if len(t.lockedReads) > 0 && t.lockedReads[entry.getJobPath()].GetMode() == 0 {
		delete(t.lockedReads, entry.getJobPath())
	}
}

// forgetLockedRead follows a change of the entry name in directory.
func (t *Tree) forgetLockedRead(directory *Inode, name string) {
	if len(t.lockedReads) > 0 {
		delete(t.lockedReads, path.Join(directory.GetJobPath(), name))
	}
}

// hasChangedUnderLock reports whether the job has read other contents at the path of input. Each job may truncate an empty lock file.
func (t *Tree) hasChangedUnderLock(input *jobfspb.Entry) bool {
	read := t.lockedReads[string(input.Path)]
	return read != nil && dirformat.IsRegular(input.Mode) && (read.Size != input.Size || input.Size > 0 && read.ModificationTime != input.ModificationTime)
}

func (t *Tree) encodeLockedReads() []*jobfspb.Entry {
	return slices.SortedFunc(maps.Values(t.lockedReads), func(first, second *jobfspb.Entry) int { return bytes.Compare(first.Path, second.Path) })
}
