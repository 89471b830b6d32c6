package pacing

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	baseRoundTrip = 200 * time.Microsecond
	frameBytes    = mebibyte
)

// testLink is a FIFO queue on the clock of testing/synctest. It leads from any number of senders to one receiver.
type testLink struct {
	t        *testing.T
	receiver *Pacer
	// foreignDelay is the queue of other traffic.
	foreignDelay atomic.Int64
	// maxJitter bounds a random delay of each probe.
	maxJitter time.Duration

	mu   sync.Mutex
	rate float64
	// idleTime is when the queue will be empty.
	idleTime time.Time
}

func newTestLink(t *testing.T, rate float64) *testLink {
	l := &testLink{t: t, rate: rate, receiver: NewPacer(Config{})}
	t.Cleanup(l.receiver.Close)
	return l
}

func (l *testLink) setRate(rate float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rate = rate
}

// enqueue returns when the bytes will be acknowledged.
func (l *testLink) enqueue(byteCount int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); l.idleTime.Before(now) {
		l.idleTime = now
	}
	l.idleTime = l.idleTime.Add(time.Duration(float64(byteCount) / l.rate * float64(time.Second)))
	return l.idleTime.Add(baseRoundTrip + time.Duration(l.foreignDelay.Load()))
}

// measureMeanDelay returns the mean time that a small message spends in the queue during period.
func (l *testLink) measureMeanDelay(period time.Duration) time.Duration {
	const sampleCount = 1009
	var total time.Duration
	for range sampleCount {
		total += time.Until(l.enqueue(0)) - baseRoundTrip
		time.Sleep(period / sampleCount)
	}
	return total / sampleCount
}

func (l *testLink) addSender(maxBytesPerSecond uint64) *Pacer {
	p := NewPacer(Config{MaxBytesPerSecond: maxBytesPerSecond, Dial: func(context.Context, string) (net.Conn, error) {
		client, server := net.Pipe()
		l.receiver.goroutines.Go(func() { l.receiver.answerProbes(server) })
		return probeConn{client, l, rand.New(rand.NewPCG(1, 1))}, nil
	}})
	l.t.Cleanup(p.Close)
	return p
}

type probeConn struct {
	net.Conn
	link   *testLink
	random *rand.Rand
}

func (c probeConn) Write(data []byte) (int, error) {
	time.Sleep(time.Until(c.link.enqueue(len(data))) + time.Duration(c.random.Float64()*float64(c.link.maxJitter)))
	return c.Conn.Write(data)
}

// testSocket sends packets at its pacing rate.
type testSocket struct {
	net.Conn
	link                            *testLink
	pacingRate, unacknowledgedBytes atomic.Int64
}

func (s *testSocket) SetPacingRate(bytesPerSecond uint64) { s.pacingRate.Store(int64(bytesPerSecond)) }
func (s *testSocket) GetUnacknowledgedBytes() int         { return int(s.unacknowledgedBytes.Load()) }

// send returns when the last packet has left, and the time of its acknowledgment.
func (s *testSocket) send(byteCount int) (acknowledgmentTime time.Time) {
	s.unacknowledgedBytes.Add(int64(byteCount))
	packetBytes := max(byteCount/8, 4<<10)
	for ; byteCount > 0; byteCount -= packetBytes {
		length := int64(min(byteCount, packetBytes))
		acknowledgmentTime = s.link.enqueue(int(length))
		time.AfterFunc(time.Until(acknowledgmentTime), func() { s.unacknowledgedBytes.Add(-length) })
		if rate := s.pacingRate.Load(); rate > 0 {
			time.Sleep(time.Duration(length) * time.Second / time.Duration(rate))
		}
	}
	return acknowledgmentTime
}

// testTransfer sends frames on several sockets, as a store does.
type testTransfer struct {
	sentBytes atomic.Int64
	senders   sync.WaitGroup
	transfer  *Transfer
}

// startTransfer sends byteCount bytes, or until the test ends if that is 0.
func (l *testLink) startTransfer(p *Pacer, demand Demand, byteCount int64) *testTransfer {
	ctx, transfer, result := l.t.Context(), NewTransfer(demand), &testTransfer{}
	transfer.AddExpectedBytes(byteCount)
	result.transfer = transfer
	var startedBytes atomic.Int64
	for range 8 {
		result.senders.Go(func() {
			socket := &testSocket{link: l}
			for ctx.Err() == nil && (startedBytes.Add(frameBytes) <= byteCount || byteCount == 0) {
				var acknowledgmentTime time.Time
				frame, err := p.Admit(ctx, transfer, "receiver", frameBytes)
				for remaining, length := frameBytes, 0; remaining > 0 && err == nil; remaining -= length {
					if length, err = frame.WaitForChunk(ctx, socket, remaining); err == nil {
						result.sentBytes.Add(int64(length))
						acknowledgmentTime = socket.send(length)
					}
				}
				frame.End()
				time.Sleep(time.Until(acknowledgmentTime))
			}
		})
	}
	l.t.Cleanup(result.senders.Wait)
	return result
}

// measureRates returns the bytes per second of each transfer while wait runs.
func measureRates(wait func(), transfers ...*testTransfer) []float64 {
	rates, start := make([]float64, len(transfers)), time.Now()
	for index, transfer := range transfers {
		rates[index] = -float64(transfer.sentBytes.Load())
	}
	wait()
	for index, transfer := range transfers {
		rates[index] = (rates[index] + float64(transfer.sentBytes.Load())) / time.Since(start).Seconds()
	}
	return rates
}

func sleepFor(duration time.Duration) func() { return func() { time.Sleep(duration) } }

func checkRate(t *testing.T, name string, rate, minimum, maximum float64) {
	t.Helper()
	t.Logf("%s: %.1f MiB/s", name, rate/mebibyte)
	if rate < minimum || rate > maximum {
		t.Errorf("%s has %.1f MiB/s, expected %.1f to %.1f", name, rate/mebibyte, minimum/mebibyte, maximum/mebibyte)
	}
}
