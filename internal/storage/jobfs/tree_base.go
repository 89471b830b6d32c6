package jobfs

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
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
//   - A directory with a base has never been renamed, nor has one above it, so the job paths of its entries are those of the inputs.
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
	live := &jobfspb.LiveState{SavedTimes: n.live.GetSavedTimes()}
	for _, name := range slices.Sorted(maps.Keys(n.children.whiteouts)) {
		live.Whiteouts = append(live.Whiteouts, n.children.whiteouts[name])
	}
	return live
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
		node.updateLiveState(func(live *jobfspb.LiveState) { live.HardLinkKey = key })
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

// shareBase gives a directory that the job has created in n a base, so that it shows what others put there once it is published.
// A name that the job has used before gets none, because the host may still have the earlier entries there.
func (n *inode) shareBase(name string, created *inode) {
	if n.base != nil && n.children.whiteouts[name] == nil {
		created.base = &baseState{reference: &jobfspb.BaseReference{Path: []byte(path.Join(n.base.getPath(), name))}}
	}
}

// isCreatedDirectory reports whether n is a directory that the job has created or renamed.
func (n *inode) isCreatedDirectory() bool {
	return n.children != nil && len(n.links) > 0 && !n.links[0].isBase && !n.links[0].isInput
}

// isInputOfBase reports whether l has been imported at its current path: a directory with a base has never been renamed.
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

// addWhiteout extends the whiteout that directory has for the same name.
func (t *tree) addWhiteout(directory *inode, added *jobfspb.Whiteout) {
	children, name := directory.children, string(added.Name)
	if children.whiteouts == nil {
		children.whiteouts = map[string]*jobfspb.Whiteout{}
	}
	if children.whiteouts[name] == nil {
		t.metadataBytes += dirformat.LinkCostBytes + len(name)
	}
	children.whiteouts[name], directory.record = joinWhiteouts(children.whiteouts[name], added), nil
}

// joinWhiteouts returns one that hides what either does. Both may be nil.
func joinWhiteouts(a, b *jobfspb.Whiteout) *jobfspb.Whiteout {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	fingerprints := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Fingerprints, b.Fingerprints))))
	return &jobfspb.Whiteout{Name: b.Name, Fingerprints: fingerprints, OwnTimes: joinTimes(a.OwnTimes, b.OwnTimes)}
}

func (t *tree) clearWhiteouts(node *inode) {
	if node.children == nil {
		return
	}
	for name := range node.children.whiteouts {
		t.metadataBytes -= dirformat.LinkCostBytes + len(name)
	}
	node.children.whiteouts, node.record = nil, nil
}

// isWhitedOut reports whether the job must not see status at name in directory n.
func (n *inode) isWhitedOut(name string, status *livebase.Status) bool {
	whiteout := n.children.whiteouts[name]
	if whiteout == nil {
		return false
	}
	if own := whiteout.OwnTimes; own != nil && !dirformat.IsDirectory(status.Mode) {
		first := own.First
		if status.ModificationTime%int64(time.Second) == 0 { // The file system may have no finer times.
			first -= first % int64(time.Second)
		}
		if isWithinTimes(&jobfspb.TimeRange{First: first, Last: own.Last}, status.ModificationTime) {
			return true
		}
	}
	return slices.Contains(whiteout.Fingerprints, computeVersionFingerprint(describeBaseStatus(status))) ||
		dirformat.IsDirectory(status.Mode) && slices.Contains(whiteout.Fingerprints, anyDirectoryFingerprint)
}

// hideOwnVersions gives directory a whiteout for what the job's output may have made of node at name.
func (t *tree) hideOwnVersions(directory *inode, name string, node *inode) {
	switch times := node.live.GetSavedTimes(); {
	case times == nil:
	case node.children != nil:
		t.addWhiteout(directory, &jobfspb.Whiteout{Name: []byte(name), Fingerprints: []uint64{anyDirectoryFingerprint}})
	default:
		t.addWhiteout(directory, &jobfspb.Whiteout{Name: []byte(name), OwnTimes: times})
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
		if t.hideOwnVersions(directory, name, entry.child); entry.child.live != nil { // It was a temporary file, not a lock or a log.
			entry.child.updateLiveState(func(live *jobfspb.LiveState) { live.IsExclusive, live.AppendOffset = false, nil })
		}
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
	if entry.parent.children.whiteouts[entry.name] == nil {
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
	node := t.baseHardLinks[computeHardLinkKey(status)]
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
		(n.children != nil || isSameBaseFile(n.base.reference, status) && (!n.isRunningProgram() || hasVersion(status, n.describeVersion())))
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
		if hasExplicitTime := node.version > 0 && node.modificationTime != node.changeTime; isChanged && !hasExplicitTime && status.ModificationTime > node.modificationTime {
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
	t.setHardLinkKey(node, computeHardLinkKey(status))
}
