package jobfs

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// The job keeps its copy of a file that it has published to a live base, but each lookup compares that with the base. Once someone else has
// changed or removed the file, the copy is superseded: the job's state forgets the path, and an ordinary base link takes its place.
// See journal/live-base.md.

const (
	permissionBits = 0o777
	// maxAdoptedModeCount bounds Tree.adoptedModes, of which a resume needs those after its checkpoint.
	maxAdoptedModeCount = 1 << 12
	// maxCheckedLinkCount bounds the examinations of one lookup.
	maxCheckedLinkCount = 64
)

// isPublishedVersion reports whether n has not changed since watchPublishedFiles selected it.
func (n *Inode) isPublishedVersion() bool {
	return n.sharing != nil && n.sharing.publishedSequence > 0 && max(n.closeState.sequence, n.closeState.changeSequence) <= n.sharing.publishedSequence
}

// findPublishedSequence returns the sequence of the version of entry if a publication has written that to the base, or 0.
func (s *Server) findPublishedSequence(entry *Link) uint64 {
	node := entry.Child
	if entry.Parent.Base == nil || entry.isBase || !dirformat.IsRegular(node.Mode) && !dirformat.IsSymlink(node.Mode) || node.Mode&dirformat.ModeUnreadable != 0 {
		return 0
	}
	// A publication leaves out what has been written to an open file since it was last complete.
	if state := node.closeState; state.isOpen && state.changeSequence > 0 && (state.changeSequence > state.sequence || state.isProvisional() && !node.isPublishedVersion()) {
		return 0
	}
	if sequence := max(node.closeState.sequence, entry.findPathSequence()); node.closeState.changeSequence <= s.publication.published && s.isWrittenToBase(entry, sequence) {
		return sequence
	}
	return 0
}

// findPathSequence returns the sequence at which l got its path.
func (l *Link) findPathSequence() uint64 {
	sequence := l.sequence
	for directory := l.Parent; len(directory.Links) > 0; directory = directory.getParent() {
		sequence = max(sequence, directory.Links[0].sequence)
	}
	return sequence
}

// numberLinkedInputs follows recordNewName for node. Its other names are the host's again once the new one is published.
func (s *Server) numberLinkedInputs(node *Inode) {
	for _, entry := range node.Links {
		if s.publication.isTracking && entry.sequence == 0 && entry.isInputOfBase() && node.Version == 0 {
			entry.sequence, node.record = s.tree.lastSequence, nil
		}
	}
}

// isWrittenToBase reports whether a publication has written the change of entry with sequence to its true path.
func (s *Server) isWrittenToBase(entry *Link, sequence uint64) bool {
	if !s.publication.includes(sequence) {
		return false
	}
	jobPath := entry.getJobPath()
	return s.isPublishedToBase(jobPath) && !slices.Contains(s.config.PublishedPaths.Logs, jobPath) && !s.publication.unwritten.contains(jobPath, sequence)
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
	for _, node := range s.tree.Inodes {
		if node.Base.getReference().GetInode() == 0 && s.mayBeHandedOver(node) {
			directories[node] = node.Base
		}
	}
	s.identifyDirectories(directories)
}

// isSupersededBy reports whether status, which is nil for a missing file, is someone else's change of the published entry l.
func (l *Link) isSupersededBy(status *livebase.Status) bool {
	node := l.Child
	switch {
	case status == nil, node.hasOnlyAppends() && !node.hasPermissionsOf(status): // With other permissions than its input, the next append would replace the file.
		return true
	case l.IsInput && node.Version == 0, len(node.Links) > 1 && status.LinkCount >= uint32(len(node.Links)):
		// The job's copy adds nothing, and would go stale unseen: no mark tells an input from its copy, and other names may change.
		return true
	case l.IsInput && len(node.Links) > 1 && l.Parent.isWhitedOut(l.Name, status):
		// A publication writes no contents for a hard link that was found after its file was published.
		return false
	case !bytes.Equal(status.SymlinkTarget, node.symlinkTarget), status.LinkCount > uint32(len(node.Links)):
		return true
	}
	// An append to another user's file leaves another time. The base's version then takes the place of the job's equal one.
	return node.differsFrom(status)
}

// differsFrom compares the type, size and modification time with status, which is nil for a missing file.
func (n *Inode) differsFrom(status *livebase.Status) bool {
	return status == nil || (status.Mode^n.Mode)&unix.S_IFMT != 0 || status.Size != n.size || !dirformat.IsStoredTime(time.Unix(0, status.ModificationTime), n.modificationTime)
}

