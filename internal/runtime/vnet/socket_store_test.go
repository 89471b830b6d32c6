package vnet

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestParkedSocketsAreNotChargedToRoot(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if unix.Getuid() != 0 || !setThreadRealUID(parkingUID) || !setThreadRealUID(0) {
		t.Skip("needs root with all user IDs")
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer closeDescriptors(pair[:]...)
	// The credentials of a message name the sender's real user, to whom its descriptors are charged.
	if err := unix.SetsockoptInt(pair[1], unix.SOL_SOCKET, unix.SO_PASSCRED, 1); err != nil {
		t.Fatal(err)
	}
	if err := sendAsParkingUser(pair[0], pair[:1]); err != nil {
		t.Fatal(err)
	}
	control := make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	if _, _, _, _, err := unix.Recvmsg(pair[1], []byte{0}, control, 0); err != nil {
		t.Fatal(err)
	}
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := unix.ParseUnixCredentials(&messages[0])
	if err != nil || credentials.Uid != parkingUID || unix.Getuid() != 0 {
		t.Errorf("sender is %+v (error %v) and the thread's user is %d, expected users %d and 0", credentials, err, unix.Getuid(), uint32(parkingUID))
	}
}
