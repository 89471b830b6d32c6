package vnet

import (
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// reportRetention is how long the report on a socket is kept, unless its peer has yet to check it.
const reportRetention = 5 * time.Minute

// closeLog records the final counters of the TCP sockets between hosts, which sock_diag broadcasts when it destroys one.
//
// The kernel drops reports when a subscription's buffer is full, and every socket of the host contributes to that. A second
// subscription therefore gets only the few reports with unacknowledged bytes.
type closeLog struct {
	mu sync.Mutex
	// The subscriptions are valid while byEnd is not nil.
	allReports, undeliveredReports int
	// overflowCount counts the times that allReports has lost reports.
	overflowCount uint64
	byEnd         map[connectionEnd]*loggedSocket
	byCookie      map[uint64]*loggedSocket // Those that are not known to be destroyed.
}

type loggedSocket struct {
	*watch
	cookie      uint64
	final       *tcpReport
	destroyTime time.Time
	// initialOverflowCount is closeLog.overflowCount as of the socket's creation.
	initialOverflowCount uint64
	// mayBeUndelivered says that the socket was gone when both subscriptions had lost reports.
	mayBeUndelivered bool
	isVerified       bool
}

func (l *closeLog) add(descriptor int, w *watch) error {
	cookie, err := unix.GetsockoptUint64(descriptor, unix.SOL_SOCKET, unix.SO_COOKIE)
	if err != nil {
		return fmt.Errorf("get the cookie of a socket: %w", err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.job.ctx.Err() != nil {
		return nil
	}
	if l.byEnd == nil {
		if l.allReports, err = subscribeToDestroyedSockets(false); err != nil {
			return err
		}
		if l.undeliveredReports, err = subscribeToDestroyedSockets(true); err != nil {
			closeDescriptors(l.allReports)
			return err
		}
		l.byEnd, l.byCookie = map[connectionEnd]*loggedSocket{}, map[uint64]*loggedSocket{}
	}
	logged := &loggedSocket{watch: w, cookie: cookie, initialOverflowCount: l.overflowCount}
	l.byEnd[w.end], l.byCookie[cookie] = logged, logged
	return nil
}

func (l *closeLog) remove(end connectionEnd) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.removeLocked(end)
}

func (l *closeLog) removeLocked(end connectionEnd) {
	if logged := l.byEnd[end]; logged != nil {
		delete(l.byCookie, logged.cookie)
		if delete(l.byEnd, end); len(l.byEnd) == 0 {
			closeDescriptors(l.allReports, l.undeliveredReports)
			l.byEnd = nil
		}
	}
}

func (l *closeLog) removeJob(job *Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for end, logged := range l.byEnd {
		if logged.job == job {
			l.removeLocked(end)
		}
	}
}

func (l *closeLog) collectLocked() {
	if l.byEnd == nil {
		return
	}
	record := func(report tcpReport) {
		if logged := l.byCookie[report.cookie]; logged != nil {
			logged.final, logged.destroyTime = &report, time.Now()
			delete(l.byCookie, report.cookie)
		}
	}
	hasAllUndelivered := readTCPReports(l.undeliveredReports, record)
	if !readTCPReports(l.allReports, record) {
		l.overflowCount++
	}
	if hasAllUndelivered {
		return
	}
	exists := map[uint64]bool{}
	for _, report := range listTCPSockets(math.MaxUint32) {
		exists[report.cookie] = true
	}
	for cookie, logged := range l.byCookie {
		if !exists[cookie] && logged.initialOverflowCount != l.overflowCount {
			logged.mayBeUndelivered = true
		}
	}
}

// find returns a copy of the entry of end.
func (l *closeLog) find(end connectionEnd) (loggedSocket, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.collectLocked(); l.byEnd[end] == nil {
		return loggedSocket{}, false
	}
	return *l.byEnd[end], true
}

// findByCookie returns nil unless cookie is that of a monitored socket.
func (l *closeLog) findByCookie(cookie uint64) *watch {
	l.mu.Lock()
	defer l.mu.Unlock()
	if logged := l.byCookie[cookie]; logged != nil {
		return logged.watch
	}
	return nil
}

func (l *closeLog) isEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.byEnd == nil
}

// mayHaveLostReport reports whether the final report on logged may never come.
func (l *closeLog) mayHaveLostReport(logged loggedSocket) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.overflowCount != logged.initialOverflowCount
}

// listUndelivered returns the destroyed sockets of job whose peers had not acknowledged all bytes, by peer host.
func (l *closeLog) listUndelivered(job *Job) map[string][]*vnetpb.UndeliveredEnd {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.collectLocked()
	endsByHost := map[string][]*vnetpb.UndeliveredEnd{}
	for end, logged := range l.byEnd {
		switch final := logged.final; {
		case logged.job != job:
		case final == nil && logged.mayBeUndelivered && !logged.isVerified:
			endsByHost[logged.peerHost] = append(endsByHost[logged.peerHost], &vnetpb.UndeliveredEnd{End: end.encode(), WrittenBytes: unknownCount, ConsumedBytes: unknownCount})
		case final == nil:
		case final.unacknowledgedBytes > 0 && !logged.isVerified:
			endsByHost[logged.peerHost] = append(endsByHost[logged.peerHost], final.describeUndelivered(end))
		case time.Since(logged.destroyTime) > reportRetention:
			l.removeLocked(end)
		}
	}
	return endsByHost
}

// markVerified removes ends, which their peers' host has checked, from the result of listUndelivered.
func (l *closeLog) markVerified(ends []*vnetpb.UndeliveredEnd) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, undelivered := range ends {
		// The entry stays, because the peer may yet ask about it.
		if logged := l.byEnd[decodeConnectionEnd(undelivered.End)]; logged != nil {
			logged.isVerified = true
		}
	}
}
