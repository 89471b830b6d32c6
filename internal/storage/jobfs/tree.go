package jobfs

import (
	"cmp"
	"iter"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const (
	// What an inode and an extent count against dirformat.MaxMetadataBytes.
	inodeCostBytes  = 512
	extentCostBytes = 32

	// Cookies 1 and 2 are the offsets after "." and "..".
	parentCookie = 2
	// A directory offset with limitedOffsetFlag holds two cookies of cookieBitCount bits.
	cookieBitCount    = 31
	limitedOffsetFlag = 1 << (2 * cookieBitCount)
)

// Inode is a file, directory or symbolic link.
type Inode struct {
	number uint64
	Mode   uint32
	size   uint64
	// groupID is jobfspb.Attributes.GroupId. Inodes share the value, which never changes.
	groupID *uint32
	// Version counts the changes of a regular file's contents or of a directory's permissions or group.
	Version                                  uint64
	accessTime, modificationTime, changeTime int64
	symlinkTarget                            []byte
	Links                                    []*Link

	// A regular file's contents are in the objects that extents names, and otherwise in its slot.
	Slot    uint32
	Extents extentmap.Map
	objects map[uint64]*objectUse
	// Children is nil unless the inode is a directory.
	Children *directory
	// Base is nil unless the contents or further entries come from a live base. live is never modified in place.
	Base *baseState
	live *jobfspb.LiveState

	closeState closeState

	// record caches the immutable encoding of the fields above. Every change resets it to nil.
	record *jobfspb.Inode
	// sharing is nil until a client uses the inode.
	sharing *sharingState
}

// Link is a directory entry.
type Link struct {
	Parent  *Inode
	Child   *Inode // nil once the entry is removed
	Name    string
	cookie  uint64
	IsInput bool
	// isBase is jobfspb.Link.IsBase. baseSequence is that of the newest examination of the base that confirmed the entry.
	isBase       bool
	baseSequence uint64
	// sequence is jobfspb.Link.Sequence.
	sequence uint64
	// followed is nil unless the entry is a follower.
	followed *dirformat.EntryKey
}

type directory struct {
	ByName map[string]*Link
	// byCookie is sorted. At most half of it is removed entries.
	byCookie          []*Link
	lastCookie        uint64
	subdirectoryCount uint32
	// Whiteouts has immutable values.
	Whiteouts map[string]*jobfspb.Whiteout
}

// Tree is the namespace of a job directory. Its methods do not check preconditions.
type Tree struct {
	Inodes        map[uint64]*Inode
	lastInode     uint64
	usedSlotCount uint32
	freeSlots     []uint32
	metadataBytes int
	// These are the fields of jobfspb.Tree.
	lastSequence, allPathsSequence, publishedSequence uint64
	// followers is indexed by the followed directory and name. It keeps removed entries.
	followers map[uint64]map[string][]*Link
	// HasLiveBase means that some directory has had one. baseInputs is jobfspb.Tree.BaseInputs, in which a later entry replaces an earlier one.
	HasLiveBase bool
	baseInputs  []*jobfspb.Entry
	// inputMountPoint is jobfspb.Tree.InputMountPoint.
	inputMountPoint uint64
	// undoneChanges and directoryMoves are immutable.
	undoneChanges  []*jobfspb.UndoneChange
	directoryMoves []*jobfspb.DirectoryMove
	// hasBaseLocks is jobfspb.Tree.HasBaseLocks.
	hasBaseLocks bool
	// lockedReads has the immutable entries of jobfspb.Tree.LockedReads by path.
	lockedReads map[string]*jobfspb.Entry
	// baseHardLinks is indexed by jobfspb.LiveState.HardLinkKey.
	baseHardLinks map[uint64]*Inode
	// nestedBases has the inodes that had a base when the server started, and whose directory had none.
	nestedBases   []*Inode
	formerOutputs formerOutputs
	// putReceipts is jobfspb.Tree.PutReceipts. Snapshots share its elements.
	putReceipts []uint64
	// These are the fields of jobfspb.Tree.
	claimSequence        uint64
	contestedDirectories []*jobfspb.ContestedDirectory
	adoptedModes         []*jobfspb.Entry
	// transactionFiles has the databases that SQLite had locked for writing in the image.
	transactionFiles map[*Inode]bool
	// lostDirectories is not saved.
	lostDirectories lostDirectories
}

// newTree returns a tree that holds only the root directory.
func newTree(rootPermissions uint32, now int64) *Tree {
	t := &Tree{Inodes: map[uint64]*Inode{}}
	t.createInode(unix.S_IFDIR|rootPermissions, nil, now)
	return t
}

func (t *Tree) hasCapacity() bool { return t.metadataBytes < dirformat.MaxMetadataBytes }

func (t *Tree) createInode(mode uint32, symlinkTarget []byte, now int64) *Inode {
	t.lastInode++
	return t.createNumberedInode(t.lastInode, mode, symlinkTarget, now)
}

func (t *Tree) createNumberedInode(number uint64, mode uint32, symlinkTarget []byte, now int64) *Inode {
	node := &Inode{
		number: number, Mode: mode, size: uint64(len(symlinkTarget)), symlinkTarget: symlinkTarget,
		accessTime: now, modificationTime: now, changeTime: now,
	}
	if dirformat.IsRegular(mode) {
		node.Slot = t.allocateSlot()
	}
	t.insertInode(node)
	return node
}

// inheritGroup applies the set-group-ID bit of the directory in which n is created.
func (n *Inode) inheritGroup(parent *Inode) {
	if parent.Mode&unix.S_ISGID == 0 {
		return
	}
	if n.groupID = parent.groupID; n.Children != nil {
		n.Mode |= unix.S_ISGID
	}
}

// isRootsDirectory reports whether name in parent is dirformat.RootsDirectory, which a job cannot list or change.
func isRootsDirectory(parent *Inode, name string) bool {
	return parent.number == dirformat.RootInode && name == dirformat.RootsDirectory
}

func (t *Tree) allocateSlot() uint32 {
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot := t.freeSlots[last]
		t.freeSlots = t.freeSlots[:last]
		return slot
	}
	t.usedSlotCount++
	return t.usedSlotCount - 1
}

