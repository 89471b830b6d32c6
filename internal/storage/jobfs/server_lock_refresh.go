package jobfs

import (
	"errors"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// A program opens a file, waits for its lock, and then reads what the previous holder has written in place. But that job's publication has
// replaced the file. So a file's first lock moves its descriptors to the version at its path, unless the job has unpublished changes.

// recentOpenDuration is how long after an open a newer version means that another job had the lock at that open.
const recentOpenDuration = 2 * time.Second

// findNewerVersion returns what has replaced c.node at its path, or nil.
func (s *Server) findNewerVersion(c *call) (*livebase.Status, error) {
	node := c.node
	directory, name := s.tree.findLockedName(node)
	if hasMapping, _ := node.sharing.findMappings(); s.findClaimedPath(directory, name) == "" || hasMapping || len(node.Links) > 1 || node.live.GetIsExecuted() || node.sharing.isLogFile {
		return nil, nil
	}
	entry := directory.Children.ByName[name]
	// A restart gives a lost file its saved contents.
	isOwn := node.Base == nil && !node.isLostFile()
	if isOwn && (entry.getChild() != node || !node.isOnlyOpened() && (!node.isPublishedVersion() || s.findPublishedSequence(entry) == 0)) {
		return nil, nil
	}
	if isOwn && entry.hasUnpublishedEmptyVersion() {
		return nil, nil
	}
	// A lookup may have given the new version an inode.
	if other := entry.getChild(); other != nil && other != node && (!entry.isBase || other.Children != nil || other.isOpen()) {
		return nil, nil
	}
	result, err := s.examineBase(c, baseQuery{node: directory, name: name, publishedSequence: max(1, s.publication.published)})
	if err != nil {
		return nil, ignoreGuestError(err)
	}
	switch status := result.entries[name]; {
	case status == nil || status.Mode&(unix.S_IFMT|dirformat.ModeUnreadable) != unix.S_IFREG || status.Size+node.size == 0 && !node.closeState.isOpen:
	case directory.isWhitedOut(name, status) || isOwn && isStoredWithinTimes(node.live.GetSavedTimes(), status.ModificationTime) && node.isOnlyOpened():
	case isOwn && entry.isSupersededBy(status), !isOwn && (node.Base == nil || !node.canRepresent(status)):
		return status, nil
	}
	return nil, nil
}

// isOnlyOpened reports whether n is an empty file that an open has created or truncated. That may as well have followed another job's change.
func (n *Inode) isOnlyOpened() bool {
	return n.size == 0 && n.closeState.isOpen && !n.live.GetIsExclusive()
}

// hasUnpublishedEmptyVersion reports whether the job has emptied and closed the file of l, or renamed an empty one onto l, and publications
// leave that out because the file is open again. Another job's version lacks that change, so it must end as a conflict.
func (l *Link) hasUnpublishedEmptyVersion() bool {
	state := l.Child.closeState
	return state.sequence > 0 && state.changeSequence <= state.sequence && state.isProvisional() && !l.Child.isPublishedVersion() &&
		(state.rewriteSequence > 0 || l.sequence > state.sequence)
}

// refreshLockedFile follows the first lock of c.node.
func (s *Server) refreshLockedFile(c *call) error {
	node := c.node
	status, err := s.findNewerVersion(c)
	switch {
	case err != nil:
		return err
	case node.Base != nil && node.Base.isBusy && !node.Base.isOpen():
		return s.runBaseTask(c, node, nil) // The opening may find a newer file.
	case status == nil && c.lock.hasRefreshed:
		return ignoreGuestError(s.holdBaseFile(c, node))
	case status == nil || c.lock.hasRefreshed:
		return nil
	case node.Base != nil && node.Base.isBusy:
		return s.runBaseTask(c, node, nil)
	}
	// HDF5 reads the size before it tries the lock. On Linux, that attempt would have failed while the other job had the lock.
	wasContended := c.lock.wasDenied || time.Since(node.sharing.openTime) < recentOpenDuration
	if request := c.request.GetSetLock(); wasContended && !request.Wait && request.GetLock().GetIsFlock() && node.size > 0 && status.Size != node.size {
		return s.refuseLock(c, newRequestedLock(c.mount, request), unix.EAGAIN)
	}
	directory, name := s.tree.findLockedName(node)
	entry := directory.Children.ByName[name]
	if err := prepareMove(c, node, directory, entry.getChild()); err != nil {
		return err
	}
	// The truncation of a file that has stayed open applies to the newer version too. One that a close has completed precedes that version.
	isTruncated := entry.getChild() == node && node.Base == nil && node.isOnlyOpened() && node.closeState.changeSequence > node.closeState.sequence && !node.isPublishedVersion() &&
		(entry.IsInput || node.closeState.rewriteSequence > 0)
	s.moveDescriptors(node, directory, name, status)
	if c.lock.hasRefreshed = true; isTruncated {
		return s.resizeFile(c, node, 0)
	}
	return ignoreGuestError(s.holdBaseFile(c, node))
}

// prepareMove is prepareChange for others, once no host has a lease on node. Under one, even the requester's host may have written the file.
func prepareMove(c *call, node *Inode, others ...*Inode) error {
	if recallLeases(node, func(*session, heldLease) bool { return true }) {
		node.sharing.leaseWaiters = append(node.sharing.leaseWaiters, c)
		return errDeferred
	}
	return prepareChange(c, others...)
}

// moveDescriptors makes node the base link for status at name in directory.
func (s *Server) moveDescriptors(node, directory *Inode, name string, status *livebase.Status) {
	switch entry := directory.Children.ByName[name]; {
	case entry == nil:
	case entry.isBase:
		s.dropBaseLink(entry)
	default:
		s.supersedeEntry(entry)
	}
	node.releaseBaseFile()
	s.discardBaseContents(node)
	s.setFileSize(node, 0)
	s.tree.setHardLinkKey(node, 0)
	node.Base, node.live, node.Version, node.closeState = &baseState{}, &jobfspb.LiveState{WasRead: true}, 0, closeState{isOpen: node.closeState.isOpen}
	node.sharing.isSuperseded, node.sharing.publishedSequence = false, 0
	s.tree.insertBaseLink(directory, name, node)
	s.tree.applyStatus(node, path.Join(directory.Base.getPath(), name), status)
}

// refreshGuardedFiles follows the first lock of c.node. The rank may read through descriptors what the previous holder has written to other files.
func (s *Server) refreshGuardedFiles(c *call) error {
	if c.node.sharing.lockClaim == nil || !c.node.mayGuardOtherFiles() {
		return nil
	}
	for node := range c.mount.openInodes {
		if !node.isOpenPublishedVersion() {
			continue
		}
		if err := s.checkPublishedEntry(c, node.Links[0]); err != nil && (!errors.Is(err, errDeferred) || c.base.pendingCount == 0) {
			return ignoreGuestError(err)
		}
	}
	if c.base.pendingCount > 0 {
		return errDeferred
	}
	return nil
}

// checkTransaction follows SQLite's lock for writing. If the transaction has read an older version, EAGAIN makes SQLite begin it again.
func (s *Server) checkTransaction(c *call, requested heldLock) error {
	status, err := s.findNewerVersion(c)
	if status == nil && !s.hasNewerInode(c.node) || errors.Is(err, errDeferred) {
		return err
	}
	return s.refuseLock(c, requested, unix.EAGAIN)
}

// refuseLock ends requested, which c has just taken.
func (s *Server) refuseLock(c *call, requested heldLock, errno unix.Errno) error {
	requested.kind = jobfspb.Lock_TYPE_UNLOCKED
	s.storeLocks(c.node, applyLock(c.node.sharing.locks, requested))
	return wire.GuestError(errno)
}
