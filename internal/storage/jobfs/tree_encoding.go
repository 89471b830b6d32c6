package jobfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Encode returns an immutable copy of the tree. Unchanged inodes share their records with earlier
// copies, so the cost is one pointer for each of them.
func (t *Tree) Encode() *jobfspb.Tree {
	saved := &jobfspb.Tree{LastInode: t.lastInode, BaseInputs: slices.Clip(t.baseInputs), HasBaseLocks: t.hasBaseLocks, Inodes: make([]*jobfspb.Inode, 0, len(t.Inodes))}
	saved.LastSequence, saved.AllPathsSequence, saved.UndoneChanges = t.lastSequence, t.allPathsSequence, t.undoneChanges
	saved.InputMountPoint, saved.DirectoryMoves = t.inputMountPoint, t.directoryMoves
	saved.LockedReads, saved.PublishedSequence = t.encodeLockedReads(), t.publishedSequence
	saved.FormerOutputs, saved.PutReceipts = t.ListFormerOutputs(), slices.Clip(t.putReceipts)
	saved.ClaimSequence, saved.ContestedDirectories = t.claimSequence, slices.Clip(t.contestedDirectories)
	saved.AdoptedModes = slices.Clip(t.adoptedModes)
	for _, node := range t.Inodes {
		// Opening or closing an unlinked inode, or a file of a live base, changes its record without resetting it.
		if node.record == nil || node.isUnlinked() || node.Base.isOpen() {
			node.extendSavedTimes()
			node.record = node.encode()
		}
		saved.Inodes = append(saved.Inodes, node.record)
	}
	return saved
}

func (n *Inode) encode() *jobfspb.Inode {
	record := &jobfspb.Inode{Attributes: n.getAttributes(), Slot: n.Slot, Extents: n.Extents.Encode(), CloseState: n.closeState.encode(), Live: n.encodeLiveState()}
	for _, entry := range n.Links {
		record.Links = append(record.Links, &jobfspb.Link{
			Directory: entry.Parent.number, Name: []byte(entry.Name), Cookie: entry.cookie, Sequence: entry.sequence, IsInput: entry.IsInput, IsBase: entry.isBase,
		})
		if saved := record.Links[len(record.Links)-1]; entry.followed != nil {
			saved.FollowedDirectory, saved.FollowedName = entry.followed.Directory, []byte(entry.followed.Name)
		}
	}
	if n.Children != nil {
		record.LastCookie = n.Children.lastCookie
	}
	if n.isUnlinked() || n.Base.isOpen() {
		record.OpenRanks = n.getSharing().listOpenRanks()
	}
	return record
}

// WriteTree stores the result of tree.encode.
func WriteTree(ctx context.Context, writer sparse.Writer, saved *jobfspb.Tree) error {
	slices.SortFunc(saved.Inodes, func(a, b *jobfspb.Inode) int { return cmp.Compare(a.Attributes.Inode, b.Attributes.Inode) })
	return sparse.WriteMessage(ctx, writer, dirformat.TreeExtent, dirformat.Version, saved)
}

