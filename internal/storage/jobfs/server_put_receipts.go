package jobfs

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// `gang put` cannot tell which of its files a restarted job's checkpoint has seen, because the job may have consumed them. So the
// temporary name has the file's ID, and the rename that delivers the file also stores that in the tree.

// maxPutReceiptCount bounds Tree.putReceipts.
const maxPutReceiptCount = 1 << 16

// checkPutIsNew returns EALREADY if name in directory is the temporary name of a file that the job has received.
func (t *Tree) checkPutIsNew(directory *Inode, name []byte) error {
	if fileID := dirformat.ParsePutFileID(string(name)); fileID != 0 && directory.number == dirformat.RootInode && slices.Contains(t.putReceipts, fileID) {
		return wire.GuestError(unix.EALREADY)
	}
	return nil
}

// recordPutReceipt follows the renaming of name in directory.
func (t *Tree) recordPutReceipt(directory *Inode, name []byte) {
	if fileID := dirformat.ParsePutFileID(string(name)); fileID != 0 && directory.number == dirformat.RootInode {
		t.putReceipts = append(t.putReceipts[max(0, len(t.putReceipts)+1-maxPutReceiptCount):], fileID)
	}
}
