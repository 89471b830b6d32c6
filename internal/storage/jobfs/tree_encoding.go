package jobfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// encode returns an immutable copy of the tree. Unchanged inodes share their records with earlier
// copies, so the cost is one pointer for each of them.
func (t *tree) encode() *jobfspb.Tree {
	saved := &jobfspb.Tree{LastInode: t.lastInode, BaseInputs: slices.Clip(t.baseInputs), HasBaseLocks: t.hasBaseLocks, Inodes: make([]*jobfspb.Inode, 0, len(t.inodes))}
	saved.LastSequence, saved.AllPathsSequence, saved.UndoneChanges = t.lastSequence, t.allPathsSequence, t.undoneChanges
	saved.InputMountPoint = t.inputMountPoint
	for _, node := range t.inodes {
		// Opening or closing an unlinked inode, or a file of a live base, changes its record without resetting it.
		if node.record == nil || node.isUnlinked() || node.base.isOpen() {
			if t.hasLiveBase {
				node.extendSavedTimes()
			}
			node.record = node.encode()
		}
		saved.Inodes = append(saved.Inodes, node.record)
	}
	return saved
}

func (n *inode) encode() *jobfspb.Inode {
	record := &jobfspb.Inode{Attributes: n.getAttributes(), Slot: n.slot, Extents: n.extents.encode(), CloseState: n.closeState.encode(), Live: n.encodeLiveState()}
	for _, entry := range n.links {
		record.Links = append(record.Links, &jobfspb.Link{
			Directory: entry.parent.number, Name: []byte(entry.name), Cookie: entry.cookie, Sequence: entry.sequence, IsInput: entry.isInput, IsBase: entry.isBase,
		})
		if saved := record.Links[len(record.Links)-1]; entry.followed != nil {
			saved.FollowedDirectory, saved.FollowedName = entry.followed.directory, []byte(entry.followed.name)
		}
	}
	if n.children != nil {
		record.LastCookie = n.children.lastCookie
	}
	if n.isUnlinked() || n.base.isOpen() {
		record.OpenRanks = n.getSharing().listOpenRanks()
	}
	return record
}

// writeTree stores the result of tree.encode.
func writeTree(ctx context.Context, writer sparse.Writer, saved *jobfspb.Tree) error {
	slices.SortFunc(saved.Inodes, func(a, b *jobfspb.Inode) int { return cmp.Compare(a.Attributes.Inode, b.Attributes.Inode) })
	return sparse.WriteMessage(ctx, writer, treeExtent, dirformat.Version, saved)
}

func decodeTree(saved *jobfspb.Tree) (*tree, error) {
	t := &tree{inodes: make(map[uint64]*inode, len(saved.Inodes)), lastInode: saved.LastInode, lastSequence: saved.LastSequence, allPathsSequence: saved.AllPathsSequence}
	t.hasBaseLocks = saved.HasBaseLocks
	t.inputMountPoint = saved.InputMountPoint
	t.setUndoneChanges(saved.UndoneChanges)
	for _, input := range saved.BaseInputs {
		t.addBaseInput(input)
	}
	for _, record := range saved.Inodes {
		if err := t.decodeInode(record); err != nil {
			return nil, err
		}
	}
	root := t.inodes[rootInode]
	if root == nil || root.children == nil || len(root.record.Links) > 0 {
		return nil, errors.New("the root directory is missing")
	}
	linkCount := 0
	for _, record := range saved.Inodes {
		if err := t.decodeLinks(record); err != nil {
			return nil, err
		}
		linkCount += len(record.Links)
	}
	if reachableCount := sortDirectories(root); reachableCount != linkCount {
		return nil, fmt.Errorf("%d of %d directory entries are reachable from the root", reachableCount, linkCount)
	}
	return t, t.findFreeSlots()
}

func (t *tree) decodeInode(record *jobfspb.Inode) error {
	attributes := record.GetAttributes()
	number := attributes.GetInode()
	if number == 0 || number > t.lastInode || t.inodes[number] != nil || record.Slot >= slotCount || attributes.Size > dirformat.MaxFileSize {
		return fmt.Errorf("inode %d with slot %d and size %d is out of range or duplicated", number, record.Slot, attributes.GetSize())
	}
	node := &inode{
		number: number, mode: attributes.Mode, groupID: attributes.GroupId, size: attributes.Size, version: attributes.Version,
		accessTime: attributes.AccessTime, modificationTime: attributes.ModificationTime, changeTime: attributes.ChangeTime,
		symlinkTarget: attributes.SymlinkTarget, slot: record.Slot, record: record, closeState: decodeCloseState(record.CloseState),
	}
	extents, err := decodeExtents(record.Extents, node.size)
	if err != nil {
		return fmt.Errorf("inode %d: %w", number, err)
	}
	t.insertInode(node)
	t.assignExtents(node, extents)
	t.decodeLiveState(node, record)
	if node.children != nil {
		node.children.lastCookie = max(parentCookie, record.LastCookie)
	}
	return nil
}

func (t *tree) decodeLinks(record *jobfspb.Inode) error {
	child := t.inodes[record.Attributes.Inode]
	if child.children != nil && len(record.Links) > 1 {
		return fmt.Errorf("directory %d has %d links", child.number, len(record.Links))
	}
	for _, saved := range record.Links {
		parent := t.inodes[saved.Directory]
		if parent == nil || parent.children == nil || !dirformat.IsValidName(saved.Name) || parent.children.byName[string(saved.Name)] != nil ||
			saved.Cookie <= parentCookie || saved.Cookie > parent.children.lastCookie {
			return fmt.Errorf("entry %q with cookie %d in directory %d is invalid", saved.Name, saved.Cookie, saved.Directory)
		}
		t.insertLink(&link{parent: parent, child: child, name: string(saved.Name), cookie: saved.Cookie, sequence: saved.Sequence, isInput: saved.IsInput, isBase: saved.IsBase})
		if saved.FollowedDirectory != 0 {
			t.addFollower(parent.children.byName[string(saved.Name)], entryKey{saved.FollowedDirectory, string(saved.FollowedName)})
		}
	}
	return nil
}

// sortDirectories sorts the entries of root and all directories below it, and counts them.
func sortDirectories(root *inode) (linkCount int) {
	for pending := []*inode{root}; len(pending) > 0; pending = pending[1:] {
		entries := pending[0].children.byCookie
		slices.SortFunc(entries, func(a, b *link) int { return cmp.Compare(a.cookie, b.cookie) })
		linkCount += len(entries)
		for _, entry := range entries {
			if entry.child.children != nil {
				pending = append(pending, entry.child)
			}
		}
	}
	return linkCount
}

func (t *tree) findFreeSlots() error {
	isUsed := map[uint32]bool{}
	for _, node := range t.inodes {
		if !dirformat.IsRegular(node.mode) {
			continue
		}
		if isUsed[node.slot] {
			return fmt.Errorf("slot %d holds two files", node.slot)
		}
		isUsed[node.slot] = true
		t.usedSlotCount = max(t.usedSlotCount, node.slot+1)
	}
	for slot := range t.usedSlotCount {
		if !isUsed[slot] {
			t.freeSlots = append(t.freeSlots, slot)
		}
	}
	return nil
}
