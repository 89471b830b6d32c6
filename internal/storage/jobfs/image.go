package jobfs

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// An image holds the tree in region 0; the input manifest, the uploaded standard input and the originals
// of inherited files in region 1; and from region 2 on one slot of MaxFileSize bytes for each regular file.
const (
	slotCount    = (sparse.RegionCount - 2) * (sparse.RegionSize / dirformat.MaxFileSize)
	rootInode    = 1
	reopenPrefix = ".gang-inode-"
)

var (
	treeExtent      = sparse.GetRegion(0)
	manifestExtent  = sparse.Extent{Offset: treeExtent.End(), Length: sparse.RegionSize / 2}
	stdinExtent     = sparse.Extent{Offset: manifestExtent.End(), Length: sparse.RegionSize / 4}
	originalsExtent = sparse.Extent{Offset: stdinExtent.End(), Length: sparse.RegionSize / 4}

	// ErrInvalidImage reports a directory image whose metadata is inconsistent.
	ErrInvalidImage = errors.New("invalid job directory image")
)

func getSlotExtent(slot uint32) sparse.Extent {
	return sparse.Extent{Offset: originalsExtent.End() + uint64(slot)*dirformat.MaxFileSize, Length: dirformat.MaxFileSize}
}

// GetReopenPath returns a path, relative to a mount, that opens the inode with the given number,
// even if it has no name and whatever its permission bits are.
func GetReopenPath(inode uint64) string { return reopenPrefix + strconv.FormatUint(inode, 10) }

// parseReopenPath is the inverse of GetReopenPath.
func parseReopenPath(name string) (inode uint64, ok bool) {
	digits, ok := strings.CutPrefix(name, reopenPrefix)
	if !ok {
		return 0, false
	}
	inode, err := strconv.ParseUint(digits, 10, 64)
	return inode, err == nil
}

// isPermitted reports whether the job's user, who owns every inode, has the R_OK, W_OK and X_OK
// bits of requiredAccess.
func isPermitted(mode, requiredAccess uint32, isSuperuser bool) bool {
	if mode&dirformat.ModeUnreadable != 0 && requiredAccess != 0 || mode&dirformat.ModeUnwritable != 0 && requiredAccess&unix.W_OK != 0 {
		return false
	}
	if isSuperuser {
		return requiredAccess&unix.X_OK == 0 || dirformat.IsDirectory(mode) || mode&0o111 != 0
	}
	return mode>>6&requiredAccess == requiredAccess
}

// readTree loads the tree and the locks of an image.
func readTree(ctx context.Context, image sparse.Reader) (*tree, *jobfspb.Tree, error) {
	saved := &jobfspb.Tree{}
	if err := sparse.ReadMessage(ctx, image, treeExtent, dirformat.Version, saved); err != nil {
		return nil, nil, fmt.Errorf("load job directory: %w", err)
	}
	loaded, err := decodeTree(saved)
	if err != nil {
		return nil, nil, fmt.Errorf("load job directory: %w: %w", ErrInvalidImage, err)
	}
	return loaded, saved, nil
}
