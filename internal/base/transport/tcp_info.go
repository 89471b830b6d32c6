package transport

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// ReadTCPInfo returns the kernel's counters of a connection from Dial or from a Mux.
func ReadTCPInfo(conn net.Conn) (info *unix.TCPInfo, err error) {
	controlErr := getSocket(conn).Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, errors.Join(controlErr, err)
}
