package harness

import (
	"os"
	"path/filepath"
	"strings"
)

// SplitList returns the elements of a comma-separated list, and none for "".
func SplitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

// EnterDirectory makes directory and otherPaths absolute, creates directory, and makes it the
// working directory, in which I/O loads write.
func EnterDirectory(directory *string, otherPaths ...*string) (err error) {
	for _, path := range append(otherPaths, directory) {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(*directory, 0o755); err != nil {
		return err
	}
	return os.Chdir(*directory)
}
