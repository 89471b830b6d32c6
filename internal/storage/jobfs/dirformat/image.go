package dirformat

import (
	"errors"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// An image holds the tree in region 0; the input manifest, the uploaded standard input and the originals
// of inherited files in region 1; and from region 2 on one slot of MaxFileSize bytes for each regular file.
const (
	SlotCount    = (sparse.RegionCount - 2) * (sparse.RegionSize / MaxFileSize)
	RootInode    = 1
	reopenPrefix = ".gang-inode-"
)

// These are the parts of regions 0 and 1.
var (
	TreeExtent      = sparse.GetRegion(0)
	ManifestExtent  = sparse.Extent{Offset: TreeExtent.End(), Length: sparse.RegionSize / 2}
	StdinExtent     = sparse.Extent{Offset: ManifestExtent.End(), Length: sparse.RegionSize / 4}
	OriginalsExtent = sparse.Extent{Offset: StdinExtent.End(), Length: sparse.RegionSize / 4}
)

// ErrInvalidImage reports a directory image whose metadata is inconsistent.
var ErrInvalidImage = errors.New("invalid job directory image")

// GetSlotExtent returns the part of an image that holds the file with slot.
func GetSlotExtent(slot uint32) sparse.Extent {
	return sparse.Extent{Offset: OriginalsExtent.End() + uint64(slot)*MaxFileSize, Length: MaxFileSize}
}

// GetReopenPath returns a path, relative to a mount, that opens the inode with the given number,
// even if it has no name and whatever its permission bits are.
func GetReopenPath(inode uint64) string { return reopenPrefix + strconv.FormatUint(inode, 10) }

// ParseReopenPath is the inverse of GetReopenPath.
func ParseReopenPath(name string) (inode uint64, ok bool) {
	digits, ok := strings.CutPrefix(name, reopenPrefix)
	if !ok {
		return 0, false
	}
	inode, err := strconv.ParseUint(digits, 10, 64)
	return inode, err == nil
}

// IsPermitted reports whether the job's user, who owns every inode, has the R_OK, W_OK and X_OK
// bits of requiredAccess.
func IsPermitted(mode, requiredAccess uint32, isSuperuser bool) bool {
	if mode&ModeUnreadable != 0 && requiredAccess != 0 || mode&ModeUnwritable != 0 && requiredAccess&unix.W_OK != 0 {
		return false
	}
	if isSuperuser {
		return requiredAccess&unix.X_OK == 0 || IsDirectory(mode) || mode&0o111 != 0
	}
	return mode>>6&requiredAccess == requiredAccess
}

// EntryKey names an entry of the directory with an inode number.
type EntryKey struct {
	Directory uint64
	Name      string
}
