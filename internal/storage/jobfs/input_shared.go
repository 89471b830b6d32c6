package jobfs

import (
	"context"
	"fmt"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// sharedInputExtent is where the image of a shared input holds the file.
var sharedInputExtent = getSlotExtent(0)

func isSharedInput(objectID uint64) bool { return objectID <= transfer.MaxSharedInputCount }

// importSharedInput makes the shared input that entry names the contents of node.
func (t *tree) importSharedInput(entry *jobfspb.Entry, node *inode, sharedInputCount int) error {
	if int(entry.SharedInput) > min(sharedInputCount, transfer.MaxSharedInputCount) || !transfer.HasContents(entry) {
		return fmt.Errorf("%w: %q refers to shared input %d, and the job has %d", transfer.ErrInvalidStream, entry.Path, entry.SharedInput, sharedInputCount)
	}
	t.assignExtents(node, extentMap{}.add(extent{0, node.size, uint64(entry.SharedInput)}))
	entry.SharedInput = 0
	return nil
}

// readSharedInputs fills the extents of buffer, which starts at offset, from the shared inputs that own them.
func readSharedInputs(ctx context.Context, images []sparse.Reader, extents extentMap, buffer []byte, offset uint64) error {
	for _, part := range extents {
		if part.owner > uint64(len(images)) {
			return fmt.Errorf("%w: a file refers to shared input %d, and the job has %d", ErrInvalidImage, part.owner, len(images))
		}
		if err := images[part.owner-1].ReadAt(ctx, buffer[part.start-offset:part.end-offset], sharedInputExtent.Offset+part.start); err != nil {
			return err
		}
	}
	return nil
}
