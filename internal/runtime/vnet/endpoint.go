package vnet

import (
	"cmp"
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// Endpoint is the network state of one rank.
type Endpoint struct {
	job        *Job
	rank       int
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	otherSyscallCount atomic.Uint64
	delegates         map[int]func(DelegatedCall)
	interfaceSocket   *socket // See getInterfaceSocket.
	outbound          *Outbound
	resolveSocket     func(name string) uint64

	// peekMu serializes the use of the sockets' queues, which involves temporary options.
	peekMu sync.Mutex

	mu           sync.Mutex
	replacer     FileReplacer
	guestPID     int
	connectCount uint32
	bindCount    uint32
	// streams also holds ends that the guest has closed since the last cut.
	streams             map[streamEnd]*stream
	streamsByFile       map[uint64]*stream
	streamsByConnection map[connectionEnd]*stream
	// injecting holds the ends whose sockets a connect or accept is passing to the guest.
	injecting    map[streamEnd]bool
	listeners    map[uint64]*listener // By file ID.
	sockets      socketStore
	freezeCount  int
	changed      chan struct{} // Closed and replaced when a blocked accept must look again.
	cut          *cut
	reconnection *reconnection
	// isReconnecting is true while a stream's socket may be on its way into the guest.
	isReconnecting bool
	// halfClosed holds the streams whose sockets the monitor keeps open.
	halfClosed       map[*stream]*connection
	lastHoldTime     time.Time
	isCheckingCloses bool                    // True while releaseClosedSockets runs.
	knownSockets     map[uint64]ExternalFile // The last result of listGuestSockets.
}

type streamEnd struct {
	id          uint64
	isInitiator bool
}

func (e streamEnd) getPeer() streamEnd { return streamEnd{e.id, !e.isInitiator} }

func (e streamEnd) compare(other streamEnd) int {
	if e.id != other.id || e.isInitiator == other.isInitiator {
		return cmp.Compare(e.id, other.id)
	}
	if e.isInitiator {
		return -1
	}
	return 1
}

func (e streamEnd) encode() *vnetpb.StreamEnd {
	return &vnetpb.StreamEnd{StreamId: e.id, IsInitiator: e.isInitiator}
}

func decodeStreamEnd(end *vnetpb.StreamEnd) streamEnd {
	return streamEnd{end.GetStreamId(), end.GetIsInitiator()}
}

// stream is one end of a connection between two ranks. It outlives the kernel sockets that carry it.
type stream struct {
	end         streamEnd
	peerRank    int
	local, peer netip.AddrPort

	// The remaining fields are guarded by Endpoint.mu.
	options       optionSet
	isInBacklog   bool
	readShutdown  bool
	writeShutdown bool
	// fileID and connection are zero until a restored stream is reconnected.
	fileID     uint64
	connection *connection
	urgent     sentUrgentData
}

// AddEndpoint returns the endpoint of a rank that starts from its beginning.
func (j *Job) AddEndpoint(rank int) *Endpoint {
	e := j.newEndpoint(rank)
	j.registerEndpoint(e)
	return e
}

func (j *Job) newEndpoint(rank int) *Endpoint {
	e := &Endpoint{
		job:                 j,
		rank:                rank,
		outbound:            NewOutbound(j.config.Outbound, GetRankAddress(rank)),
		streams:             map[streamEnd]*stream{},
		streamsByFile:       map[uint64]*stream{},
		streamsByConnection: map[connectionEnd]*stream{},
		injecting:           map[streamEnd]bool{},
		halfClosed:          map[*stream]*connection{},
		listeners:           map[uint64]*listener{},
		sockets:             newSocketStore(),
		changed:             make(chan struct{}),
	}
	e.ctx, e.cancel = context.WithCancel(j.ctx)
	return e
}

func (j *Job) registerEndpoint(e *Endpoint) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.endpoints[e.rank] = e
}

