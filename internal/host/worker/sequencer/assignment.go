package sequencer

import (
	"errors"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// unwatchedSwitchoverTimeout is how long a migration's source outlives its assignment for a coordinator that takes no
	// report. Its sockets must stay open until its peers are reconnected, which an outage delays.
	unwatchedSwitchoverTimeout = time.Minute
	// unwatchedSaveTimeout is how long a host whose ranks have left keeps saving their images for a
	// coordinator that takes no report.
	unwatchedSaveTimeout = 30 * time.Second
)

var errClosed error = stepfailure.New(workerpb.Stale, errors.New("the incarnation is over on this host"))

type assignmentPhase int

const (
	assigned assignmentPhase = iota
	// withdrawn is a host that the leader no longer counts, but that an open operation still needs.
	withdrawn
	closed
)

func (p assignmentPhase) String() string { return [...]string{"assigned", "withdrawn", "closed"}[p] }

type assignment struct {
	phase assignmentPhase
	// withdrawalTime is when the phase became withdrawn, and watchTime when a coordinator last took a report.
	withdrawalTime, watchTime time.Time
}

// SetAssignment takes the job's incarnation that the leader assigns to this host, or 0 for none.
func (s *Sequencer) SetAssignment(now time.Time, incarnation uint64) Effects {
	s.now = now
	switch {
	case s.assignment.phase == closed:
	case incarnation == s.incarnation:
		s.assignment.phase = assigned
	case incarnation != 0:
		s.close()
	case s.assignment.phase == assigned:
		s.assignment = assignment{phase: withdrawn, withdrawalTime: now, watchTime: now}
	}
	return s.advance()
}

// Close ends the incarnation on this host, whatever its operations need.
func (s *Sequencer) Close(now time.Time) Effects {
	s.now = now
	if s.assignment.phase != closed {
		s.close()
	}
	return s.advance()
}

// RecordWatch records that the coordinator takes a report.
func (s *Sequencer) RecordWatch(now time.Time) {
	s.assignment.watchTime = now
}

func (s *Sequencer) closeIfUnneeded() {
	if s.assignment.phase == withdrawn && !s.now.Before(s.getCloseTime()) {
		s.close()
	}
}

// getCloseTime returns the time until which open operations need a withdrawn host.
func (s *Sequencer) getCloseTime() time.Time {
	hasOpen := func(expected role) bool {
		return slices.ContainsFunc(s.operations, func(o *operation) bool { return o.role == expected && !o.isOver() })
	}
	switch {
	case hasOpen(migrationSource):
		return s.assignment.watchTime.Add(unwatchedSwitchoverTimeout)
	case hasOpen(cutWriter) && len(s.ranks) == 0:
		// Until the commit, the coordinator's host may also ask for the ranks' host files.
		return s.assignment.watchTime.Add(unwatchedSaveTimeout)
	default:
		return s.assignment.withdrawalTime
	}
}

// close answers every step but those whose actions run, which Complete answers.
func (s *Sequencer) close() {
	s.assignment.phase, s.effects.IsClosed = closed, true
	for _, t := range slices.Clone(s.tasks) {
		if !t.isRunning {
			s.endTask(t, errClosed)
		}
	}
	for _, step := range s.finishSteps {
		s.answer(step, nil)
	}
	s.finishSteps = nil
}