func (t *Tree) insertInode(node *Inode) {
	if dirformat.IsDirectory(node.Mode) {
		node.size = 4096
		node.Children = &directory{ByName: map[string]*Link{}, lastCookie: parentCookie}
	}
	t.Inodes[node.number] = node
	t.metadataBytes += inodeCostBytes + len(node.symlinkTarget)
}

func (t *Tree) deleteInode(node *Inode) {
	if dirformat.IsRegular(node.Mode) {
		t.freeSlots = append(t.freeSlots, node.Slot)
	}
	delete(t.Inodes, node.number)
	t.setHardLinkKey(node, 0)
	t.clearWhiteouts(node)
	t.metadataBytes -= inodeCostBytes + len(node.symlinkTarget)
}

func (t *Tree) addLink(parent *Inode, name string, child *Inode, now int64) *Link {
	parent.Children.lastCookie++
	entry := &Link{Parent: parent, Child: child, Name: name, cookie: parent.Children.lastCookie}
	t.insertLink(entry)
	parent.markModified(now)
	child.markChanged(now)
	return entry
}

func (t *Tree) insertLink(entry *Link) {
	children := entry.Parent.Children
	children.ByName[entry.Name] = entry
	children.byCookie = append(children.byCookie, entry)
	entry.attachChild(entry.Child)
	t.metadataBytes += dirformat.LinkCostBytes + len(entry.Name)
}

func (t *Tree) removeLink(entry *Link, now int64) {
	children, child := entry.Parent.Children, entry.detachChild()
	delete(children.ByName, entry.Name)
	if len(children.byCookie) > 2*len(children.ByName) {
		children.byCookie = slices.DeleteFunc(children.byCookie, func(other *Link) bool { return other.Child == nil })
	}
	t.metadataBytes -= dirformat.LinkCostBytes + len(entry.Name)
	entry.Parent.markModified(now)
	child.markChanged(now)
}

// replaceChild keeps the entry's cookie, so that a listing in progress shows the name exactly once.
func (t *Tree) replaceChild(entry *Link, child *Inode, now int64) {
	entry.detachChild().markChanged(now)
	entry.attachChild(child)
	entry.IsInput, entry.followed = false, nil
	entry.Parent.markModified(now)
	child.markChanged(now)
}

