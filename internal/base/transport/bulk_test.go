package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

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
	socket, err := conn.(*bulkConn).Conn.(*revocableConn).SyscallConn()
	requireSuccess(err)
	requireSuccess(socket.Control(func(descriptor uintptr) {
		if priority, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY); priority != bulkPriority {
			t.Errorf("socket priority is %d (error %v), expected %d", priority, err, bulkPriority)
		}
	}))
}

// connectBulk returns both ends of a bulk connection.
func connectBulk(t *testing.T) (client, server *bulkConn) {
	t.Helper()
	authority, err := pki.CreateAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	credentials := pkitest.IssueCredentials(t, authority, pki.RoleAgent, "host")
	mux, err := Listen("127.0.0.1:0", credentials)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { mux.Close() })
	listener, accepted := AdaptListener(mux.GetListener("bulk"), NewBulkConn), make(chan net.Conn, 1)
	go func() {
		conn, _ := listener.Accept()
		accepted <- conn
	}()
	conn, err := Dial(t.Context(), credentials, mux.Addr().String(), "bulk")
	if err != nil {
		t.Fatal(err)
	}
	client, server = NewBulkConn(conn).(*bulkConn), (<-accepted).(*bulkConn)
	t.Cleanup(func() { _ = errors.Join(client.Close(), server.Close()) })
	return client, server
}

func TestBulkRecordsSurviveAnySplitAndAChangeOfKeys(t *testing.T) {
	client, server := connectBulk(t)
	for _, c := range []*recordCipher{&client.writeCipher, &server.reader.cipher} {
		if err := c.advance(); err != nil {
			t.Fatal(err)
		}
		c.nextIndex = recordsPerKey - 20
	}
	sent := make([]byte, 2<<20)
	rand.Read(sent)
	records, err := client.writeCipher.appendRecords(nil, sent)
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for piece := range slices.Chunk(records, 4093) {
			_, _ = client.Conn.Write(piece)
		}
		client.Close()
	}()
	var received []byte
	for index := 0; !errors.Is(err, io.EOF); index++ {
		// Every third read times out, most of them within a record.
		_ = server.SetReadDeadline(time.Now().Add(time.Duration(index%3) * time.Minute))
		buffer := make([]byte, 1+index*7919%(2*maxRecordBytes))
		var length int
		if length, err = server.Read(buffer); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
		received = append(received, buffer[:length]...)
	}
	if !bytes.Equal(received, sent) {
		t.Errorf("received %d bytes that differ from the %d sent", len(received), len(sent))
	}
}

func TestChangedBulkRecordsAreRefused(t *testing.T) {
	const recordSize = maxRecordBytes + recordOverhead
	for name, change := range map[string]func(records []byte) []byte{
		"changed bit":    func(records []byte) []byte { records[recordSize+100] ^= 1; return records },
		"changed length": func(records []byte) []byte { records[recordSize] ^= 1; return records },
		"repeated":       func(records []byte) []byte { return slices.Repeat(records[:recordSize], 2) },
		"omitted":        func(records []byte) []byte { return slices.Delete(records, recordSize, 2*recordSize) },
		"truncated":      func(records []byte) []byte { return records[:recordSize+100] },
	} {
		client, server := connectBulk(t)
		records, _ := client.writeCipher.appendRecords(nil, make([]byte, 3*maxRecordBytes))
		go func() {
			_, _ = client.Conn.Write(change(records))
			client.Close()
		}()
		if received, err := io.ReadAll(server); err == nil || len(received) != maxRecordBytes {
			t.Errorf("%s: received %d bytes and the error %v, expected the first record and an error", name, len(received), err)
		}
	}
}

func TestBulkDirectionsHaveDifferentKeys(t *testing.T) {
	client, server := connectBulk(t)
	reflected, _ := server.writeCipher.appendRecords(nil, []byte("data"))
	if _, err := client.Conn.Write(reflected); err != nil {
		t.Fatal(err)
	}
	if _, err := server.Read(make([]byte, 4)); err == nil {
		t.Error("the server has accepted its own record, expected an error")
	}
}
