package health

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A link measurement has two phases on one connection. First the sender writes lossSegmentCount small segments, too slowly
// to congest any link, and counts its retransmissions. The receiver confirms them with one byte. Then the sender writes as
// fast as it can, until the receiver answers with the rate of its interfaces, rateDuration later.

const (
	lossSegmentCount = 1200
	lossSegmentBytes = 1000
	// lossBurstCount segments are written each millisecond.
	lossBurstCount = 4
	// lossTimeout ends a measurement whose first phase is slowed down by losses.
	lossTimeout = 1500 * time.Millisecond
	// Fewer than minLostSegmentCount retransmissions are an accident.
	minLostSegmentCount = 4

	rateDuration   = 300 * time.Millisecond
	rateWriteBytes = 64 << 10
	// The network limits a sender whose data waits for it during minNetworkShare of the time.
	minNetworkShare    = 0.7
	measurementTimeout = 8 * time.Second
)

// MeasureLink runs the sender's side on conn, whose peer is ServeLinkMeasurements, and closes conn.
func MeasureLink(ctx context.Context, conn net.Conn, readInfo func() (*unix.TCPInfo, error)) (*gangpb.LinkMeasurement, error) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	measurement := &gangpb.LinkMeasurement{}
	first, err := readInfo()
	if err != nil {
		return nil, err
	}
	startTime, startBytes := time.Now(), readInterfaceBytes()
	_ = conn.SetDeadline(startTime.Add(lossTimeout)) // It fails only if conn is closed, as do the writes then.
	sendErr := sendSlowly(conn)
	second, err := readInfo()
	if err != nil || sendErr != nil && !errors.Is(sendErr, os.ErrDeadlineExceeded) {
		return nil, errors.Join(sendErr, err)
	}
	// A duplicate acknowledgment shows that the original segment had arrived.
	if lostCount := int64(second.Total_retrans-first.Total_retrans) - int64(second.Dsack_dups-first.Dsack_dups); lostCount >= minLostSegmentCount {
		measurement.LossRatio = float64(lostCount) / float64(second.Data_segs_out-first.Data_segs_out)
	}
	if sendErr != nil {
		measurement.IsNetworkLimited = isNetworkLimited(first, second, time.Since(startTime))
		recordRates(measurement, float64(second.Bytes_acked-first.Bytes_acked)/time.Since(startTime).Seconds(), startBytes.measureRates(startTime).sent)
		return measurement, nil
	}
	return measurement, measureRate(conn, readInfo, second, measurement)
}

func sendSlowly(conn net.Conn) error {
	segment := make([]byte, lossSegmentBytes)
	for index := range lossSegmentCount {
		if _, err := conn.Write(segment); err != nil {
			return err
		}
		if index%lossBurstCount == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	_, err := io.ReadFull(conn, segment[:1])
	return err
}

func measureRate(conn net.Conn, readInfo func() (*unix.TCPInfo, error), before *unix.TCPInfo, measurement *gangpb.LinkMeasurement) error {
	startTime, startBytes := time.Now(), readInterfaceBytes()
	_ = conn.SetDeadline(startTime.Add(measurementTimeout)) // As above.
	go func() {
		for data, err := make([]byte, rateWriteBytes), error(nil); err == nil; {
			_, err = conn.Write(data) // It ends with the connection.
		}
	}()
	var receivedPerSecond float64
	if err := binary.Read(conn, binary.LittleEndian, &receivedPerSecond); err != nil {
		return fmt.Errorf("read the receiver's rate: %w", err)
	}
	after, err := readInfo()
	if err != nil {
		return err
	}
	elapsed := time.Since(startTime)
	measurement.IsNetworkLimited = isNetworkLimited(before, after, elapsed)
	recordRates(measurement, float64(after.Bytes_acked-before.Bytes_acked)/elapsed.Seconds(), max(receivedPerSecond, startBytes.measureRates(startTime).sent))
	// Otherwise the close would wait behind the queued data.
	return conn.SetDeadline(time.Now())
}

func recordRates(measurement *gangpb.LinkMeasurement, probeRate, interfaceRate float64) {
	measurement.BytesPerSecond = max(probeRate, interfaceRate)
	measurement.OtherBytesPerSecond = measurement.BytesPerSecond - probeRate
}

// isNetworkLimited reports whether the sender kept its queue filled, and the receiver its window open.
func isNetworkLimited(before, after *unix.TCPInfo, elapsed time.Duration) bool {
	waitMicroseconds := int64(after.Busy_time-before.Busy_time) - int64(after.Rwnd_limited-before.Rwnd_limited)
	return after.Notsent_bytes > 0 && float64(waitMicroseconds) >= minNetworkShare*float64(elapsed.Microseconds())
}

// ServeLinkMeasurements runs the receiver's side for each connection, until listener is closed.
func ServeLinkMeasurements(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go serveLinkMeasurement(conn)
	}
}

// serveLinkMeasurement ignores errors, which the sender reports.
func serveLinkMeasurement(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(measurementTimeout))
	if _, err := io.CopyN(io.Discard, conn, lossSegmentCount*lossSegmentBytes); err != nil {
		return
	}
	startTime, startBytes := time.Now(), readInterfaceBytes()
	_, _ = conn.Write([]byte{0})
	defer time.AfterFunc(rateDuration, func() {
		_ = binary.Write(conn, binary.LittleEndian, startBytes.measureRates(startTime).received)
	}).Stop()
	_, _ = io.Copy(io.Discard, conn)
}

// byteCounts are bytes, or bytes per second.
type byteCounts struct{ received, sent float64 }

// interfaceBytes holds the counters of the network interfaces other than loopback, by name.
type interfaceBytes map[string]byteCounts

func readInterfaceBytes() interfaceBytes {
	const sentBytesIndex = 8
	counts := interfaceBytes{}
	text, _ := os.ReadFile("/proc/self/net/dev") // Without it, only the probe's own rate is known.
	for line := range strings.Lines(string(text)) {
		name, values, _ := strings.Cut(strings.TrimSpace(line), ":")
		var current byteCounts
		if fields := strings.Fields(values); name != "lo" && len(fields) > sentBytesIndex {
			_, _ = fmt.Sscan(fields[0]+" "+fields[sentBytesIndex], &current.received, &current.sent)
			counts[name] = current
		}
	}
	return counts
}

// measureRates returns the highest rates of any interface since startTime, when b was read. A sum would count a bond twice.
func (b interfaceBytes) measureRates(startTime time.Time) (rates byteCounts) {
	current, seconds := readInterfaceBytes(), time.Since(startTime).Seconds()
	for name, start := range b {
		rates.received = max(rates.received, (current[name].received-start.received)/seconds)
		rates.sent = max(rates.sent, (current[name].sent-start.sent)/seconds)
	}
	return rates
}
