package jobfs

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// omitWrittenVersions gives each listed file with one name a version key, and omits those whose key is in written.
func (f *changeFinder) omitWrittenVersions(written []uint64) {
	isWritten := make(map[uint64]bool, len(written))
	for _, key := range written {
		isWritten[key] = true
	}
	for entry, node := range f.files {
		// A replay may repeat the inode number and the version with other contents, but not the time of the change.
		if len(node.Links) == 1 && node.Version > 0 && entry.Size == node.size {
			entry.VersionKey = xxh3.Hash(fmt.Appendf(nil, "%s %x %x %x %x %x %x %s",
				f.Changes.InputID, node.number, node.Version, node.changeTime, node.modificationTime, node.size, node.Mode, entry.Path))
			entry.IsOmitted = entry.IsOmitted || isWritten[entry.VersionKey]
		}
	}
}
