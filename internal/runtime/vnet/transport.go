package vnet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// socket is a kernel socket for one end of a stream, while the agent still holds it.
type socket struct {
	descriptor int
	fileID     uint64
	connection *connection // Nil unless the socket carries a stream.
}

// connection is what the agent remembers about one end of a TCP connection.
type connection struct {
	end connectionEnd
	// The kernel's byte counters include the SYN and the session's frames.
	writtenOffset uint64
	readOffset    uint64
}

type connectionEnd struct {
	id       uint64
	isDialer bool
}

func (e connectionEnd) getPeer() connectionEnd { return connectionEnd{e.id, !e.isDialer} }

func (e connectionEnd) encode() *vnetpb.ConnectionEnd {
	return &vnetpb.ConnectionEnd{ConnectionId: e.id, IsDialer: e.isDialer}
}

func decodeConnectionEnd(end *vnetpb.ConnectionEnd) connectionEnd {
	return connectionEnd{end.GetConnectionId(), end.GetIsDialer()}
}

// socketSource accepts a set-up request: it delivers preload to the requesting end, and returns the
// socket for the requested end.
type socketSource func(preload *vnetpb.Preload) (*socket, error)

// admitFunc is the requested end's handler of a set-up request. It calls takeSocket at most once.
type admitFunc func(peer *Endpoint, takeSocket socketSource) (vnetpb.Status, error)

// openedSocket is the requesting end's result. Only status is set unless it is STATUS_OK.
type openedSocket struct {
	status  vnetpb.Status
	socket  *socket
	preload *vnetpb.Preload
}

// openSocket sends a set-up request to request.Rank, and repeats it until that rank is ready. If
// the rank is on this host, admit runs in place of the request. After an error it is unknown
// whether the other end exists.
func (e *Endpoint) openSocket(ctx context.Context, request *vnetpb.Request, admit admitFunc) (openedSocket, error) {
	for retry := (backoff{}); ; {
		var result openedSocket
		var err error
		if location := e.job.getPlacement()[request.Rank]; e.job.isLocal(location) {
			result, err = e.job.openLocalSocket(request, admit)
		} else {
			result, err = e.job.openRemoteSocket(ctx, location, request)
		}
		if err != nil || result.status != vnetpb.Status_STATUS_NOT_READY {
			return result, err
		}
		if err := retry.wait(ctx); err != nil {
			return result, fmt.Errorf("wait for rank %d: %w", request.Rank, err)
		}
	}
}

func (j *Job) openLocalSocket(request *vnetpb.Request, admit admitFunc) (result openedSocket, err error) {
	peer := j.findEndpoint(int(request.Rank))
	if peer == nil {
		return openedSocket{status: vnetpb.Status_STATUS_NOT_READY}, nil
	}
	result.status, err = admit(peer, func(preload *vnetpb.Preload) (*socket, error) {
		pair, err := j.host.createLocalPair()
		result.socket, result.preload = pair[0], preload
		return pair[1], err
	})
	if err != nil {
		j.host.discardSocket(result.socket)
	}
	return result, err
}

func (j *Job) openRemoteSocket(ctx context.Context, location Location, request *vnetpb.Request) (openedSocket, error) {
	j.recordDialedHost(location.Host)
	s, err := j.acquireStreamSession(ctx, location)
	if err != nil {
		j.host.logger.Debug("stream set-up will be retried", "job", j.config.ID, "error", err)
		return openedSocket{status: vnetpb.Status_STATUS_NOT_READY}, nil
	}
	defer s.conn.Close()
	request.Host, request.ConnectionId = j.config.HostName, rand.Uint64()
	result := openedSocket{status: vnetpb.Status_STATUS_NOT_READY}
	result.socket, err = j.convertSession(s, request.ConnectionId, location.Host, func() error {
		for retry := (backoff{}); ; {
			response, err := s.call(ctx, request)
			if err != nil {
				return fmt.Errorf("request a stream to rank %d from host %s: %w", request.Rank, location.Host, err)
			}
			if result.status, result.preload = response.Status, response.Preload; result.status != vnetpb.Status_STATUS_NOT_READY {
				return nil
			}
			if err := retry.wait(ctx); err != nil {
				return fmt.Errorf("wait for rank %d on host %s: %w", request.Rank, location.Host, err)
			}
		}
	})
	if result.status != vnetpb.Status_STATUS_OK {
		j.host.discardSocket(result.socket)
	}
	return result, err
}

func (j *Job) acceptSocket(s *session, request *vnetpb.Request, preload *vnetpb.Preload) (*socket, error) {
	defer s.conn.Close()
	return j.convertSession(s, request.ConnectionId, request.Host, func() error {
		return s.send(&vnetpb.Response{Status: vnetpb.Status_STATUS_OK, Preload: preload})
	})
}

// convertSession turns the connection of s into a guest's socket. It calls finishHandshake once the
// socket is configured and monitored, because the other guest can use the stream from then on.
func (j *Job) convertSession(s *session, connectionID uint64, peerHost string, finishHandshake func() error) (*socket, error) {
	descriptor, err := duplicateDescriptor(s.conn)
	if err != nil {
		return nil, err
	}
	result := &socket{descriptor: descriptor, connection: &connection{end: connectionEnd{connectionID, s.isDialer}}}
	w := &watch{
		end:      result.connection.end,
		job:      j,
		peerHost: peerHost,
		local:    s.conn.LocalAddr().(*net.TCPAddr).AddrPort(),
		remote:   s.conn.RemoteAddr().(*net.TCPAddr).AddrPort(),
	}
	var repairError error
	w.bases, repairError = readSequenceBases(descriptor, s)
	j.host.monitor.add(descriptor, w)
	result.fileID, err = getFileID(descriptor)
	if err = errors.Join(err, repairError, configureTCP(descriptor)); err == nil {
		err = finishHandshake()
	}
	if err != nil {
		j.host.discardSocket(result)
		return nil, err
	}
	result.connection.writtenOffset, result.connection.readOffset = s.countWrittenSequence(), s.readBytes
	return result, nil
}

// countWrittenSequence returns what tcpi_bytes_acked will be once the peer has acknowledged all. It counts the SYN on the dialer's end only.
func (s *session) countWrittenSequence() uint64 {
	if s.isDialer {
		return s.writtenBytes + 1
	}
	return s.writtenBytes
}

const streamUserTimeoutMilliseconds = math.MaxInt32

// configureTCP disables every timer that could end a connection during a pause or partition.
func configureTCP(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, streamUserTimeoutMilliseconds),
		// A low net.ipv4.tcp_notsent_lowat would stop preloading before the buffer is full.
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, math.MaxInt32),
	)
}

// discardSocket closes a socket that no guest will get. s may be nil.
func (h *Host) discardSocket(s *socket) {
	if s != nil {
		h.monitor.remove(s.connection)
		closeDescriptors(s.descriptor)
	}
}
