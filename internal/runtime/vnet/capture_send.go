package vnet

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pidfd"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const (
	// idleWaitTimeout bounds the total wait of one rank in readIdleCounters.
	idleWaitTimeout = 5 * time.Millisecond
	// maxSendQueueResponseBytes splits the answer about many full streams into several frames.
	maxSendQueueResponseBytes = 32 << 20
)

// ExternalFile is a socket or pipe that a frozen guest holds. It mirrors vm.ExternalFile.
type ExternalFile struct {
	// ID is the inode number.
	ID uint64
	// PID is a host PID, and Descriptor refers to the file in that process.
	PID, Descriptor int
	IsSocket        bool
}

func (f ExternalFile) fetch() (int, error) {
	descriptor, err := pidfd.FetchThreadDescriptor(f.PID, f.Descriptor)
	if err != nil {
		return -1, fmt.Errorf("fetch descriptor %d of process %d: %w", f.Descriptor, f.PID, err)
	}
	return descriptor, nil
}

// Scope selects the streams that a cut captures.
type Scope struct {
	// MovingRanks selects the streams with an end at one of these ranks. Empty selects all streams.
	MovingRanks []int
}

func (s Scope) includesRank(rank int) bool {
	return len(s.MovingRanks) == 0 || slices.Contains(s.MovingRanks, rank)
}

// cut is the result of CaptureSendQueues. It is immutable.
type cut struct {
	scope      Scope
	files      map[uint64]ExternalFile // The guest's sockets, by ID.
	sendQueues map[streamEnd]*vnetpb.SendQueue
}

// CaptureSendQueues is the first phase of a cut. The rank must be frozen and hold exactly files; nil
// means that it has exited. Other ranks may still run. The guest must not resume during the call.
func (e *Endpoint) CaptureSendQueues(files []ExternalFile, scope Scope) error {
	c := &cut{scope: scope, files: map[uint64]ExternalFile{}, sendQueues: map[streamEnd]*vnetpb.SendQueue{}}
	for _, file := range files {
		if file.IsSocket {
			c.files[file.ID] = file
		}
	}
	e.mu.Lock()
	e.cut, e.reconnection = nil, nil
	e.pruneLocked(c.files)
	streams := e.copyStreamsLocked(scope)
	e.mu.Unlock()

	e.peekMu.Lock()
	defer e.peekMu.Unlock()
	deadline := time.Now().Add(idleWaitTimeout)
	for _, s := range streams {
		if s.isInBacklog {
			continue
		}
		queue, err := captureSendQueue(s, c.files[s.fileID], deadline)
		if err != nil {
			return fmt.Errorf("capture the send queue from rank %d to rank %d: %w", e.rank, s.peerRank, err)
		}
		c.sendQueues[s.end] = queue
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for end, queue := range c.sendQueues {
		if s := e.streams[end]; s != nil {
			s.urgent.describe(queue)
		}
	}
	e.cut = c
	return nil
}

// copyStreamsLocked returns the streams in scope, ordered by ID.
func (e *Endpoint) copyStreamsLocked(scope Scope) []stream {
	var streams []stream
	for _, s := range e.streams {
		if scope.includesRank(e.rank) || scope.includesRank(s.peerRank) {
			streams = append(streams, *s)
		}
	}
	slices.SortFunc(streams, func(a, b stream) int { return a.end.compare(b.end) })
	return streams
}

func captureSendQueue(s stream, file ExternalFile, deadline time.Time) (*vnetpb.SendQueue, error) {
	queue := &vnetpb.SendQueue{Closed: s.readShutdown && s.writeShutdown, WriteShutdown: s.writeShutdown}
	if queue.Closed {
		return queue, nil
	}
	descriptor, err := file.fetch()
	if err != nil {
		return nil, err
	}
	defer closeDescriptors(descriptor)
	counters, err := readIdleCounters(descriptor, deadline)
	if err != nil {
		return nil, err
	}
	var finBytes uint64
	if s.writeShutdown {
		finBytes = 1
	}
	queue.WrittenBytes = counters.Bytes_acked + counters.unacknowledgedBytes - s.connection.writtenOffset - finBytes
	if counters.unacknowledgedBytes > finBytes && counters.State != unix.BPF_TCP_CLOSE {
		queue.Suffix, err = peekSendQueue(descriptor, counters.unacknowledgedBytes)
	}
	return queue, err
}

func (j *Job) answerSendQueues(request *vnetpb.SendQueueRequest) *vnetpb.Response {
	response := &vnetpb.Response{Status: vnetpb.Status_STATUS_OK}
	size := 0
	for _, entry := range request.Entries {
		var queue *vnetpb.SendQueue
		if endpoint := j.findEndpoint(int(entry.Rank)); endpoint != nil {
			queue = endpoint.findSendQueue(decodeStreamEnd(entry.End))
		}
		if queue == nil {
			return &vnetpb.Response{Status: vnetpb.Status_STATUS_NOT_READY}
		}
		response.SendQueues = append(response.SendQueues, queue)
		if size += len(queue.Suffix); size > maxSendQueueResponseBytes {
			break
		}
	}
	return response
}

// findSendQueue returns nil unless the current cut covers end.
func (e *Endpoint) findSendQueue(end streamEnd) *vnetpb.SendQueue {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch s := e.streams[end]; {
	case e.cut == nil:
		return nil
	case e.cut.sendQueues[end] != nil:
		return e.cut.sendQueues[end]
	case s == nil:
		return &vnetpb.SendQueue{Closed: true}
	case s.isInBacklog: // No guest has written to it.
		return &vnetpb.SendQueue{}
	default:
		return nil
	}
}
