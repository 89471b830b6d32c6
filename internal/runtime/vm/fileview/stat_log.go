package fileview

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

// The layout of struct stat_log in guest/src/stat_log.c.
const (
	statLogTextOffset = 2*8 + 8<<16
	statLogTextBytes  = 4 << 20
)

// CreateStatLog creates the file in which the guest library records the host files that it has passed to
// stat. Every user can write to it, so its directory must be private.
func CreateStatLog(path string) error {
	// Guests run as other users, so the mode must not depend on the umask.
	return errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, 0o666), os.Truncate(path, statLogTextOffset+statLogTextBytes))
}

// ReadStatLog returns the guest paths in a file from CreateStatLog. One may be incomplete, or made up by the guest.
func ReadStatLog(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var length uint64
	err = binary.Read(file, binary.NativeEndian, &length)
	text := make([]byte, min(length, statLogTextBytes))
	if err == nil {
		_, err = file.ReadAt(text, statLogTextOffset)
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	paths := strings.FieldsFunc(string(text), func(character rune) bool { return character == 0 })
	return slices.DeleteFunc(paths, func(path string) bool { return path[0] != '/' }), nil
}
