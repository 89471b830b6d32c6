package jobfs

import (
	"math"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// Git's index has the low 32 bits of each file's inode number, and Git rewrites it if they differ. So a file of a live base has
// those of the host. Its other bits are a value of Tree.lastInode, so that no number is used twice.

const hostInodeBitCount = 32

// createBaseInode returns an inode, without a link or a reference, for the file with status.
func (t *Tree) createBaseInode(status *livebase.Status) *Inode {
	t.lastInode++
	number := t.lastInode
	if !dirformat.IsDirectory(status.Mode) && status.Inode != 0 && number <= math.MaxInt32 {
		number = number<<hostInodeBitCount | status.Inode&math.MaxUint32
	}
	node := t.createNumberedInode(number, status.Mode, status.SymlinkTarget, 0)
	node.Base = &baseState{}
	return node
}

// hasAssigned reports whether number is one that the tree may have given to an inode.
func (t *Tree) hasAssigned(number uint64) bool {
	return number != 0 && (number <= t.lastInode || number > math.MaxUint32 && number>>hostInodeBitCount <= t.lastInode)
}
