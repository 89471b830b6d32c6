package jobfs

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// A directory with a live base has, besides the job's own entries, those of a host directory. The server adds each as a
// base link when a rank asks for it, and drops it when the host no longer has it. The job's first change at or below a base
// link imports it: the link becomes an input, as if it had been uploaded. So a tree without its base links is an ordinary
// one, and the export and the chains need to know nothing else. See journal/live-base.md.
//
// Invariants:
//   - Everything below a base link is a base link.
//   - An input in a directory with a base is at the job path at which it was imported, because a rename ends the inputs below it.
//   - Each readable directory in one with a base has a base, except for the mount point of the working directory.
//   - Only directories keep their base when they are imported. A file has one only with base links, or without links.
//   - A base link in a directory without a base is a file that the upload has left to the host.

// baseState connects an inode to a file of a live base.
type baseState struct {
	// reference is immutable.
	reference *jobfspb.BaseReference
	// linkCount and changeTime are the host's.
	linkCount  uint32
	changeTime int64
	// file is set while a rank has the inode open, so that the host cannot take it away.
	file *os.File
	// isLinkCountPending is set while refreshOpenLinkCounts examines file. hasNoHostLink means that it has found no link.
	isLinkCountPending, hasNoHostLink bool
	// wasRemoved means that the server has seen a directory at its path, and then missed it.
	wasRemoved bool
	// waiters are executed again when the opening or copying that isBusy announces has ended.
	isBusy  bool
	waiters []*call
}

func (b *baseState) getReference() *jobfspb.BaseReference {
	if b == nil {
		return nil
	}
	return b.reference
}

func (b *baseState) getPath() string { return string(b.reference.Path) }

func (b *baseState) isOpen() bool { return b != nil && b.file != nil }

func (n *Inode) updateLiveState(update func(*jobfspb.LiveState)) {
	live := &jobfspb.LiveState{}
	if n.live != nil {
		live = proto.CloneOf(n.live)
	}
	update(live)
	n.live, n.record = live, nil
}

func (n *Inode) encodeLiveState() *jobfspb.LiveState {
	if n.Children == nil || len(n.Children.Whiteouts) == 0 {
		return n.live
	}
	return &jobfspb.LiveState{SavedTimes: n.live.GetSavedTimes(), SeenPublication: n.live.GetSeenPublication(), FollowsTest: n.live.GetFollowsTest(), Whiteouts: sortWhiteouts(n.Children.Whiteouts)}
}

func (t *Tree) decodeLiveState(node *Inode, record *jobfspb.Inode) {
	if reference := record.Attributes.Base; reference != nil {
		node.Base, t.HasLiveBase = &baseState{reference: reference, changeTime: node.changeTime}, true
	}
	if node.live = record.Live; node.Children == nil {
		t.setHardLinkKey(node, node.live.GetHardLinkKey())
	} else if len(node.live.GetWhiteouts()) > 0 {
		for _, whiteout := range node.live.Whiteouts {
			t.AddWhiteout(node, whiteout)
		}
		node.live = &jobfspb.LiveState{SavedTimes: node.live.SavedTimes, SeenPublication: node.live.SeenPublication, FollowsTest: node.live.FollowsTest}
	}
	node.record = record
}

// setHardLinkKey makes further names of the base with that key lead to node, or none if it is 0.
func (t *Tree) setHardLinkKey(node *Inode, key uint64) {
	if previous := node.live.GetHardLinkKey(); previous != key {
		if t.baseHardLinks[previous] == node {
			delete(t.baseHardLinks, previous)
		}
		node.updateLiveState(func(live *jobfspb.LiveState) { live.HardLinkKey, live.UnseenLinks = key, nil })
	}
	if key != 0 {
		if t.baseHardLinks == nil {
			t.baseHardLinks = map[uint64]*Inode{}
		}
		t.baseHardLinks[key] = node
	}
}

// computeHardLinkKey has the size and time too, because the inode numbers of two file systems collide.
func computeHardLinkKey(status *livebase.Status) uint64 {
	if status.LinkCount < 2 || !dirformat.IsRegular(status.Mode) {
		return 0
	}
	return xxh3.Hash(fmt.Append(nil, status.Inode, status.BirthTime, status.Size, status.ModificationTime)) | 1
}

// isRunningProgram reports whether reads of n come from its slot although it has a base.
func (n *Inode) isRunningProgram() bool {
	return n.Base.isOpen() && n.live.GetIsExecuted() && n.live.GetIsSaved()
}