func (l *Link) attachChild(child *Inode) {
	if child.Children != nil && !isRootsDirectory(l.Parent, l.Name) {
		l.Parent.Children.subdirectoryCount++
	}
	l.Child, child.Links = child, append(child.Links, l)
}

func (l *Link) detachChild() *Inode {
	child := l.Child
	if child.Children != nil && !isRootsDirectory(l.Parent, l.Name) {
		l.Parent.Children.subdirectoryCount--
	}
	l.Child, child.Links = nil, slices.DeleteFunc(child.Links, func(other *Link) bool { return other == l })
	return child
}

// encodeDirectoryOffset returns the offset after cookie in a listing that ends with cookieLimit. A listing
// omits the names that were added after it began, or a loop that creates a file for each entry would never end.
func encodeDirectoryOffset(cookie, cookieLimit uint64) uint64 {
	if cookieLimit>>cookieBitCount != 0 {
		return cookie
	}
	return limitedOffsetFlag | cookieLimit<<cookieBitCount | cookie
}

// decodeOffset reverses encodeDirectoryOffset. Offset 0 begins a listing.
func (d *directory) decodeOffset(offset uint64) (cookie, cookieLimit uint64) {
	if offset&limitedOffsetFlag == 0 {
		return offset, d.lastCookie
	}
	return offset & (1<<cookieBitCount - 1), offset &^ limitedOffsetFlag >> cookieBitCount
}

// iterateAfter yields the entries whose cookie is greater than cookie, in order.
func (d *directory) iterateAfter(cookie uint64) iter.Seq[*Link] {
	return func(yield func(*Link) bool) {
		start, _ := slices.BinarySearchFunc(d.byCookie, cookie, func(entry *Link, cookie uint64) int {
			return cmp.Compare(entry.cookie-1, cookie)
		})
		for _, entry := range d.byCookie[start:] {
			if entry.Child != nil && !yield(entry) {
				return
			}
		}
	}
}

func (n *Inode) markChanged(now int64) {
	n.changeTime, n.record = now, nil
}

func (n *Inode) markModified(now int64) {
	n.modificationTime = now
	n.markChanged(now)
}

func (n *Inode) isUnlinked() bool { return len(n.Links) == 0 && n.number != dirformat.RootInode }

// getParent returns the directory that contains directory n, or n if there is none.
func (n *Inode) getParent() *Inode {
	if len(n.Links) == 0 {
		return n
	}
	return n.Links[0].Parent
}

// contains reports whether directory other is n or is below n.
func (n *Inode) contains(other *Inode) bool {
	for other != n && other != other.getParent() {
		other = other.getParent()
	}
	return other == n
}

// getPath returns one path of the inode for messages.
func (n *Inode) getPath() string {
	if len(n.Links) == 0 {
		return dirformat.GetReopenPath(n.number)
	}
	path := n.Links[0].Name
	for parent := n.getParent(); len(parent.Links) > 0 && len(path) < dirformat.MaxPathLength; parent = parent.getParent() {
		path = parent.Links[0].Name + "/" + path
	}
	return path
}

// GetJobPath is getPath, and "." for the top directory.
func (n *Inode) GetJobPath() string {
	if n.number == dirformat.RootInode {
		return "."
	}
	return n.getPath()
}

func (n *Inode) getAttributes() *jobfspb.Attributes {
	linkCount := uint32(len(n.Links))
	if n.Children != nil && !n.isUnlinked() {
		linkCount = 2 + n.Children.subdirectoryCount
	}
	if n.Base != nil && linkCount > 0 {
		linkCount = max(linkCount, n.Base.linkCount)
	}
	return &jobfspb.Attributes{
		Base:  n.Base.getReference(),
		Inode: n.number, Mode: n.Mode, GroupId: n.groupID, Size: n.size, LinkCount: linkCount, Version: n.Version, SymlinkTarget: n.symlinkTarget,
		AccessTime: n.accessTime, ModificationTime: n.modificationTime, ChangeTime: n.changeTime,
	}
}
