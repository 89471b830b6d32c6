package dirformat

import "strings"

// ConflictPrefix begins a warning that the job and someone else have both changed a path of a live base.
const ConflictPrefix = "conflict: "

// IsConflict reports whether warning has ConflictPrefix.
func IsConflict(warning string) bool { return strings.HasPrefix(warning, ConflictPrefix) }
