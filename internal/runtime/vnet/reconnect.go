package vnet

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// reconnection replaces the sockets of captured streams. The initiator of each stream requests the new
// connection. The two ends swap their inbound bytes, and each writes the other's into its socket.
type reconnection struct {
	streams             []*vnetpb.Stream
	nativeSockets       []*vnetpb.NativeSocket
	outboundConnections []*vnetpb.OutboundConnection
	isRestore           bool
	// admitted receives one result for each entry of awaited.
	admitted chan error

	// The remaining fields are guarded by Endpoint.mu.
	isStarted    bool
	operation    uint64
	awaited      map[uint64]*vnetpb.Stream // By stream ID, until the initiator's request arrives.
	transfers    []transfer
	replacements map[uint64]uint64 // New file IDs by old ones. The sockets are in Endpoint.sockets.
}

func newReconnection(streams []*vnetpb.Stream) *reconnection {
	r := &reconnection{streams: streams, awaited: map[uint64]*vnetpb.Stream{}, replacements: map[uint64]uint64{}}
	for _, saved := range streams {
		if isAwaited(saved) {
			r.awaited[saved.End.GetStreamId()] = saved
		}
	}
	r.admitted = make(chan error, len(r.awaited))
	return r
}

func isAwaited(saved *vnetpb.Stream) bool {
	return !saved.Finished && !saved.End.GetIsInitiator()
}

// ReconnectAndInstall passes to install new sockets with the in-flight bytes preloaded, by the IDs of
// the files that they replace: all sockets for a restored endpoint, otherwise the streams of the last
// Capture. It closes them afterwards. It must run for all ranks at once, with the same operation. After
// an error the incarnation must restart.
//
// The sockets of many ranks together could exceed RLIMIT_NOFILE, so the host bounds those being
// installed, and install must not wait for another rank.
func (e *Endpoint) ReconnectAndInstall(ctx context.Context, operation uint64, install func(map[uint64]*os.File) error) error {
	r, err := e.reconnectStreams(ctx, operation)
	if err != nil {
		return err
	}
	weight := int64(min(len(r.streams), installDescriptorBudget))
	if err := e.job.host.installBudget.Acquire(ctx, weight); err != nil {
		return fmt.Errorf("install the sockets of rank %d: %w", e.rank, err)
	}
	defer e.job.host.installBudget.Release(weight)
	files, err := e.takeReplacements(r)
	if err != nil {
		return err
	}
	defer closeFiles(files)
	err = install(files)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.isReconnecting = false
	return err
}

func (e *Endpoint) reconnectStreams(ctx context.Context, operation uint64) (*reconnection, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	r, err := e.startReconnection(operation)
	if err == nil {
		err = e.replaceStreams(ctx, r)
	}
	if err == nil {
		err = e.waitForTransfers(ctx, r)
	}
	if err == nil {
		err = e.replaceNativeSockets(r)
	}
	if err != nil {
		return nil, fmt.Errorf("reconnect rank %d in operation %d: %w", e.rank, operation, err)
	}
	return r, nil
}

