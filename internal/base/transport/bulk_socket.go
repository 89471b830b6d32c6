package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readAheadSize fits the second-level cache, from which TLS then takes its records.
const readAheadSize = 128 << 10

var readAheadBuffers = sync.Pool{New: func() any { return new([readAheadSize]byte) }}

// bulkSocket reads and writes a non-blocking socket in large pieces. It allows one reader and one writer at a time.
type bulkSocket struct {
	socket syscall.RawConn
	// unread lies in buffer, which is nil while unread is empty, so an idle connection holds no memory.
	buffer *[readAheadSize]byte
	unread []byte
}

// transferBytes makes a read or write that cannot block, unknown to the Go scheduler. That would hand the processor
// to another thread after 20 microseconds, and poll at that period for the next such call (journal/save-cost.md).
func transferBytes(call, descriptor uintptr, data []byte) (length int, errno syscall.Errno) {
	for errno = unix.EINTR; errno == unix.EINTR; {
		var result uintptr
		result, _, errno = unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		length = max(int(result), 0)
	}
	return length, errno
}

func wrapErrno(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, errno)}
}

func (s *bulkSocket) Read(data []byte) (int, error) {
	if len(s.unread) == 0 {
		if err := s.fillBuffer(); err != nil {
			return 0, err
		}
	}
	length := copy(data, s.unread)
	if s.unread = s.unread[length:]; len(s.unread) == 0 {
		readAheadBuffers.Put(s.buffer)
		s.buffer, s.unread = nil, nil
	}
	return length, nil
}

func (s *bulkSocket) fillBuffer() error {
	var errno syscall.Errno
	err := s.socket.Read(func(descriptor uintptr) (isDone bool) {
		var length int
		buffer := readAheadBuffers.Get().(*[readAheadSize]byte)
		if length, errno = transferBytes(unix.SYS_READ, descriptor, buffer[:]); length > 0 {
			s.buffer, s.unread = buffer, buffer[:length]
		} else {
			readAheadBuffers.Put(buffer)
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil || len(s.unread) > 0:
		return err
	case errno != 0:
		return wrapErrno("read", errno)
	}
	return io.EOF
}

func (s *bulkSocket) Write(data []byte) (length int, err error) {
	var errno syscall.Errno
	err = s.socket.Write(func(descriptor uintptr) (isDone bool) {
		for errno = 0; errno == 0 && length < len(data); {
			var sentLength int
			sentLength, errno = transferBytes(unix.SYS_WRITE, descriptor, data[length:])
			length += sentLength
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = wrapErrno("write", errno)
	}
	return length, err
}