func decodeTree(saved *jobfspb.Tree) (*Tree, error) {
	t := &Tree{Inodes: make(map[uint64]*Inode, len(saved.Inodes)), lastInode: saved.LastInode, lastSequence: saved.LastSequence, allPathsSequence: saved.AllPathsSequence}
	t.hasBaseLocks, t.publishedSequence = saved.HasBaseLocks, saved.PublishedSequence
	t.inputMountPoint, t.directoryMoves = saved.InputMountPoint, saved.DirectoryMoves
	t.formerOutputs, t.putReceipts = formerOutputs{slices.Clip(saved.FormerOutputs), min(len(saved.FormerOutputs), maxFormerOutputCount)}, slices.Clip(saved.PutReceipts)
	t.claimSequence, t.contestedDirectories = saved.ClaimSequence, slices.Clip(saved.ContestedDirectories)
	t.adoptedModes = slices.Clip(saved.AdoptedModes)
	t.setUndoneChanges(saved.UndoneChanges)
	for _, version := range saved.LockedReads {
		t.addLockedRead(version)
	}
	for _, input := range saved.BaseInputs {
		t.addBaseInput(input)
	}
	for _, record := range saved.Inodes {
		if err := t.decodeInode(record); err != nil {
			return nil, err
		}
	}
	t.transactionFiles = map[*Inode]bool{}
	for _, held := range saved.Locks {
		if lock := newHeldLock(held.Lock, held.Rank); lock.isSQLiteLock() && lock.needsClaim() {
			t.transactionFiles[t.Inodes[held.Inode]] = true
		}
	}
	root := t.Inodes[dirformat.RootInode]
	if root == nil || root.Children == nil || len(root.record.Links) > 0 {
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

func (t *Tree) decodeInode(record *jobfspb.Inode) error {
	attributes := record.GetAttributes()
	number := attributes.GetInode()
	if !t.hasAssigned(number) || t.Inodes[number] != nil || record.Slot >= dirformat.SlotCount || attributes.Size > dirformat.MaxFileSize {
		return fmt.Errorf("inode %d with slot %d and size %d is out of range or duplicated", number, record.Slot, attributes.GetSize())
	}
	node := &Inode{
		number: number, Mode: attributes.Mode, groupID: attributes.GroupId, size: attributes.Size, Version: attributes.Version,
		accessTime: attributes.AccessTime, modificationTime: attributes.ModificationTime, changeTime: attributes.ChangeTime,
		symlinkTarget: attributes.SymlinkTarget, Slot: record.Slot, record: record, closeState: decodeCloseState(record.CloseState),
	}
	extents, err := extentmap.Decode(record.Extents, node.size)
	if err != nil {
		return fmt.Errorf("inode %d: %w", number, err)
	}
	t.insertInode(node)
	t.AssignExtents(node, extents)
	t.decodeLiveState(node, record)
	if node.Children != nil {
		node.Children.lastCookie = max(parentCookie, record.LastCookie)
	}
	return nil
}

func (t *Tree) decodeLinks(record *jobfspb.Inode) error {
	child := t.Inodes[record.Attributes.Inode]
	if child.Children != nil && len(record.Links) > 1 {
		return fmt.Errorf("directory %d has %d links", child.number, len(record.Links))
	}
	for _, saved := range record.Links {
		parent := t.Inodes[saved.Directory]
		if parent == nil || parent.Children == nil || !dirformat.IsValidName(saved.Name) || parent.Children.ByName[string(saved.Name)] != nil ||
			saved.Cookie <= parentCookie || saved.Cookie > parent.Children.lastCookie {
			return fmt.Errorf("entry %q with cookie %d in directory %d is invalid", saved.Name, saved.Cookie, saved.Directory)
		}
		t.insertLink(&Link{Parent: parent, Child: child, Name: string(saved.Name), cookie: saved.Cookie, sequence: saved.Sequence, IsInput: saved.IsInput, isBase: saved.IsBase})
		if saved.FollowedDirectory != 0 {
			t.addFollower(parent.Children.ByName[string(saved.Name)], dirformat.EntryKey{Directory: saved.FollowedDirectory, Name: string(saved.FollowedName)})
		}
	}
	return nil
}

// sortDirectories sorts the entries of root and all directories below it, and counts them.
func sortDirectories(root *Inode) (linkCount int) {
	for pending := []*Inode{root}; len(pending) > 0; pending = pending[1:] {
		entries := pending[0].Children.byCookie
		slices.SortFunc(entries, func(a, b *Link) int { return cmp.Compare(a.cookie, b.cookie) })
		linkCount += len(entries)
		for _, entry := range entries {
			if entry.Child.Children != nil {
				pending = append(pending, entry.Child)
			}
		}
	}
	return linkCount
}

func (t *Tree) findFreeSlots() error {
	isUsed := map[uint32]bool{}
	for _, node := range t.Inodes {
		if !dirformat.IsRegular(node.Mode) {
			continue
		}
		if isUsed[node.Slot] {
			return fmt.Errorf("slot %d holds two files", node.Slot)
		}
		isUsed[node.Slot] = true
		t.usedSlotCount = max(t.usedSlotCount, node.Slot+1)
	}
	for slot := range t.usedSlotCount {
		if !isUsed[slot] {
			t.freeSlots = append(t.freeSlots, slot)
		}
	}
	return nil
}
