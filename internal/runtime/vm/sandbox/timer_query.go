package sandbox

import (
	"context"
	"slices"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// Only a process itself can read its alarm, and the init must not compete with the caller for ptrace. So it asks the
// caller before it kills processes that look like daemons.

type timerQuery int

const (
	timerQueryNone timerQuery = iota
	// timerQueryDue lasts until the init has sent the query.
	timerQueryDue
	timerQuerySent
	// The answers last until the next sample, which shows a process that a timer has woken just before the query.
	timerQueryNegative
	timerQueryPositive
)

// timerRequest names the threads, by guest ID.
type timerRequest struct{ ThreadIDs []int }

type timerReport struct{ HasArmedTimer bool }

// SetTimerCheck registers the function that reports whether a timer will end the wait of one of the threads.
func (s *Sandbox) SetTimerCheck(hasArmedTimer func(guestTIDs []int) bool) {
	s.timerCheck.Store(&hasArmedTimer)
}

func (s *Sandbox) answerTimerQuery(query timerRequest) {
	check := s.timerCheck.Load()
	report := &timerReport{HasArmedTimer: check != nil && (*check)(query.ThreadIDs)}
	_, _ = s.call(context.Background(), request{Timers: report}, nil) // It fails only after the exit.
}

// decideWithTimers is backgroundWatch.decide, except that verdictDaemon needs a negative timerReport.
func (e *ending) decideWithTimers() backgroundVerdict {
	query := e.timerQuery
	e.timerQuery = timerQueryNone
	switch {
	case query == timerQueryNegative && !e.background.period.hasWoken && e.background.isEveryProcessBlocked():
		return verdictDaemon
	case query != timerQueryNone && e.background.isOverdue(e.hasOrphanTimeout()):
		return verdictUnfinished
	}
	if verdict := e.background.decide(e.hasOrphanTimeout()); verdict != verdictDaemon {
		return verdict
	}
	e.timerQuery = timerQueryDue
	return verdictUndecided
}

// sendTimerQuery does nothing unless a query is due.
func (p *initProcess) sendTimerQuery() error {
	if p.ending.timerQuery != timerQueryDue {
		return nil
	}
	p.ending.timerQuery = timerQuerySent
	query, mainPID := &timerRequest{}, p.ending.config.MainPID
	for _, pid := range listBackgroundPIDs(mainPID) {
		threads, _ := procfs.ListThreads(pid) // A process that has exited has none.
		query.ThreadIDs = append(query.ThreadIDs, slices.DeleteFunc(threads, func(tid int) bool { return isLoneSleep(readStatusFields(tid), mainPID) })...)
	}
	return p.sendReply(reply{TimerQuery: query}, attachments{})
}

func (e *ending) handleTimerReport(report timerReport) {
	if e.timerQuery = timerQueryNegative; report.HasArmedTimer {
		e.timerQuery = timerQueryPositive
	}
	e.background.recordFreeze()
}
