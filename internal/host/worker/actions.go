package worker

import (
	"context"
	"fmt"
	"time"

	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// runStep returns once the sequencer has answered command.
func (j *job) runStep(command *workerpb.Command, result *workerpb.Result) error {
	step, answered := &sequencer.Step{Command: command, Result: result}, make(chan struct{})
	j.apply(func(now time.Time) sequencer.Effects {
		j.answers[step] = answered
		if j.volume != nil {
			j.volume.recordSavedOperation(command.SavedOperation)
		}
		return j.sequencer.Submit(now, step)
	})
	if err := j.waitForAnswer(command, answered); err != nil {
		return err
	}
	return step.Err
}

// apply passes one event to the sequencer, and starts its effects.
func (j *job) apply(event func(now time.Time) sequencer.Effects) {
	j.mu.Lock()
	now := time.Now()
	effects := event(now)
	if observer, ok := j.group.(HoldObserver); ok {
		observer.SetHoldClock(j.sequencer.GetHoldClock())
	}
	for _, number := range effects.Interrupted {
		j.findOrCreateOperationLocked(number).cancel()
	}
	for _, action := range effects.Actions {
		j.startActionLocked(action)
	}
	for _, step := range effects.Answered {
		close(j.answers[step])
		delete(j.answers, step)
	}
	if effects.IsClosed {
		j.cancel()
	}
	if delay, isDue := j.sequencer.GetTickDelay(now); isDue {
		j.tickTimer.Reset(delay)
	} else {
		j.tickTimer.Stop()
	}
	j.mu.Unlock()
	if effects.Failure != nil {
		j.recordFailure(effects.Failure)
	}
}

func (j *job) findOrCreateOperationLocked(number uint64) *operation {
	if j.operations[number] == nil {
		j.operations[number] = newOperation(j.ctx, number)
	}
	return j.operations[number]
}

func (j *job) startActionLocked(action *sequencer.Action) {
	ctx := j.ctx
	var current *operation
	switch {
	case action.Kind == sequencer.ReleaseOperation:
		current = j.findOrCreateOperationLocked(action.Operation)
		delete(j.operations, action.Operation)
	case action.Step != nil && action.Operation != 0:
		current = j.findOrCreateOperationLocked(action.Operation)
		current.ctx = pacing.WithDemand(current.lifetime, j.getDemandLocked(action))
		current.ctx = store.WithGeneration(current.ctx, store.Generation{Incarnation: j.incarnation, Operation: action.Operation})
		ctx = current.ctx
	}
	j.actions.Go(func() {
		err := j.runAction(ctx, action, current)
		j.apply(func(now time.Time) sequencer.Effects { return j.sequencer.Complete(now, action, err) })
	})
}

// getDemandLocked returns how urgent the transfers of a step's action are.
func (j *job) getDemandLocked(action *sequencer.Action) pacing.Demand {
	switch command := action.Step.Command; {
	case !action.IsBackground, action.Kind == sequencer.ProbeSource, command.GetPrecopy().GetIsUrgent(), command.GetReceive().GetIsUrgent():
		return pacing.Demand{Class: pacing.Urgent}
	case action.Kind != sequencer.SaveImages && action.Kind != sequencer.PresaveImages:
		return pacing.Demand{Class: pacing.Precopy}
	}
	demand, now := pacing.Demand{Class: pacing.Save}, time.Now()
	if workAtRisk, remaining, hasRanks := j.sequencer.GetWorkAtRisk(now); hasRanks {
		remaining = min(remaining, (workAtRisk+remaining)/2) // The next save must end in this cut's interval too.
		if action.Kind == sequencer.PresaveImages {
			remaining /= 2 // The save follows.
		}
		demand.Deadline = now.Add(remaining)
	}
	return demand
}

func (j *job) runAction(ctx context.Context, action *sequencer.Action, current *operation) error {
	if !action.IsBackground {
		j.foregroundActionCount.Add(1)
		defer j.foregroundActionCount.Add(-1)
	}
	switch action.Kind {
	case sequencer.FreezeRanks:
		if action.Operation == 0 {
			defer wake(j.reportDue) // The coordinator ends a hold with a cut.
			defer j.watchForHalt(action)()
		}
		return forEachMember(ctx, j.listMembers(), func(ctx context.Context, m *member) error { return m.Freeze(ctx) })
	case sequencer.ResumeRanks:
		if err := forEachMember(j.ctx, j.listMembers(), func(_ context.Context, m *member) error { return m.Resume() }); err != nil {
			return stepfailure.New(workerpb.Broken, err)
		}
	case sequencer.DeliverSignals:
		j.deliverSignals(action)
	case sequencer.EndCapture:
		for _, m := range j.listMembers() {
			m.EndCapture()
		}
	case sequencer.ReleaseOperation:
		current.isCommitted = action.IsCommitted
		current.release()
	default:
		return j.runStepAction(action, current)
	}
	return nil
}

// runStepAction runs an action that only a step has.
func (j *job) runStepAction(action *sequencer.Action, current *operation) error {
	command, result := action.Step.Command, action.Step.Result
	switch action.Kind {
	case sequencer.OpenShared:
		return j.openShared(current, command.GetOpenShared().Job)
	case sequencer.PrepareRanks:
		return j.prepareRanks(current, command.GetPrepare().Job, result.PrepareTimes)
	case sequencer.StartRanks:
		return j.startRanks(current, command.GetStart(), result)
	case sequencer.BeginCapture:
		return j.beginCapture(current, command.GetFreeze())
	case sequencer.FinishCapture:
		return j.finishCapture(current, action.IsAlone, result)
	case sequencer.SaveImages:
		return j.saveImages(current, command, result)
	case sequencer.ScanMemory:
		if command.GetPresave().GetPrestages() {
			return j.scanForPrestaging(current)
		} else if command.GetPresave() != nil {
			return j.scanForPresave(current)
		}
		return j.scanMemory(current, command.GetScan(), result)
	case sequencer.ObserveMemory:
		return j.observeMemory(current)
	case sequencer.PresaveImages:
		if command.GetPresave().Prestages {
			return j.prestageMemory(current)
		}
		return j.presaveImages(current, command, result)
	case sequencer.ProbeSource:
		return j.probeSource(current, command.GetProbe(), result)
	case sequencer.CopyMemory:
		return j.copyMemory(current, command.GetPrecopy(), result)
	case sequencer.PreloadRanks, sequencer.LoadRanks:
		return j.receiveRanks(current, command.GetReceive(), result)
	case sequencer.PlaceRanks:
		return j.placeRanks(current, command.GetPlace().Job)
	case sequencer.TerminateRanks:
		return j.terminateRanks()
	case sequencer.AwaitExits:
		j.waitForExits(current.ctx, command.GetStop().GracePeriod.AsDuration())
		return nil
	case sequencer.KillRanks:
		return j.killRanks(current, command.GetStop(), result)
	default:
		return fmt.Errorf("%v has no implementation", action)
	}
}
