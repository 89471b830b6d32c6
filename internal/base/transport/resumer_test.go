package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
)

// faultyNetwork dials links that are reset after a seeded number of bytes, or that an outage silences for good.
type faultyNetwork struct {
	// maxLinkBytes is 0 for no resets.
	maxLinkBytes int64
	dialCount    atomic.Int64
	isDown       atomic.Bool

	mu     sync.Mutex
	random *rand.Rand
	links  []*faultyLink
}

type faultyLink struct {
	*net.TCPConn
	remainingBytes atomic.Int64
	isSilent       atomic.Bool
}

func (n *faultyNetwork) dial(ctx context.Context, address string) (net.Conn, error) {
	if n.dialCount.Add(1); n.isDown.Load() {
		return nil, syscall.EHOSTUNREACH
	}
	conn, err := connectTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	l := &faultyLink{TCPConn: conn.(*net.TCPConn)}
	l.remainingBytes.Store(math.MaxInt64)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.maxLinkBytes > 0 {
		l.remainingBytes.Store(n.random.Int64N(n.maxLinkBytes >> n.random.IntN(16)))
	}
	n.links = append(n.links, l)
	return l, nil
}

func (n *faultyNetwork) beginOutage() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isDown.Store(true)
	for _, l := range n.links {
		l.isSilent.Store(true)
	}
}

// takeBytes returns how many of count bytes pass before the reset.
func (l *faultyLink) takeBytes(count int) int {
	return int(max(min(l.remainingBytes.Add(-int64(count))+int64(count), int64(count)), 0))
}

func (l *faultyLink) reset() error {
	_, _ = l.SetLinger(0), l.Close()
	return syscall.ECONNRESET
}

func (l *faultyLink) Write(data []byte) (int, error) {
	if l.isSilent.Load() {
		return len(data), nil
	}
	count, err := l.TCPConn.Write(data[:l.takeBytes(len(data))])
	if err == nil && count < len(data) {
		err = l.reset()
	}
	return count, err
}

func (l *faultyLink) Read(buffer []byte) (int, error) {
	count, err := l.TCPConn.Read(buffer)
	for err == nil && l.isSilent.Load() {
		count, err = l.TCPConn.Read(buffer)
	}
	if allowedCount := l.takeBytes(count); allowedCount < count {
		return allowedCount, l.reset()
	}
	return count, err
}

var listenerCount atomic.Uint32

// listenOnLoopback uses a new IP address each time, so that no other listener gets the address and port of a closed one.
func listenOnLoopback(t testing.TB) net.Listener {
	index := listenerCount.Add(1)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 77, byte(index>>8), byte(index))})
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

type resumablePair struct {
	dialer, acceptor         *Resumer
	dialedConn, acceptedConn net.Conn
}

func connectPair(t testing.TB, network *faultyNetwork, maxOutageTickCount int) *resumablePair {
	startResumer := func() *Resumer {
		listener := listenOnLoopback(t)
		r := newResumer(listener, listener.Addr().String(), connectTCP, network.dial)
		r.maxOutageTickCount = maxOutageTickCount
		r.startAccepting()
		t.Cleanup(func() { r.Close() })
		return r
	}
	p := &resumablePair{dialer: startResumer(), acceptor: startResumer()}
	var err error
	if p.dialedConn, err = p.dialer.Dial(t.Context(), p.acceptor.address); err != nil {
		t.Fatal(err)
	}
	if p.acceptedConn, err = p.acceptor.Accept(); err != nil {
		t.Fatal(err)
	}
	p.exchange(t, "first link")
	p.dialedConn.(*resumableConn).firstLink.Close()
	p.exchange(t, "link of the faulty network")
	return p
}

func expectText(t testing.TB, conn net.Conn, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || string(actual) != expected {
		t.Fatalf("read %q with error %v, expected %q", actual, err, expected)
	}
}

func (p *resumablePair) writeBothWays(t testing.TB, text string) {
	for _, conn := range []net.Conn{p.dialedConn, p.acceptedConn} {
		if _, err := io.WriteString(conn, text); err != nil {
			t.Fatal(err)
		}
	}
}

