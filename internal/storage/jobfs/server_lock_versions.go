package jobfs

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// Another job's publication replaces a file that it has changed in place, so this job can have two inodes for what is one file on Linux.
// An open rejoins them if the job has locked the older one before. Otherwise their locks at least exclude each other.

// minSweptLockPathCount spares a small claimState.lockVersions any sweep.
const minSweptLockPathCount = 1 << 10

// lockVersions has the inodes through which the job has requested locks of one path.
type lockVersions map[*Inode]struct{}

// recordLockVersion precedes a lock request for node.
func (s *Server) recordLockVersion(node *Inode) {
	claims, truePath := &s.claims, s.findClaimedPath(s.tree.findLockedName(node))
	if truePath == "" {
		return
	}
	if len(claims.lockVersions) >= max(minSweptLockPathCount, 2*claims.sweptLockPathCount) {
		maps.DeleteFunc(claims.lockVersions, func(_ string, versions lockVersions) bool { return versions.removeClosedFiles() == 0 })
		claims.sweptLockPathCount = len(claims.lockVersions)
	}
	claims.lockVersions[truePath].removeClosedFiles()
	claims.addLockVersion(truePath, node)
}

func (c *claimState) addLockVersion(truePath string, node *Inode) {
	if c.lockVersions == nil {
		c.lockVersions = map[string]lockVersions{}
	}
	if c.lockVersions[truePath] == nil {
		c.lockVersions[truePath] = lockVersions{}
	}
	versions := c.lockVersions[truePath]
	versions[node], node.getSharing().lockVersions = struct{}{}, versions
}

// encodeLockVersions returns jobfspb.Tree.LockVersionInodes.
func (s *Server) encodeLockVersions() (numbers []uint64) {
	for _, versions := range s.claims.lockVersions {
		for node := range versions {
			if node.isOpen() {
				numbers = append(numbers, node.number)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// restoreLockVersions follows the loading of the tree. Unlike recordLockVersion, it keeps the files that no rank has reopened yet.
func (s *Server) restoreLockVersions(numbers []uint64) {
	for _, number := range numbers {
		if node := s.tree.Inodes[number]; node != nil {
			if truePath := s.findClaimedPath(s.tree.findLockedName(node)); truePath != "" {
				s.claims.addLockVersion(truePath, node)
			}
		}
	}
}

// removeClosedFiles returns the number of the others.
func (v lockVersions) removeClosedFiles() int {
	maps.DeleteFunc(v, func(node *Inode, _ struct{}) bool { return !node.isOpen() })
	return len(v)
}

// findVersionConflict is findConflict for the locks of node, and of its other versions. A file that the job itself has replaced is another file.
func findVersionConflict(node *Inode, requested heldLock) (heldLock, bool) {
	for other := range node.sharing.lockVersions {
		if other != node && (other.isLostFile() && !node.isUnlinked() || node.isLostFile() && (other.isLostFile() || !other.isUnlinked())) {
			if conflict, hasConflict := findConflict(other.sharing.locks, requested); hasConflict {
				return conflict, true
			}
		}
	}
	return findConflict(node.sharing.locks, requested)
}

// rejoinLockedFile precedes an open of node. If the job has locked an earlier version that is still open, that takes its place, and the kernel resolves the path again.
func (s *Server) rejoinLockedFile(c *call, node *Inode) error {
	if node.Base == nil || !dirformat.IsRegular(node.Mode) || node.Mode&dirformat.ModeUnreadable != 0 || len(node.Links) != 1 || node.isOpen() || node.Base.isBusy || c.mount.isRestoring {
		return nil
	}
	entry := node.Links[0]
	for older := range s.claims.lockVersions[node.Base.getPath()] {
		if hasMapping, _ := older.sharing.findMappings(); !older.isLostFile() || !older.isOpen() || len(older.sharing.locks) > 0 || hasMapping || older.Base != nil && older.Base.isBusy {
			continue
		}
		result, err := s.examineBase(c, baseQuery{node: entry.Parent, name: entry.Name})
		if err != nil || !node.canRepresent(result.entries[entry.Name]) {
			return ignoreGuestError(err)
		}
		return s.replaceByOlderInode(c, entry, older, result.entries[entry.Name])
	}
	return nil
}

func (s *Server) replaceByOlderInode(c *call, entry *Link, older *Inode, status *livebase.Status) error {
	if err := prepareMove(c, older, entry.Parent, entry.Child); err != nil {
		return err
	}
	s.moveDescriptors(older, entry.Parent, entry.Name, status)
	_ = s.holdBaseFile(nil, older) // No call waits for the result.
	return wire.GuestError(unix.ESTALE)
}

// hasNewerInode reports whether node is a lost file at whose path the job has another inode.
func (s *Server) hasNewerInode(node *Inode) bool {
	if !node.isLostFile() {
		return false
	}
	directory, name := s.tree.findLockedName(node)
	return s.findClaimedPath(directory, name) != "" && directory.Children.ByName[name] != nil
}
