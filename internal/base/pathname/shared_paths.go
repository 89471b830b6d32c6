package pathname

import (
	"fmt"
	"path/filepath"
	"slices"
)

// CheckSharedPaths checks the operator's shared paths. A manager's machine need not have them.
func CheckSharedPaths(directories []string) error {
	for _, directory := range directories {
		if !filepath.IsAbs(directory) {
			return fmt.Errorf("shared path %q is not absolute", directory)
		}
		clean := filepath.Clean(directory)
		if slices.ContainsFunc([]string{"/tmp", "/var/tmp", "/dev/shm"}, func(private string) bool { return IsWithin(private, clean) }) {
			return fmt.Errorf("shared path %q contains a temporary directory, of which each VM has its own", directory)
		}
		if err := CheckMountable(clean); err != nil {
			return fmt.Errorf("shared path %q: %w", directory, err)
		}
	}
	return nil
}
