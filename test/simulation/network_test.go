package simulation

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// keepaliveTimeout is the longest time after which a caller learns that its connection is dead.
	keepaliveTimeout = 20 * time.Second
	forever          = 1000 * time.Hour
)

var (
	errConnectionLost    = status.Error(codes.Unavailable, "connection lost")
	errConnectionRefused = status.Error(codes.Unavailable, "connection refused")
	errTimeout           = status.Error(codes.DeadlineExceeded, "timeout")
)

// node is a host, or the address of whichever manager leads.
type node struct {
	name  string
	index int
	// process is nil while nothing runs on the node.
	process      *process
	isPoweredOff bool
	// blockedUntil is, by node index, the time until which messages to that node do not pass.
	blockedUntil [maxHostCount + 1]time.Duration
}

type response struct {
	message proto.Message
	err     error
}

// call is one remote procedure call. The caller sees only its first response.
type call struct {
	caller   *process
	complete func(response)
}

// isReachable reports whether both nodes run and can exchange messages now.
func (s *simulation) isReachable(from, to *node) bool {
	return to.process != nil && to.process.pausedUntil <= s.now &&
		from.blockedUntil[to.index] <= s.now && to.blockedUntil[from.index] <= s.now
}

// drawTransit returns the delay of one message, unless it is lost. Delays differ, so messages are
// reordered. A partition loses a message, or holds it until it heals.
func (s *simulation) drawTransit(from, to *node) (delay time.Duration, isLost bool) {
	delay = s.drawDuration(50*time.Microsecond, 2*time.Millisecond)
	switch blockedFor := from.blockedUntil[to.index] - s.now; {
	case blockedFor > 0:
		return delay + blockedFor, blockedFor > keepaliveTimeout || s.drawBool(0.5)
	case from == to || !s.areFaultsActive():
		return delay, false
	case s.drawBool(s.rates.delay):
		delay = s.drawDuration(0, drawElement(&s.engine, []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second}))
	}
	return delay, s.drawBool(s.rates.loss)
}

// transmit runs deliver on receiver, and reports false if the message is lost.
func (s *simulation) transmit(from *node, receiver *process, deliver func()) bool {
	delay, isLost := s.drawTransit(from, receiver.node)
	if !isLost {
		s.schedule(receiver, delay, deliver)
	}
	return !isLost
}

// startCall runs serve on the node's process, possibly twice, and then complete on caller. An error
// does not show whether serve ran. A timeout of 0 means none.
func (s *simulation) startCall(caller *process, to *node, timeout time.Duration, serve func(respond func(response)), complete func(response)) {
	c, server := &call{caller: caller, complete: complete}, to.process
	if timeout > 0 {
		s.failCall(c, timeout, errTimeout)
	}
	if server == nil {
		if to.isPoweredOff || caller.node.blockedUntil[to.index] > s.now {
			s.failCall(c, s.drawDuration(time.Second, keepaliveTimeout), errConnectionLost)
		} else {
			s.failCall(c, time.Millisecond, errConnectionRefused)
		}
		return
	}
	server.served = append(server.served, c)
	respond := func(result response) {
		server.served = slices.DeleteFunc(server.served, func(other *call) bool { return other == c })
		if !s.transmit(to, caller, func() { c.finish(result) }) {
			s.failCall(c, s.drawDuration(0, 2*time.Second), errConnectionLost)
		}
	}
	repeat := func() { s.transmit(caller.node, server, func() { serve(func(response) {}) }) }
	if !s.transmit(caller.node, server, func() { serve(respond) }) {
		s.failCall(c, s.drawDuration(0, 2*time.Second), errConnectionLost)
		if s.drawBool(0.5) {
			// The request arrives long after its caller has given up.
			s.schedule(nil, s.drawDuration(0, 5*time.Second), repeat)
		}
	}
	if s.areFaultsActive() && s.drawBool(s.rates.duplication) {
		s.schedule(nil, s.drawDuration(0, 300*time.Millisecond), repeat)
	}
}

func (s *simulation) failCall(c *call, delay time.Duration, err error) {
	s.schedule(c.caller, delay, func() { c.finish(response{err: err}) })
}

func (c *call) finish(result response) {
	if complete := c.complete; complete != nil {
		c.complete = nil
		complete(result)
	}
}

// killProcess ends the node's process. After a power loss, no kernel resets its connections.
func (s *simulation) killProcess(n *node, isPowerLoss bool) {
	for _, c := range n.process.served {
		delay := time.Millisecond
		if isPowerLoss {
			delay = s.drawDuration(time.Second, keepaliveTimeout)
		}
		s.failCall(c, delay, errConnectionLost)
	}
	n.process.isDead, n.process, n.isPoweredOff = true, nil, isPowerLoss
}

func (n *node) startProcess() *process {
	n.process, n.isPoweredOff = &process{node: n}, false
	return n.process
}