func (p *resumablePair) exchange(t testing.TB, text string) {
	p.writeBothWays(t, text)
	expectText(t, p.dialedConn, text)
	expectText(t, p.acceptedConn, text)
}

func waitUntil(condition func() bool) {
	for !condition() {
		time.Sleep(time.Millisecond)
	}
}

func (r *Resumer) isEmpty() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.connections) == 0
}

func TestResetsAtRandomBytesLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	var seeds sync.WaitGroup
	for seed := range uint64(4) {
		seeds.Go(func() {
			t.Run("", func(t *testing.T) {
				network := &faultyNetwork{maxLinkBytes: 8 << 20, random: rand.New(rand.NewPCG(seed, 0))}
				p := connectPair(t, network, maxOutageTickCount)
				expected := make([]byte, 2*resumeWindowBytes)
				_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
				go func() { // The accepting end echoes every byte, and closes at once after the last.
					_, _ = io.CopyN(p.acceptedConn, p.acceptedConn, int64(len(expected)))
					p.acceptedConn.Close()
				}()
				go func() {
					random := rand.New(rand.NewPCG(seed, 1))
					for remaining := expected; len(remaining) > 0; {
						count, err := p.dialedConn.Write(remaining[:min(1+random.IntN(1<<random.IntN(20)), len(remaining))])
						if remaining = remaining[count:]; err != nil {
							return
						}
					}
				}()
				if actual, err := io.ReadAll(p.dialedConn); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("seed %d: read %d bytes with error %v, expected the %d that were written", seed, len(actual), err, len(expected))
				}
				if count := network.dialCount.Load(); count < 4 {
					t.Errorf("seed %d: %d links were dialed, expected at least 4", seed, count)
				}
				waitUntil(func() bool { return p.dialer.isEmpty() && p.acceptor.isEmpty() })
			})
		})
	}
	seeds.Wait()
}

func TestOutageOnlyDelaysBytes(t *testing.T) {
	t.Parallel()
	network := &faultyNetwork{}
	p := connectPair(t, network, maxOutageTickCount)
	network.beginOutage()
	dialCount := network.dialCount.Load()
	p.writeBothWays(t, "during the outage")
	p.dialedConn.Close()
	_ = p.acceptedConn.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := p.acceptedConn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read returned %v during the outage, expected its deadline to pass", err)
	}
	_ = p.acceptedConn.SetReadDeadline(time.Time{})
	waitUntil(func() bool { return network.dialCount.Load() >= dialCount+3 })
	network.isDown.Store(false)
	if actual, err := io.ReadAll(p.acceptedConn); err != nil || string(actual) != "during the outage" {
		t.Errorf("read %q with error %v, expected what was written before Close", actual, err)
	}
}

