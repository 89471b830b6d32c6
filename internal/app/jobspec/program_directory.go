package jobspec

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// resolveProgramDirectory returns the absolute path of the directory in which a program starts. name is
// the value of --wdir, or empty. With mayBeInherited, the output of a predecessor may yet create it.
func resolveProgramDirectory(inputDirectory, name string, mayBeInherited bool) (string, error) {
	directory := name
	if !filepath.IsAbs(name) {
		directory = inputDirectory + "/" + name
	}
	info, err := os.Stat(directory)
	switch {
	case mayBeInherited && errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return "", fmt.Errorf("wdir %q: %w", name, err)
	case !info.IsDir():
		return "", fmt.Errorf("wdir %q is not a directory", name)
	}
	return filepath.Clean(directory), nil
}
