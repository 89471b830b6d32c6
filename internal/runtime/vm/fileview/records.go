package fileview

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"golang.org/x/sys/unix"
)

// Offsets in struct linux_dirent64.
const (
	recordNextOffset   = 8
	recordLengthOffset = 16
	recordTypeOffset   = 18
	recordNameOffset   = 19

	maxReadSize = 64 << 10
)

// record is a directory entry as getdents returns it.
type record struct {
	inode      uint64
	nextOffset int64
	kind       uint8
	name       string
}

func getRecordLength(name string) int { return (recordNameOffset + len(name) + 1 + 7) &^ 7 }

func parseRecords(data []byte) []record {
	var records []record
	for len(data) > recordNameOffset {
		length := int(binary.NativeEndian.Uint16(data[recordLengthOffset:]))
		if length <= recordNameOffset || length > len(data) {
			break
		}
		name, _, _ := bytes.Cut(data[recordNameOffset:length], []byte{0})
		records = append(records, record{
			inode: binary.NativeEndian.Uint64(data), nextOffset: int64(binary.NativeEndian.Uint64(data[recordNextOffset:])),
			kind: data[recordTypeOffset], name: string(name),
		})
		data = data[length:]
	}
	return records
}

// readRecords makes one getdents64 call with a buffer of size bytes.
func readRecords(directory, size int) ([]record, error) {
	buffer := make([]byte, size)
	for {
		if count, err := unix.Getdents(directory, buffer); !errors.Is(err, unix.EINTR) {
			return parseRecords(buffer[:max(count, 0)]), err
		}
	}
}

// readAllRecords moves the file offset of directory to its end.
func readAllRecords(directory int) ([]record, error) {
	if _, err := unix.Seek(directory, 0, io.SeekStart); err != nil {
		return nil, err
	}
	var all []record
	for {
		records, err := readRecords(directory, maxReadSize)
		if err != nil || len(records) == 0 {
			return all, err
		}
		all = append(all, records...)
	}
}
