package peercred

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createSocket(t *testing.T) int {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	return socket
}

func expectPeer(t *testing.T, name string, socket int, expected uint32) {
	t.Helper()
	if actual, isAgent := FindPeer(socket); actual != expected || !isAgent {
		t.Errorf("the %s has the peer %d (made by the agent: %v), expected %d", name, actual, isAgent, expected)
	}
}

func TestConnectionNamesBothProcesses(t *testing.T) {
	const serverPID, firstClientPID = 100, 200
	path, listener := filepath.Join(t.TempDir(), "socket"), createSocket(t)
	defer unix.Close(listener)
	address := append([]byte{unix.AF_UNIX, 0}, path...)
	check(t, unix.Bind(listener, &unix.SockaddrUnix{Name: path}))
	for index := range uint32(3) {
		client := createSocket(t)
		if index == 0 {
			if err := Connect(client, address, firstClientPID); !errors.Is(err, unix.ECONNREFUSED) {
				t.Errorf("connect before listen returned %v, expected ECONNREFUSED", err)
			}
			check(t, Listen(listener, 8, serverPID))
		}
		check(t, Connect(client, address, firstClientPID+index))
		expectPeer(t, "client", client, serverPID)
		check(t, unix.Close(client))
	}
	expectPeer(t, "listener", listener, serverPID)
	for index := range uint32(3) {
		accepted, _, err := unix.Accept(listener)
		check(t, err)
		expectPeer(t, "accepted socket", accepted, firstClientPID+index)
		check(t, unix.Close(accepted))
	}
}

func TestConnectionNamesBothProcessesWithoutGroups(t *testing.T) {
	command := exec.Command("/proc/self/exe", "-test.run=^TestConnectionNamesBothProcesses$")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("in a user namespace with one ID: %v\n%s", err, output)
	}
}
