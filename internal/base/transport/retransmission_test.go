package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
)

func TestBothEndsLimitTheRetransmissionTimeout(t *testing.T) {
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
	listener := mux.GetListener("test")
	var accepted net.Conn
	var tasks errgroup.Group
	tasks.Go(func() (err error) {
		accepted, err = listener.Accept()
		return err
	})
	dialed, err := Dial(t.Context(), credentials, mux.Addr().String(), "test")
	requireSuccess(err)
	requireSuccess(tasks.Wait())
	for name, conn := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		defer conn.Close()
		socket, err := conn.(*tls.Conn).NetConn().(*batchingConn).Conn.(*revocableConn).SyscallConn()
		requireSuccess(err)
		var milliseconds int
		requireSuccess(socket.Control(func(descriptor uintptr) {
			milliseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		}))
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel lacks TCP_RTO_MAX_MS")
		}
		if int64(milliseconds) != maxRetransmissionTimeout.Milliseconds() {
			t.Errorf("the %s end has a limit of %d ms (error %v), expected %v", name, milliseconds, err, maxRetransmissionTimeout)
		}
	}
}
