package vnet

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// reset aborts the TCP connection behind the guest's back, as `ss -K` does.
func (e *end) reset() {
	e.getGuest().useSocket(e.descriptor, func(descriptor int) { checkNoError(e.cluster.t, connectRaw(descriptor, make([]byte, 16))) })
}

// resetSilently aborts this end without a segment to the other, as a timeout does.
func (e *end) resetSilently() {
	e.getGuest().useSocket(e.descriptor, func(descriptor int) {
		checkNoError(e.cluster.t, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON))
	})
	e.reset()
}

func expectStreamFailure(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, ErrStreamFailed) {
		t.Errorf("error is %v, expected ErrStreamFailed", err)
	}
}

func TestResetIsReportedAfterBothGuestsExited(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	a, b := c.connectRanks(0, 1)
	c.migrate(1, 0)
	a.reset()
	for _, e := range []*end{a, b} {
		e.getGuest().expectErrno(unix.ECONNRESET, unix.SYS_READ, e.descriptor, []byte{0}, 1)
		_, _ = e.getGuest().call(unix.SYS_SHUTDOWN, e.descriptor, unix.SHUT_RDWR)
		e.close()
		e.getGuest().exit()
	}
	expectStreamFailure(t, c.jobs[0].CheckStreams())
	expectStreamFailure(t, c.jobs[1].CheckStreams())
}

func TestResetOfOneEndIsReported(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	a, _ := c.connectRanks(0, 1)
	a.resetSilently()
	a.getGuest().exit()
	expectStreamFailure(t, c.jobs[0].CheckStreams())
}

func TestResetFailsIdleJobAndCut(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	a, _ := c.connectRanks(0, 1)
	a.reset()
	select {
	case err := <-c.failures:
		expectStreamFailure(t, err)
	case <-time.After(testTimeout):
		t.Error("OnStreamFailure was not called")
	}
	_, err := c.capture(Scope{})
	expectStreamFailure(t, err)
}

func TestResetOfHalfClosedStreamFailsCut(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	a, b := c.connectRanks(0, 1)
	a.getGuest().mustCall(unix.SYS_SHUTDOWN, a.descriptor, unix.SHUT_WR)
	b.reset()
	_, err := c.capture(Scope{})
	expectStreamFailure(t, err)
}

func TestCrashWithUnreadBytesIsNotStreamFailure(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	a, b := c.connectRanks(0, 1)
	b.fill()
	a.getGuest().exit()
	b.expectEnd(unix.ECONNRESET)
	b.getGuest().exit()
	checkNoError(t, c.checkStreams())
}

func TestStreamToCrashedHostIsNotProgramFailure(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	a, b := c.connectRanks(0, 1)
	c.hosts[1].Close()
	b.getGuest().exit()
	a.expectEnd(nil)
	if c.jobs[0].CheckStreams() == nil {
		t.Error("CheckStreams returned nil, although the peer's host cannot confirm the close")
	}
	waitUntil(t, "host-1 is unreachable", func() bool { return len(c.jobs[0].ListUnreachableHosts(time.Millisecond)) == 1 })
	if hosts := c.jobs[0].ListUnreachableHosts(time.Hour); len(hosts) != 0 {
		t.Errorf("hosts silent for an hour are %v, expected none", hosts)
	}
}

func TestOnlyHostsWithStreamsAreProbed(t *testing.T) {
	c := newCluster(t, 3, 0, 1, 2)
	c.connectRanks(0, 1)
	c.hosts[2].Close()
	c.hosts[1].Close()
	waitUntil(t, "a host is unreachable", func() bool { return len(c.jobs[0].ListUnreachableHosts(2*minProbeInterval)) > 0 })
	if hosts := c.jobs[0].ListUnreachableHosts(0); len(hosts) != 1 || hosts[0] != c.getLocation(1).Host {
		t.Errorf("unreachable hosts are %v, expected only that of rank 1", hosts)
	}
}

func TestSessionNeedsSecretAndIncarnation(t *testing.T) {
	n := newNetwork(t, 2, 0, 1)
	for name, change := range map[string]func(*JobConfig){
		"secret":      func(config *JobConfig) { config.Secret = []byte("other") },
		"incarnation": func(config *JobConfig) { config.Incarnation++ },
		"job":         func(config *JobConfig) { config.ID = "other" },
	} {
		job := &Job{pool: newSessionPool(), host: n.hosts[0], config: n.buildJobConfig(0)}
		change(&job.config)
		if _, err := job.dialSession(t.Context(), n.getLocation(1)); err == nil {
			t.Errorf("a session with the wrong %s was accepted", name)
		}
	}
}

func TestReplayedRequestIsRejected(t *testing.T) {
	n := newNetwork(t, 2, 0, 1)
	s := must(n.jobs[0].dialSession(t.Context(), n.getLocation(1)))
	defer s.conn.Close()
	request, earlierTag := &vnetpb.Request{Kind: &vnetpb.Request_Probe{Probe: &vnetpb.ProbeRequest{}}}, s.previousTag
	must(s.call(t.Context(), request))
	s.previousTag = earlierTag
	if _, err := s.call(t.Context(), request); err == nil {
		t.Error("a replayed request was answered")
	}
}

func TestReconnectIsFencedByOperation(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	c.connectRanks(0, 1)
	must(c.capture(Scope{}))
	c.jobs[1].SetPlacement(5, c.getPlacement())
	install := func(map[uint64]*os.File) error { return nil }
	if err := c.guests[1].endpoint.ReconnectAndInstall(t.Context(), 4, install); err == nil {
		t.Error("a host started a stale operation")
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := c.guests[0].endpoint.ReconnectAndInstall(ctx, 4, install); err == nil || ctx.Err() != nil {
		t.Errorf("a request of a stale operation returned %v, expected a rejection", err)
	}
}
