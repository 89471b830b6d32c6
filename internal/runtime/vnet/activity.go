package vnet

// ReadTransferState returns a count that changes when one of the rank's streams sends or receives a byte, and
// whether any sent byte is on its way. It takes a few system calls for each stream.
func (e *Endpoint) ReadTransferState() (byteCount uint64, hasBytesInFlight bool) {
	for _, s := range e.listOpenStreams() {
		if counters, isOpen := e.readStreamCounters(s); isOpen {
			byteCount += counters.Bytes_received + counters.Bytes_acked
			hasBytesInFlight = hasBytesInFlight || counters.Unacked > 0 && counters.Snd_wnd > 0
		}
	}
	return byteCount, hasBytesInFlight
}

// HasStreams reports whether the rank has a stream to a rank, or has closed one since the last cut. It makes no system call.
func (e *Endpoint) HasStreams() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.streams) > 0
}

func (e *Endpoint) listOpenStreams() (streams []*stream) {
	e.mu.Lock()
	pid, streamsByFileID := e.guestPID, map[uint64]*stream{}
	for _, s := range e.streams {
		streamsByFileID[s.fileID] = s
	}
	e.mu.Unlock()
	for fileID := range listGuestSockets(pid) {
		if s := streamsByFileID[fileID]; s != nil {
			streams = append(streams, s)
		}
	}
	return streams
}

func (e *Endpoint) readStreamCounters(s *stream) (counters tcpCounters, isOpen bool) {
	descriptor, isOpen := e.fetchOpenSocket(s)
	if !isOpen {
		return counters, false
	}
	defer closeDescriptors(descriptor)
	counters, err := readTCPCounters(descriptor)
	return counters, err == nil
}

// StreamMeter counts the bytes that a rank's streams receive. The zero value has no streams. It is not safe for concurrent use.
type StreamMeter struct {
	endpoint *Endpoint
	// previousCounts has the last reading of each open stream.
	previousCounts map[*stream]uint64
	totalBytes     uint64
}

// AddOpenStreams makes the meter count, from now on, the streams that e has open.
func (m *StreamMeter) AddOpenStreams(e *Endpoint) {
	if m.endpoint != e {
		m.endpoint, m.previousCounts = e, map[*stream]uint64{}
	}
	for _, s := range e.listOpenStreams() {
		if _, isKnown := m.previousCounts[s]; isKnown {
			continue
		}
		if counters, isOpen := e.readStreamCounters(s); isOpen {
			m.previousCounts[s] = counters.Bytes_received
		}
	}
}

// ReadBytes returns the total, which never falls.
func (m *StreamMeter) ReadBytes() uint64 {
	for s, previous := range m.previousCounts {
		counters, isOpen := m.endpoint.readStreamCounters(s)
		if !isOpen {
			delete(m.previousCounts, s)
			continue
		}
		// A reconnection starts the counter again.
		m.totalBytes += counters.Bytes_received - min(previous, counters.Bytes_received)
		m.previousCounts[s] = counters.Bytes_received
	}
	return m.totalBytes
}
