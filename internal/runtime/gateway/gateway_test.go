package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/base/destination"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

type fixture struct {
	*Gateway
	t        *testing.T
	listener *net.TCPListener
}

func newFixture(t *testing.T, config Config) *fixture {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	if config.Destinations, err = destination.Parse([]string{listener.Addr().String()}); err != nil {
		t.Fatal(err)
	}
	if config.WaitUntilAllowed == nil {
		config.WaitUntilAllowed = func(context.Context) error { return nil }
	}
	t.Cleanup(func() { listener.Close() })
	return &fixture{New(t.Context(), config), t, listener}
}

func (f *fixture) execute(request *vnetpb.GatewayRequest) *vnetpb.GatewayResponse {
	response, err := f.Execute(f.t.Context(), request)
	if err != nil {
		f.t.Error(err)
	}
	return response
}

func (f *fixture) open(target netip.AddrPort) syscall.Errno {
	address := &vnetpb.Address{Ip: target.Addr().Unmap().AsSlice(), Port: uint32(target.Port())}
	return syscall.Errno(f.execute(&vnetpb.GatewayRequest{Kind: &vnetpb.GatewayRequest_Open{Open: address}}).GetErrno())
}

func (f *fixture) getAddress() netip.AddrPort { return f.listener.Addr().(*net.TCPAddr).AddrPort() }

func (f *fixture) connect() *net.TCPConn {
	for range 2 { // The second request finds the connection of the first.
		if errno := f.open(f.getAddress()); errno != 0 {
			f.t.Fatal(errno)
		}
	}
	peer, err := f.listener.AcceptTCP()
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { peer.Close() })
	return peer
}

func (f *fixture) write(offset uint64, text string, isEnd bool) syscall.Errno {
	write := &vnetpb.GatewayWrite{Offset: offset, Data: []byte(text), IsEnd: isEnd}
	return syscall.Errno(f.execute(&vnetpb.GatewayRequest{Kind: &vnetpb.GatewayRequest_Write{Write: write}}).GetErrno())
}

func (f *fixture) expectRead(offset uint64, expected string, expectedErrno syscall.Errno) {
	f.t.Helper()
	response := f.execute(&vnetpb.GatewayRequest{Kind: &vnetpb.GatewayRequest_ReadOffset{ReadOffset: offset}})
	if string(response.GetData()) != expected || syscall.Errno(response.GetErrno()) != expectedErrno {
		f.t.Errorf("read at offset %d gave %v, expected %q with errno %d", offset, response, expected, expectedErrno)
	}
}

func TestRepeatedRequestsTransferEachByteOnce(t *testing.T) {
	f := newFixture(t, Config{})
	peer := f.connect()
	_, _, _, _ = f.write(0, "ab", false), f.write(0, "abcd", false), f.write(1, "b", false), f.write(3, "de", true)
	if data, err := io.ReadAll(peer); string(data) != "abcde" || err != nil {
		t.Errorf("the peer read %q, %v, expected abcde", data, err)
	}
	if _, err := peer.Write([]byte("x")); err != nil {
		t.Fatal(err)
	}
	f.expectRead(0, "x", 0)
	peer.Close()
	f.expectRead(0, "x", 0)
	f.expectRead(1, "", 0)
}

func TestBrokenConnectionsNeverEndNormally(t *testing.T) {
	f := newFixture(t, Config{})
	f.expectRead(0, "", syscall.ECONNRESET)
	peer := f.connect()
	f.Close()
	if _, err := io.ReadAll(peer); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the peer of a closed gateway got %v, expected a reset", err)
	}

	f = newFixture(t, Config{})
	peer = f.connect()
	if err := errors.Join(peer.SetLinger(0), peer.Close()); err != nil {
		t.Fatal(err)
	}
	for offset := uint64(0); f.write(offset, "a", false) == 0; {
		offset++
	}
	f.expectRead(0, "", syscall.ECONNRESET)
}

func TestOnlyAllowedDestinationsAreDialed(t *testing.T) {
	f, other := newFixture(t, Config{}), newFixture(t, Config{})
	if errno := f.open(other.getAddress()); errno != syscall.ENETUNREACH {
		t.Errorf("another port gave %v, expected ENETUNREACH", errno)
	}
}

func TestBytesWaitForPublicationAndPermission(t *testing.T) {
	entered, release := make(chan string, 4), make(chan struct{})
	newGate := func(name string) func(context.Context) error {
		return func(context.Context) error {
			entered <- name
			<-release
			return nil
		}
	}
	f := newFixture(t, Config{WaitForPublication: newGate("publication"), WaitUntilAllowed: newGate("permission")})
	go func() { release <- struct{}{} }()
	peer := f.connect()
	<-entered
	written := make(chan syscall.Errno)
	go func() { written <- f.write(0, "ready", false) }()
	raw, _ := peer.SyscallConn()
	for _, expected := range []string{"publication", "permission"} {
		name := <-entered
		_ = raw.Control(func(descriptor uintptr) {
			if _, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK); name != expected || !errors.Is(err, syscall.EAGAIN) {
				t.Errorf("in the wait for %s, a read gave %v, expected no bytes in the wait for %s", name, err, expected)
			}
		})
		release <- struct{}{}
	}
	if _, err := io.ReadFull(peer, make([]byte, len("ready"))); err != nil || <-written != 0 {
		t.Errorf("the bytes did not arrive: %v", err)
	}
}
