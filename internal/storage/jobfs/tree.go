package jobfs

import (
	"cmp"
	"iter"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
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

// inode is a file, directory or symbolic link.
type inode struct {
	number uint64
	mode   uint32
	size   uint64
	// groupID is jobfspb.Attributes.GroupId. Inodes share the value, which never changes.
	groupID *uint32
	// version counts the changes of a regular file's contents or of a directory's permissions or group.
	version                                  uint64
	accessTime, modificationTime, changeTime int64
	symlinkTarget                            []byte
	links                                    []*link

	// A regular file's contents are in the objects that extents names, and otherwise in its slot.
	slot    uint32
	extents extentMap
	objects map[uint64]*objectUse
	// children is nil unless the inode is a directory.
	children *directory
	// base is nil unless the contents or further entries come from a live base. live is never modified in place.
	base *baseState
	live *jobfspb.LiveState

	closeState closeState

	// record caches the immutable encoding of the fields above. Every change resets it to nil.
	record *jobfspb.Inode
	// sharing is nil until a client uses the inode.
	sharing *sharingState
}

// link is a directory entry.
type link struct {
	parent  *inode
	child   *inode // nil once the entry is removed
	name    string
	cookie  uint64
	isInput bool
	// isBase is jobfspb.Link.IsBase. baseSequence is that of the newest examination of the base that confirmed the entry.
	isBase       bool
	baseSequence uint64
	// sequence is jobfspb.Link.Sequence.
	sequence uint64
	// followed is nil unless the entry is a follower.
	followed *entryKey
}

type directory struct {
	byName map[string]*link
	// byCookie is sorted. At most half of it is removed entries.
	byCookie          []*link
	lastCookie        uint64
	subdirectoryCount uint32
	// whiteouts has immutable values.
	whiteouts map[string]*jobfspb.Whiteout
}

// tree is the namespace of a job directory. Its methods do not check preconditions.
type tree struct {
	inodes        map[uint64]*inode
	lastInode     uint64
	usedSlotCount uint32
	freeSlots     []uint32
	metadataBytes int
	// These are the fields of jobfspb.Tree.
	lastSequence, allPathsSequence uint64
	// followers is indexed by the followed directory and name. It keeps removed entries.
	followers map[uint64]map[string][]*link
	// hasLiveBase means that some directory has had one. baseInputs is jobfspb.Tree.BaseInputs, in which a later entry replaces an earlier one.
	hasLiveBase bool
	baseInputs  []*jobfspb.Entry
	// inputMountPoint is jobfspb.Tree.InputMountPoint.
	inputMountPoint uint64
	// undoneChanges is immutable.
	undoneChanges []*jobfspb.UndoneChange
	// hasBaseLocks is jobfspb.Tree.HasBaseLocks.
	hasBaseLocks bool
	// baseHardLinks is indexed by jobfspb.LiveState.HardLinkKey.
	baseHardLinks map[uint64]*inode
	// nestedBases has the inodes that had a base when the server started, and whose directory had none.
	nestedBases []*inode
	// lostDirectories is not saved.
	lostDirectories lostDirectories
}

// newTree returns a tree that holds only the root directory.
func newTree(rootPermissions uint32, now int64) *tree {
	t := &tree{inodes: map[uint64]*inode{}}
	t.createInode(unix.S_IFDIR|rootPermissions, nil, now)
	return t
}

func (t *tree) hasCapacity() bool { return t.metadataBytes < dirformat.MaxMetadataBytes }

func (t *tree) createInode(mode uint32, symlinkTarget []byte, now int64) *inode {
	t.lastInode++
	return t.createNumberedInode(t.lastInode, mode, symlinkTarget, now)
}

func (t *tree) createNumberedInode(number uint64, mode uint32, symlinkTarget []byte, now int64) *inode {
	node := &inode{
		number: number, mode: mode, size: uint64(len(symlinkTarget)), symlinkTarget: symlinkTarget,
		accessTime: now, modificationTime: now, changeTime: now,
	}
	if dirformat.IsRegular(mode) {
		node.slot = t.allocateSlot()
	}
	t.insertInode(node)
	return node
}

// inheritGroup applies the set-group-ID bit of the directory in which n is created.
func (n *inode) inheritGroup(parent *inode) {
	if parent.mode&unix.S_ISGID == 0 {
		return
	}
	if n.groupID = parent.groupID; n.children != nil {
		n.mode |= unix.S_ISGID
	}
}

// isRootsDirectory reports whether name in parent is dirformat.RootsDirectory, which a job cannot list or change.
func isRootsDirectory(parent *inode, name string) bool {
	return parent.number == rootInode && name == dirformat.RootsDirectory
}

func (t *tree) allocateSlot() uint32 {
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot := t.freeSlots[last]
		t.freeSlots = t.freeSlots[:last]
		return slot
	}
	t.usedSlotCount++
	return t.usedSlotCount - 1
}

