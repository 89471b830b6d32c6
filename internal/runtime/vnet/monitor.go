package vnet

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// monitor records, for each TCP socket that a guest holds, whether the connection ended (FIN, reset
// or timeout) before that guest closed the socket or shut it down. If that is true at both ends,
// neither guest caused it.
//
// The record must survive a guest that reads the error and exits at once, and must not keep the
// socket open. So each socket is the only member of an epoll instance, which holds no reference to
// it and reports only errors and state changes. An AIO poll request waits on that instance. The
// kernel completes the request within the wake-up, and the request keeps the instance alive without
// a descriptor. A FIN completes it too, so the monitor keeps the sockets of a half-closed connection open instead,
// until their guests have closed them. See journal/stream-failure-detection.md.
type monitor struct {
	logger  *slog.Logger
	warning sync.Once
	closes  closeLog

	mu         sync.Mutex
	poller     aioPoller
	lastSerial uint64
	armed      map[connectionEnd]*watch
	bySerial   map[uint64]*watch // The same watches as armed.
	held       map[connectionEnd]*watch
	ended      map[connectionEnd]*watch
}

// watch is one monitored socket.
type watch struct {
	end           connectionEnd
	job           *Job
	peerHost      string
	local, remote netip.AddrPort
	bases         *sequenceBases // It may be nil.

	// The remaining fields are guarded by monitor.mu.
	request    *aioRequest // Valid in monitor.armed.
	descriptor int         // Valid in monitor.held.
	watchState
}

type watchState struct {
	isHeld bool
	// hasEndedFirst says that the connection ended before the guest closed this socket or shut it down in both directions.
	hasEndedFirst bool
	ending        vnetpb.Ending
	// wasHalfClosed says that the connection ended while the socket was held.
	wasHalfClosed bool
	hasQueuedFIN  bool
}

func newMonitor(logger *slog.Logger) *monitor {
	return &monitor{logger: logger, armed: map[connectionEnd]*watch{}, bySerial: map[uint64]*watch{}, held: map[connectionEnd]*watch{}, ended: map[connectionEnd]*watch{}}
}

// add starts to monitor a socket. Without AIO the stream still works and cuts still verify it.
func (m *monitor) add(descriptor int, w *watch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.warn(errors.Join(m.closes.add(descriptor, w), m.armLocked(descriptor, w)))
}

// warn logs the first error that is not nil.
func (m *monitor) warn(err error) {
	if err != nil {
		m.warning.Do(func() {
			m.logger.Warn("a reset stream may be reported as a program failure; check fs.aio-max-nr", "error", err)
		})
	}
}

func (m *monitor) armLocked(descriptor int, w *watch) error {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create an epoll instance: %w", err)
	}
	defer closeDescriptors(epoll)
	if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{}); err != nil {
		return fmt.Errorf("add a socket to an epoll instance: %w", err)
	}
	m.lastSerial++
	if w.request, err = m.poller.submit(epoll, m.lastSerial); errors.Is(err, unix.EAGAIN) {
		m.collectLocked()
		if w.request, err = m.poller.submit(epoll, m.lastSerial); errors.Is(err, unix.EAGAIN) {
			if err = m.poller.grow(aioContextSize); err == nil {
				w.request, err = m.poller.submit(epoll, m.lastSerial)
			}
		}
	}
	if err != nil {
		return fmt.Errorf("submit an AIO poll request: %w", err)
	}
	m.armed[w.end], m.bySerial[m.lastSerial] = w, w
	return nil
}

func (m *monitor) collectLocked() {
	for _, serial := range m.poller.collectCompleted() {
		if w := m.bySerial[serial]; w != nil {
			delete(m.bySerial, serial)
			delete(m.armed, w.end)
			m.ended[w.end], w.hasEndedFirst = w, true
		}
	}
}

func (m *monitor) disarmLocked(end connectionEnd) {
	if w := m.armed[end]; w != nil {
		delete(m.armed, end)
		delete(m.bySerial, w.request.getSerial())
		w.request.cancel()
	}
	if w := m.held[end]; w != nil {
		delete(m.held, end)
		closeDescriptors(w.descriptor)
		w.isHeld = false
	}
}

// recordClosed records that the guest closed c, which may be nil, or shut it down in both directions. If the connection had
// ended before, it stays in the list of listEnded.
func (m *monitor) recordClosed(c *connection) {
	if c != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.updateLocked(c.end)
		m.disarmLocked(c.end)
	}
}

// remove forgets c, which may be nil.
func (m *monitor) remove(c *connection) {
	if c != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.disarmLocked(c.end)
		delete(m.ended, c.end)
		m.closes.remove(c.end)
	}
}

