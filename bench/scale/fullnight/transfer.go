package main

import (
	"slices"
	"time"
)

// transfer is the bytes that an operation moves through each resource of each host.
type transfer map[*host]*[resourceCount]float64

func (t transfer) add(h *host, r resource, byteCount float64) {
	if t[h] == nil {
		t[h] = &[resourceCount]float64{}
	}
	t[h][r] += byteCount
}

func (t transfer) addCopy(source, destination *host, byteCount float64) {
	t.add(source, linkOut, byteCount)
	t.add(destination, linkIn, byteCount)
}

func (n *night) getBandwidth(r resource) float64 {
	if r == disk {
		return n.diskBytesPerSecond
	}
	return n.linkBytesPerSecond
}

// computeDuration returns the time of t on its busiest disk or link, if it has all of that.
func (n *night) computeDuration(t transfer) (duration time.Duration) {
	for _, byteCounts := range t {
		duration = max(duration, n.computeHostDuration(byteCounts))
	}
	return duration
}

func (n *night) computeHostDuration(byteCounts *[resourceCount]float64) (duration time.Duration) {
	for r := range resourceCount {
		duration = max(duration, toDuration(byteCounts[r]/n.getBandwidth(r)))
	}
	return duration
}

// queueTransfer returns the time until t, with a share of the bandwidth, ends. Each disk and link serves
// transfers in order of arrival.
func (n *night) queueTransfer(t transfer, share float64) (duration time.Duration) {
	for h, byteCounts := range t {
		for r := range resourceCount {
			if byteCounts[r] > 0 {
				h.periodBytes[r] += byteCounts[r]
				h.busyUntil[r] = max(h.busyUntil[r], n.now) + toDuration(byteCounts[r]/(share*n.getBandwidth(r)))
				duration = max(duration, h.busyUntil[r]-n.now)
			}
		}
	}
	return duration
}

// preemptSaves is queueTransfer for a transfer that goes first.
func (n *night) preemptSaves(t transfer, share float64) time.Duration {
	n.queueTransfer(t, share)
	return toDuration(n.computeDuration(t).Seconds() / share)
}

// backgroundLoad is the share of one host's bandwidth for background transfers that one of them uses until end.
type backgroundLoad struct {
	share float64
	end   time.Duration
}

// addBackgroundLoad makes t slow every job on its hosts, also on those that only receive a replica.
func (n *night) addBackgroundLoad(t transfer, duration time.Duration) {
	for h, byteCounts := range t {
		share := n.computeHostDuration(byteCounts).Seconds() / n.saveEfficiency / max(duration, tick).Seconds()
		h.loads = append(h.loads, backgroundLoad{share, n.now + duration})
	}
}

func (h *host) computeBackgroundLoad(now time.Duration) (share float64) {
	h.loads = slices.DeleteFunc(h.loads, func(load backgroundLoad) bool { return load.end <= now })
	for _, load := range h.loads {
		share += load.share
	}
	return min(share, 1)
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
