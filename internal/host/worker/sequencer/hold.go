package sequencer

import (
	"math"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/guard"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// GetWorkAtRisk returns how long the host's ranks have run since the newest saved cut, and how much
// longer they may run. They are held while remaining is not positive. The host may have no ranks.
func (s *Sequencer) GetWorkAtRisk(now time.Time) (workAtRisk, remaining time.Duration, hasRanks bool) {
	if s.clock == nil {
		return 0, 0, false
	}
	return s.clock.GetWorkAtRisk(now), s.clock.GetRemaining(now), len(s.ranks) > 0
}

// GetHoldClock returns a copy of the ranks' clock, or the zero value if the host has had no ranks.
func (s *Sequencer) GetHoldClock() guard.HoldClock {
	if s.clock == nil {
		return guard.HoldClock{}
	}
	return *s.clock
}

// outagePause is the Pause command with the highest sequence. It stops the ranks as the hold does.
type outagePause struct {
	sequence uint64
	isActive bool
	// lacksPeer is the newest value of SetLacksPeer. isSelfImposed is the pause that follows from it.
	lacksPeer, isSelfImposed bool
}

func (p *outagePause) update(sequence uint64, isActive bool) {
	if sequence >= p.sequence {
		p.sequence, p.isActive = sequence, isActive
	}
}

// isInForce is false for good once the ranks are being stopped, which sets the highest sequence.
func (p *outagePause) isInForce() bool {
	return p.isActive || p.isSelfImposed && p.sequence != math.MaxUint64
}

// SetLacksPeer pauses the ranks while this host cannot reach another of the job. The coordinator would do so
// too, but its command does not arrive if it is on the other side of the outage.
func (s *Sequencer) SetLacksPeer(now time.Time, lacksPeer bool) Effects {
	if s.now = now; lacksPeer != s.outagePause.lacksPeer {
		s.outagePause.lacksPeer, s.outagePause.isSelfImposed = lacksPeer, lacksPeer
	}
	return s.advance()
}

// RecordHalt stops the hold clock although freeze, an action of the hold, has not completed: no rank can
// execute an instruction before it does. It has no effect after that.
func (s *Sequencer) RecordHalt(now time.Time, freeze *Action) Effects {
	if s.now = now; s.freezer == freeze && s.clock != nil {
		s.clock.Stop(now)
	}
	return s.advance()
}

// abandonOutagePause lets the ranks run on after a freeze has failed that the hold did not require.
func (s *Sequencer) abandonOutagePause() {
	s.outagePause.isActive, s.outagePause.isSelfImposed = false, false
	if s.isPaused {
		s.clock.Start(s.now)
	} else {
		s.clock.Stop(s.now) // enforceHold then resumes the ranks that were frozen.
	}
}

func (s *Sequencer) hasTimeLeft() bool {
	return s.clock != nil && s.clock.GetRemaining(s.now) > 0
}

func (s *Sequencer) mayRun() bool {
	return s.hasTimeLeft() && !s.outagePause.isInForce()
}

func (s *Sequencer) canHold() bool {
	return s.clock != nil && s.freezer == nil && !s.hasHoldFailed
}

// enforceHold begins a hold, or ends one unless an operation has paused the ranks. The clock runs
// during a pause whose freeze failed, and that operation may never be finished.
func (s *Sequencer) enforceHold() {
	switch {
	case !s.canHold():
	case s.clock.IsRunning() && !s.mayRun():
		s.emitAction(&Action{Kind: FreezeRanks})
	case !s.clock.IsRunning() && s.mayRun() && !s.isPaused:
		s.emitAction(&Action{Kind: ResumeRanks})
	}
}

// inheritWorkAtRisk makes the hold cover the arriving ranks.
func (s *Sequencer) inheritWorkAtRisk(step *workerpb.Receive) {
	if len(s.ranks) == 0 || s.clock == nil {
		// A host without ranks has not taken part in the cuts that its clock would count from.
		s.clock = guard.NewHoldClock(step.Job.Spec.CheckpointInterval.AsDuration(), step.WorkAtRisk.GetPendingOperation())
	}
	s.clock.RaiseWorkAtRisk(s.now, step.WorkAtRisk, s.savedOperation)
}