func TestConnectionFailsOnceItsPeerIsGone(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isDialerLost, isRestarted bool
		expected                  error
	}{
		"acceptor exits":    {false, false, syscall.ECONNREFUSED},
		"acceptor restarts": {false, true, errUnknownConnection},
		"dialer exits":      {true, false, syscall.ECONNREFUSED},
		"dialer restarts":   {true, true, errUnknownConnection},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := &faultyNetwork{}
			p := connectPair(t, network, maxOutageTickCount)
			lost, lostConn, survivor := p.acceptor, p.acceptedConn, p.dialedConn
			if test.isDialerLost {
				lost, lostConn, survivor = p.dialer, p.dialedConn, p.acceptedConn
			}
			network.isDown.Store(true)
			if test.isRestarted {
				lostConn.(*resumableConn).cancel(net.ErrClosed)
			} else {
				lost.Close()
			}
			waitUntil(lost.isEmpty)
			network.isDown.Store(false)
			if _, err := survivor.Read(make([]byte, 1)); !errors.Is(err, test.expected) {
				t.Errorf("Read returned %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestEndlessOutageEndsConnection(t *testing.T) {
	t.Parallel()
	network := &faultyNetwork{}
	p := connectPair(t, network, 2*maxSilentTickCount)
	network.beginOutage()
	for _, conn := range []net.Conn{p.dialedConn, p.acceptedConn} {
		if _, err := conn.Write(make([]byte, resumeWindowBytes+1)); err == nil {
			t.Error("a Write beyond the window succeeded without a peer")
		}
	}
}

// resettingNode resets the caller's link while it executes each call.
type resettingNode struct {
	gangpb.UnimplementedClusterServer
	resumer   *Resumer
	callCount atomic.Int32
}

func (n *resettingNode) GetJob(ctx context.Context, _ *gangpb.JobRequest) (*gangpb.Job, error) {
	n.callCount.Add(1)
	n.resumer.mu.Lock()
	defer n.resumer.mu.Unlock()
	for _, c := range n.resumer.connections {
		c.mu.Lock()
		c.replaceLinkLocked(nil)
		c.mu.Unlock()
	}
	caller, err := pki.GetPeerIdentity(ctx)
	return &gangpb.Job{Id: caller.Name}, err
}

func TestCallIsExecutedOnceAcrossReset(t *testing.T) {
	t.Parallel()
	authority := pkitest.NewAuthority(t)
	startAgent := func(name string) (*Resumer, *pki.Credentials) {
		credentials := pkitest.IssueCredentials(t, authority, pki.RoleAgent, name)
		mux, err := Listen("127.0.0.1:0", credentials)
		if err != nil {
			t.Fatal(err)
		}
		r := NewResumer(mux, "test/1", mux.Addr().String())
		r.startAccepting()
		t.Cleanup(func() { _, _ = r.Close(), mux.Close() })
		return r, credentials
	}
	caller, _ := startAgent("caller")
	callee, credentials := startAgent("callee")
	node := &resettingNode{resumer: callee}
	server := NewResumableGRPCServer(credentials, map[string][]pki.Role{gangpb.Cluster_ServiceDesc.ServiceName: {pki.RoleAgent}})
	gangpb.RegisterClusterServer(server, node)
	go func() { _ = server.Serve(callee) }()
	defer server.Stop()
	pool := NewResumablePool(caller)
	defer pool.Close()
	conn, _ := pool.Get(callee.address)
	for expectedCount := int32(1); expectedCount <= 3; expectedCount++ {
		job, err := gangpb.NewClusterClient(conn).GetJob(t.Context(), &gangpb.JobRequest{}, grpc.WaitForReady(true))
		if count := node.callCount.Load(); err != nil || job.Id != "caller" || count != expectedCount {
			t.Fatalf("GetJob returned %v with error %v after %d executions, expected the caller's name after %d", job, err, count, expectedCount)
		}
	}
}

// FuzzFrames checks that no frames of a peer make a connection panic or exceed its window.
func FuzzFrames(f *testing.F) {
	f.Add(append(make([]byte, frameHeaderBytes-1), 2, 'h', 'i'))
	f.Add(bytes.Repeat([]byte{255}, frameHeaderBytes))
	f.Fuzz(func(t *testing.T, frames []byte) {
		local, remote := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		go func() {
			_, _ = remote.Write(frames)
			remote.Close()
		}()
		c := newResumableConn(t.Context(), local)
		c.runLink(local)
		if local.Close(); c.inbound.Len() > min(len(frames), resumeWindowBytes) {
			t.Errorf("%d bytes of frames delivered %d bytes", len(frames), c.inbound.Len())
		}
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	run := func(b *testing.B, client, server net.Conn) {
		go func() { _, _ = io.Copy(struct{ io.Writer }{server}, struct{ io.Reader }{server}) }()
		for message := make([]byte, 100); b.Loop(); {
			_, _ = client.Write(message)
			_, _ = io.ReadFull(client, message)
		}
		client.Close()
	}
	b.Run("TCP", func(b *testing.B) {
		listener := listenOnLoopback(b)
		defer listener.Close()
		client, _ := connectTCP(b.Context(), listener.Addr().String())
		server, _ := listener.Accept()
		run(b, client, server)
	})
	b.Run("resumable", func(b *testing.B) {
		p := connectPair(b, &faultyNetwork{}, maxOutageTickCount)
		run(b, p.dialedConn, p.acceptedConn)
	})
}
