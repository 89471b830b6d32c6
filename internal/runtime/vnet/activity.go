package vnet

// ReadTransferState returns a count that changes when one of the rank's streams sends or receives a byte, and
// whether any sent byte is on its way. It takes a few system calls for each stream.
func (e *Endpoint) ReadTransferState() (byteCount uint64, hasBytesInFlight bool) {
	e.mu.Lock()
	pid, streamsByFileID := e.guestPID, map[uint64]*stream{}
	for _, s := range e.streams {
		streamsByFileID[s.fileID] = s
	}
	e.mu.Unlock()
	for fileID := range listGuestSockets(pid) {
		if streamsByFileID[fileID] == nil {
			continue
		}
		descriptor, isOpen := e.fetchOpenSocket(streamsByFileID[fileID])
		if !isOpen {
			continue
		}
		counters, err := readTCPCounters(descriptor)
		if closeDescriptors(descriptor); err == nil {
			byteCount += counters.Bytes_received + counters.Bytes_acked
			hasBytesInFlight = hasBytesInFlight || counters.Unacked > 0 && counters.Snd_wnd > 0
		}
	}
	return byteCount, hasBytesInFlight
}
