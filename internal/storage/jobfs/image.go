package jobfs

import (
	"context"
	"fmt"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ReadTree loads the tree and the locks of an image.
func ReadTree(ctx context.Context, image sparse.Reader) (*Tree, *jobfspb.Tree, error) {
	saved := &jobfspb.Tree{}
	if err := sparse.ReadMessage(ctx, image, dirformat.TreeExtent, dirformat.Version, saved); err != nil {
		return nil, nil, fmt.Errorf("load job directory: %w", err)
	}
	loaded, err := decodeTree(saved)
	if err != nil {
		return nil, nil, fmt.Errorf("load job directory: %w: %w", dirformat.ErrInvalidImage, err)
	}
	return loaded, saved, nil
}
