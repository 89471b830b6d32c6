package pathname

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// IsEmptyDirectory is false for a directory that cannot be read.
func IsEmptyDirectory(path string) bool {
	directory, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return false
	}
	defer directory.Close()
	_, err = directory.Readdirnames(1)
	return errors.Is(err, io.EOF)
}
