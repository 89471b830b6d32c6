package vnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/streamcheck"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const testTimeout = 20 * time.Second

// network is one job on several hosts, all in this process.
type network struct {
	t           testing.TB
	hosts       []*Host
	jobs        []*Job // By host index.
	hostIndexes []int  // By rank.
	incarnation uint64
	operation   uint64
	failures    chan error
}

func newNetwork(t testing.TB, hostCount int, hostIndexes ...int) *network {
	return newLimitedNetwork(t, detectBufferPolicy(), hostCount, hostIndexes...)
}

func newLimitedNetwork(t testing.TB, buffers bufferPolicy, hostCount int, hostIndexes ...int) *network {
	skipWithoutRoot(t)
	n := &network{t: t, hostIndexes: hostIndexes, failures: make(chan error, 1024)}
	for range hostCount {
		host := newHost(must(net.Listen("tcp", "127.0.0.1:0")), slog.Default(), buffers)
		t.Cleanup(host.Close)
		n.hosts = append(n.hosts, host)
	}
	n.startIncarnation()
	return n
}

func (n *network) getLocation(hostIndex int) Location {
	return Location{Host: fmt.Sprint("host-", hostIndex), Address: n.hosts[hostIndex].listener.Addr().String()}
}

func (n *network) getPlacement() []Location {
	var placement []Location
	for _, hostIndex := range n.hostIndexes {
		placement = append(placement, n.getLocation(hostIndex))
	}
	return placement
}

func (n *network) buildJobConfig(hostIndex int) JobConfig {
	return JobConfig{
		ID:              "job",
		Incarnation:     n.incarnation,
		Secret:          []byte("secret"),
		HostName:        n.getLocation(hostIndex).Host,
		Placement:       n.getPlacement(),
		OnStreamFailure: func(err error) { n.failures <- err },
	}
}

func (n *network) startIncarnation() {
	for _, job := range n.jobs {
		job.Close()
	}
	n.incarnation++
	n.jobs = nil
	for hostIndex, host := range n.hosts {
		n.jobs = append(n.jobs, must(host.OpenJob(n.buildJobConfig(hostIndex))))
	}
}

func (n *network) getJob(rank int) *Job {
	return n.jobs[n.hostIndexes[rank]]
}

func (n *network) commitPlacement(hostIndexes []int) {
	n.operation++
	n.hostIndexes = hostIndexes
	for _, job := range n.jobs {
		job.SetPlacement(n.operation, n.getPlacement())
	}
}

func (n *network) checkStreams() error {
	var err error
	for _, job := range n.jobs {
		err = errors.Join(err, job.CheckStreams())
	}
	return err
}

