package main

import "time"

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

// startTransfer returns the duration of t. Each disk and link serves transfers in order of arrival.
func (n *night) startTransfer(t transfer) (duration time.Duration) {
	for h, byteCounts := range t {
		for r := range resourceCount {
			if byteCounts[r] > 0 {
				h.periodBytes[r] += byteCounts[r]
				h.busyUntil[r] = max(h.busyUntil[r], n.now) + toDuration(byteCounts[r]/n.getBandwidth(r))
				duration = max(duration, h.busyUntil[r]-n.now)
			}
		}
	}
	return duration
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func (n *night) getCopyTime(byteCount float64) time.Duration {
	return toDuration(n.copyTime.Seconds() * byteCount / (1 << 30))
}