// isBaseOnly reports whether n is no part of the job's state.
func (n *Inode) isBaseOnly() bool {
	return n.Base != nil && (n.Children == nil || len(n.Links) > 0 && n.Links[0].isBase)
}

// attachBase follows the creation or renaming of entry. A directory then shows what others put at its path in the base of its parent.
func (t *Tree) attachBase(entry *Link) {
	parent, node := entry.Parent, entry.Child
	if parent.Base == nil || node.Children == nil || node.Mode&dirformat.ModeUnreadable != 0 {
		return
	}
	node.Base, node.record = &baseState{reference: &jobfspb.BaseReference{Path: []byte(path.Join(parent.Base.getPath(), entry.Name))}}, nil
	t.inheritWhiteouts(entry)
	for child := range node.Children.iterateAfter(0) {
		child.IsInput, child.Child.record = false, nil
		t.attachBase(child)
	}
}

// detachRenamedDirectory disconnects directory, which has no base links, from the base at its previous path.
func (t *Tree) detachRenamedDirectory(directory *Inode) {
	directory.Base, directory.record = nil, nil
	t.clearWhiteouts(directory)
	for entry := range directory.Children.iterateAfter(0) {
		entry.Child.endSharedUse()
	}
}

// endSharedUse precedes the removal or renaming of n. It was a temporary file, not a lock or a log.
func (n *Inode) endSharedUse() {
	if n.live != nil {
		n.updateLiveState(func(live *jobfspb.LiveState) {
			live.IsExclusive, live.FollowsTest, live.AppendOffset = false, false, nil
		})
	}
}

// appendDirectories appends the directories at and below n.
func (n *Inode) appendDirectories(directories []*Inode) []*Inode {
	if n.Children != nil {
		directories = append(directories, n)
		for entry := range n.Children.iterateAfter(0) {
			directories = entry.Child.appendDirectories(directories)
		}
	}
	return directories
}

// IsCreatedDirectory reports whether n is a directory that the job has created or renamed.
func (n *Inode) IsCreatedDirectory() bool {
	return n.Children != nil && len(n.Links) > 0 && !n.Links[0].isBase && !n.Links[0].IsInput
}

// isInputOfBase reports whether l has been imported at its current path.
func (l *Link) isInputOfBase() bool { return l.IsInput && l.Parent.Base != nil }

// ComputeVersionFingerprint identifies a version without its contents. It differs from every result of computeFingerprint.
func ComputeVersionFingerprint(version *jobfspb.Entry) uint64 {
	if dirformat.IsRegular(version.Mode) {
		return xxh3.Hash(fmt.Append(nil, "version ", version.Size, version.ModificationTime))
	}
	return xxh3.Hash(fmt.Appendf(nil, "version %o %x %s", version.Mode&unix.S_IFMT, version.BaseIdentity, version.SymlinkTarget))
}

func computeBaseIdentity(mode uint32, inode uint64, birthTime int64) uint64 {
	if !dirformat.IsDirectory(mode) || inode == 0 {
		return 0
	}
	return xxh3.Hash(fmt.Append(nil, inode, birthTime))
}

func describeBaseStatus(status *livebase.Status) *jobfspb.Entry {
	return &jobfspb.Entry{
		Mode: status.Mode, GroupId: new(status.GroupID), Size: status.Size, ModificationTime: status.ModificationTime, SymlinkTarget: status.SymlinkTarget,
		BaseIdentity: computeBaseIdentity(status.Mode, status.Inode, status.BirthTime),
	}
}

func (n *Inode) describeVersion() *jobfspb.Entry {
	reference := n.Base.getReference()
	return &jobfspb.Entry{
		Mode: n.Mode, GroupId: n.groupID, Size: n.size, ModificationTime: n.modificationTime, SymlinkTarget: n.symlinkTarget,
		BaseIdentity: computeBaseIdentity(n.Mode, reference.GetInode(), reference.GetBirthTime()),
	}
}

func (t *Tree) addBaseInput(input *jobfspb.Entry) {
	t.baseInputs, t.HasLiveBase = append(t.baseInputs, input), true
	t.metadataBytes += dirformat.LinkCostBytes + len(input.Path)
}

