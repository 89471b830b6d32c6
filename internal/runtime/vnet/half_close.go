package vnet

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// While a connection between hosts is half-closed, the monitors keep both its sockets open, so no guest can cause a
// reset unnoticed. A guest's close takes effect once its agent has seen it, within an eighth of the time since the shutdown.
const minCloseCheckPeriod, maxCloseCheckPeriod = 500 * time.Microsecond, 50 * time.Millisecond

func (e *Endpoint) shutDownStream(call socketCall, s *stream) error {
	how, monitor := call.getIntArgument(1), e.job.host.monitor
	if how < unix.SHUT_RD || how > unix.SHUT_RDWR {
		return unix.EINVAL
	}
	if how == unix.SHUT_WR {
		if err := e.announceHalfClose(call, s); err != nil {
			return err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	s.readShutdown = s.readShutdown || how != unix.SHUT_WR
	s.writeShutdown = s.writeShutdown || how != unix.SHUT_RD
	if s.readShutdown && s.writeShutdown {
		monitor.recordClosed(s.connection)
		return unix.Shutdown(call.descriptor, how)
	}
	if how == unix.SHUT_RD {
		return monitor.shutDownReading(s.connection, call.descriptor)
	}
	return monitor.shutDownWriting(s.connection, call.descriptor)
}

// announceHalfClose has both sockets of s held, unless its connection is local, or has had a FIN or a reset.
func (e *Endpoint) announceHalfClose(call socketCall, s *stream) error {
	location := e.job.getPlacement()[s.peerRank]
	e.mu.Lock()
	isNeeded := !e.job.isLocal(location) && !s.readShutdown
	e.mu.Unlock()
	if counters, err := readTCPCounters(call.descriptor); !isNeeded || err != nil || counters.State != unix.BPF_TCP_ESTABLISHED {
		return nil //nolint:nilerr // The shutdown reports the state of the socket.
	}
	request := &vnetpb.Request{Rank: uint32(s.peerRank), Kind: &vnetpb.Request_HalfClose{HalfClose: &vnetpb.HalfCloseRequest{End: s.end.getPeer().encode()}}}
	for retry := (backoff{}); ; {
		response, err := e.job.query(e.ctx, location, request)
		if err == nil && response.Status == vnetpb.Status_STATUS_OK {
			break
		}
		if waitError := retry.wait(e.ctx); waitError != nil {
			return fmt.Errorf("announce a shutdown to rank %d: %w", s.peerRank, errors.Join(waitError, err))
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.holdSocketLocked(s, call.descriptor)
	return nil
}

func (j *Job) answerHalfClose(rank int, request *vnetpb.HalfCloseRequest) *vnetpb.Response {
	e := j.findEndpoint(rank)
	if e == nil {
		return &vnetpb.Response{Status: vnetpb.Status_STATUS_NOT_READY}
	}
	end := decodeStreamEnd(request.End)
	e.mu.Lock()
	s, descriptor, isOpen := e.streams[end], -1, false
	e.mu.Unlock()
	// A socket on its way into the guest is found nowhere.
	for attempt := 0; attempt < 2 && !isOpen; attempt++ {
		if e.isPassingSocket(end) {
			return &vnetpb.Response{Status: vnetpb.Status_STATUS_NOT_READY}
		}
		if s != nil {
			descriptor, isOpen = e.fetchOpenSocket(s)
		}
	}
	if isOpen {
		defer closeDescriptors(descriptor)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case e.streams[end] != s:
		return &vnetpb.Response{Status: vnetpb.Status_STATUS_NOT_READY}
	case isOpen && (!s.readShutdown || !s.writeShutdown):
		e.holdSocketLocked(s, descriptor)
	case s != nil:
		j.host.monitor.recordClosed(s.connection)
	}
	return &vnetpb.Response{Status: vnetpb.Status_STATUS_OK}
}

func (e *Endpoint) isPassingSocket(end streamEnd) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.isReconnecting || e.injecting[end]
}

// holdSocketLocked keeps descriptor, the socket of s, open until the guest has closed it.
func (e *Endpoint) holdSocketLocked(s *stream, descriptor int) {
	if e.ctx.Err() != nil || !e.job.host.monitor.hold(s.connection, descriptor) {
		return
	}
	e.halfClosed[s], e.lastHoldTime = s.connection, time.Now()
	if !e.isCheckingCloses {
		e.isCheckingCloses = true
		e.goroutines.Go(e.releaseClosedSockets)
	}
}

// releaseClosedSockets returns once no socket is held.
func (e *Endpoint) releaseClosedSockets() {
	for period := minCloseCheckPeriod; retry.Sleep(e.ctx, period) == nil; {
		e.mu.Lock()
		streams := slices.Collect(maps.Keys(e.halfClosed))
		e.isCheckingCloses = len(streams) > 0
		period = min(max(time.Since(e.lastHoldTime)/8, minCloseCheckPeriod), maxCloseCheckPeriod)
		e.mu.Unlock()
		if len(streams) == 0 {
			return
		}
		for _, s := range streams {
			e.releaseIfClosed(s)
		}
	}
}

func (e *Endpoint) releaseIfClosed(s *stream) {
	e.mu.Lock()
	c, fileID, isInAgent := e.halfClosed[s], s.fileID, s.isInBacklog || e.injecting[s.end] || e.isReconnecting
	e.mu.Unlock()
	if isInAgent {
		return
	}
	if _, isOpen := e.locateSocket(fileID); isOpen {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.halfClosed[s] == c && !e.isReconnecting {
		e.job.host.monitor.recordClosed(c)
		delete(e.halfClosed, s)
	}
}