func (n *network) listMovingRanks(hostIndexes []int) []int {
	var ranks []int
	for rank, hostIndex := range hostIndexes {
		if hostIndex != n.hostIndexes[rank] {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

// runForEachRank runs operation for all ranks at once.
func (n *network) runForEachRank(operation func(ctx context.Context, rank int) error) error {
	ctx, cancel := context.WithTimeout(n.t.Context(), testTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for rank := range n.hostIndexes {
		group.Go(func() error { return operation(ctx, rank) })
	}
	return group.Wait()
}

// captureEndpoints runs the second phase of a cut and verifies it.
func (n *network) captureEndpoints(getEndpoint func(rank int) *Endpoint) ([]*vnetpb.Endpoint, error) {
	states, counters := make([]*vnetpb.Endpoint, len(n.hostIndexes)), make([][]*vnetpb.StreamCounters, len(n.hostIndexes))
	err := n.runForEachRank(func(ctx context.Context, rank int) (err error) {
		states[rank], counters[rank], err = getEndpoint(rank).Capture(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return states, streamcheck.VerifyCounters(slices.Concat(counters...))
}

// cluster is a network with a guest for each rank.
type cluster struct {
	*network
	guests []*guest
	files  [][]ExternalFile // By rank, as of the last cut.
}

func newCluster(t testing.TB, hostCount int, hostIndexes ...int) *cluster {
	return startGuests(newNetwork(t, hostCount, hostIndexes...))
}

func startGuests(n *network) *cluster {
	c := &cluster{network: n, files: make([][]ExternalFile, len(n.hostIndexes))}
	for rank := range n.hostIndexes {
		c.guests = append(c.guests, startGuest(n.t, rank, c.getJob(rank).AddEndpoint(rank)))
	}
	return c
}

func (c *cluster) capture(scope Scope) ([]*vnetpb.Endpoint, error) {
	for rank, g := range c.guests {
		g.endpoint.BeginFreeze()
		c.files[rank] = g.listSockets()
		if err := g.endpoint.CaptureSendQueues(c.files[rank], scope); err != nil {
			return nil, err
		}
	}
	return c.captureEndpoints(func(rank int) *Endpoint { return c.guests[rank].endpoint })
}

func (c *cluster) resume() {
	for _, g := range c.guests {
		g.endpoint.EndFreeze()
	}
}

func (c *cluster) checkpoint() []*vnetpb.Endpoint {
	c.t.Helper()
	states, err := c.capture(Scope{})
	checkNoError(c.t, err)
	c.resume()
	return states
}

func (c *cluster) restoreGuest(rank, hostIndex int, state *vnetpb.Endpoint) {
	endpoint := must(c.jobs[hostIndex].RestoreEndpoint(rank, state))
	if c.guests[rank].isExited {
		c.guests[rank] = &guest{t: c.t, rank: rank, endpoint: endpoint, isExited: true}
	} else {
		c.guests[rank] = startGuest(c.t, rank, endpoint)
	}
}

func (c *cluster) reconnect() {
	c.t.Helper()
	checkNoError(c.t, c.runForEachRank(func(ctx context.Context, rank int) error {
		return c.guests[rank].endpoint.ReconnectAndInstall(ctx, c.operation, func(files map[uint64]*os.File) error {
			return c.guests[rank].replaceSockets(c.files[rank], files)
		})
	}))
	c.resume()
}

func (g *guest) destroy() {
	if !g.isExited {
		g.sandbox.Kill()
	}
	g.endpoint.Close()
}

// reconnectStreams replaces every stream as a move does, but keeps the guests.
func (c *cluster) reconnectStreams() {
	c.t.Helper()
	_, err := c.capture(Scope{})
	checkNoError(c.t, err)
	c.commitPlacement(c.hostIndexes)
	c.reconnect()
}

// restart takes a checkpoint and continues from it in new guests on the given hosts.
func (c *cluster) restart(hostIndexes ...int) {
	c.t.Helper()
	states := c.checkpoint()
	for _, g := range c.guests {
		g.destroy()
	}
	c.hostIndexes = hostIndexes
	c.startIncarnation()
	for rank, state := range states {
		c.restoreGuest(rank, hostIndexes[rank], state)
	}
	c.reconnect()
}

// migrate moves the ranks whose host differs from the given one.
func (c *cluster) migrate(hostIndexes ...int) {
	c.t.Helper()
	movingRanks := c.listMovingRanks(hostIndexes)
	if len(movingRanks) == 0 {
		return
	}
	states, err := c.capture(Scope{MovingRanks: movingRanks})
	checkNoError(c.t, err)
	for _, rank := range movingRanks {
		defer c.guests[rank].destroy()
		c.restoreGuest(rank, hostIndexes[rank], states[rank])
	}
	c.commitPlacement(hostIndexes)
	c.reconnect()
}

// end is one end of a test stream. Both directions carry the pattern.
type end struct {
	cluster          *cluster
	rank, descriptor int
	writtenBytes     int
	readBytes        int
}

// The pattern's period is a prime, so that no buffer size is a multiple of it.
const patternPeriod, maxPatternBytes = 1_000_003, 64 << 10

var pattern = func() []byte {
	period := make([]byte, patternPeriod)
	must(rand.NewChaCha8([32]byte{}).Read(period))
	return append(period, period[:maxPatternBytes]...)
}()

// getPattern returns at most maxPatternBytes.
func getPattern(offset, length int) []byte {
	return pattern[offset%patternPeriod:][:min(length, maxPatternBytes)]
}

// connectRanks makes a stream through a temporary listener.
func (c *cluster) connectRanks(from, to int) (initiator, acceptor *end) {
	c.t.Helper()
	listener := c.guests[to].listen(0, 0)
	port := c.guests[to].getAddress(unix.SYS_GETSOCKNAME, listener).Port()
	initiator = &end{cluster: c, rank: from, descriptor: c.guests[from].connect(to, port)}
	acceptor = &end{cluster: c, rank: to, descriptor: c.guests[to].mustCall(unix.SYS_ACCEPT, listener)}
	c.guests[to].mustCall(unix.SYS_CLOSE, listener)
	return initiator, acceptor
}

func (e *end) getGuest() *guest {
	return e.cluster.guests[e.rank]
}

// write writes up to limit bytes, until the socket is full.
func (e *end) write(limit int) {
	e.cluster.t.Helper()
	e.getGuest().useSocket(e.descriptor, func(descriptor int) {
		for limit > 0 {
			count, err := unix.SendmsgN(descriptor, getPattern(e.writtenBytes, limit), nil, nil, unix.MSG_DONTWAIT)
			if errors.Is(err, unix.EAGAIN) {
				return
			}
			e.writtenBytes, limit = e.writtenBytes+must(count, err), limit-count
		}
	})
}

func (e *end) fill() {
	e.write(1 << 30)
}

// receive waits for at most limit bytes and verifies them. It returns 0 at the end of the stream.
func (e *end) receive(limit int) (count int, err error) {
	e.cluster.t.Helper()
	data := make([]byte, min(limit, maxPatternBytes))
	e.getGuest().useSocket(e.descriptor, func(descriptor int) {
		for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
			if count, _, err = unix.Recvfrom(descriptor, data, unix.MSG_DONTWAIT); !errors.Is(err, unix.EAGAIN) {
				return
			}
			pollDescriptor(descriptor, unix.POLLIN, time.Second)
		}
	})
	if count > 0 {
		if !bytes.Equal(data[:count], getPattern(e.readBytes, count)) {
			e.cluster.t.Fatalf("rank %d: the %d bytes at offset %d differ from those written", e.rank, count, e.readBytes)
		}
		e.readBytes += count
	}
	return count, err
}

// readUpTo reads until offset bytes have been read in total.
func (e *end) readUpTo(offset int) {
	e.cluster.t.Helper()
	for e.readBytes < offset {
		if count, err := e.receive(offset - e.readBytes); count <= 0 {
			e.cluster.t.Fatalf("rank %d: stream ended after %d of %d bytes: %v", e.rank, e.readBytes, offset, err)
		}
	}
}

// expectEnd expects the end of the stream if expected is nil, and otherwise that error.
func (e *end) expectEnd(expected error) {
	e.cluster.t.Helper()
	if count, err := e.receive(1); count > 0 || !errors.Is(err, expected) {
		e.cluster.t.Fatalf("rank %d: read returned %d, %v; expected no bytes and error %v", e.rank, count, err, expected)
	}
}

func (e *end) close() {
	e.getGuest().mustCall(unix.SYS_CLOSE, e.descriptor)
}

// exchangeBytes checks that both directions deliver what is in flight, and then new bytes.
func exchangeBytes(a, b *end) {
	a.cluster.t.Helper()
	for range 2 {
		a.readUpTo(b.writtenBytes)
		b.readUpTo(a.writtenBytes)
		a.write(100)
		b.write(100)
	}
	a.readUpTo(b.writtenBytes)
	b.readUpTo(a.writtenBytes)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// runOnBothTransports runs test with ranks 0 and 1 on one host, and on two. There are three hosts.
func runOnBothTransports(t *testing.T, test func(t *testing.T, c *cluster)) {
	for name, hostIndex := range map[string]int{"local": 0, "remote": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newCluster(t, 3, 0, hostIndex))
		})
	}
}