// importLink makes a base link and those above it inputs. version describes what the base has there.
func (t *Tree) importLink(entry *Link, version *jobfspb.Entry) {
	if !entry.isBase {
		return
	}
	if t.importDirectory(entry.Parent); entry.Child.isPlaceholder() {
		t.adoptPlaceholder(entry)
		return
	}
	input := proto.CloneOf(version)
	input.Path, input.FirstChangeTime = []byte(path.Join(entry.Parent.GetJobPath(), entry.Name)), time.Now().UnixNano()
	input.SourceSymlinkTarget, input.WasRead = input.SymlinkTarget, entry.Child.live.GetWasRead()
	input.HardLinkKey, input.UnseenLinks = entry.Child.live.GetHardLinkKey(), entry.Child.live.GetUnseenLinks()
	if !dirformat.IsRegular(input.Mode) {
		input.Size = 0
	}
	input.HasChangedUnderLock = t.hasChangedUnderLock(input)
	t.addBaseInput(input)
	entry.isBase, entry.IsInput, entry.Child.record = false, true, nil
	// A restored directory that the base lacks has no identity.
	if fingerprint := ComputeVersionFingerprint(input); fingerprint != anyDirectoryFingerprint {
		t.AddWhiteout(entry.Parent, &jobfspb.Whiteout{Name: []byte(entry.Name), Fingerprints: []uint64{fingerprint}})
	}
}

func (t *Tree) importDirectory(directory *Inode) {
	if len(directory.Links) > 0 {
		t.importLink(directory.Links[0], directory.describeVersion())
	}
}

// importFile detaches node, which is no directory, from the base. A regular file's slot has its contents.
func (t *Tree) importFile(node *Inode) {
	for _, entry := range node.Links {
		t.importLink(entry, node.describeVersion())
	}
	node.releaseBaseFile()
	node.updateLiveState(func(live *jobfspb.LiveState) { live.UsesSlot, live.IsSaved = false, false })
	node.Base = nil
}

// beginEntryChange precedes the creation, removal or replacement of name in directory.
func (t *Tree) beginEntryChange(directory *Inode, name string) {
	entry := directory.Children.ByName[name]
	if entry != nil {
		t.recordFormerOutputs(entry)
	}
	if directory.Base == nil && (entry == nil || !entry.isBase) {
		return
	}
	if t.importDirectory(directory); entry != nil {
		t.importLink(entry, entry.Child.describeVersion())
		// In a job that publishes files, the change takes the next sequence.
		if whiteout := entry.buildWhiteout(t.lastSequence + 1); whiteout != nil {
			t.AddWhiteout(directory, whiteout)
		}
		entry.Child.endSharedUse()
	}
	t.forgetLockedRead(directory, name)
}

// beginAppends precedes a write with O_APPEND. It matters only if that is the first change of a file from a live base.
func (n *Inode) beginAppends() {
	if n.Version == 0 && len(n.Links) == 1 && n.Links[0].isInputOfBase() && n.getParent().Children.Whiteouts[n.Links[0].Name] != nil {
		n.updateLiveState(func(live *jobfspb.LiveState) { live.AppendOffset = new(n.size) })
	}
}

// endAppends follows a change of the contents. isRewrite means any other than an append.
func (n *Inode) endAppends(isRewrite bool) {
	if isRewrite && n.hasOnlyAppends() {
		n.updateLiveState(func(live *jobfspb.LiveState) { live.AppendOffset = nil })
	}
}

// FindLink returns nil if the tree has no such path, and for ".".
func (t *Tree) FindLink(jobPath string) (entry *Link) {
	node := t.Inodes[dirformat.RootInode]
	for name := range strings.SplitSeq(jobPath, "/") {
		if node.Children == nil || node.Children.ByName[name] == nil {
			return nil
		}
		entry = node.Children.ByName[name]
		node = entry.Child
	}
	return entry
}

// FindDirectory returns nil unless jobPath is a directory.
func (t *Tree) FindDirectory(jobPath string) *Inode {
	if jobPath == "." {
		return t.Inodes[dirformat.RootInode]
	}
	if entry := t.FindLink(jobPath); entry != nil && entry.Child.Children != nil {
		return entry.Child
	}
	return nil
}

// AddBaseLink adds what the base has at name. It changes no time.
func (t *Tree) AddBaseLink(directory *Inode, name string, status *livebase.Status) *Link {
	return t.addBaseLinkTo(t.findKnownInode(status), directory, name, status)
}

