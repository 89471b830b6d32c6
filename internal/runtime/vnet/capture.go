package vnet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const formatVersion = 1

// Capture is the second phase of a cut. Call it once CaptureSendQueues has returned for every rank
// of the job. It consumes nothing. The state is complete only if the scope includes this rank.
func (e *Endpoint) Capture(ctx context.Context) (*vnetpb.Endpoint, []*vnetpb.StreamCounters, error) {
	e.mu.Lock()
	c := e.cut
	if c == nil {
		e.mu.Unlock()
		return nil, nil, fmt.Errorf("capture the network of rank %d: CaptureSendQueues has not run in this freeze", e.rank)
	}
	state := &vnetpb.Endpoint{FormatVersion: formatVersion, ConnectCount: e.connectCount, BindCount: e.bindCount, Listeners: e.encodeListenersLocked()}
	streams, foreignFiles := e.copyStreamsLocked(c.scope), e.listForeignFilesLocked(c)
	e.mu.Unlock()

	counters, err := e.captureStreams(ctx, c, streams, state)
	if err == nil {
		state.NativeSockets, err = e.captureNativeSockets(foreignFiles)
	}
	if err == nil && c.scope.includesRank(e.rank) {
		state.OutboundConnections, err = e.outbound.capture(c.files)
	}
	// This comes last, because a reset can look like a closed peer to the steps above.
	if checkError := e.job.checkStreams(ctx); checkError != nil {
		err = checkError
	}
	if err != nil {
		return nil, nil, fmt.Errorf("capture the network of rank %d: %w", e.rank, err)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.cut == c {
		e.reconnection = newReconnection(state.Streams)
	}
	return state, counters, nil
}

func (e *Endpoint) encodeListenersLocked() []*vnetpb.Listener {
	var listeners []*vnetpb.Listener
	for _, fileID := range slices.Sorted(maps.Keys(e.listeners)) {
		l := e.listeners[fileID]
		saved := &vnetpb.Listener{FileId: fileID, Address: encodeAddress(l.address), Options: l.options.encode(), IsShutDown: l.isShutDown}
		for _, s := range l.backlog {
			saved.Backlog = append(saved.Backlog, s.end.id)
		}
		listeners = append(listeners, saved)
	}
	return listeners
}

// listForeignFilesLocked returns the sockets to save that the endpoint did not inject.
func (e *Endpoint) listForeignFilesLocked(c *cut) []ExternalFile {
	if !c.scope.includesRank(e.rank) {
		return nil
	}
	var files []ExternalFile
	for fileID, file := range c.files {
		if e.streamsByFile[fileID] == nil && e.listeners[fileID] == nil && !e.outbound.hasRelay(fileID) {
			files = append(files, file)
		}
	}
	return files
}

func (e *Endpoint) captureNativeSockets(files []ExternalFile) ([]*vnetpb.NativeSocket, error) {
	var sockets []*vnetpb.NativeSocket
	for _, file := range files {
		saved, err := captureNativeSocket(file, e.job.config.UsesKernelTCP)
		if err != nil {
			return nil, err
		}
		if saved != nil {
			sockets = append(sockets, saved)
		}
	}
	return sockets, nil
}

// captureStreams appends streams to state, one socket at a time.
func (e *Endpoint) captureStreams(ctx context.Context, c *cut, streams []stream, state *vnetpb.Endpoint) ([]*vnetpb.StreamCounters, error) {
	peerQueues, err := e.job.fetchPeerSendQueues(ctx, streams)
	if err != nil {
		return nil, err
	}
	var allCounters []*vnetpb.StreamCounters
	for i, s := range streams {
		saved, counters, err := e.captureStream(ctx, c, s, peerQueues[i])
		if err != nil {
			return nil, fmt.Errorf("stream from rank %d: %w", s.peerRank, err)
		}
		state.Streams, allCounters = append(state.Streams, saved), append(allCounters, counters)
	}
	return allCounters, nil
}

// fetchPeerSendQueues returns the send queue of each stream's other end, by index.
func (j *Job) fetchPeerSendQueues(ctx context.Context, streams []stream) ([]*vnetpb.SendQueue, error) {
	placement, indexesByLocation := j.getPlacement(), map[Location][]int{}
	for i, s := range streams {
		indexesByLocation[placement[s.peerRank]] = append(indexesByLocation[placement[s.peerRank]], i)
	}
	queues := make([]*vnetpb.SendQueue, len(streams))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(j.getParallelCallCount())
	for location, indexes := range indexesByLocation {
		group.Go(func() error {
			var entries sendQueueEntries
			for _, i := range indexes {
				entries = append(entries, &vnetpb.SendQueueRequest_Entry{Rank: uint32(streams[i].peerRank), End: streams[i].end.getPeer().encode()})
			}
			fetched, err := j.getSendQueueBatcher(location).fetchQueues(ctx, entries)
			for position, queue := range fetched {
				queues[indexes[position]] = queue
			}
			return err
		})
	}
	return queues, group.Wait()
}

func (e *Endpoint) captureStream(ctx context.Context, c *cut, s stream, peerQueue *vnetpb.SendQueue) (*vnetpb.Stream, *vnetpb.StreamCounters, error) {
	descriptor, err := e.fetchStreamSocket(c.files, s)
	if err != nil {
		return nil, nil, err
	}
	defer closeDescriptors(descriptor)
	saved := s.encode()
	saved.Finished = peerQueue.Closed || s.readShutdown && s.writeShutdown
	counters := &vnetpb.StreamCounters{End: saved.End, Rank: uint32(e.rank), Finished: saved.Finished}
	e.peekMu.Lock()
	defer e.peekMu.Unlock()
	switch {
	case !saved.Finished && peerQueue.UrgentLimit > 0:
		err = e.job.host.buffers.receiveUrgentData(ctx, descriptor, s.connection.readOffset+peerQueue.UrgentLimit)
	case peerQueue.Closed && (!s.readShutdown || !s.writeShutdown):
		err = e.waitForLastBytes(ctx, descriptor, s)
	}
	if err != nil {
		return nil, nil, err
	}
	saved.UrgentMark, err = captureWithUrgentData(descriptor, func(peek peekFunc) (err error) {
		if !saved.Finished {
			counters.HasByteCounts, counters.WrittenBytes = true, c.sendQueues[s.end].GetWrittenBytes()
			counters.ConsumedBytes, err = e.captureOpenStream(descriptor, s, peerQueue, peek, saved)
			return err
		}
		length, err := readQueueLength(descriptor)
		if err == nil {
			saved.Inbound, err = peek(length)
		}
		return err
	})
	if offset, limit := saved.UrgentMark.GetOffset(), e.job.host.buffers.getMaxAwaitedBytes(); err == nil && offset >= limit {
		err = fmt.Errorf("%w: an out-of-band byte behind %d unread bytes, over the limit of %d", ErrTransientState, offset, limit)
	}
	if err != nil {
		return nil, nil, err
	}
	saved.ResetPending = saved.Finished && pollDescriptor(descriptor, 0, 0)&unix.POLLERR != 0 && !hasReceivedFIN(descriptor)
	counters.CapturedBytes = uint64(len(saved.Inbound))
	return saved, counters, nil
}

func (e *Endpoint) fetchStreamSocket(files map[uint64]ExternalFile, s stream) (int, error) {
	if !s.isInBacklog {
		return files[s.fileID].fetch()
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.sockets.duplicate(s.fileID)
}

// captureOpenStream joins the receive queue and the peer's send queue in saved. The two overlap by the bytes
// that arrived but were not acknowledged, and leave no gap because the send queue was read first.
func (e *Endpoint) captureOpenStream(descriptor int, s stream, peerQueue *vnetpb.SendQueue, peek peekFunc, saved *vnetpb.Stream) (consumedBytes uint64, err error) {
	counters, err := readTCPCounters(descriptor)
	if err != nil {
		return 0, err
	}
	if counters.State == unix.BPF_TCP_CLOSE && (!s.writeShutdown || !peerQueue.WriteShutdown) {
		return 0, e.job.failStreams(fmt.Errorf("the TCP connection between ranks %d and %d was reset or timed out", e.rank, s.peerRank))
	}
	receivedBytes := counters.Bytes_received - s.connection.readOffset
	saved.ArrivedBytes = counters.unreadBytes
	if peerQueue.WriteShutdown && receivedBytes == peerQueue.WrittenBytes+1 { // The FIN.
		receivedBytes--
		saved.ArrivedBytes++
	}
	missingBytes, suffixBytes := peerQueue.WrittenBytes-receivedBytes, uint64(len(peerQueue.Suffix))
	if receivedBytes > peerQueue.WrittenBytes || missingBytes > suffixBytes {
		return 0, fmt.Errorf("the peer wrote %d bytes, but %d arrived and its send queue holds %d: %w", peerQueue.WrittenBytes, receivedBytes, suffixBytes, ErrTransient)
	}
	queued, err := peek(counters.unreadBytes)
	saved.Inbound = append(queued, peerQueue.Suffix[suffixBytes-missingBytes:]...)
	return receivedBytes - counters.unreadBytes, err
}

// waitForLastBytes returns once the receive queue holds all bytes of a peer that has closed its end.
func (e *Endpoint) waitForLastBytes(ctx context.Context, descriptor int, s stream) error {
	err := e.job.host.buffers.drainClosedPeer(ctx, descriptor)
	if errors.Is(err, errLastBytesDropped) {
		return e.job.failStreams(fmt.Errorf("the TCP connection from rank %d to rank %d: %w", s.peerRank, e.rank, err))
	}
	return err
}

func (s stream) encode() *vnetpb.Stream {
	saved := &vnetpb.Stream{
		End:           s.end.encode(),
		PeerRank:      uint32(s.peerRank),
		LocalAddress:  encodeAddress(s.local),
		PeerAddress:   encodeAddress(s.peer),
		Options:       s.options.encode(),
		ReadShutdown:  s.readShutdown,
		WriteShutdown: s.writeShutdown,
	}
	if !s.isInBacklog {
		saved.FileId = s.fileID
	}
	return saved
}
