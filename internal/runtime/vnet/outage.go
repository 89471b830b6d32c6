package vnet

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/cadence"
)

// TCP doubles its retransmission timeout during an outage, so a stream could stay idle for as long again after the
// link returns. A permanent limit is no option: Linux then aborts a closed socket after 2 s of a full window, and an
// open one after 15 window probes without an answer. So only retransmitting sockets get it, and only during the outage.
const (
	// optionMaxRetransmitTimeout is TCP_RTO_MAX_MS, of Linux 6.15.
	optionMaxRetransmitTimeout = 44
	// outageTimeoutMilliseconds is the least value of that option.
	outageTimeoutMilliseconds = 1000
	// maxProbeGap is how long a host that probes this one may be quiet before it counts as silent.
	maxProbeGap = maxProbeInterval + minProbeInterval
)

// limitedSocket is a duplicate of a guest's socket. It keeps the socket open until the limit is removed.
type limitedSocket struct {
	descriptor           int
	peerHost             string
	originalMilliseconds int
}

func (s limitedSocket) release() {
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, optionMaxRetransmitTimeout, s.originalMilliseconds) // Linux has accepted it before.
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
	defer j.limitRetransmitTimeouts(limited, nil)
	for {
		select {
		case <-j.ctx.Done():
			return
		case <-cadence.After(minProbeInterval):
			j.limitRetransmitTimeouts(limited, j.findSilentHosts())
		}
	}
}

// limitRetransmitTimeouts makes limited hold the retransmitting sockets whose peers are on silent hosts.
func (j *Job) limitRetransmitTimeouts(limited map[connectionEnd]limitedSocket, isSilent map[string]bool) {
	isStalled := func(c tcpCounters) bool { return c.Retransmits > 0 && c.Snd_wnd > 0 }
	for end, s := range limited {
		if counters, err := readTCPCounters(s.descriptor); err != nil || !isStalled(counters) || !isSilent[s.peerHost] {
			s.release()
			delete(limited, end)
		}
	}
	if len(isSilent) == 0 {
		return
	}
	for _, report := range listTCPSockets(1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_CLOSE_WAIT) {
		w := j.host.monitor.closes.findByCookie(report.cookie)
		if w == nil || w.job != j || !isSilent[w.peerHost] || !isStalled(report.tcpCounters) {
			continue
		}
		if _, isLimited := limited[w.end]; isLimited {
			continue
		}
		descriptor, _, isOpen := j.fetchOpenSocket(w.end)
		if !isOpen {
			continue
		}
		original, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, optionMaxRetransmitTimeout)
		if err != nil || unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, optionMaxRetransmitTimeout, outageTimeoutMilliseconds) != nil {
			closeDescriptors(descriptor)
			return // The kernel lacks the option.
		}
		limited[w.end] = limitedSocket{descriptor, w.peerHost, original}
	}
}
