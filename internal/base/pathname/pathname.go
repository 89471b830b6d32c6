// Package pathname compares file paths by their text.
package pathname

import (
	"path/filepath"
	"strings"
)

// IsWithin reports whether path is directory or lies below it. It resolves no symlink, and is false
// if only one of the two is absolute.
func IsWithin(path, directory string) bool {
	if isCleanAndAbsolute(path) && isCleanAndAbsolute(directory) { // Each start of a VM compares thousands of such pairs.
		return strings.HasPrefix(path, directory) && (len(path) == len(directory) || path[len(directory)] == '/')
	}
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}

// isCleanAndAbsolute is false for the root directory, and for some names that start with two dots.
func isCleanAndAbsolute(path string) bool {
	return strings.HasPrefix(path, "/") && !strings.HasSuffix(path, "/") && !strings.HasSuffix(path, "/.") &&
		!strings.Contains(path, "//") && !strings.Contains(path, "/./") && !strings.Contains(path, "/..")
}
