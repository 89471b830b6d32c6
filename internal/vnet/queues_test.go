package vnet

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPeekSendQueueLeavesAddressReusable(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(descriptor)
	if _, err := peekSendQueue(descriptor, 1); errors.Is(err, unix.EPERM) && unix.Geteuid() != 0 {
		t.Skip(err)
	}
	if value, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR); value != 1 {
		t.Errorf("SO_REUSEADDR is %d with error %v, expected 1", value, err)
	}
}
