package pacing

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// A path's window is what the rate sends in its base round trip and windowSlack, or at least minWindowBytes.
	windowSlack    = 4 * time.Millisecond
	minWindowBytes = 256 << 10
	// fullWindowBytes is for urgent transfers, and the most for late ones. It fills a link, also across a queue that other
	// traffic keeps full. More would only overflow the queue, and heartbeats would be lost.
	fullWindowBytes = 4 << 20
	// Above that, an urgent transfer may have urgentWindowTime of its recent rate in flight. The window includes the
	// frames that wait for a CPU, which on a noisy host takes longer than the round trip. See journal/direct-moves.md.
	urgentWindowTime = 20 * time.Millisecond
	urgentRateTime   = 200 * time.Millisecond
	// stallTime is how long a socket that gets no acknowledgments holds its part of the window.
	stallTime = time.Second

	probeInterval = 5 * time.Millisecond
	// A path is probed until it has been idle for probeLinger.
	probeLinger     = 300 * time.Millisecond
	probeRetryDelay = 100 * time.Millisecond
	// maxIncreasePeriod bounds the growth on the evidence of one probe.
	maxIncreasePeriod = 4 * probeInterval
)

// Socket is a connection whose kernel state a Pacer uses. Other connections are paced by their writes alone.
type Socket interface {
	// SetPacingRate makes the kernel space packets at bytesPerSecond, or not at all if that is 0.
	SetPacingRate(bytesPerSecond uint64)
	// GetUnacknowledgedBytes returns 0 for a closed connection.
	GetUnacknowledgedBytes() int
}

// path is the way to one other host. The mutex of the Pacer guards it.
type path struct {
	address string
	filter  delayFilter
	// sockets holds the time of the latest write to each socket that may have unacknowledged bytes.
	sockets map[Socket]time.Time
	// grantedBytes are not yet written.
	grantedBytes int
	// totalBytes counts all grants.
	totalBytes    int64
	lateWindow    lateWindow
	grantTime     time.Time
	isProbed      bool
	preemptionEnd time.Time
	// urgentBytes is the sum of the urgent grants as of urgentTime, decayed with the time constant urgentRateTime.
	urgentBytes float64
	urgentTime  time.Time
}

func (p *path) getUrgentBytes(now time.Time) float64 {
	return p.urgentBytes * math.Exp(-now.Sub(p.urgentTime).Seconds()/urgentRateTime.Seconds())
}

func (p *path) addUrgentBytes(now time.Time, byteCount int) {
	p.urgentBytes, p.urgentTime = p.getUrgentBytes(now)+float64(byteCount), now
}

func (p *path) computeUrgentWindowBytes(now time.Time) int {
	return max(fullWindowBytes, int(p.getUrgentBytes(now)*urgentWindowTime.Seconds()/urgentRateTime.Seconds()))
}

func (p *Pacer) getPathLocked(address string) *path {
	if p.paths[address] == nil {
		isNoisy := slices.ContainsFunc(slices.Collect(maps.Values(p.paths)), func(other *path) bool { return other.filter.isNoisy() })
		p.paths[address] = &path{address: address, filter: delayFilter{isPresumedNoisy: isNoisy}, sockets: map[Socket]time.Time{}}
	}
	return p.paths[address]
}

// computeWindowBytes returns the bound on the bytes in flight. It stops the sender within a round trip when
// the link stalls, long before a probe returns.
func (p *path) computeWindowBytes(rate float64, keepsToPhases bool) int {
	slack := windowSlack
	if p.filter.isNoisy() && !keepsToPhases {
		slack = noisyTargetDelay
	}
	return min(max(int(rate*(p.filter.base.get()+slack).Seconds()), minWindowBytes), fullWindowBytes)
}

// countBusyBytes returns the bytes that are granted or unacknowledged.
func (p *path) countBusyBytes(now time.Time) int {
	byteCount := p.grantedBytes
	for socket, writeTime := range p.sockets {
		unacknowledgedBytes := socket.GetUnacknowledgedBytes()
		if unacknowledgedBytes == 0 || now.Sub(writeTime) > stallTime {
			delete(p.sockets, socket)
		}
		byteCount += unacknowledgedBytes
	}
	return byteCount
}

func (p *Pacer) startProbingLocked(target *path, now time.Time) {
	target.grantTime = now
	if !target.isProbed && p.ctx.Err() == nil {
		target.isProbed = true
		p.probedPathCount++
		p.goroutines.Go(func() { p.probeWhileUsed(target) })
	}
}

// probeWhileUsed ignores failures: they leave the rate as it is, and the transfers report a dead host.
func (p *Pacer) probeWhileUsed(target *path) {
	client := probeClient{dial: p.config.Dial, address: target.address}
	defer client.close()
	for p.continueProbing(target) {
		delay, during := probeRetryDelay, p.getActivity()
		if result, err := client.probe(p.ctx); err == nil {
			p.applyProbe(target, time.Now(), during, result)
			delay = probeInterval - result.roundTrip
		}
		sleep(p.ctx, delay)
	}
}

func (p *Pacer) continueProbing(target *path) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	target.isProbed = p.ctx.Err() == nil && time.Since(target.grantTime) < probeLinger
	if !target.isProbed {
		p.probedPathCount--
	}
	return target.isProbed
}

func (p *Pacer) getActivity() activity {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.phase.activity
}

// applyProbe takes the activity at the probe's start. The queue that delayed it may also have prolonged a later one.
func (p *Pacer) applyProbe(target *path, now time.Time, during activity, result probeResult) {
	p.mu.Lock()
	defer p.mu.Unlock()
	target.filter.addRoundTrip(now, result.roundTrip)
	if result.isPreempted {
		target.preemptionEnd = now.Add(preemptionTime + result.roundTrip)
	}
	// The queue of an urgent transfer, or of an idle path, says nothing about the rate.
	if result.isPreempted || p.isPreemptedLocked(now) || now.Sub(target.grantTime) > result.roundTrip+probeInterval {
		return
	}
	controller := &p.controllers[during]
	if excess := target.filter.measureDelay(during, result.roundTrip) - target.filter.computeTargetDelay(controller.rate); excess > 0 {
		if target.filter.isNoisy() {
			excess = 0 // Most of it is a stall of the path, and the window already bounds the queue.
		}
		controller.decrease(excess)
	} else if p.limitTime.After(p.increaseTime) && p.windowTime.Before(p.increaseTime) {
		controller.increase(min(now.Sub(p.increaseTime), maxIncreasePeriod))
	}
	p.increaseTime = now
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