// updateLocked makes the state of end current.
func (m *monitor) updateLocked(end connectionEnd) {
	m.collectLocked()
	if w := m.held[end]; w != nil {
		m.checkHeldLocked(w)
	}
}

func (m *monitor) checkHeldLocked(w *watch) {
	counters, err := readTCPCounters(w.descriptor)
	if err != nil || counters.State != unix.BPF_TCP_CLOSE {
		return
	}
	m.disarmLocked(w.end)
	m.ended[w.end], w.hasEndedFirst, w.wasHalfClosed, w.ending = w, true, true, vnetpb.Ending_ENDING_ABORTED
	if w.hasQueuedFIN && counters.unacknowledgedBytes == 0 {
		w.ending = vnetpb.Ending_ENDING_AFTER_SHUTDOWN
	}
}

// hold keeps a duplicate of descriptor, the socket of c, until recordClosed or the end of the connection.
// It returns false for a socket that is not monitored, or if it fails.
func (m *monitor) hold(c *connection, descriptor int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	logged, found := m.closes.find(c.end)
	if !found || logged.isHeld || logged.wasHalfClosed {
		return found && logged.isHeld
	}
	// After a reconnection, the peer's FIN can have arrived already.
	m.disarmLocked(c.end)
	delete(m.ended, c.end)
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	logged.descriptor, logged.isHeld, logged.hasEndedFirst = duplicate, err == nil, false
	if err == nil {
		m.held[c.end] = logged.watch
	}
	return err == nil
}

// shutDownWriting executes shutdown on descriptor, the socket of c. Unless that is held, it counts as closed from now on.
func (m *monitor) shutDownWriting(c *connection, descriptor int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.updateLocked(c.end); m.held[c.end] == nil {
		m.disarmLocked(c.end)
	}
	err := unix.Shutdown(descriptor, unix.SHUT_WR)
	if logged, found := m.closes.find(c.end); found && err == nil {
		logged.hasQueuedFIN = true
	}
	return err
}

// shutDownReading executes shutdown on descriptor, the socket of c. That sends nothing, but would complete the AIO request.
func (m *monitor) shutDownReading(c *connection, descriptor int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.collectLocked()
	w := m.armed[c.end]
	if w == nil {
		return unix.Shutdown(descriptor, unix.SHUT_RD)
	}
	m.disarmLocked(c.end)
	err := unix.Shutdown(descriptor, unix.SHUT_RD)
	m.warn(m.armLocked(descriptor, w))
	if counters, err := readTCPCounters(descriptor); err == nil && counters.State != unix.BPF_TCP_ESTABLISHED {
		m.disarmLocked(c.end)
		m.ended[c.end], w.hasEndedFirst = w, true
	}
	return err
}

// getState returns the zero value for an end that is not monitored.
func (m *monitor) getState(end connectionEnd) watchState {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.updateLocked(end)
	if logged, found := m.closes.find(end); found {
		return logged.watchState
	}
	return watchState{}
}

// listEnded returns the questions about the ends of job whose connections ended first, by peer host.
func (m *monitor) listEnded(job *Job) map[string][]*vnetpb.EndQuery {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.collectLocked()
	for _, w := range m.held {
		if w.job == job {
			m.checkHeldLocked(w)
		}
	}
	queriesByHost := map[string][]*vnetpb.EndQuery{}
	for end, w := range m.ended {
		if w.job == job {
			queriesByHost[w.peerHost] = append(queriesByHost[w.peerHost], &vnetpb.EndQuery{End: end.getPeer().encode(), Ending: w.ending})
		}
	}
	return queriesByHost
}

// forgetEnded removes queries from the result of listEnded.
func (m *monitor) forgetEnded(queries []*vnetpb.EndQuery) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, query := range queries {
		if end := decodeConnectionEnd(query.End).getPeer(); m.ended[end] != nil && m.ended[end].ending == query.Ending {
			delete(m.ended, end)
		}
	}
}

// isExplained reports whether this end's guest has caused what the other end has observed.
func (m *monitor) isExplained(end connectionEnd, ending vnetpb.Ending) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	// The state comes first: a reset between the two steps must not look like a close.
	if w := m.armed[end]; w != nil && queryTCPSocket(w.local, w.remote).State == unix.BPF_TCP_ESTABLISHED {
		return false
	}
	m.updateLocked(end)
	if logged, found := m.closes.find(end); found && (logged.isHeld || logged.wasHalfClosed) {
		// The guest can have sent a FIN, but no reset.
		return logged.hasQueuedFIN && ending != vnetpb.Ending_ENDING_ABORTED
	}
	return m.ended[end] == nil
}

func (m *monitor) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.poller.close()
}
