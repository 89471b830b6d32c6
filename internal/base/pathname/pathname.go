// Package pathname compares file paths by their text.
package pathname

import "path/filepath"

// IsWithin reports whether path is directory or lies below it. It resolves no symlink, and is false
// if only one of the two is absolute.
func IsWithin(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}
