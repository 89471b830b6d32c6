package vnet

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func (e *end) getMaxRetransmitTimeout() (milliseconds int) {
	e.getGuest().useSocket(e.descriptor, func(descriptor int) {
		var err error
		if milliseconds, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, optionMaxRetransmitTimeout); err != nil {
			e.cluster.t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
		}
	})
	return milliseconds
}

func TestRetransmitTimeoutIsLimitedOnlyDuringOutage(t *testing.T) {
	t.Parallel()
	for name, isSenderDialer := range map[string]bool{"dialer": true, "acceptor": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, 0, 1)
			sender, reader := c.connectRanks(0, 1)
			idle, _ := c.connectRanks(0, 1)
			if !isSenderDialer {
				sender, reader = reader, sender
			}
			original := sender.getMaxRetransmitTimeout()
			reader.getGuest().useSocket(reader.descriptor, func(descriptor int) {
				dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
				checkNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
				c.jobs[reader.rank].cancel() // Its host neither sends nor answers probes.
				sender.write(100)
				waitUntil(t, "the timeout is limited", func() bool { return sender.getMaxRetransmitTimeout() == outageTimeoutMilliseconds })
				checkNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
			})
			if actual := idle.getMaxRetransmitTimeout(); actual != original {
				t.Errorf("an idle socket has a limit of %d ms, expected %d", actual, original)
			}
			reader.readUpTo(100)
			waitUntil(t, "the limit is removed", func() bool { return sender.getMaxRetransmitTimeout() == original })
		})
	}
}

// Linux before 6.15 rejects TCP_RTO_MAX_MS as it rejects unknownOption.
func TestUserTimeoutLimitsRetransmitTimeoutOnOldKernel(t *testing.T) {
	t.Parallel()
	const unknownOption = 1000
	c := newCluster(t, 2, 0, 1)
	sender, _ := c.connectRanks(0, 1)
	sender.getGuest().useSocket(sender.descriptor, func(descriptor int) {
		getUserTimeout := func() time.Duration {
			milliseconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			checkNoError(t, err)
			return time.Duration(milliseconds) * time.Millisecond
		}
		original := getUserTimeout()
		for _, test := range []struct {
			counters unix.TCPInfo
			stall    time.Duration
		}{
			{unix.TCPInfo{Retransmits: 3, Backoff: 3, Rto: 1_600_000}, 2800 * time.Millisecond},
			{unix.TCPInfo{Retransmits: 50, Backoff: 1, Rto: 400_000}, 20 * time.Second},
			{unix.TCPInfo{Retransmits: 12, Backoff: 12, Rto: 120_000_000}, 564 * time.Second},
		} {
			duplicate, err := unix.Dup(descriptor)
			checkNoError(t, err)
			s := newLimitedSocket(duplicate, "peer", tcpCounters{TCPInfo: &test.counters}, unknownOption)
			if s.renewLimit(); getUserTimeout() < test.stall+userTimeoutLead || getUserTimeout() >= original {
				t.Errorf("TCP_USER_TIMEOUT is %v after a stall of %v, expected a limit at least %v beyond it", getUserTimeout(), test.stall, userTimeoutLead)
			}
			if s.release(); getUserTimeout() != original {
				t.Errorf("TCP_USER_TIMEOUT is %v after the outage, expected %v", getUserTimeout(), original)
			}
		}
	})
}

func TestBackoffIsReversedWithoutTheOption(t *testing.T) {
	skipWithoutRoot(t)
	t.Parallel()
	const unknownOption = 1000
	for _, test := range []struct {
		name                     string
		isSenderDialer, isClosed bool
	}{{"closed dialer", true, true}, {"closed acceptor", false, true}, {"old kernel", true, false}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, 0, 1)
			sender, reader := c.connectRanks(0, 1)
			if !test.isSenderDialer {
				sender, reader = reader, sender
			}
			local, remote := sender.getHostAddresses()
			reader.getGuest().useSocket(reader.descriptor, func(descriptor int) {
				dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
				checkNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
				if sender.write(100); test.isClosed {
					sender.close()
				}
				job, limited := c.jobs[sender.rank], map[connectionEnd]limitedSocket{}
				waitUntil(t, "a doubling is undone", func() bool {
					job.limitRetransmitTimeouts(limited, map[string]bool{c.jobs[reader.rank].config.HostName: true}, unknownOption)
					report := queryTCPSocket(local, remote)
					return len(limited) > 0 || report.Retransmits > report.Backoff
				})
				if len(limited) > 0 {
					t.Error("the socket has a short TCP_USER_TIMEOUT, expected none")
				}
				checkNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
			})
			reader.readUpTo(100)
		})
	}
}

func TestPeerAnswersWindowProbe(t *testing.T) {
	skipWithoutRoot(t)
	t.Parallel()
	c := newCluster(t, 2, 0, 1)
	dialer, acceptor := c.connectRanks(0, 1)
	for _, sender := range []*end{dialer, acceptor} {
		local, remote := sender.getHostAddresses()
		before := queryTCPSocket(local, remote)
		w := c.jobs[sender.rank].host.monitor.closes.findByCookie(before.cookie)
		peerReport := queryTCPSocket(remote, local)
		peer := c.jobs[1-sender.rank].host.monitor.closes.findByCookie(peerReport.cookie)
		if sent, received := w.bases.send+uint32(before.Bytes_acked+before.unacknowledgedBytes), peer.bases.receive+uint32(peerReport.Bytes_received); sent != received {
			t.Errorf("rank %d has sent up to sequence number %d, expected the %d that its peer has received", sender.rank, sent, received)
		}
		waitUntil(t, "three probes are answered", func() bool {
			sendWindowProbe(w, before)
			return queryTCPSocket(local, remote).Segs_in >= before.Segs_in+3
		})
	}
}
