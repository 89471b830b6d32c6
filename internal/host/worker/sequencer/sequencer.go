// Package sequencer decides what one host does for one incarnation of a job, and when: which commands
// it admits, which of their actions overlap, when ranks are held, and when the host lets go of the
// incarnation. It performs no I/O, reads no clock and starts no goroutine. Package worker executes its
// actions, and so does the simulation.
//
// Invariants:
//   - The actions of one operation run one at a time, in the order in which guard.Fence admitted them.
//   - At most one operation owns the host's ranks. It does so from its first action that uses them until
//     it resumes them or is released. Saves and pre-copies run without them.
//   - An operation begins only after those that are over have been released.
//   - Ranks run only while neither an operation nor a Pause command pauses them, and guard.HoldClock has time left.
//   - No signal is delivered during a pause, so an image includes exactly the signals up to its freeze.
package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/guard"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// Effects is what the caller must do after an event, in the order of the fields.
type Effects struct {
	// Interrupted lists operations that are over. Their steps' running actions must return soon.
	Interrupted []uint64
	// Actions run concurrently.
	Actions  []*Action
	Answered []*Step
	// Failure, if not nil, is why the incarnation cannot continue.
	Failure error
	// IsClosed is set once. No action follows it. The caller interrupts all running actions, and frees
	// everything when they have returned.
	IsClosed bool
}

// Sequencer is not safe for concurrent use. The times that its methods get never decrease.
type Sequencer struct {
	host        string
	incarnation uint64
	now         time.Time
	effects     Effects

	fence guard.Fence
	// savedOperation is the newest cut that is known to have committed.
	savedOperation uint64
	signals        guard.Signals
	// operations hold state on this host. They are in the order of their first commands.
	operations []*operation
	tasks      []*task
	// finishSteps are Finish commands that wait for the release of their operations.
	finishSteps []*Step

	// ranks are those that are placed on this host.
	ranks []uint32
	// owner, which may be nil, is the operation that may use the ranks.
	owner *operation
	// isPaused is set while owner needs the ranks frozen.
	isPaused bool
	// freezer is the running action that requires usesFreezer, or nil.
	freezer *Action
	// clock is nil until ranks start or arrive here.
	clock         *guard.HoldClock
	hasHoldFailed bool
	outagePause   outagePause

	assignment assignment
}

// operationPhase is how far an operation has come on this host.
type operationPhase int

const (
	// operationAdmitted has run no action yet.
	operationAdmitted operationPhase = iota
	operationActive
	// operationInterrupted is over, and one of its actions may still run.
	operationInterrupted
	operationReleasing
)

func (p operationPhase) String() string {
	return [...]string{"admitted", "active", "interrupted", "releasing"}[p]
}

// role is what an operation needs this host for, beyond the ranks that are placed on it. It may be 0.
type role int

const (
	// cutWriter has captured images for a checkpoint.
	cutWriter role = iota + 1
	// migrationSource has frozen ranks for their move.
	migrationSource
)

type operation struct {
	number uint64
	phase  operationPhase
	role   role
	// hasCaptureFailed is set when the frozen ranks could not be captured.
	hasCaptureFailed bool
}

func (o *operation) isOver() bool { return o.phase >= operationInterrupted }

// New returns the sequencer of an incarnation that the leader has assigned to host.
func New(host string, incarnation uint64) *Sequencer {
	return &Sequencer{host: host, incarnation: incarnation}
}

// Submit takes a command of an operation, a Pause, or a Signal with the job's signals. Effects.Answered lists
// step once, now or after a later event.
func (s *Sequencer) Submit(now time.Time, step *Step) Effects {
	s.now = now
	if err := s.admit(step); err != nil {
		s.answer(step, err)
	}
	return s.advance()
}

// Complete takes the result of an action.
func (s *Sequencer) Complete(now time.Time, action *Action, err error) Effects {
	s.now = now
	s.finishAction(action, err)
	return s.advance()
}

