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
)

// IsTransferName reports whether name has one of those prefixes.
func IsTransferName(name string) bool {
	return strings.HasPrefix(name, TemporaryPrefix) || strings.HasPrefix(name, RecordPrefix)
}

// GetOriginalName returns the name of the hard link that keeps the version at jobPath of a live base, after the output of the job with
// inputID has replaced or removed it. It is in the directory of jobPath or, if the job removed that, in the nearest ancestor that stays.
func GetOriginalName(inputID, jobPath string) string {
	return fmt.Sprintf("%soriginal-%016x", RecordPrefix, xxh3.HashString(inputID+"/"+jobPath))
}
