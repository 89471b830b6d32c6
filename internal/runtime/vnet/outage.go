package vnet

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/cadence"
)

// TCP doubles its retransmission timeout during an outage, so a stream could stay idle for as long again after the
// link returns. A permanent limit is no option: Linux then aborts a closed socket after 2 s of a full window, and an
// open one after 15 window probes without an answer. So only retransmitting sockets get it, and only during the outage.
//
// A closed socket cannot get it, and Linux before 6.15 has no such limit. For those the agent reverses the back-off. Where it may not,
// Linux never sets the timer beyond TCP_USER_TIMEOUT. That is kept userTimeoutLead ahead of the time for which the socket has
// been retransmitting. If the agent stalls for that long, Linux aborts the socket and the job restarts.
//
// A socket whose peer's window is full, or whose own host refuses its packets, waits for the timer of window probes, which doubles too.
// So the agent sends probes of its own.
const (
	// optionMaxRetransmitTimeout is TCP_RTO_MAX_MS, of Linux 6.15.
	optionMaxRetransmitTimeout = 44
	// outageTimeoutMilliseconds is the least value of that option.
	outageTimeoutMilliseconds = 1000
	userTimeoutLead           = 3 * time.Second
	// maxDoublingCount is the number of retransmissions after which the timeout has grown from 200 ms to its maximum of 120 s.
	maxDoublingCount = 9
	// maxProbeGap is how long a host that probes this one may be quiet before it counts as silent.
	maxProbeGap = maxProbeInterval + minProbeInterval
	// windowProbePeriod is how long after a host's silence its windows are still probed.
	windowProbePeriod = 3 * time.Second
	// sendingStates are the states in which a socket can have unacknowledged bytes.
	sendingStates = 1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_CLOSE_WAIT | 1<<unix.BPF_TCP_FIN_WAIT1 | 1<<unix.BPF_TCP_LAST_ACK | 1<<unix.BPF_TCP_CLOSING
)

// limitedSocket is a duplicate of a guest's socket. It keeps the socket open until the limit is removed.
type limitedSocket struct {
	descriptor                   int
	peerHost                     string
	option, originalMilliseconds int
	// stallTime is, for TCP_USER_TIMEOUT, no later than the first retransmission.
	stallTime time.Time
}

// newLimitedSocket uses maxTimeoutOption if the kernel has it.
func newLimitedSocket(descriptor int, peerHost string, counters tcpCounters, maxTimeoutOption int) limitedSocket {
	s := limitedSocket{descriptor: descriptor, peerHost: peerHost, option: maxTimeoutOption}
	var err error
	if s.originalMilliseconds, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, s.option); err != nil {
		// The doubled timeouts add up to less than twice the current one. ICMP errors and the maximum prevent a doubling.
		undoubledCount := max(int(counters.Retransmits)-min(int(counters.Backoff), maxDoublingCount), 0)
		s.option, s.originalMilliseconds = unix.TCP_USER_TIMEOUT, streamUserTimeoutMilliseconds
		s.stallTime = time.Now().Add(-time.Duration(counters.Rto) * time.Microsecond * time.Duration(2+undoubledCount))
	}
	return s
}

// renewLimit and release fail only for a socket that has ended.
func (s limitedSocket) renewLimit() {
	milliseconds := outageTimeoutMilliseconds
	if s.option == unix.TCP_USER_TIMEOUT {
		milliseconds = int((time.Since(s.stallTime) + userTimeoutLead).Milliseconds())
	}
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, s.option, milliseconds)
}

func (s limitedSocket) release() {
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, s.option, s.originalMilliseconds)
	closeDescriptors(s.descriptor)
}

// recordRequest records a set-up request or a probe. A host that has not dialed this one probes it only to ask about an end.
func (j *Job) recordRequest(host string, isSetUp bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if _, hasDialed := j.lastProbeTimes[host]; hasDialed || isSetUp {
		j.lastProbeTimes[host] = time.Now()
	}
}

// findSilentHosts returns the job's hosts that have stopped answering or sending probes.
func (j *Job) findSilentHosts() map[string]bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	isSilent := map[string]bool{}
	for host := range j.silentSince {
		isSilent[host] = true
	}
	for host, probeTime := range j.lastProbeTimes {
		if time.Since(probeTime) > maxProbeGap && slices.ContainsFunc(j.placement, func(location Location) bool { return location.Host == host }) {
			isSilent[host] = true
		}
	}
	return isSilent
}

func (j *Job) limitRetransmitTimeoutsPeriodically() {
	limited := map[connectionEnd]limitedSocket{}
	defer j.limitRetransmitTimeouts(limited, nil, optionMaxRetransmitTimeout)
	silenceTimes := map[string]time.Time{}
	for {
		select {
		case <-j.ctx.Done():
			return
		case <-cadence.After(minProbeInterval):
			isSilent := j.findSilentHosts()
			j.limitRetransmitTimeouts(limited, isSilent, optionMaxRetransmitTimeout)
			for host := range isSilent {
				silenceTimes[host] = time.Now()
			}
			maps.DeleteFunc(silenceTimes, func(_ string, silenceTime time.Time) bool { return time.Since(silenceTime) > windowProbePeriod })
			j.probeWindows(silenceTimes)
		}
	}
}

// limitRetransmitTimeouts makes limited hold the retransmitting sockets whose peers are on silent hosts.
func (j *Job) limitRetransmitTimeouts(limited map[connectionEnd]limitedSocket, isSilent map[string]bool, maxTimeoutOption int) {
	isStalled := func(c tcpCounters) bool { return c.Retransmits > 0 && c.Snd_wnd > 0 }
	for end, s := range limited {
		if counters, err := readTCPCounters(s.descriptor); err != nil || !isStalled(counters) || !isSilent[s.peerHost] {
			s.release()
			delete(limited, end)
		} else {
			s.renewLimit()
		}
	}
	if len(isSilent) == 0 {
		return
	}
	for _, report := range listTCPSockets(sendingStates) {
		w := j.host.monitor.closes.findByCookie(report.cookie)
		if w == nil || w.job != j || !isSilent[w.peerHost] || !isStalled(report.tcpCounters) {
			continue
		}
		if _, isLimited := limited[w.end]; isLimited {
			continue
		}
		descriptor, _, isOpen := j.fetchOpenSocket(w.end)
		if !isOpen {
			reverseBackoff(w, report)
			continue
		}
		s := newLimitedSocket(descriptor, w.peerHost, report.tcpCounters, maxTimeoutOption)
		if s.option == unix.TCP_USER_TIMEOUT && reverseBackoff(w, report) {
			closeDescriptors(descriptor)
			continue
		}
		limited[w.end] = s
		s.renewLimit()
	}
}

// probeWindows concerns the sockets that wait with unsent bytes, and whose peers are on the hosts of silenceTimes.
func (j *Job) probeWindows(silenceTimes map[string]time.Time) {
	if len(silenceTimes) == 0 {
		return
	}
	for _, report := range listTCPSockets(sendingStates) {
		w := j.host.monitor.closes.findByCookie(report.cookie)
		if w != nil && w.job == j && !silenceTimes[w.peerHost].IsZero() && report.Notsent_bytes > 0 && report.Unacked == 0 {
			sendWindowProbe(w, report)
		}
	}
}
