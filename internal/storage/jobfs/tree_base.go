package jobfs

import (
	"bytes"
	"cmp"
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
	// seenPublication is publicationState.complete at the start of the newest examination that found a directory at its path.
	seenPublication uint64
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

func isSameBaseFile(reference *jobfspb.BaseReference, status *livebase.Status) bool {
	return reference.Inode == status.Inode && reference.BirthTime == status.BirthTime
}

func (n *inode) updateLiveState(update func(*jobfspb.LiveState)) {
	live := &jobfspb.LiveState{}
	if n.live != nil {
		live = proto.CloneOf(n.live)
	}
	update(live)
	n.live, n.record = live, nil
}

func (n *inode) encodeLiveState() *jobfspb.LiveState {
	if n.children == nil || len(n.children.whiteouts) == 0 {
		return n.live
	}
	return &jobfspb.LiveState{SavedTimes: n.live.GetSavedTimes(), Whiteouts: sortWhiteouts(n.children.whiteouts)}
}

func (t *tree) decodeLiveState(node *inode, record *jobfspb.Inode) {
	if reference := record.Attributes.Base; reference != nil {
		node.base, t.hasLiveBase = &baseState{reference: reference, changeTime: node.changeTime}, true
	}
	if node.live = record.Live; node.children == nil {
		t.setHardLinkKey(node, node.live.GetHardLinkKey())
	} else if len(node.live.GetWhiteouts()) > 0 {
		for _, whiteout := range node.live.Whiteouts {
			t.addWhiteout(node, whiteout)
		}
		node.live = &jobfspb.LiveState{SavedTimes: node.live.SavedTimes}
	}
	node.record = record
}

// setHardLinkKey makes further names of the base with that key lead to node, or none if it is 0.
func (t *tree) setHardLinkKey(node *inode, key uint64) {
	if previous := node.live.GetHardLinkKey(); previous != key {
		if t.baseHardLinks[previous] == node {
			delete(t.baseHardLinks, previous)
		}
		node.updateLiveState(func(live *jobfspb.LiveState) { live.HardLinkKey, live.UnseenLinks = key, nil })
	}
	if key != 0 {
		if t.baseHardLinks == nil {
			t.baseHardLinks = map[uint64]*inode{}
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
func (n *inode) isRunningProgram() bool {
	return n.base.isOpen() && n.live.GetIsExecuted() && n.live.GetIsSaved()
}

// isBaseOnly reports whether n is no part of the job's state.
func (n *inode) isBaseOnly() bool {
	return n.base != nil && (n.children == nil || len(n.links) > 0 && n.links[0].isBase)
}

// attachBase follows the creation or renaming of entry. A directory then shows what others put at its path in the base of its parent.
// It inherits the whiteouts of the earlier directories at that path, whose entries the host may still have.
func (t *tree) attachBase(entry *link) {
	parent, node := entry.parent, entry.child
	if parent.base == nil || node.children == nil || node.mode&dirformat.ModeUnreadable != 0 {
		return
	}
	node.base, node.record = &baseState{reference: &jobfspb.BaseReference{Path: []byte(path.Join(parent.base.getPath(), entry.name))}}, nil
	for _, whiteout := range parent.children.whiteouts[entry.name].GetChildren() {
		t.addWhiteout(node, whiteout)
	}
	for child := range node.children.iterateAfter(0) {
		child.isInput, child.child.record = false, nil
		t.attachBase(child)
	}
}

// detachRenamedDirectory disconnects directory, which has no base links, from the base at its previous path.
func (t *tree) detachRenamedDirectory(directory *inode) {
	directory.base, directory.record = nil, nil
	t.clearWhiteouts(directory)
	for entry := range directory.children.iterateAfter(0) {
		entry.child.endSharedUse()
	}
}

// endSharedUse precedes the removal or renaming of n. It was a temporary file, not a lock or a log.
func (n *inode) endSharedUse() {
	if n.live != nil {
		n.updateLiveState(func(live *jobfspb.LiveState) { live.IsExclusive, live.AppendOffset = false, nil })
	}
}

// appendDirectories appends the directories at and below n.
func (n *inode) appendDirectories(directories []*inode) []*inode {
	if n.children != nil {
		directories = append(directories, n)
		for entry := range n.children.iterateAfter(0) {
			directories = entry.child.appendDirectories(directories)
		}
	}
	return directories
}

// isCreatedDirectory reports whether n is a directory that the job has created or renamed.
func (n *inode) isCreatedDirectory() bool {
	return n.children != nil && len(n.links) > 0 && !n.links[0].isBase && !n.links[0].isInput
}

// isInputOfBase reports whether l has been imported at its current path.
func (l *link) isInputOfBase() bool { return l.isInput && l.parent.base != nil }

// extendSavedTimes precedes each encoding of n, from which the job's output may be written.
func (n *inode) extendSavedTimes() {
	saved := n.live.GetSavedTimes()
	if n.base != nil && !n.isCreatedDirectory() || saved != nil && (n.children != nil || isWithinTimes(saved, n.modificationTime)) {
		return
	}
	n.updateLiveState(func(live *jobfspb.LiveState) {
		live.SavedTimes = joinTimes(saved, &jobfspb.TimeRange{First: n.modificationTime, Last: n.modificationTime})
	})
}

func isWithinTimes(times *jobfspb.TimeRange, instant int64) bool {
	return times != nil && times.First <= instant && instant <= times.Last
}

func joinTimes(a, b *jobfspb.TimeRange) *jobfspb.TimeRange {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	}
	return &jobfspb.TimeRange{First: min(a.First, b.First), Last: max(a.Last, b.Last)}
}

// computeVersionFingerprint identifies a version without its contents. It differs from every result of computeFingerprint.
func computeVersionFingerprint(version *jobfspb.Entry) uint64 {
	if dirformat.IsRegular(version.Mode) {
		return xxh3.Hash(fmt.Append(nil, "version ", version.Size, version.ModificationTime))
	}
	return xxh3.Hash(fmt.Appendf(nil, "version %o %x %s", version.Mode&unix.S_IFMT, version.BaseIdentity, version.SymlinkTarget))
}

// anyDirectoryFingerprint hides every directory, because the job cannot know the identity of one that its output creates.
var anyDirectoryFingerprint = computeVersionFingerprint(&jobfspb.Entry{Mode: unix.S_IFDIR})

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

func (n *inode) describeVersion() *jobfspb.Entry {
	reference := n.base.getReference()
	return &jobfspb.Entry{
		Mode: n.mode, GroupId: n.groupID, Size: n.size, ModificationTime: n.modificationTime, SymlinkTarget: n.symlinkTarget,
		BaseIdentity: computeBaseIdentity(n.mode, reference.GetInode(), reference.GetBirthTime()),
	}
}

func (t *tree) addBaseInput(input *jobfspb.Entry) {
	t.baseInputs, t.hasLiveBase = append(t.baseInputs, input), true
	t.metadataBytes += dirformat.LinkCostBytes + len(input.Path)
}

// importLink makes a base link and those above it inputs. version describes what the base has there.
func (t *tree) importLink(entry *link, version *jobfspb.Entry) {
	if !entry.isBase {
		return
	}
	t.importDirectory(entry.parent)
	input := proto.CloneOf(version)
	input.Path, input.FirstChangeTime = []byte(path.Join(entry.parent.getJobPath(), entry.name)), time.Now().UnixNano()
	input.SourceSymlinkTarget, input.WasRead = input.SymlinkTarget, entry.child.live.GetWasRead()
	input.HardLinkKey, input.UnseenLinks = entry.child.live.GetHardLinkKey(), entry.child.live.GetUnseenLinks()
	if !dirformat.IsRegular(input.Mode) {
		input.Size = 0
	}
	t.addBaseInput(input)
	entry.isBase, entry.isInput, entry.child.record = false, true, nil
	t.addWhiteout(entry.parent, &jobfspb.Whiteout{Name: []byte(entry.name), Fingerprints: []uint64{computeVersionFingerprint(input)}})
}

func (t *tree) importDirectory(directory *inode) {
	if len(directory.links) > 0 {
		t.importLink(directory.links[0], directory.describeVersion())
	}
}

// importFile detaches node, which is no directory, from the base. A regular file's slot has its contents.
func (t *tree) importFile(node *inode) {
	for _, entry := range node.links {
		t.importLink(entry, node.describeVersion())
	}
	node.releaseBaseFile()
	node.updateLiveState(func(live *jobfspb.LiveState) { live.UsesSlot, live.IsSaved = false, false })
	node.base = nil
}

// beginEntryChange precedes the creation, removal or replacement of name in directory.
func (t *tree) beginEntryChange(directory *inode, name string) {
	entry := directory.children.byName[name]
	if directory.base == nil && (entry == nil || !entry.isBase) {
		return
	}
	if t.importDirectory(directory); entry != nil {
		t.importLink(entry, entry.child.describeVersion())
		if whiteout := entry.buildWhiteout(); whiteout != nil {
			t.addWhiteout(directory, whiteout)
		}
		entry.child.endSharedUse()
		t.hideBaseDirectory(entry)
	}
}

// hideBaseDirectory precedes the removal or renaming of an imported entry, if that is a directory with a base.
// The host may have replaced it since the import.
func (t *tree) hideBaseDirectory(entry *link) {
	if node := entry.child; node.base == nil || node.children == nil || node.isCreatedDirectory() && node.base.reference.Inode == 0 {
		return
	}
	fingerprints := []uint64{computeVersionFingerprint(entry.child.describeVersion())}
	if len(entry.parent.children.whiteouts[entry.name].GetFingerprints()) == 0 && !entry.child.isCreatedDirectory() {
		fingerprints = append(fingerprints, anyDirectoryFingerprint) // It is inherited, and may be written later.
	}
	t.addWhiteout(entry.parent, &jobfspb.Whiteout{Name: []byte(entry.name), Fingerprints: fingerprints})
}

// beginAppends precedes a write with O_APPEND. It matters only if that is the first change of a file from a live base.
func (n *inode) beginAppends() {
	if n.version == 0 && len(n.links) == 1 && n.links[0].isInputOfBase() && n.getParent().children.whiteouts[n.links[0].name] != nil {
		n.updateLiveState(func(live *jobfspb.LiveState) { live.AppendOffset = new(n.size) })
	}
}

// endAppends follows a change of the contents from start on.
func (n *inode) endAppends(start uint64, isResize bool) {
	if n.live != nil && n.live.AppendOffset != nil && (isResize || start < *n.live.AppendOffset) {
		n.updateLiveState(func(live *jobfspb.LiveState) { live.AppendOffset = nil })
	}
}

// findLink returns nil if the tree has no such path, and for ".".
func (t *tree) findLink(jobPath string) (entry *link) {
	node := t.inodes[rootInode]
	for name := range strings.SplitSeq(jobPath, "/") {
		if node.children == nil || node.children.byName[name] == nil {
			return nil
		}
		entry = node.children.byName[name]
		node = entry.child
	}
	return entry
}

// findDirectory returns nil unless jobPath is a directory.
func (t *tree) findDirectory(jobPath string) *inode {
	if jobPath == "." {
		return t.inodes[rootInode]
	}
	if entry := t.findLink(jobPath); entry != nil && entry.child.children != nil {
		return entry.child
	}
	return nil
}

// addBaseLink adds what the base has at name. It changes no time.
func (t *tree) addBaseLink(directory *inode, name string, status *livebase.Status) *link {
	return t.addBaseLinkTo(cmp.Or(t.baseHardLinks[computeHardLinkKey(status)], t.takeLostDirectory(status)), directory, name, status)
}

// addBaseLinkTo is addBaseLink for node, or for a new inode if that is nil.
func (t *tree) addBaseLinkTo(node, directory *inode, name string, status *livebase.Status) *link {
	if node == nil {
		node = t.createInode(status.Mode, status.SymlinkTarget, 0)
		node.base = &baseState{}
	}
	directory.children.lastCookie++
	entry := &link{parent: directory, child: node, name: name, cookie: directory.children.lastCookie, isBase: true}
	t.insertLink(entry)
	directory.record, node.record = nil, nil
	if node.base == nil { // The job has changed the file by another name.
		t.importLink(entry, describeBaseStatus(status))
	} else {
		t.applyStatus(node, path.Join(directory.base.getPath(), name), status)
	}
	return entry
}

// removeBaseLink changes no time.
func (t *tree) removeBaseLink(entry *link) {
	parent, child := entry.parent, entry.child
	parentTimes, childTime := [2]int64{parent.modificationTime, parent.changeTime}, child.changeTime
	t.removeLink(entry, 0)
	parent.modificationTime, parent.changeTime, child.changeTime = parentTimes[0], parentTimes[1], childTime
}

// canRepresent reports whether status is a version of the file that n stands for. n has a base.
func (n *inode) canRepresent(status *livebase.Status) bool {
	return status != nil && (n.mode^status.Mode)&unix.S_IFMT == 0 && bytes.Equal(n.symlinkTarget, status.SymlinkTarget) &&
		(n.isIdentifiedByPath() || isSameBaseFile(n.base.reference, status) && (!n.isRunningProgram() || hasVersion(status, n.describeVersion())))
}

// isIdentifiedByPath reports whether n is a directory that stands for whichever the base has at its path. It is one
// with state of the job, or one that this server has not looked up yet.
func (n *inode) isIdentifiedByPath() bool {
	return n.children != nil && (!n.isBaseOnly() || n.links[0].baseSequence == 0 || len(n.children.whiteouts) > 0)
}

// applyStatus gives node the attributes of the base's file at truePath. An imported directory takes only the time of a new change.
func (t *tree) applyStatus(node *inode, truePath string, status *livebase.Status) {
	base := node.base
	if base.reference == nil || base.getPath() != truePath || !isSameBaseFile(base.reference, status) {
		base.reference, base.changeTime = &jobfspb.BaseReference{Path: []byte(truePath), Inode: status.Inode, BirthTime: status.BirthTime}, 0
		node.record = nil
	}
	isChanged := base.changeTime != status.ChangeTime
	base.linkCount, base.changeTime = status.LinkCount, status.ChangeTime
	if !node.isBaseOnly() {
		if hasExplicitTime := (node.version > 0 || node.isCreatedDirectory()) && node.modificationTime != node.changeTime; isChanged && !hasExplicitTime && status.ModificationTime > node.modificationTime {
			node.markModified(status.ModificationTime)
		}
		return
	}
	if !isChanged && node.modificationTime == status.ModificationTime && (node.children != nil || node.size == status.Size) {
		return
	}
	if node.live.GetIsSaved() && (node.size != status.Size || node.modificationTime != status.ModificationTime) {
		node.updateLiveState(func(live *jobfspb.LiveState) { live.IsSaved = false })
	}
	if node.children == nil {
		node.size = status.Size
	}
	node.mode, node.groupID, node.record = status.Mode, new(status.GroupID), nil
	node.accessTime, node.modificationTime, node.changeTime = status.AccessTime, status.ModificationTime, status.ChangeTime
	if t.setHardLinkKey(node, computeHardLinkKey(status)); node.live.GetHardLinkKey() != 0 {
		node.updateLiveState(func(live *jobfspb.LiveState) {
			live.UnseenLinks = &jobfspb.UnseenLinks{File: base.reference, LinkCount: status.LinkCount}
		})
	}
}