// findKnownInode returns the inode that stands for status under another name, or stood for it, or nil.
func (t *Tree) findKnownInode(status *livebase.Status) *Inode {
	// The job's copy of a published file is about to be handed over.
	if node := t.baseHardLinks[computeHardLinkKey(status)]; node != nil && !node.mayBeSuperseded() {
		return node
	}
	return t.takeLostDirectory(status)
}

// addBaseLinkTo is addBaseLink for node, or for a new inode if that is nil.
func (t *Tree) addBaseLinkTo(node, directory *Inode, name string, status *livebase.Status) *Link {
	if node == nil {
		node = t.createBaseInode(status)
	}
	entry := t.insertBaseLink(directory, name, node)
	if node.Base == nil { // The job has changed the file by another name.
		t.importLink(entry, describeBaseStatus(status))
	} else {
		t.applyStatus(node, path.Join(directory.Base.getPath(), name), status)
	}
	if node.Children != nil {
		t.inheritWhiteouts(entry)
	}
	return entry
}

// insertBaseLink changes no time.
func (t *Tree) insertBaseLink(directory *Inode, name string, node *Inode) *Link {
	directory.Children.lastCookie++
	entry := &Link{Parent: directory, Child: node, Name: name, cookie: directory.Children.lastCookie, isBase: true}
	t.insertLink(entry)
	node.clearLostName()
	directory.record, node.record = nil, nil
	return entry
}

// removeBaseLink changes no time.
func (t *Tree) removeBaseLink(entry *Link) {
	parent, child := entry.Parent, entry.Child
	parentTimes, childTime := [2]int64{parent.modificationTime, parent.changeTime}, child.changeTime
	t.removeLink(entry, 0)
	parent.modificationTime, parent.changeTime, child.changeTime = parentTimes[0], parentTimes[1], childTime
}

// canRepresent reports whether status is a version of the file that n stands for. n has a base.
func (n *Inode) canRepresent(status *livebase.Status) bool {
	return status != nil && (n.Mode^status.Mode)&unix.S_IFMT == 0 && bytes.Equal(n.symlinkTarget, status.SymlinkTarget) &&
		(n.isIdentifiedByPath() || livebase.IsSameFile(n.Base.reference, status) && (!n.isRunningProgram() || hasVersion(status, n.describeVersion())))
}

// isIdentifiedByPath reports whether n is a directory that stands for whichever the base has at its path. It is one
// with state of the job, a placeholder, or one that this server has not looked up yet.
func (n *Inode) isIdentifiedByPath() bool {
	return n.Children != nil && (!n.isBaseOnly() || n.isPlaceholder() || n.Links[0].baseSequence == 0 || len(n.Children.Whiteouts) > 0)
}

// applyStatus gives node the attributes of the base's file at truePath. An imported directory takes only the time of a new change.
func (t *Tree) applyStatus(node *Inode, truePath string, status *livebase.Status) {
	base := node.Base
	if base.reference == nil || base.getPath() != truePath || !livebase.IsSameFile(base.reference, status) {
		base.reference, base.changeTime = &jobfspb.BaseReference{Path: []byte(truePath), Inode: status.Inode, BirthTime: status.BirthTime}, 0
		node.record = nil
	}
	isChanged := base.changeTime != status.ChangeTime
	base.linkCount, base.changeTime = status.LinkCount, status.ChangeTime
	if !node.isBaseOnly() {
		if hasExplicitTime := (node.Version > 0 || node.IsCreatedDirectory()) && node.modificationTime != node.changeTime; isChanged && !hasExplicitTime && status.ModificationTime > node.modificationTime {
			node.markModified(status.ModificationTime)
		}
		return
	}
	if !isChanged && node.modificationTime == status.ModificationTime && (node.Children != nil || node.size == status.Size) {
		return
	}
	if node.live.GetIsSaved() && (node.size != status.Size || node.modificationTime != status.ModificationTime) {
		node.updateLiveState(func(live *jobfspb.LiveState) { live.IsSaved = false })
	}
	if node.Children == nil {
		node.size = status.Size
	}
	node.Mode, node.groupID, node.record = status.Mode, new(status.GroupID), nil
	node.accessTime, node.modificationTime, node.changeTime = status.AccessTime, status.ModificationTime, status.ChangeTime
	if t.setHardLinkKey(node, computeHardLinkKey(status)); node.live.GetHardLinkKey() != 0 {
		node.updateLiveState(func(live *jobfspb.LiveState) {
			live.UnseenLinks = &jobfspb.UnseenLinks{File: base.reference, LinkCount: status.LinkCount}
		})
	}
}
