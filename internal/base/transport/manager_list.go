package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
)

// managersKey is the key in a call's trailer that lists the managers' addresses, once they differ from the original ones.
const managersKey = "gang-managers"

// AnnounceManagers returns the options with which a manager's server tells each LeaderConn the result of listAddresses.
func AnnounceManagers(listAddresses func() []string) []grpc.ServerOption {
	announce := func(ctx context.Context) {
		if addresses := listAddresses(); len(addresses) > 0 {
			_ = grpc.SetTrailer(ctx, metadata.MD{managersKey: addresses}) // It fails only if the call has ended.
		}
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			defer announce(ctx)
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			defer announce(stream.Context())
			return handler(service, stream)
		}),
	}
}

// managerList has a connection to every manager that is configured or has been announced. It forgets none, because an
// announcement may be outdated. But it waits only for those of the newest, since a removed manager's machine may be off.
type managerList struct {
	dial              dialFunc
	getFailureTimeout func() time.Duration
	configured        []string
	// conns only grows. Its slice is replaced, never modified.
	conns atomic.Pointer[[]*managerConn]
	// current holds the addresses of the newest announcement, or else configured.
	current atomic.Pointer[[]string]

	// mu serializes changes.
	mu       sync.Mutex
	isClosed bool
}

func (l *managerList) getConns() []*managerConn { return *l.conns.Load() }

// setAddresses selects the configured addresses if addresses is empty.
func (l *managerList) setAddresses(addresses []string) error {
	if len(addresses) == 0 {
		addresses = l.configured
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	for _, address := range addresses {
		if slices.ContainsFunc(l.getConns(), func(manager *managerConn) bool { return manager.address == address }) {
			continue
		}
		manager, err := newManagerConn(address, l)
		if err != nil {
			return err
		}
		l.conns.Store(new(append(slices.Clip(l.getConns()), manager)))
	}
	l.current.Store(&addresses)
	return nil
}

// findUsable returns the first index from start on whose manager is current or connected. The others connect in the background.
func (l *managerList) findUsable(start int) int {
	current, conns := *l.current.Load(), l.getConns()
	for index := start; ; index = (index + 1) % len(conns) {
		if manager := conns[index]; slices.Contains(current, manager.address) || manager.conn.GetState() == connectivity.Ready {
			return index
		}
		conns[index].conn.Connect()
	}
}

func (l *managerList) close() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isClosed = true
	for _, manager := range l.getConns() {
		err = errors.Join(err, manager.conn.Close())
	}
	return err
}

// announcingStream passes on the announcement at the end of a stream.
type announcingStream struct {
	grpc.ClientStream
	conn *LeaderConn
}

func (s announcingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err != nil {
		s.conn.applyAnnouncement(s.Trailer(), false)
	}
	return err
}
