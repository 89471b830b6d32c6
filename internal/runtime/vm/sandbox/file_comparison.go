package sandbox

import (
	"bytes"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const comparisonBlockBytes = 128 << 10

// openForComparison does not block if path is a named pipe.
func openForComparison(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
}

// haveSameContents reports whether path is a regular file with the contents of otherPath.
func haveSameContents(path, otherPath string) bool {
	file, err := openForComparison(path)
	if err != nil {
		return false
	}
	defer file.Close()
	other, err := openForComparison(otherPath)
	if err != nil {
		return false
	}
	defer other.Close()
	info, err := file.Stat()
	otherInfo, otherError := other.Stat()
	if err != nil || otherError != nil || !info.Mode().IsRegular() || info.Size() != otherInfo.Size() {
		return false
	}
	blockBytes := min(info.Size(), comparisonBlockBytes)
	block, otherBlock := make([]byte, blockBytes), make([]byte, blockBytes)
	for remainingBytes := info.Size(); remainingBytes > 0; remainingBytes -= blockBytes {
		length := min(remainingBytes, blockBytes)
		_, err := io.ReadFull(file, block[:length])
		_, otherError := io.ReadFull(other, otherBlock[:length])
		if err != nil || otherError != nil || !bytes.Equal(block[:length], otherBlock[:length]) {
			return false
		}
	}
	return true
}
