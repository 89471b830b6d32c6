package transport

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/internal/base/liveness"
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
// it fails with UNAVAILABLE the next call goes to another manager. It also uses the managers
// that any of them announces.
type LeaderConn struct {
	managers managerList
	// The index in managers at which calls start.
	current                       atomic.Int32
	retryTimeout, electionTimeout time.Duration
	clusterID                     atomic.Pointer[string]
	// resumeTimeouts is by full method name.
	resumeTimeouts map[string]time.Duration
	onLeaderAnswer func(announced []string)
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
	c := &LeaderConn{managers: managerList{dial: dial, configured: addresses, getFailureTimeout: new(liveness.Timeout).Get}, onLeaderAnswer: func([]string) {}}
	c.managers.conns.Store(new([]*managerConn))
	if err := c.managers.setAddresses(nil); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// SetManagers takes the managers' addresses as they were announced. With none, they are those of DialLeader again.
// An announcement with a malformed address is ignored.
func (c *LeaderConn) SetManagers(announced []string) {
	_ = c.managers.setAddresses(announced)
}

// GetManagers returns the addresses of the newest announcement, or else those of DialLeader.
func (c *LeaderConn) GetManagers() []string { return *c.managers.current.Load() }

// OnLeaderAnswer has observe receive the announcement, which may be empty, of each unary call that succeeds. It must precede the first call.
func (c *LeaderConn) OnLeaderAnswer(observe func(announced []string)) {
	c.onLeaderAnswer = observe
}

// applyAnnouncement takes the lack of one only from the leader, where it follows a restore.
func (c *LeaderConn) applyAnnouncement(trailer metadata.MD, isFromLeader bool) {
	announced := trailer.Get(managersKey)
	if isFromLeader || len(announced) > 0 {
		c.SetManagers(announced)
	}
	if isFromLeader {
		c.onLeaderAnswer(announced)
	}
}

// SetRetryTimeout makes a call fail with UNAVAILABLE once timeout has passed since its first
// failure. By default it is repeated until its context ends. It must precede the first call.
func (c *LeaderConn) SetRetryTimeout(timeout time.Duration) {
	c.retryTimeout = timeout
}

// SetElectionTimeout replaces the retry timeout of unary calls while most managers answer that they do not lead, so that
// they can still elect one. It must precede the first call.
func (c *LeaderConn) SetElectionTimeout(timeout time.Duration) {
	c.electionTimeout = timeout
}

// SetResumeTimeouts replaces the retry timeout of unary calls, by full method name, if a leader has worked
// on the call and some manager still answers. It must precede the first call.
func (c *LeaderConn) SetResumeTimeouts(timeouts map[string]time.Duration) {
	c.resumeTimeouts = timeouts
}

// SetFailureTimeout makes the connection leave a manager that is silent for half of getTimeout's
// result. It must precede the first call.
func (c *LeaderConn) SetFailureTimeout(getTimeout func() time.Duration) {
	c.managers.getFailureTimeout = getTimeout
}

// Invoke implements grpc.ClientConnInterface.
func (c *LeaderConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	attemptCount := 0
	return c.repeatCall(ctx, c.resumeTimeouts[method], func(index int) (bool, error) {
		attemptCount++
		ctx := c.addExpectedCluster(ctx, attemptCount <= len(c.managers.getConns()))
		manager := c.managers.getConns()[index]
		manager.callCount.Add(1)
		defer manager.callCount.Add(-1)
		var server peer.Peer
		var trailer metadata.MD
		err := manager.conn.Invoke(ctx, method, request, reply, append(slices.Clip(options), grpc.Peer(&server), grpc.Trailer(&trailer))...)
		c.applyAnnouncement(trailer, err == nil)
		return server.Addr != nil, err
	})
}

// NewStream implements grpc.ClientConnInterface.
func (c *LeaderConn) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	var stream grpc.ClientStream
	err := c.repeatCall(ctx, 0, func(index int) (_ bool, err error) {
		manager := c.managers.getConns()[index]
		onFinish := grpc.OnFinish(func(err error) {
			if status.Code(err) == codes.Unavailable {
				c.skipManager(index)
			}
		})
		stream, err = manager.conn.NewStream(c.addExpectedCluster(ctx, false), description, method, append(slices.Clip(options), onFinish)...)
		if err == nil {
			manager.callCount.Add(1)
			context.AfterFunc(stream.Context(), func() { manager.callCount.Add(-1) })
		}
		return false, err
	})
	if err != nil {
		return nil, err
	}
	return announcingStream{stream, c}, nil
}

// Close ends all calls.
func (c *LeaderConn) Close() error {
	return c.managers.close()
}

func (c *LeaderConn) repeatCall(ctx context.Context, resumeTimeout time.Duration, call func(index int) (wasConnected bool, err error)) error {
	var firstFailure time.Time
	// lastFailure is that of the newest round, and the leader's own if it has answered.
	var lastFailure error
	hasLeaderAnswered, hasManagerAnswered, wasHeld := false, false, false
	delay, followerCount := minRetryDelay, 0
	for attempt := 1; ; attempt++ {
		index := c.selectManager()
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
		if errors.Is(err, ErrNotLeader) {
			followerCount++
		}
		// A follower answers at once, so a manager that held the call for longer was the leader.
		isHeld := wasConnected && time.Since(startTime) > maxRedirectionTime
		if attempt == 1 || isHeld {
			firstFailure = time.Now()
		}
		wasHeld, hasManagerAnswered = wasHeld || isHeld, hasManagerAnswered || wasConnected
		if attempt%len(c.managers.getConns()) != 0 {
			continue
		}
		timeout := c.retryTimeout
		if wasHeld && hasManagerAnswered {
			timeout = max(timeout, resumeTimeout)
		}
		if !hasLeaderAnswered && 2*followerCount > len(c.GetManagers()) {
			timeout = max(timeout, c.electionTimeout)
		}
		if hasLeaderAnswered, hasManagerAnswered, followerCount = false, false, 0; c.retryTimeout > 0 && time.Since(firstFailure) > timeout {
			return lastFailure
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

func (c *LeaderConn) selectManager() int {
	start := c.current.Load()
	index := c.managers.findUsable(int(start))
	c.current.CompareAndSwap(start, int32(index))
	return index
}

// skipManager moves past index, unless a concurrent call already has.
func (c *LeaderConn) skipManager(index int) {
	c.current.CompareAndSwap(int32(index), int32((index+1)%len(c.managers.getConns())))
}
