package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
)

func TestBulkConnectionsCarryDataAtLowPriority(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.CreateAuthority(t.TempDir())
	requireSuccess(err)
	credentials := pkitest.IssueCredentials(t, authority, pki.RoleAgent, "host")
	mux, err := Listen("127.0.0.1:0", credentials)
	requireSuccess(err)
	defer mux.Close()
	listener, sent := AdaptListener(mux.GetListener("bulk"), NewBulkConn), make([]byte, 1<<20+1)
	rand.Read(sent)
	served := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			_, err = conn.Write(sent)
			err = errors.Join(err, conn.Close())
		}
		served <- err
	}()

	conn, err := Dial(t.Context(), credentials, mux.Addr().String(), "bulk")
	requireSuccess(err)
	conn = NewBulkConn(conn)
	defer conn.Close()
	received, err := io.ReadAll(conn)
	requireSuccess(errors.Join(err, <-served))
	if !bytes.Equal(received, sent) {
		t.Errorf("received %d bytes that differ from the %d sent", len(received), len(sent))
	}
	socket, err := conn.(*bulkConn).raw.Conn.(*revocableConn).SyscallConn()
	requireSuccess(err)
	requireSuccess(socket.Control(func(descriptor uintptr) {
		if priority, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY); priority != bulkPriority {
			t.Errorf("socket priority is %d (error %v), expected %d", priority, err, bulkPriority)
		}
	}))
}
