package transport

import (
	"encoding/binary"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

type timestampedConn struct {
	net.Conn
	socket syscall.RawConn
}

// NewTimestampedConn gives a connection from Dial or from a Mux the method WaitForArrival. Its peer must send
// one message at a time, because that method does not see what TLS has buffered.
func NewTimestampedConn(conn net.Conn) net.Conn {
	c := timestampedConn{conn, getSocket(conn)}
	_ = c.socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) // Arrivals then have no timestamp.
	})
	return c
}

// WaitForArrival waits until a Read would return, and returns when the kernel received the data. Without a
// timestamp, or after an error, it returns the current time.
func (c timestampedConn) WaitForArrival() time.Time {
	control, controlLength := make([]byte, unix.CmsgSpace(16)), 0
	_ = c.socket.Read(func(descriptor uintptr) bool {
		var err error
		_, controlLength, _, _, err = unix.Recvmsg(int(descriptor), make([]byte, 1), control, unix.MSG_PEEK)
		return err != unix.EAGAIN //nolint:errorlint // A system call returns a bare Errno.
	})
	messages, _ := unix.ParseSocketControlMessage(control[:max(controlLength, 0)])
	for _, message := range messages {
		var stamp struct{ Seconds, Nanoseconds int64 }
		if _, err := binary.Decode(message.Data, binary.NativeEndian, &stamp); err == nil && message.Header.Type == unix.SO_TIMESTAMPNS_NEW {
			return time.Unix(stamp.Seconds, stamp.Nanoseconds)
		}
	}
	return time.Now()
}
