package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func (s *scenario) runFor(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); s.apply(coordinator.Tick{}) {
		s.now = s.now.Add(coordinator.TickInterval)
		for _, host := range s.hosts {
			s.apply(coordinator.HostReport{Host: host, Report: &workerpb.Report{}})
		}
	}
}

func (s *scenario) endRanks() {
	for rank, host := range s.hosts {
		s.apply(coordinator.HostReport{Host: host, Report: &workerpb.Report{Exits: []*workerpb.RankExit{{Rank: uint32(rank)}}}})
	}
}

func newWarning(runTime, warningTime time.Duration) coordinator.SignalUpdate {
	return coordinator.SignalUpdate{Signals: []*gangpb.JobSignal{
		{Sequence: 1, Number: 10, Incarnation: 1, RunTime: durationpb.New(runTime), WarningTime: durationpb.New(warningTime)},
	}}
}

func TestReplayGetsTheWarningAtItsRunningTime(t *testing.T) {
	for _, update := range []coordinator.SignalUpdate{newWarning(20*time.Second, time.Minute), newWarning(time.Minute, 20*time.Second)} {
		s := restoreJob(t, 10<<20)
		s.apply(update)
		if s.runFor(19 * time.Second); s.hasLine("<- Signal") {
			t.Errorf("%v was delivered within 19 s, expected 20 s", update.Signals)
		}
		if s.runFor(2 * time.Second); !s.hasLine("<- Signal") {
			t.Errorf("%v was not delivered within 21 s, expected 20 s", update.Signals)
		}
	}
}

func TestReplayMayEndBeforeItsWarning(t *testing.T) {
	s := restoreJob(t, 10<<20)
	s.apply(newWarning(time.Minute, time.Minute))
	s.runFor(10 * time.Second)
	if s.endRanks(); !s.hasLine("<- Stop") || s.hasLine("signal") {
		t.Errorf("the effects are %q, expected an ordinary end", s.lines)
	}
}

func TestSignalThatTheCoordinatorLackedRestartsTheJob(t *testing.T) {
	for name, test := range map[string]struct {
		runTime                    time.Duration
		isKnown, isRestartExpected bool
	}{"cut off": {5 * time.Second, false, true}, "delivered": {5 * time.Second, true, false}, "after the end": {10 * time.Second, false, false}} {
		s := restoreJob(t, 10<<20)
		update := coordinator.SignalUpdate{Signals: []*gangpb.JobSignal{{Sequence: 1, Number: 10, Incarnation: 2, RunTime: durationpb.New(test.runTime)}}}
		if s.runFor(5 * time.Second); test.isKnown {
			s.apply(update)
		}
		s.runFor(5 * time.Second)
		s.endRanks()
		s.answerPending(t, &datadriven.TestData{})
		s.runFor(20 * time.Second)
		s.apply(update)
		request := s.pending[slices.IndexFunc(s.pending, func(request coordinator.Request) bool { return request.Host == "" })]
		plan := s.buildSuccess(request).(*gangpb.CheckpointPlan)
		plan.Signals = update.Signals
		if s.apply(coordinator.Reply{RequestID: request.ID, Message: plan}); s.hasLine("cause=signal_missed") != test.isRestartExpected {
			t.Errorf("%s: the effects are %q, expected a restart: %t", name, s.lines, test.isRestartExpected)
		}
	}
}

func TestDelayedCallDoesNotAdvanceAReplayedSignal(t *testing.T) {
	s := restoreJob(t, 10<<20)
	s.apply(coordinator.SignalUpdate{Signals: []*gangpb.JobSignal{{Sequence: 1, Number: 10, Incarnation: 1, RunTime: durationpb.New(20 * time.Second)}}})
	for range time.Minute / coordinator.TickInterval {
		s.now = s.now.Add(coordinator.TickInterval)
		for _, host := range s.hosts {
			s.apply(coordinator.HostReport{Host: host, Report: &workerpb.Report{HasDelayedCall: true}})
		}
		s.apply(coordinator.Tick{})
	}
	if s.runFor(19 * time.Second); s.hasLine("<- Signal") {
		t.Error("the signal was delivered within 19 s of the call's end, expected 20 s")
	}
	if s.runFor(2 * time.Second); !s.hasLine("<- Signal") {
		t.Error("the signal was not delivered within 21 s of the call's end, expected 20 s")
	}
}

func TestDelayedCallCountsTowardTheTimeOfALaterSignal(t *testing.T) {
	s := restoreJob(t, 10<<20)
	for range 30 * time.Second / coordinator.TickInterval {
		s.now = s.now.Add(coordinator.TickInterval)
		for _, host := range s.hosts {
			s.apply(coordinator.HostReport{Host: host, Report: &workerpb.Report{HasDelayedCall: true}})
		}
		s.apply(coordinator.Tick{})
	}
	s.apply(coordinator.SignalUpdate{Signals: []*gangpb.JobSignal{{Sequence: 1, Number: 10, Incarnation: 1, RunTime: durationpb.New(29 * time.Second)}}})
	if !s.hasLine("<- Signal") {
		t.Error("the running time is below 29 s after a call of 30 s, expected it to include the call")
	}
}

func TestStopReportsTheSignalsThatTheReplayHasNotReached(t *testing.T) {
	for runTime, isReportExpected := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		s := restoreJob(t, 10<<20)
		s.apply(coordinator.SignalUpdate{Signals: []*gangpb.JobSignal{{Sequence: 1, Number: 10, Incarnation: 1, RunTime: durationpb.New(runTime)}}})
		s.runFor(5 * time.Second)
		s.apply(coordinator.StopRequest{Result: &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_CANCELED, IsForced: true}})
		if s.answerPending(t, &datadriven.TestData{}); s.hasLine("signal 10 was sent") != isReportExpected {
			t.Errorf("with a signal at %v, the effects are %q, expected signal_missed: %t", runTime, s.lines, isReportExpected)
		}
	}
}
