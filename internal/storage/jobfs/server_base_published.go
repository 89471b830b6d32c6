package jobfs

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// The job keeps its copy of a file that it has published to a live base, but each lookup compares that with the base. Once someone else has
// changed or removed the file, the copy is superseded: the job's state forgets the path, and an ordinary base link takes its place.
// See journal/live-base.md.

// isPublishedVersion reports whether n has not changed since watchPublishedFiles selected it.
func (n *Inode) isPublishedVersion() bool {
	return n.sharing != nil && n.sharing.publishedSequence > 0 && max(n.closeState.sequence, n.closeState.changeSequence) <= n.sharing.publishedSequence
}

// findPublishedSequence returns the sequence of the version of entry if a publication has written that to the base, or 0.
func (s *Server) findPublishedSequence(entry *Link) uint64 {
	node, published, paths := entry.Child, s.publication.published, s.config.PublishedPaths
	if entry.Parent.Base == nil || entry.isBase || !dirformat.IsRegular(node.Mode) && !dirformat.IsSymlink(node.Mode) || node.Mode&dirformat.ModeUnreadable != 0 {
		return 0
	}
	sequence := max(node.closeState.sequence, entry.sequence)
	for directory := entry.Parent; len(directory.Links) > 0; directory = directory.getParent() {
		sequence = max(sequence, directory.Links[0].sequence)
	}
	if sequence == 0 || max(sequence, node.closeState.changeSequence) > published {
		return 0
	}
	jobPath := entry.getJobPath()
	if !paths.contains(jobPath) && (s.tree.allPathsSequence == 0 || published < s.tree.allPathsSequence) || slices.Contains(paths.Logs, jobPath) ||
		paths.HasSeparateOutput && !dirformat.IsOutside(jobPath) || s.isPrivatePath(jobPath) ||
		len(jobPath) > dirformat.MaxPathLength || strings.HasPrefix(jobPath, dirformat.PartialPutPrefix) {
		return 0
	}
	if unwritten := s.publication.unwritten; sequence <= unwritten.Sequence && dirformat.IsCovered(unwritten.Paths, jobPath) {
		return 0
	}
	return sequence
}

// watchPublishedFiles follows a publication. It recalls the leases on the new files, so that their lookups reach the server.
func (s *Server) watchPublishedFiles() {
	if !s.tree.HasLiveBase {
		return
	}
	directories := map[*Inode]*baseState{}
	for _, node := range s.tree.Inodes {
		if !node.isPublishedVersion() && slices.ContainsFunc(node.Links, func(entry *Link) bool { return s.findPublishedSequence(entry) > 0 }) {
			node.getSharing().publishedSequence = s.publication.published
			recallLeases(node, func(*session, heldLease) bool { return true })
			for directory := node.getParent(); directory.Base != nil && directories[directory] == nil; directory = directory.getParent() {
				directories[directory] = directory.Base
			}
		}
	}
	s.identifyDirectories(directories)
}

// isSupersededBy reports whether status, which is nil for a missing file, is someone else's change of the published entry l.
func (l *Link) isSupersededBy(status *livebase.Status) bool {
	node := l.Child
	// A publication writes no contents for a change of attributes, or for a hard link that was found after its file was published.
	isUnwritten := l.IsInput && (node.Version == 0 && status == nil || (node.Version == 0 || len(node.Links) > 1) && status != nil && l.Parent.isWhitedOut(l.Name, status))
	switch {
	case isUnwritten:
		return false
	case status == nil:
		return true
	case dirformat.IsSymlink(node.Mode):
		return !bytes.Equal(status.SymlinkTarget, node.symlinkTarget)
	}
	// Only the owner of a file can set its time after an append.
	return !dirformat.IsRegular(status.Mode) || status.Size != node.size ||
		!node.hasOnlyAppends() && !dirformat.IsStoredTime(time.Unix(0, status.ModificationTime), node.modificationTime)
}

// checkPublishedEntries is checkPublishedEntry for the entries of directory that differ from listing.
func (s *Server) checkPublishedEntries(c *call, directory *Inode, listing map[string]*livebase.Status) error {
	for _, entry := range slices.Collect(directory.Children.iterateAfter(0)) {
		if entry.Child == nil || !entry.Child.isPublishedVersion() || !entry.isSupersededBy(listing[entry.Name]) {
			continue
		}
		if err := s.checkPublishedEntry(c, entry); err != nil && (!errors.Is(err, errDeferred) || c.base.pendingCount == 0) {
			return err
		}
	}
	if c.base.pendingCount > 0 {
		return errDeferred
	}
	return nil
}

// mayBeSuperseded is false for a file that a rank has locked or open for writing.
func (n *Inode) mayBeSuperseded() bool {
	return n.isPublishedVersion() && !n.closeState.isOpen && len(n.sharing.locks) == 0 && !n.sharing.isLogFile
}

// checkPublishedEntry removes entry if it is published and superseded.
func (s *Server) checkPublishedEntry(c *call, entry *Link) error {
	node, directory := entry.Child, entry.Parent
	if !node.mayBeSuperseded() {
		return nil
	}
	query := baseQuery{node: directory, name: entry.Name, publishedSequence: s.findPublishedSequence(entry)}
	if query.publishedSequence == 0 {
		return nil
	}
	// Another host has written the file, so this one may have cached its absence or its previous version.
	for _, query.bypassesCache = range []bool{false, true} {
		result, err := s.examineBase(c, query)
		if errors.Is(err, errDeferred) {
			return err
		} else if err != nil || !entry.isSupersededBy(result.entries[entry.Name]) {
			return nil //nolint:nilerr // The job's copy stays valid if the base cannot be examined.
		}
		if err := s.followHostRename(c, directory, result); err != nil {
			return err
		}
	}
	if c.base.pendingCount > 0 {
		return errDeferred
	}
	// Under a lease from before the publication, even the requester's host may have opened the file for writing.
	if node.sharing.recallCount > 0 {
		node.sharing.leaseWaiters = append(node.sharing.leaseWaiters, c)
		return errDeferred
	}
	if err := prepareChange(c, directory, node); err != nil {
		return err
	}
	s.supersedeEntry(entry)
	return nil
}

// supersedeEntry removes entry together with its input and its whiteout, so that no later output changes the path.
func (s *Server) supersedeEntry(entry *Link) {
	node := entry.Child
	input := &jobfspb.Entry{Path: []byte(entry.getJobPath()), IsSuperseded: true, ModificationTime: node.modificationTime}
	if node.hasOnlyAppends() {
		input.Size = node.size - node.live.GetAppendOffset()
	}
	s.tree.addBaseInput(input)
	s.tree.removeWhiteout(entry.Parent, entry.Name)
	s.tree.removeBaseLink(entry)
	node.sharing.isSuperseded = node.isUnlinked()
	s.retainReplacedInode(node)
}
