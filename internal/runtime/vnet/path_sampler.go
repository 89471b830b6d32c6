package vnet

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// maxSampledCount bounds the connections that one sample reads. Those that were idle make room for others.
	maxSampledCount = 128
	maxPathCount    = 4
	// Fewer than minLostSegmentCount retransmissions in a sample are an accident.
	minLostSegmentCount = 3
	// The rate of a connection says something about its path only from minBulkBytes on, in segments of minBulkSegmentBytes.
	minBulkBytes        = 256 << 10
	minBulkSegmentBytes = 1000
)

// PathSampler describes the paths to other hosts, from the TCP_INFO of the ranks' connections. Loopback is no path.
// It is not safe for concurrent use.
type PathSampler struct {
	monitor    *monitor
	sampleTime time.Time
	previous   map[sampledConnection]*unix.TCPInfo
}

type sampledConnection struct {
	peerHost      string
	local, remote netip.AddrPort
}

// pathCounters sums the connections to one host over one sample.
type pathCounters struct {
	segmentCount, lostCount int64
	// bulkBytes were acknowledged within bulkMicroseconds, of which one connection has maxMicroseconds.
	bulkBytes, bulkMicroseconds, maxMicroseconds int64
}

// NewPathSampler returns a sampler of all jobs of the host.
func (h *Host) NewPathSampler() *PathSampler { return &PathSampler{monitor: h.monitor} }

// Sample returns the value of gangpb.HostHealth.StreamPaths for the time since the previous call.
func (s *PathSampler) Sample() []*gangpb.StreamPath {
	countersByHost, active := map[string]pathCounters{}, map[sampledConnection]*unix.TCPInfo{}
	for connection, before := range s.previous {
		if after := queryTCPSocket(connection.local, connection.remote).TCPInfo; after.Data_segs_out > before.Data_segs_out {
			countersByHost[connection.peerHost], active[connection] = countersByHost[connection.peerHost].add(before, after), after
		}
	}
	for _, connection := range s.selectConnections(active) {
		active[connection] = queryTCPSocket(connection.local, connection.remote).TCPInfo
	}
	elapsed := time.Since(s.sampleTime)
	s.previous, s.sampleTime = active, time.Now()
	return describePaths(countersByHost, elapsed)
}

// selectConnections returns random connections that are not in active, up to maxSampledCount in all.
func (s *PathSampler) selectConnections(active map[sampledConnection]*unix.TCPInfo) (selected []sampledConnection) {
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	visitCount := 0
	for _, w := range s.monitor.armed {
		if visitCount++; len(active)+len(selected) >= maxSampledCount || visitCount > 8*maxSampledCount {
			break
		}
		connection := sampledConnection{w.peerHost, w.local, w.remote}
		if active[connection] == nil && w.remote.IsValid() && !w.remote.Addr().IsLoopback() && w.remote.Addr() != w.local.Addr() {
			selected = append(selected, connection)
		}
	}
	return selected
}

func (c pathCounters) add(before, after *unix.TCPInfo) pathCounters {
	segmentCount, byteCount := int64(after.Data_segs_out-before.Data_segs_out), int64(after.Bytes_acked-before.Bytes_acked)
	c.segmentCount += segmentCount
	// A duplicate acknowledgment shows that the original segment had arrived.
	c.lostCount += int64(after.Total_retrans-before.Total_retrans) - int64(after.Dsack_dups-before.Dsack_dups)
	if byteCount >= minBulkBytes && byteCount >= segmentCount*minBulkSegmentBytes {
		microseconds := int64(after.Busy_time-before.Busy_time) - int64(after.Rwnd_limited-before.Rwnd_limited)
		c.bulkBytes, c.bulkMicroseconds, c.maxMicroseconds = c.bulkBytes+byteCount, c.bulkMicroseconds+microseconds, max(c.maxMicroseconds, microseconds)
	}
	return c
}

func describePaths(countersByHost map[string]pathCounters, elapsed time.Duration) (paths []*gangpb.StreamPath) {
	for host, counters := range countersByHost {
		path := &gangpb.StreamPath{Peer: host}
		if counters.lostCount >= minLostSegmentCount {
			path.LossRatio = float64(counters.lostCount) / float64(counters.segmentCount)
		}
		if counters.bulkMicroseconds > 0 {
			path.BusyRatio = float64(counters.maxMicroseconds) / float64(elapsed.Microseconds())
			path.BytesPerSecond = float64(counters.bulkBytes) / float64(counters.bulkMicroseconds) * 1e6
		}
		if path.LossRatio > 0 || path.BytesPerSecond > 0 {
			paths = append(paths, path)
		}
	}
	slices.SortFunc(paths, func(a, b *gangpb.StreamPath) int {
		return cmp.Or(cmp.Compare(b.LossRatio, a.LossRatio), cmp.Compare(b.BusyRatio, a.BusyRatio))
	})
	return paths[:min(len(paths), maxPathCount)]
}
