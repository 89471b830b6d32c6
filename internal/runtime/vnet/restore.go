package vnet

import (
	"fmt"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// RestoreEndpoint returns the endpoint of a rank that continues from state, which Capture returned.
// The rank need not be placed on this host yet. Its sockets are made by ReconnectAndInstall. A nil state is
// that of a rank without sockets.
func (j *Job) RestoreEndpoint(rank int, state *vnetpb.Endpoint) (*Endpoint, error) {
	if state == nil {
		state = &vnetpb.Endpoint{FormatVersion: formatVersion}
	}
	e := j.newEndpoint(rank)
	if err := e.restore(state); err != nil {
		e.Close()
		return nil, fmt.Errorf("restore the network of rank %d: %w", rank, err)
	}
	j.registerEndpoint(e)
	return e, nil
}

func (e *Endpoint) restore(state *vnetpb.Endpoint) error {
	if state.FormatVersion != formatVersion {
		return fmt.Errorf("format version %d, expected %d", state.FormatVersion, formatVersion)
	}
	rankCount := len(e.job.getPlacement())
	e.mu.Lock()
	defer e.mu.Unlock()
	e.connectCount, e.bindCount, e.reconnection = state.ConnectCount, state.BindCount, newReconnection(state.Streams)
	e.reconnection.isRestore, e.reconnection.nativeSockets, e.isReconnecting = true, state.NativeSockets, true
	e.reconnection.outboundConnections = state.OutboundConnections
	for _, saved := range state.Streams {
		s := decodeStream(saved)
		if s.peerRank >= rankCount {
			return fmt.Errorf("stream %#x leads to rank %d, but the job has %d ranks", s.end.id, s.peerRank, rankCount)
		}
		e.streams[s.end] = s
	}
	for _, saved := range state.Listeners {
		if err := e.restoreListenerLocked(saved); err != nil {
			return err
		}
	}
	return nil
}

func (e *Endpoint) restoreListenerLocked(saved *vnetpb.Listener) error {
	l := &listener{address: decodeAddress(saved.Address), options: decodeOptions(saved.Options), isShutDown: saved.IsShutDown}
	for _, id := range saved.Backlog {
		s := e.streams[streamEnd{id: id}]
		if s == nil || !s.isInBacklog {
			return fmt.Errorf("the backlog of listener %s names stream %#x, which is missing or accepted", l.address, id)
		}
		l.backlog = append(l.backlog, s)
	}
	guestEnd, err := e.addListenerLocked(l)
	if err != nil {
		return err
	}
	e.storeReplacementLocked(e.reconnection, saved.FileId, guestEnd)
	return nil
}

func decodeStream(saved *vnetpb.Stream) *stream {
	return &stream{
		end:           decodeStreamEnd(saved.End),
		peerRank:      int(saved.PeerRank),
		local:         decodeAddress(saved.LocalAddress),
		peer:          decodeAddress(saved.PeerAddress),
		options:       decodeOptions(saved.Options),
		isInBacklog:   saved.FileId == 0,
		readShutdown:  saved.ReadShutdown,
		writeShutdown: saved.WriteShutdown,
	}
}