// checkPublishedEntries is checkPublishedEntry for the entries of directory that differ from listing.
func (s *Server) checkPublishedEntries(c *call, directory *Inode, listing map[string]*livebase.Status) error {
	for _, entry := range slices.Collect(directory.Children.iterateAfter(0)) {
		if entry.Child == nil || !entry.Child.isPublishedVersion() || !entry.isSupersededBy(listing[entry.Name]) && entry.Child.hasPermissionsOf(listing[entry.Name]) {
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

// checkPublishedLinks is checkPublishedEntry. If entry stays, it also checks the other names of its file, which a change through entry would publish again.
func (s *Server) checkPublishedLinks(c *call, entry *Link) error {
	node := entry.Child
	if err := s.checkPublishedEntry(c, entry); err != nil || entry.Child == nil || len(node.Links) == 1 || len(node.Links) > maxCheckedLinkCount || !node.mayBeSuperseded() {
		return err
	}
	// Once node has fewer names, entry may be superseded too.
	for _, other := range append(slices.Clone(node.Links), entry) {
		if other.Child == nil {
			continue
		}
		if err := s.checkPublishedEntry(c, other); err != nil {
			return err
		}
	}
	return nil
}

// checkPublishedEntry removes entry if it is published and superseded.
func (s *Server) checkPublishedEntry(c *call, entry *Link) error {
	node, directory := entry.Child, entry.Parent
	if node.isOpenPublishedVersion() {
		return s.checkOpenPublishedEntry(c, entry)
	} else if !node.mayBeSuperseded() {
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
		} else if err != nil {
			return nil //nolint:nilerr // The job's copy stays valid if the base cannot be examined.
		} else if status := result.entries[entry.Name]; dirformat.IsRegular(node.Mode) && !node.differsFrom(status) && s.isInUnlistedDirectory(entry) {
			return s.adoptPermissions(c, entry, status) // As the host's file, it would leave the listing, and could not be removed.
		} else if !entry.isSupersededBy(status) {
			if isCopy, err := s.isForeignCopy(c, entry, query, status); err != nil {
				return err
			} else if !isCopy {
				return s.adoptPermissions(c, entry, status)
			}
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

func (s *Server) isInUnlistedDirectory(entry *Link) bool {
	return slices.ContainsFunc(s.config.UnlistedPaths, func(top string) bool { return isAtOrBelow(entry.Parent.Base.getPath(), top) })
}

// isForeignCopy reports whether status, which query has found and which equals the published entry, is that of someone else's copy.
// The job's next transfer would neither replace nor remove that.
func (s *Server) isForeignCopy(c *call, entry *Link, query baseQuery, status *livebase.Status) (bool, error) {
	node := entry.Child
	// A transfer marks no input, and cannot mark a file that is read-only or another user's.
	if !dirformat.IsRegular(node.Mode) || entry.IsInput && len(node.Links) > 1 || !status.IsOwned || node.Mode&unix.S_IWUSR == 0 ||
		node.sharing.markedChangeTime == status.ChangeTime {
		return false, nil
	}
	query.markedPath = dirformat.GetTruePath("", entry.getJobPath())
	result, err := s.examineBase(c, query)
	if err != nil {
		return false, ignoreGuestError(err)
	}
	lacksMark := result.mark == livebase.MarkAbsent
	if !lacksMark {
		node.sharing.markedChangeTime = status.ChangeTime
	}
	return lacksMark, nil
}

// adoptPermissions gives the published file of entry the permissions that someone else has set, so that the job's next version keeps them.
func (s *Server) adoptPermissions(c *call, entry *Link, status *livebase.Status) error {
	node := entry.Child
	if node.hasPermissionsOf(status) {
		return nil
	}
	if c.base.pendingCount > 0 {
		return errDeferred
	}
	if err := prepareChange(c, node); err != nil {
		return err
	}
	node.Mode, node.record = node.Mode&^permissionBits|status.Mode&permissionBits, nil
	adopted := &jobfspb.Entry{Path: []byte(entry.getJobPath()), Mode: node.Mode, ModificationTime: node.modificationTime}
	s.tree.adoptedModes = append(s.tree.adoptedModes[max(0, len(s.tree.adoptedModes)+1-maxAdoptedModeCount):], adopted)
	return nil
}

func (n *Inode) hasPermissionsOf(status *livebase.Status) bool {
	return (n.Mode^status.Mode)&permissionBits == 0
}

// supersedeEntry removes entry together with its input and its whiteout, so that no later output changes the path.
func (s *Server) supersedeEntry(entry *Link) {
	node := entry.Child
	input := &jobfspb.Entry{Path: []byte(entry.getJobPath()), IsSuperseded: true, Mode: node.Mode, ModificationTime: node.modificationTime}
	if node.hasOnlyAppends() {
		input.Size = node.size - node.live.GetAppendOffset()
	}
	s.tree.addBaseInput(input)
	s.tree.removeWhiteout(entry.Parent, entry.Name)
	s.tree.removeBaseLink(entry)
	s.tree.setHardLinkKey(node, 0) // A renamed file keeps its inode in the base, and the next lookup must not lead back to node.
	node.getSharing().isSuperseded = node.isUnlinked() && !node.closeState.isOpen
	// A lock through an open descriptor still concerns the path, and so does a write.
	if node.isUnlinked() && node.isOpen() && dirformat.IsRegular(node.Mode) {
		node.sharing.publishedSequence = 0
		node.updateLiveState(func(live *jobfspb.LiveState) {
			if live.LostName = (&jobfspb.LostName{JobPath: input.Path, File: &jobfspb.BaseReference{}}); live.AppendOffset != nil {
				live.AppendOffset = new(node.size)
			}
		})
	}
	s.retainReplacedInode(node)
}

// keepAdoptedModes follows a resume from before later. The versions that it publishes again must not undo someone else's chmod.
func (t *Tree) keepAdoptedModes(later *Tree) {
	knownCounts := map[string]int{}
	for _, adopted := range t.adoptedModes {
		knownCounts[string(adopted.Path)]++
	}
	for _, adopted := range later.adoptedModes {
		if knownCounts[string(adopted.Path)]--; knownCounts[string(adopted.Path)] >= 0 {
			continue
		}
		if node := t.FindLink(string(adopted.Path)).getChild(); node != nil && node.Base == nil && dirformat.IsRegular(node.Mode) && node.modificationTime == adopted.ModificationTime {
			node.Mode, node.record = adopted.Mode, nil
		}
	}
	t.adoptedModes = later.adoptedModes
}