// SetGuestPID names a process of the rank's VM by its host PID. A restored endpoint needs it before
// ReconnectAndInstall, to recreate UDP and unconnected sockets in the VM's network namespace. Any
// endpoint needs it to find the sockets of a running guest.
func (e *Endpoint) SetGuestPID(pid int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.guestPID = pid
}

// GetOutbound returns the rank's connections to the outside.
func (e *Endpoint) GetOutbound() *Outbound { return e.outbound }

// BeginFreeze makes blocked accept calls react at once to the freezer's interrupt. A set-up in
// progress completes before its thread stops, and connections to a frozen rank still complete.
// Calls nest, because a hold can begin during the brief freeze of a pre-copy.
func (e *Endpoint) BeginFreeze() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.freezeCount++
	e.outbound.setFrozen(true)
	e.broadcastChangeLocked()
}

// EndFreeze ends BeginFreeze and releases the captured bytes. Call it after ReconnectAndInstall, if any.
func (e *Endpoint) EndFreeze() {
	e.mu.Lock()
	defer e.mu.Unlock()
	// A restored guest is frozen without a BeginFreeze.
	if e.freezeCount = max(e.freezeCount-1, 0); e.freezeCount > 0 {
		return
	}
	e.outbound.setFrozen(false)
	e.cut = nil
	if e.reconnection != nil && !e.reconnection.isRestore {
		e.reconnection = nil
	}
}

func (e *Endpoint) broadcastChangeLocked() {
	close(e.changed)
	e.changed = make(chan struct{})
}

// MarkExited records that all processes of the rank have exited. The endpoint refuses connections
// and still takes part in cuts.
func (e *Endpoint) MarkExited() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.pruneLocked(nil)
}

// pruneLocked forgets the listeners and streams that the guest has closed.
func (e *Endpoint) pruneLocked(openFiles map[uint64]ExternalFile) {
	for fileID, l := range e.listeners {
		if _, isOpen := openFiles[fileID]; !isOpen {
			e.removeListenerLocked(l)
		}
	}
	for _, s := range e.streams {
		if _, isOpen := openFiles[s.fileID]; !isOpen && !s.isInBacklog {
			e.removeStreamLocked(s)
		}
	}
}

// attachSocketLocked makes kernelSocket the carrier of s, in place of any earlier one.
func (e *Endpoint) attachSocketLocked(s *stream, kernelSocket *socket) {
	e.job.host.monitor.remove(s.connection)
	e.detachSocketLocked(s)
	s.fileID, s.connection, s.urgent = kernelSocket.fileID, kernelSocket.connection, sentUrgentData{}
	e.streams[s.end], e.streamsByFile[s.fileID], e.streamsByConnection[s.connection.end] = s, s, s
}

func (e *Endpoint) detachSocketLocked(s *stream) {
	e.sockets.drop(s.fileID)
	delete(e.halfClosed, s)
	delete(e.streamsByFile, s.fileID)
	if s.connection != nil {
		delete(e.streamsByConnection, s.connection.end)
	}
}

func (e *Endpoint) removeStreamLocked(s *stream) {
	e.job.host.monitor.recordClosed(s.connection)
	e.detachSocketLocked(s)
	delete(e.streams, s.end)
}

// Close releases the endpoint. It affects no socket that a guest holds, and no other endpoint of the
// same rank.
func (e *Endpoint) Close() {
	e.outbound.Close()
	e.job.mu.Lock()
	if e.job.endpoints[e.rank] == e {
		delete(e.job.endpoints, e.rank)
	}
	e.job.mu.Unlock()
	e.mu.Lock()
	e.cancel()
	for _, s := range e.streams {
		e.job.host.monitor.remove(s.connection)
	}
	e.sockets.dropAll()
	e.pruneLocked(nil)
	e.cut, e.reconnection = nil, nil
	e.mu.Unlock()
	e.goroutines.Wait()
}
