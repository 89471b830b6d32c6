package jobfs

import (
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// A published file that the job has open for writing, and has not changed since, is the host's again too. As on Linux, its descriptors
// follow a change in place, and stay with a file that is replaced or removed. That becomes a lost file. See journal/live-base.md.

// isOpenPublishedVersion is false for a file that a lock, a mapping or another name ties to the job's copy, and until a restored rank has reopened it.
func (n *Inode) isOpenPublishedVersion() bool {
	if !n.isPublishedVersion() || !n.closeState.isOpen || len(n.sharing.locks) > 0 || n.sharing.isLogFile || len(n.Links) != 1 {
		return false
	}
	hasMapping, _ := n.sharing.findMappings()
	for mount := range n.sharing.opens {
		if mount.isRestoring {
			return false
		}
	}
	return !hasMapping && len(n.sharing.opens) > 0
}

// checkOpenPublishedEntry is checkPublishedEntry for such a file.
func (s *Server) checkOpenPublishedEntry(c *call, entry *Link) error {
	node, directory := entry.Child, entry.Parent
	query := baseQuery{node: directory, name: entry.Name, publishedSequence: s.findPublishedSequence(entry)}
	if query.publishedSequence == 0 || c.mount.isRestoring {
		return nil
	}
	result, err := s.examineBase(c, query)
	if err == nil && node.differsFrom(result.entries[entry.Name]) {
		query.bypassesCache, query.markedPath = true, dirformat.GetTruePath("", entry.getJobPath())
		result, err = s.examineBase(c, query)
	}
	if err != nil {
		return ignoreGuestError(err)
	}
	status := result.entries[entry.Name]
	if !node.differsFrom(status) {
		return nil
	}
	if err := s.followHostRename(c, directory, result); err != nil {
		return err
	}
	if c.base.pendingCount > 0 {
		return errDeferred
	}
	if err := prepareMove(c, node, directory); err != nil {
		return err
	}
	// The output appends to whichever file has the path, and marks only one that nobody else has appended to.
	isRegular := status != nil && status.Mode&(unix.S_IFMT|dirformat.ModeUnreadable) == unix.S_IFREG
	if isRegular && (result.mark == livebase.MarkPresent || node.hasOnlyAppends() && status.Size >= node.size-node.live.GetAppendOffset()) {
		s.moveDescriptors(node, directory, entry.Name, status)
		_ = s.holdBaseFile(nil, node) // No call waits for the result.
		return nil
	}
	s.supersedeEntry(entry)
	return nil
}
