package vnet

import (
	"net"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func (p *sessionPool) countIdle(location Location) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.idle[location])
}

func TestAllPairsConnectDialsRemainingHosts(t *testing.T) {
	hostIndexes := make([]int, allPairsHostCount+2)
	for rank := range hostIndexes {
		hostIndexes[rank] = rank
	}
	n := newNetwork(t, len(hostIndexes), hostIndexes...)
	endpoint := n.jobs[0].AddEndpoint(0)
	for hostIndex := 1; hostIndex <= allPairsHostCount; hostIndex++ {
		endpoint.dialAheadOfGuest(n.getLocation(hostIndex))
	}
	endpoint.goroutines.Wait()
	for hostIndex := range hostIndexes {
		isIdle, isExpected := n.jobs[0].pool.countIdle(n.getLocation(hostIndex)) > 0, hostIndex > allPairsHostCount
		if isIdle != isExpected {
			t.Errorf("host %d has an idle session: %t, expected %t", hostIndex, isIdle, isExpected)
		}
	}
}

func TestStreamUsesIdleSessionUnlessItEnded(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	job, location := c.jobs[0], c.getLocation(1)
	ended, open := must(job.dialSession(t.Context(), location)), must(job.dialSession(t.Context(), location))
	checkNoError(t, ended.conn.CloseWrite())
	waitUntil(t, "the other host has closed the session", func() bool { return !ended.isOpen() })
	job.pool.put(location, ended)
	job.pool.put(location, open)
	expected := open.conn.LocalAddr().(*net.TCPAddr).AddrPort()

	a, b := c.connectRanks(0, 1)
	a.getGuest().useSocket(a.descriptor, func(descriptor int) {
		if actual := getLocalAddress(descriptor); actual.Port() != expected.Port() {
			t.Errorf("the stream's socket has address %s, expected that of the idle session, %s", actual, expected)
		}
	})
	a.fill()
	c.restart(1, 0)
	exchangeBytes(a, b)
}

func TestFailedDialResolvesNameAgain(t *testing.T) {
	n := newNetwork(t, 2, 0, 1)
	job, location := n.jobs[0], n.getLocation(1)
	// A host without the job stands for a machine that has taken over the address.
	other := NewHost(must(net.Listen("tcp", "127.0.0.1:0")), nil)
	defer other.Close()
	job.pool.setResolvedAddress(location, other.listener.Addr().String())
	if _, err := job.dialSession(t.Context(), location); err == nil {
		t.Fatal("the dial of an outdated address succeeded")
	}
	must(job.dialSession(t.Context(), location)).conn.Close()
}

func TestFastOpenConnectsNoSocket(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	listener := must(net.Listen("tcp4", "127.0.0.1:0"))
	defer listener.Close()
	address := formatSockaddr(listener.Addr().(*net.TCPAddr).AddrPort())
	expectFailure := func(g *guest, descriptor int, expected ...error) {
		t.Helper()
		_, err := g.call(unix.SYS_SENDTO, descriptor, []byte{0}, 1, unix.MSG_FASTOPEN|unix.MSG_NOSIGNAL, address, len(address))
		if !slices.Contains(expected, err) {
			t.Errorf("sendto with MSG_FASTOPEN on descriptor %d of rank %d returned %v, expected one of %v", descriptor, g.rank, err, expected)
		}
	}
	expectFailure(c.guests[0], c.guests[0].createSocket(0), unix.EOPNOTSUPP)
	for _, resetsDialer := range []bool{true, false} {
		dialer, acceptor := c.connectRanks(0, 1)
		survivor, closing := dialer, acceptor
		if !resetsDialer {
			survivor, closing = acceptor, dialer
		}
		survivor.write(2)
		closing.readUpTo(1)
		closing.close()
		survivor.expectEnd(unix.ECONNRESET)
		for range 2 { // A failed attempt must not leave the socket unconnected.
			// EOPNOTSUPP means that the host has disabled Fast Open.
			expectFailure(survivor.getGuest(), survivor.descriptor, unix.EISCONN, unix.EOPNOTSUPP)
		}
	}
}

func TestAcceptedSessionHasNoKeepalive(t *testing.T) {
	t.Parallel()
	job := newCluster(t, 2, 0, 1).jobs[0]
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: loopbackAddress.AsSlice()})
	checkNoError(t, err)
	defer listener.Close()
	go func() {
		if s, err := job.dialSession(t.Context(), Location{Host: "peer", Address: listener.Addr().String()}); err == nil {
			job.pool.put(Location{Host: "peer"}, s)
		}
	}()
	conn, err := listener.AcceptTCP()
	checkNoError(t, err)
	defer conn.Close()
	_, _, err = acceptSession(t.Context(), conn, job.host.findJob)
	checkNoError(t, err)
	descriptor, err := duplicateDescriptor(conn)
	checkNoError(t, err)
	defer closeDescriptors(descriptor)
	if value := getIntOption(descriptor, unix.SO_KEEPALIVE); value != 0 {
		t.Errorf("SO_KEEPALIVE is %d, expected 0", value)
	}
}
