package jobspec

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// joinUncleaned is makeAbsolute for a name whose ".." may follow a symbolic link.
func joinUncleaned(base, name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return base + "/" + name
}

func makeAbsolute(base, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(base, path)
}

// checkOutputDirectory finds now the mistake that would otherwise show when the job ends.
func checkOutputDirectory(directory string) error {
	for path := directory; ; path = filepath.Dir(path) {
		info, err := os.Stat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
		case !info.IsDir():
			err = unix.ENOTDIR
		default:
			err = unix.Access(path, unix.W_OK|unix.X_OK)
		}
		if err != nil {
			return fmt.Errorf("output directory %s cannot be written: %w", directory, err)
		}
		return nil
	}
}