func (e *Endpoint) startReconnection(operation uint64) (*reconnection, error) {
	if current := e.job.getOperation(); operation < current {
		return nil, fmt.Errorf("the placement is from the later operation %d", current)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.reconnection == nil {
		e.reconnection = newReconnection(nil)
	}
	if e.reconnection.isStarted {
		return nil, fmt.Errorf("the captured streams were already reconnected in operation %d", e.reconnection.operation)
	}
	e.reconnection.isStarted, e.reconnection.operation, e.isReconnecting = true, operation, true
	return e.reconnection, nil
}

func (e *Endpoint) replaceStreams(ctx context.Context, r *reconnection) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(e.job.getParallelCallCount())
	for _, saved := range r.streams {
		if saved.Finished {
			group.Go(func() error { return e.replaceFinishedStream(groupContext, r, saved) })
		} else if !isAwaited(saved) {
			group.Go(func() error { return e.requestReconnection(groupContext, r, saved) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for remaining := cap(r.admitted); remaining > 0; remaining-- {
		select {
		case err := <-r.admitted:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return fmt.Errorf("wait for %d streams from other ranks: %w", remaining, ctx.Err())
		}
	}
	return nil
}

func (e *Endpoint) replaceFinishedStream(ctx context.Context, r *reconnection, saved *vnetpb.Stream) error {
	kernelSocket, err := e.job.host.createFinishedSocket(ctx, saved)
	if err != nil {
		return fmt.Errorf("stream from rank %d: %w", saved.PeerRank, err)
	}
	return e.attachSocket(ctx, r, saved, kernelSocket, nil)
}

func (e *Endpoint) requestReconnection(ctx context.Context, r *reconnection, saved *vnetpb.Stream) error {
	reconnect := &vnetpb.ReconnectRequest{StreamId: saved.End.StreamId, Operation: r.operation, Preload: e.job.host.buildPreload(saved)}
	request := &vnetpb.Request{Rank: saved.PeerRank, Kind: &vnetpb.Request_Reconnect{Reconnect: reconnect}}
	opened, err := e.openSocket(ctx, request, func(peer *Endpoint, takeSocket socketSource) (vnetpb.Status, error) {
		return peer.admitReconnection(reconnect, takeSocket)
	})
	if err != nil {
		return err
	}
	if opened.status != vnetpb.Status_STATUS_OK {
		return fmt.Errorf("rank %d rejected stream %#x: %s", saved.PeerRank, reconnect.StreamId, opened.status)
	}
	return e.attachSocket(ctx, r, saved, opened.socket, opened.preload)
}

func (e *Endpoint) admitReconnection(reconnect *vnetpb.ReconnectRequest, takeSocket socketSource) (vnetpb.Status, error) {
	r, saved, status := e.claimAwaitedStream(reconnect)
	if status != vnetpb.Status_STATUS_OK {
		return status, nil
	}
	kernelSocket, err := takeSocket(e.job.host.buildPreload(saved))
	if err == nil {
		err = e.attachSocket(e.ctx, r, saved, kernelSocket, reconnect.Preload)
	}
	r.admitted <- err
	return status, err
}

func (e *Endpoint) claimAwaitedStream(reconnect *vnetpb.ReconnectRequest) (*reconnection, *vnetpb.Stream, vnetpb.Status) {
	if reconnect.Operation < e.job.getOperation() {
		return nil, nil, vnetpb.Status_STATUS_STALE
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	r := e.reconnection
	if r == nil || !r.isStarted {
		return nil, nil, vnetpb.Status_STATUS_NOT_READY
	}
	saved := r.awaited[reconnect.StreamId]
	if saved == nil || r.operation != reconnect.Operation {
		return nil, nil, vnetpb.Status_STATUS_STALE
	}
	delete(r.awaited, reconnect.StreamId)
	return r, saved, vnetpb.Status_STATUS_OK
}

// attachSocket writes outbound to kernelSocket and makes it carry the saved stream. It takes
// ownership of kernelSocket.
func (e *Endpoint) attachSocket(ctx context.Context, r *reconnection, saved *vnetpb.Stream, kernelSocket *socket, outbound *vnetpb.Preload) error {
	err := e.job.host.prepareSocket(ctx, saved, kernelSocket, outbound)
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.streams[decodeStreamEnd(saved.End)]
	if err == nil && (s == nil || e.ctx.Err() != nil) {
		err = errors.New("the endpoint was closed")
	}
	if err != nil {
		e.job.host.discardSocket(kernelSocket)
		return fmt.Errorf("stream to rank %d: %w", saved.PeerRank, err)
	}
	e.attachSocketLocked(s, kernelSocket)
	if outbound != nil {
		r.transfers = append(r.transfers, transfer{saved, *kernelSocket, outbound.AwaitedBytes})
	}
	if outbound.GetIsWriteShutdown() || saved.WriteShutdown {
		e.holdSocketLocked(s, kernelSocket.descriptor)
	}
	if saved.WriteShutdown {
		_ = e.job.host.monitor.shutDownWriting(s.connection, kernelSocket.descriptor) // The peer may have reset the connection.
	}
	e.storeReplacementLocked(r, saved.FileId, kernelSocket)
	return nil
}

func (h *Host) prepareSocket(ctx context.Context, saved *vnetpb.Stream, kernelSocket *socket, outbound *vnetpb.Preload) error {
	err := h.buffers.preloadInbound(ctx, kernelSocket.descriptor, outbound.GetData(), outbound.GetUrgentMark())
	// The other guest may already run and have closed the stream. The monitor reports a real reset.
	if err != nil && !errors.Is(err, unix.EPIPE) && !errors.Is(err, unix.ECONNRESET) {
		return err
	}
	return errors.Join(decodeOptions(saved.Options).applyToStream(kernelSocket.descriptor), unix.SetNonblock(kernelSocket.descriptor, false))
}

// storeReplacementLocked keeps kernelSocket for the guest. oldFileID is 0 for a socket in a backlog.
func (e *Endpoint) storeReplacementLocked(r *reconnection, oldFileID uint64, kernelSocket *socket) {
	e.sockets.put(kernelSocket.fileID, kernelSocket.descriptor)
	if oldFileID != 0 {
		r.replacements[oldFileID] = kernelSocket.fileID
	}
}

func (e *Endpoint) replaceNativeSockets(r *reconnection) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, saved := range r.nativeSockets {
		kernelSocket, err := restoreNativeSocket(e.guestPID, saved)
		if err != nil {
			return fmt.Errorf("recreate socket %d of type %d: %w", saved.FileId, saved.Type, err)
		}
		e.storeReplacementLocked(r, saved.FileId, kernelSocket)
	}
	sockets, err := e.outbound.restore(e.guestPID, r.outboundConnections)
	for oldFileID, kernelSocket := range sockets {
		e.storeReplacementLocked(r, oldFileID, kernelSocket)
	}
	return err
}

func (e *Endpoint) takeReplacements(r *reconnection) (map[uint64]*os.File, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.reconnection = nil
	files := make(map[uint64]*os.File, len(r.replacements))
	for oldFileID, fileID := range r.replacements {
		descriptor, err := e.sockets.take(fileID)
		if err != nil {
			closeFiles(files)
			return nil, fmt.Errorf("reconnect rank %d: %w", e.rank, err)
		}
		files[oldFileID] = os.NewFile(uintptr(descriptor), "socket")
		if s := e.streamsByFile[fileID]; s != nil && s.readShutdown {
			_ = e.job.host.monitor.shutDownReading(s.connection, descriptor) // It takes effect even when it reports ENOTCONN.
		}
	}
	return files, nil
}

func closeFiles(files map[uint64]*os.File) {
	for _, file := range files {
		file.Close()
	}
}
