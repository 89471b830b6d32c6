package runclock

import (
	"encoding/binary"
	"io"
	"time"

	"golang.org/x/sys/unix"
)

const (
	readingBytes = 16
	// fileOffset is the end of the first half of a timing page, which the guest library does not use.
	fileOffset = 2048 - readingBytes
)

// Store writes r to a timing page.
func (r Reading) Store(page io.WriterAt) error {
	encoded := binary.NativeEndian.AppendUint64(nil, uint64(r.Unpaused))
	_, err := page.WriteAt(binary.NativeEndian.AppendUint64(encoded, uint64(r.Unblocked)), fileOffset)
	return err
}

// NewFileClock reads the timing page at path. It avoids package os, whose call of fstat the sandbox's init must not make.
func NewFileClock(path string) Clock {
	return func() (Reading, bool) {
		descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return Reading{}, false
		}
		defer unix.Close(descriptor)
		var encoded [readingBytes]byte
		count, _ := unix.Pread(descriptor, encoded[:], fileOffset)
		return Reading{
			Unpaused:  time.Duration(binary.NativeEndian.Uint64(encoded[:])),
			Unblocked: time.Duration(binary.NativeEndian.Uint64(encoded[readingBytes/2:])),
		}, count == readingBytes
	}
}
