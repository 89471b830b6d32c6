package dirformat

import (
	"strconv"
	"strings"
)

// PartialPutPrefix begins the name of an unfinished file of `gang put`, in the root directory. Such a file is not output.
const PartialPutPrefix = ".gang-partial-put-"

// FormatPutFileID returns the end of such a name.
func FormatPutFileID(fileID uint64) string { return "=" + strconv.FormatUint(fileID, 16) }

// ParsePutFileID returns 0 unless name has PartialPutPrefix and a file ID.
func ParsePutFileID(name string) uint64 {
	if !strings.HasPrefix(name, PartialPutPrefix) {
		return 0
	}
	_, text, _ := strings.Cut(name, "=")
	fileID, _ := strconv.ParseUint(text, 16, 64)
	return fileID
}