// Tick tells the sequencer that time has passed. It is needed only after GetTickDelay.
func (s *Sequencer) Tick(now time.Time) Effects {
	s.now = now
	return s.advance()
}

// GetTickDelay returns the time after which Tick is due, unless none is.
func (s *Sequencer) GetTickDelay(now time.Time) (delay time.Duration, isDue bool) {
	if s.assignment.phase == closed {
		return 0, false
	}
	if s.canHold() && s.clock.IsRunning() {
		delay, isDue = s.clock.GetRemaining(now), true
	}
	if s.assignment.phase == withdrawn {
		if closeDelay := s.getCloseTime().Sub(now); !isDue || closeDelay < delay {
			delay, isDue = closeDelay, true
		}
	}
	return delay, isDue
}

func (s *Sequencer) String() string {
	text := fmt.Sprintf("%v, ranks %v", s.assignment.phase, s.ranks)
	for _, o := range s.operations {
		text += fmt.Sprintf(", operation %d is %v", o.number, o.phase)
		if o == s.owner {
			text += " and owns the ranks"
		}
	}
	return text
}

func (s *Sequencer) admit(step *Step) error {
	command := step.Command
	if s.assignment.phase == closed {
		return errClosed
	}
	if signal := command.GetSignal(); signal != nil {
		s.signals.Update(signal.Signals)
		s.tasks = append(s.tasks, &task{step: step, remaining: []Kind{DeliverSignals}})
		return nil
	}
	if pause := command.GetPause(); pause != nil {
		s.outagePause.update(command.Sequence, pause.IsPaused)
		s.answer(step, nil)
		return nil
	}
	staleErr := s.fence.Admit(command)
	s.savedOperation = max(s.savedOperation, command.SavedOperation)
	if s.clock != nil {
		s.clock.RecordSaved(s.savedOperation)
	}
	for _, o := range s.operations {
		if !o.isOver() && s.fence.IsOver(o.number) {
			o.phase = operationInterrupted
			s.effects.Interrupted = append(s.effects.Interrupted, o.number)
		}
	}
	if staleErr != nil {
		return staleErr
	}
	if command.GetFinish() != nil {
		s.finishSteps = append(s.finishSteps, step)
		return nil
	}
	actions, err := listActions(command)
	if err == nil {
		s.tasks = append(s.tasks, &task{operation: s.findOrCreateOperation(command.Operation), step: step, remaining: actions})
	}
	return err
}

func (s *Sequencer) findOperation(number uint64) *operation {
	if index := slices.IndexFunc(s.operations, func(o *operation) bool { return o.number == number }); index >= 0 {
		return s.operations[index]
	}
	return nil
}

func (s *Sequencer) findOrCreateOperation(number uint64) *operation {
	found := s.findOperation(number)
	if found == nil {
		found = &operation{number: number}
		s.operations = append(s.operations, found)
	}
	return found
}

// advance starts everything that can run now, and returns the effects of the current event.
func (s *Sequencer) advance() Effects {
	if s.assignment.phase != closed {
		s.enforceHold()
		for s.advanceOneTask() {
		}
		s.answerFinishSteps()
		s.closeIfUnneeded()
	}
	effects := s.effects
	s.effects = Effects{}
	return effects
}

func (s *Sequencer) answerFinishSteps() {
	s.finishSteps = slices.DeleteFunc(s.finishSteps, func(step *Step) bool {
		isReleased := s.findOperation(step.Command.Operation) == nil
		if isReleased {
			s.answer(step, nil)
		}
		return isReleased
	})
}

func (s *Sequencer) answer(step *Step, err error) {
	step.Err = err
	s.effects.Answered = append(s.effects.Answered, step)
}

func newStaleError(o *operation) error {
	return stepfailure.New(workerpb.Stale, fmt.Errorf("operation %d is over", o.number))
}
