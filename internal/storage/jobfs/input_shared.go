package jobfs

import (
	"context"
	"fmt"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// sharedInputExtent is where the image of a shared input holds the file.
var sharedInputExtent = dirformat.GetSlotExtent(0)

func isSharedInput(objectID uint64) bool { return objectID <= transfer.MaxSharedInputCount }

// importSharedInput makes the shared input that entry names the contents of node.
func (t *Tree) importSharedInput(entry *jobfspb.Entry, node *Inode, sharedInputCount int) error {
	if int(entry.SharedInput) > min(sharedInputCount, transfer.MaxSharedInputCount) || !transfer.HasContents(entry) {
		return fmt.Errorf("%w: %q refers to shared input %d, and the job has %d", transfer.ErrInvalidStream, entry.Path, entry.SharedInput, sharedInputCount)
	}
	t.AssignExtents(node, extentmap.Map{}.Add(extentmap.Extent{Start: 0, End: node.size, Owner: uint64(entry.SharedInput)}))
	entry.SharedInput = 0
	return nil
}

// readSharedInputs fills the extents of buffer, which starts at offset, from the shared inputs that own them.
func readSharedInputs(ctx context.Context, images []sparse.Reader, extents extentmap.Map, buffer []byte, offset uint64) error {
	for _, part := range extents {
		if part.Owner > uint64(len(images)) {
			return fmt.Errorf("%w: a file refers to shared input %d, and the job has %d", dirformat.ErrInvalidImage, part.Owner, len(images))
		}
		if err := images[part.Owner-1].ReadAt(ctx, buffer[part.Start-offset:part.End-offset], sharedInputExtent.Offset+part.Start); err != nil {
			return err
		}
	}
	return nil
}
