package vnet

import (
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// A guest's close leaves its unsent bytes to the kernel, and no process learns if the connection is then reset.
// The two hosts compare their counters to tell such a reset from one that a guest caused: by closing with unread
// bytes, or by writing to a closed peer. See journal/bug-reset-after-close.md.

const (
	// reportTimeout bounds the wait for the report on a socket that no longer exists. A kernel thread sends it.
	reportTimeout = 200 * time.Millisecond
	// unknownCount stands for a byte count whose report is lost. It exceeds every real one.
	unknownCount = math.MaxUint64
)

// countWrittenBytes includes any FIN, and excludes the SYN.
func (c tcpCounters) countWrittenBytes(end connectionEnd) uint64 {
	count := c.Bytes_acked + c.unacknowledgedBytes
	if end.isDialer {
		count--
	}
	return count
}

func (c tcpCounters) describeUndelivered(end connectionEnd) *vnetpb.UndeliveredEnd {
	return &vnetpb.UndeliveredEnd{
		End:            end.encode(),
		WrittenBytes:   c.countWrittenBytes(end),
		ConsumedBytes:  c.Bytes_received - c.unreadBytes,
		MayHaveArrived: c.unacknowledgedBytes == 1 || c.State != unix.BPF_TCP_CLOSE && c.Notsent_bytes == 0,
	}
}

// hasCounts is false for the remnant of a socket whose FIN was acknowledged, such as one in TIME_WAIT.
func (c tcpCounters) hasCounts() bool { return c.Bytes_received > 0 }

// readEndCounters reads the counters of end from wherever they are now. It waits until deadline for the report
// on a socket that the kernel has just destroyed.
func (j *Job) readEndCounters(end connectionEnd, deadline time.Time) (counters tcpCounters, found bool) {
	for attempt := 0; ; attempt++ {
		logged, found := j.host.monitor.closes.find(end)
		switch {
		case !found:
			return tcpCounters{}, false
		case logged.final != nil:
			return logged.final.tcpCounters, true
		}
		if report := queryTCPSocket(logged.local, logged.remote); report.cookie == logged.cookie {
			return report.tcpCounters, true
		}
		if attempt == 0 { // The guest may hold a socket whose connection has ended for any length of time.
			if descriptor, _, isOpen := j.fetchOpenSocket(end); isOpen {
				counters, err := readTCPCounters(descriptor)
				closeDescriptors(descriptor)
				return counters, err == nil
			}
		}
		if time.Now().After(deadline) {
			return tcpCounters{}, false
		}
		time.Sleep(queuePollPeriod)
	}
}

// findUndelivered returns nil if all bytes of end are acknowledged. The connection has ended at the peer.
func (j *Job) findUndelivered(end connectionEnd, deadline time.Time) *vnetpb.UndeliveredEnd {
	counters, found := j.readEndCounters(end, deadline)
	if !found || counters.unacknowledgedBytes == 0 {
		return nil
	}
	undelivered := counters.describeUndelivered(end)
	if state := j.host.monitor.getState(end); state.isHeld || state.wasHalfClosed {
		undelivered.ConsumedBytes = unknownCount // The socket is open, so no write of the peer can have caused a reset.
	}
	return undelivered
}

// isTruncated reports whether this host's end lacks bytes of peer, although its guest caused no reset. If a
// lost report leaves that open, it returns true.
func (j *Job) isTruncated(peer *vnetpb.UndeliveredEnd, deadline time.Time) bool {
	end := decodeConnectionEnd(peer.End).getPeer()
	logged, found := j.host.monitor.closes.find(end)
	if !found {
		return false
	}
	// This comes first: a reset between the two steps must not look like a close.
	isEstablished := logged.final == nil && queryTCPSocket(logged.local, logged.remote).State == unix.BPF_TCP_ESTABLISHED
	state := j.host.monitor.getState(end)
	if !isEstablished && !state.isHeld && !state.hasEndedFirst {
		return false
	}
	own, found := j.readEndCounters(end, deadline)
	if !found {
		return !peer.MayHaveArrived && j.host.monitor.closes.mayHaveLostReport(logged)
	}
	if hasFIN := own.State != unix.BPF_TCP_CLOSE && !own.expectsData(); hasFIN || !own.hasCounts() {
		return false
	}
	writtenBytes := own.countWrittenBytes(end)
	if state.hasQueuedFIN {
		writtenBytes--
	}
	return own.Bytes_received < peer.WrittenBytes && writtenBytes <= peer.ConsumedBytes
}

// listTruncated returns the ends of another host whose last bytes a failure of the network has lost.
func (j *Job) listTruncated(peers []*vnetpb.UndeliveredEnd) (ends []*vnetpb.ConnectionEnd) {
	deadline := time.Now().Add(reportTimeout)
	for _, peer := range peers {
		if j.isTruncated(peer, deadline) {
			ends = append(ends, peer.End)
		}
	}
	return ends
}
