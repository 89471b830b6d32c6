package coordinator_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// toolRun is an incarnation with an interval of 60 s, in which a tool has state that cannot be saved for part of the running time.
type toolRun struct {
	scenario
	failure               *workerpb.Failure
	toolStart, toolEnd    time.Duration
	runTime, savedRunTime time.Duration
	failedCutCount        int
	isStopping            bool
}

func newToolRun(t *testing.T, kind workerpb.FailureKind, toolStart, toolEnd time.Duration, arguments ...datadriven.CmdArg) *toolRun {
	r := &toolRun{failure: stepfailure.New(kind, errors.New("cannot checkpoint inotify")), toolStart: toolStart, toolEnd: toolEnd}
	r.failure.IsMomentary, r.failure.Cause = kind == workerpb.Transient, &gangpb.Cause{Kind: gangpb.CauseUnsavableState}
	r.runCommand(t, &datadriven.TestData{Cmd: "run", CmdArgs: append(arguments, datadriven.CmdArg{Key: "hosts", Vals: []string{"a", "b"}})})
	for r.runTime < 3*time.Minute && r.core.String() != "over" && !r.isStopping {
		isHeld := r.runTime-r.savedRunTime >= 58*time.Second
		if r.now = r.now.Add(coordinator.TickInterval); !isHeld {
			r.runTime += coordinator.TickInterval
		}
		for _, host := range r.hosts {
			r.apply(coordinator.HostReport{Host: host, Report: newHoldReport(isHeld, r.runTime-r.savedRunTime)})
		}
		for r.apply(coordinator.Tick{}); len(r.pending) > 0 && !r.isStopping; {
			r.answerStep(t)
		}
	}
	return r
}

func newHoldReport(isHeld bool, workAtRisk time.Duration) *workerpb.Report {
	return &workerpb.Report{Held: isHeld, WorkAtRisk: durationpb.New(workAtRisk)}
}

func (r *toolRun) answerStep(t *testing.T) {
	command, _ := r.pending[0].Message.(*workerpb.Command)
	switch _, isCommit := r.pending[0].Message.(*gangpb.CommitCheckpointRequest); {
	case isCommit:
		r.savedRunTime = r.runTime
	case command.GetStop() != nil:
		r.isStopping = true
		return
	case command.GetFreeze() != nil && r.runTime >= r.toolStart && r.runTime < r.toolEnd:
		request := r.pending[0]
		r.pending = nil
		r.failedCutCount++
		r.apply(coordinator.Reply{RequestID: request.ID, Message: &workerpb.Result{Failure: r.failure}})
		return
	}
	r.answerPending(t, &datadriven.TestData{})
}

func (r *toolRun) describeOutcome() string {
	switch {
	case r.hasLine("cause=unsavable_state"):
		return "replayed"
	case r.isStopping:
		return "failed"
	}
	return r.core.String()
}

func TestUnsavableStateDelaysCutsUntilTheHold(t *testing.T) {
	restored := []datadriven.CmdArg{{Key: "restored"}}
	replay := append(slices.Clone(restored), datadriven.CmdArg{Key: "cause", Vals: []string{"unsavable_state"}})
	for _, test := range []struct {
		name               string
		arguments          []datadriven.CmdArg
		toolStart, toolEnd time.Duration
		expected           string
	}{
		{"the first cut waits", nil, 0, 55 * time.Second, "running"},
		{"state from the launch on", nil, 0, time.Hour, "failed"},
		{"a periodic cut waits", restored, 30 * time.Second, 55 * time.Second, "running"},
		{"state that lasts into the hold", restored, 35 * time.Second, 80 * time.Second, "replayed"},
		{"the replay of that", replay, 35 * time.Second, 80 * time.Second, "running"},
		{"a replay with state that stays", replay, 35 * time.Second, time.Hour, "failed"},
	} {
		for _, kind := range []workerpb.FailureKind{workerpb.Transient, workerpb.Fatal} {
			r := newToolRun(t, kind, test.toolStart, test.toolEnd, test.arguments...)
			if actual := r.describeOutcome(); actual != test.expected || r.failedCutCount == 0 || r.failedCutCount > 45 {
				t.Errorf("%s, %v: the job is %s after %d failed cuts, expected %s after 1 to 45", test.name, kind, actual, r.failedCutCount, test.expected)
			}
			if r.isStopping && r.runTime-r.savedRunTime < 58*time.Second {
				t.Errorf("%s, %v: the job failed %v after its checkpoint, expected that in the hold", test.name, kind, r.runTime-r.savedRunTime)
			}
		}
	}
}