func (t *tree) insertInode(node *inode) {
	if dirformat.IsDirectory(node.mode) {
		node.size = 4096
		node.children = &directory{byName: map[string]*link{}, lastCookie: parentCookie}
	}
	t.inodes[node.number] = node
	t.metadataBytes += inodeCostBytes + len(node.symlinkTarget)
}

func (t *tree) deleteInode(node *inode) {
	if dirformat.IsRegular(node.mode) {
		t.freeSlots = append(t.freeSlots, node.slot)
	}
	delete(t.inodes, node.number)
	t.setHardLinkKey(node, 0)
	t.clearWhiteouts(node)
	t.metadataBytes -= inodeCostBytes + len(node.symlinkTarget)
}

func (t *tree) addLink(parent *inode, name string, child *inode, now int64) *link {
	parent.children.lastCookie++
	entry := &link{parent: parent, child: child, name: name, cookie: parent.children.lastCookie}
	t.insertLink(entry)
	parent.markModified(now)
	child.markChanged(now)
	return entry
}

func (t *tree) insertLink(entry *link) {
	children := entry.parent.children
	children.byName[entry.name] = entry
	children.byCookie = append(children.byCookie, entry)
	entry.attachChild(entry.child)
	t.metadataBytes += dirformat.LinkCostBytes + len(entry.name)
}

func (t *tree) removeLink(entry *link, now int64) {
	children, child := entry.parent.children, entry.detachChild()
	delete(children.byName, entry.name)
	if len(children.byCookie) > 2*len(children.byName) {
		children.byCookie = slices.DeleteFunc(children.byCookie, func(other *link) bool { return other.child == nil })
	}
	t.metadataBytes -= dirformat.LinkCostBytes + len(entry.name)
	entry.parent.markModified(now)
	child.markChanged(now)
}

// replaceChild keeps the entry's cookie, so that a listing in progress shows the name exactly once.
func (t *tree) replaceChild(entry *link, child *inode, now int64) {
	entry.detachChild().markChanged(now)
	entry.attachChild(child)
	entry.isInput, entry.followed = false, nil
	entry.parent.markModified(now)
	child.markChanged(now)
}

func (l *link) attachChild(child *inode) {
	if child.children != nil && !isRootsDirectory(l.parent, l.name) {
		l.parent.children.subdirectoryCount++
	}
	l.child, child.links = child, append(child.links, l)
}

func (l *link) detachChild() *inode {
	child := l.child
	if child.children != nil && !isRootsDirectory(l.parent, l.name) {
		l.parent.children.subdirectoryCount--
	}
	l.child, child.links = nil, slices.DeleteFunc(child.links, func(other *link) bool { return other == l })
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
func (d *directory) iterateAfter(cookie uint64) iter.Seq[*link] {
	return func(yield func(*link) bool) {
		start, _ := slices.BinarySearchFunc(d.byCookie, cookie, func(entry *link, cookie uint64) int {
			return cmp.Compare(entry.cookie-1, cookie)
		})
		for _, entry := range d.byCookie[start:] {
			if entry.child != nil && !yield(entry) {
				return
			}
		}
	}
}

func (n *inode) markChanged(now int64) {
	n.changeTime, n.record = now, nil
}

func (n *inode) markModified(now int64) {
	n.modificationTime = now
	n.markChanged(now)
}

func (n *inode) isUnlinked() bool { return len(n.links) == 0 && n.number != rootInode }

// getParent returns the directory that contains directory n, or n if there is none.
func (n *inode) getParent() *inode {
	if len(n.links) == 0 {
		return n
	}
	return n.links[0].parent
}

// contains reports whether directory other is n or is below n.
func (n *inode) contains(other *inode) bool {
	for other != n && other != other.getParent() {
		other = other.getParent()
	}
	return other == n
}

// getPath returns one path of the inode for messages.
func (n *inode) getPath() string {
	if len(n.links) == 0 {
		return GetReopenPath(n.number)
	}
	path := n.links[0].name
	for parent := n.getParent(); len(parent.links) > 0 && len(path) < dirformat.MaxPathLength; parent = parent.getParent() {
		path = parent.links[0].name + "/" + path
	}
	return path
}

// getJobPath is getPath, and "." for the top directory.
func (n *inode) getJobPath() string {
	if n.number == rootInode {
		return "."
	}
	return n.getPath()
}

func (n *inode) getAttributes() *jobfspb.Attributes {
	linkCount := uint32(len(n.links))
	if n.children != nil && !n.isUnlinked() {
		linkCount = 2 + n.children.subdirectoryCount
	}
	if n.base != nil && linkCount > 0 {
		linkCount = max(linkCount, n.base.linkCount)
	}
	return &jobfspb.Attributes{
		Base:  n.base.getReference(),
		Inode: n.number, Mode: n.mode, GroupId: n.groupID, Size: n.size, LinkCount: linkCount, Version: n.version, SymlinkTarget: n.symlinkTarget,
		AccessTime: n.accessTime, ModificationTime: n.modificationTime, ChangeTime: n.changeTime,
	}
}
