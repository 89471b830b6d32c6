package dirformat

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"
)

// The prefixes of the names that a transfer keeps in the user's directories. No job sees them.
const (
	TemporaryPrefix = ".gang-partial-"
	RecordPrefix    = ".gang-displaced-"
	// OriginalPrefix begins the result of GetOriginalName, and AppendRecordPrefix a symbolic link that says what a job has appended to a file.
	OriginalPrefix     = RecordPrefix + "original-"
	AppendRecordPrefix = RecordPrefix + "append-"
)

// IsTransferName reports whether name has one of those prefixes.
func IsTransferName(name string) bool {
	return strings.HasPrefix(name, TemporaryPrefix) || strings.HasPrefix(name, RecordPrefix)
}

// GetOriginalName returns the name of the hard link that keeps the version with size and modificationTime at jobPath of a live base, after the
// output of the job with inputID has replaced or removed it. It is in the directory of jobPath or, if a job removed that, in the nearest ancestor that stays.
func GetOriginalName(inputID, jobPath string, size uint64, modificationTime int64) string {
	return fmt.Sprintf("%s%016x", OriginalPrefix, xxh3.Hash(fmt.Appendf(nil, "%s %x %x %s", inputID, size, modificationTime, jobPath)))
}
