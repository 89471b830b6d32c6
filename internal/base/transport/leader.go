package transport

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/internal/base/pki"
)

const (
	minRetryDelay      = 10 * time.Millisecond
	maxRetryDelay      = 200 * time.Millisecond
	maxRedirectionTime = time.Second
)

// ErrNotLeader is a follower's answer.
var ErrNotLeader = status.Error(codes.Unavailable, "this manager is not the leader")

// LeaderConn is a gRPC connection to whichever manager leads. A unary call is repeated on the
// next manager after UNAVAILABLE, so it must be idempotent. A stream is not repeated, but after
// it fails with UNAVAILABLE the next call goes to another manager.
type LeaderConn struct {
	managers []*managerConn
	// The index in managers at which calls start.
	current      atomic.Int32
	retryTimeout time.Duration
}

// DialLeader returns a connection to the leader among addresses. It performs no I/O.
func DialLeader(addresses []string, credentials *pki.Credentials) (*LeaderConn, error) {
	return newLeaderConn(addresses, newDialer(credentials.NewClientConfig(pki.RoleManager), ProtocolGRPC))
}

// DialJoin is DialLeader for the join servers of managers whose authority has fingerprint.
func DialJoin(addresses []string, fingerprint string) (*LeaderConn, error) {
	return newLeaderConn(addresses, newDialer(pki.NewJoinConfig(fingerprint), ProtocolJoin))
}

func newLeaderConn(addresses []string, dial dialFunc) (*LeaderConn, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no manager address")
	}
	c := &LeaderConn{}
	for _, address := range addresses {
		manager, err := newManagerConn(address, dial, len(addresses) > 1)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.managers = append(c.managers, manager)
	}
	return c, nil
}

// SetRetryTimeout makes a call fail with UNAVAILABLE once timeout has passed since its first
// failure. By default it is repeated until its context ends. It must precede the first call.
func (c *LeaderConn) SetRetryTimeout(timeout time.Duration) {
	c.retryTimeout = timeout
}

// SetFailureTimeout makes the connection leave a manager that is silent for half of getTimeout's
// result. It must precede the first call.
func (c *LeaderConn) SetFailureTimeout(getTimeout func() time.Duration) {
	for _, manager := range c.managers {
		manager.getFailureTimeout = getTimeout
	}
}

// Invoke implements grpc.ClientConnInterface.
func (c *LeaderConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return c.repeatCall(ctx, func(index int) (bool, error) {
		manager := c.managers[index]
		manager.callCount.Add(1)
		defer manager.callCount.Add(-1)
		var server peer.Peer
		err := manager.conn.Invoke(ctx, method, request, reply, append(slices.Clip(options), grpc.Peer(&server))...)
		return server.Addr != nil, err
	})
}

// NewStream implements grpc.ClientConnInterface.
func (c *LeaderConn) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	var stream grpc.ClientStream
	err := c.repeatCall(ctx, func(index int) (_ bool, err error) {
		manager := c.managers[index]
		onFinish := grpc.OnFinish(func(err error) {
			if status.Code(err) == codes.Unavailable {
				c.skipManager(index)
			}
		})
		stream, err = manager.conn.NewStream(ctx, description, method, append(slices.Clip(options), onFinish)...)
		if err == nil {
			manager.callCount.Add(1)
			context.AfterFunc(stream.Context(), func() { manager.callCount.Add(-1) })
		}
		return false, err
	})
	return stream, err
}

// Close ends all calls.
func (c *LeaderConn) Close() error {
	var err error
	for _, manager := range c.managers {
		err = errors.Join(err, manager.conn.Close())
	}
	return err
}

func (c *LeaderConn) repeatCall(ctx context.Context, call func(index int) (wasConnected bool, err error)) error {
	var firstFailure time.Time
	// lastFailure is that of the newest round, and the leader's own if it has answered.
	var lastFailure error
	hasLeaderAnswered := false
	delay := minRetryDelay
	for attempt := 1; ; attempt++ {
		index := int(c.current.Load())
		startTime := time.Now()
		wasConnected, err := call(index)
		if err != nil && ctx.Err() != nil && lastFailure != nil {
			return status.Errorf(status.FromContextError(ctx.Err()).Code(), "%v: no leader answered: %s", ctx.Err(), status.Convert(lastFailure).Message())
		}
		if status.Code(err) != codes.Unavailable {
			return err
		}
		c.skipManager(index)
		if !hasLeaderAnswered {
			lastFailure, hasLeaderAnswered = err, wasConnected && !errors.Is(err, ErrNotLeader)
		}
		// A follower answers at once, so a manager that held the call for longer was the leader.
		if attempt == 1 || wasConnected && time.Since(startTime) > maxRedirectionTime {
			firstFailure = time.Now()
		}
		if attempt%len(c.managers) != 0 {
			continue
		}
		if hasLeaderAnswered = false; c.retryTimeout > 0 && time.Since(firstFailure) > c.retryTimeout {
			return lastFailure
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

// skipManager moves past index, unless a concurrent call already has.
func (c *LeaderConn) skipManager(index int) {
	c.current.CompareAndSwap(int32(index), int32((index+1)%len(c.managers)))
}
