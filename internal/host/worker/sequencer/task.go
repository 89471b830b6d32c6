package sequencer

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/guard"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

var errRanksGone = stepfailure.New(workerpb.Broken, errors.New("the job's ranks are gone from this host"))

// task is a list of actions that run one after another: those of a step, or of an operation's release.
type task struct {
	// operation is nil for a Signal, and step for a release.
	operation *operation
	step      *Step
	remaining []Kind
	isRunning bool
}

// advanceOneTask starts or ends one task or action, and reports whether it found any.
func (s *Sequencer) advanceOneTask() bool {
	for _, t := range s.tasks {
		switch {
		case t.isRunning:
			continue
		case len(t.remaining) == 0:
			s.endTask(t, nil)
		case t.step != nil && t.operation != nil && t.operation.isOver():
			s.endTask(t, newStaleError(t.operation))
		case s.canStart(t):
			s.startAction(t)
		default:
			continue
		}
		return true
	}
	for _, o := range s.operations {
		if o.phase == operationInterrupted && s.findFirstTask(o) == nil {
			s.beginRelease(o)
			return true
		}
	}
	return false
}

func (s *Sequencer) findFirstTask(o *operation) *task {
	if index := slices.IndexFunc(s.tasks, func(t *task) bool { return t.operation == o }); index >= 0 {
		return s.tasks[index]
	}
	return nil
}

func (s *Sequencer) canStart(t *task) bool {
	kind, o := t.remaining[0], t.operation
	switch {
	case kind.requires(usesFreezer) && s.freezer != nil:
		return false
	case o == nil:
		return true
	case s.findFirstTask(o) != t:
		return false
	case o.phase == operationAdmitted && (s.owner != nil || slices.ContainsFunc(s.operations, (*operation).isOver)):
		// The owner may rely on Action.IsAlone, and a predecessor may still use the same image series or slots.
		return false
	default:
		return !kind.requires(usesRanks) || s.owner == nil || s.owner == o
	}
}

// beginRelease frees what o holds before it resumes the ranks that o has paused, because a destination
// may be reading their memory until then.
func (s *Sequencer) beginRelease(o *operation) {
	o.phase = operationReleasing
	release := &task{operation: o, remaining: []Kind{ReleaseOperation}}
	if s.owner == o && s.isPaused {
		release.remaining = []Kind{EndCapture, ReleaseOperation, ResumeRanks, DeliverSignals}
	}
	if o.hasCaptureFailed && s.clock != nil {
		s.clock.GrantSlack()
	}
	s.tasks = append(s.tasks, release)
}

func (s *Sequencer) endTask(t *task, err error) {
	s.tasks = slices.DeleteFunc(s.tasks, func(other *task) bool { return other == t })
	if t.step != nil {
		s.answer(t.step, err)
		return
	}
	s.operations = slices.DeleteFunc(s.operations, func(o *operation) bool { return o == t.operation })
	if s.owner == t.operation {
		s.owner = nil
	}
}

func (s *Sequencer) startAction(t *task) {
	action := &Action{Kind: t.remaining[0], Step: t.step, IsAlone: len(s.operations) == 1, task: t}
	t.remaining = t.remaining[1:]
	switch {
	case action.Kind == DeliverSignals && s.isPaused:
		return // The end of the pause delivers them.
	case action.Kind == FreezeRanks && t.step.Command.GetFreeze() != nil && s.clock == nil:
		s.endTask(t, errRanksGone)
		return
	}
	if o := t.operation; o != nil {
		action.Operation, o.phase = o.number, max(o.phase, operationActive)
		if action.Kind.requires(usesRanks) {
			s.owner = o
		}
		action.IsBackground = s.owner != o
	}
	t.isRunning = true
	s.prepareAction(action)
	s.emitAction(action)
}

func (s *Sequencer) emitAction(action *Action) {
	if action.Kind.requires(usesFreezer) {
		s.freezer = action
	}
	if action.Kind == ResumeRanks {
		s.clock.Start(s.now)
	}
	s.effects.Actions = append(s.effects.Actions, action)
}

// prepareAction makes the changes of state that precede an action of a task.
func (s *Sequencer) prepareAction(action *Action) {
	o := action.task.operation
	switch action.Kind {
	case FreezeRanks:
		s.isPaused = true
		if slices.ContainsFunc(action.Step.Command.GetFreeze().GetMovingRanks(), s.hasRank) {
			o.role = migrationSource
		}
	case ResumeRanks:
		s.isPaused, s.owner = false, nil
		if !s.mayRun() {
			// An interrupted freeze may have missed ranks, and a start may have launched some.
			action.Kind = FreezeRanks
		}
	case DeliverSignals:
		action.Signals, action.IsHeld = s.signals, s.clock != nil && !s.clock.IsRunning()
	case PrepareRanks:
		description := action.Step.Command.GetPrepare().Job
		s.clock = guard.NewHoldClock(description.Spec.CheckpointInterval.AsDuration(), 0)
		s.setPlacement(description)
	case BeginCapture:
		if len(action.Step.Command.GetFreeze().MovingRanks) == 0 {
			o.role = cutWriter
			s.clock.RecordCut(s.now, o.number)
		}
	case ScanMemory:
		if action.Step.Command.GetPresave() != nil {
			o.role = cutWriter
		}
	case FinishCapture:
		if s.clock != nil {
			action.Step.Result.WorkAtRisk = s.clock.DescribeWorkAtRisk(s.now)
		}
	case LoadRanks:
		s.inheritWorkAtRisk(action.Step.Command.GetReceive())
	case PlaceRanks:
		s.setPlacement(action.Step.Command.GetPlace().Job)
	case ReleaseOperation:
		action.IsCommitted = o.number == s.savedOperation
	case AwaitExits:
		// The ranks get their whole grace period. No restart repeats that work, so P2 does not count it.
		if s.clock != nil {
			s.clock.Lift()
			s.outagePause.update(math.MaxUint64, false)
			s.enforceHold()
		}
	default:
	}
}

func (s *Sequencer) finishAction(action *Action, err error) {
	if s.freezer == action {
		s.freezer = nil
	}
	if action.Kind == FreezeRanks && err == nil && s.clock != nil {
		s.clock.Stop(s.now)
	}
	t := action.task
	if t != nil {
		t.isRunning = false
	}
	if action.Kind == ScanMemory && !s.isPaused {
		s.owner = nil
	}
	switch {
	case action.Step != nil && (err != nil || s.assignment.phase == closed):
		if action.Kind == BeginCapture || action.Kind == FinishCapture {
			t.operation.hasCaptureFailed = true
		}
		s.endTask(t, cmp.Or(err, errClosed))
	case err != nil && action.Kind == FreezeRanks && s.hasTimeLeft():
		s.abandonOutagePause()
	case err != nil:
		// Ranks that cannot be held would break the bound on lost work.
		s.hasHoldFailed, s.effects.Failure = true, err
	}
}

func (s *Sequencer) hasRank(rank uint32) bool { return slices.Contains(s.ranks, rank) }

func (s *Sequencer) setPlacement(description *gangpb.Job) {
	s.ranks = nil
	for rank, placement := range description.Ranks {
		if placement.Host == s.host {
			s.ranks = append(s.ranks, uint32(rank))
		}
	}
}
