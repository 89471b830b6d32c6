package coordinator_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// startRemedy returns a job whose rank 1 has begun to move to host c.
func startRemedy(t *testing.T) *scenario {
	s := restoreJob(t, 2<<30)
	request := s.reportNoiseUntilRequest(t, 10*time.Second)
	migration := request.Message.(*gangpb.ReserveMigrationRequest).Migration
	migration.Destination = "c"
	s.apply(coordinator.Reply{RequestID: request.ID, Message: &gangpb.ReserveMigrationResponse{
		Migration: migration, Addresses: map[string]*gangpb.HostAddress{"c": {Control: "c"}},
	}})
	return s
}

func (s *scenario) getPendingCommand() *workerpb.Command {
	return s.pending[0].Message.(*workerpb.Command)
}

func (s *scenario) hasLine(text string) bool {
	return slices.ContainsFunc(s.lines, func(line string) bool { return strings.Contains(line, text) })
}

// reportTransfer lets duration pass without a straggler, while each host transfers bytesPerSecond.
func (s *scenario) reportTransfer(duration time.Duration, bytesPerSecond float64) {
	for elapsed := coordinator.TickInterval; elapsed <= duration; elapsed += coordinator.TickInterval {
		s.now = s.now.Add(coordinator.TickInterval)
		for _, host := range []string{"a", "b", "c"} {
			const earlierBytes = 1 << 40
			s.apply(coordinator.HostReport{Host: host, Report: &workerpb.Report{TransferredBytes: earlierBytes + uint64(elapsed.Seconds()*bytesPerSecond)}})
		}
		s.apply(coordinator.Tick{})
	}
}

func TestPrecopyEndsWithItsNoise(t *testing.T) {
	s := startRemedy(t)
	s.answerPending(t, &datadriven.TestData{})
	if s.reportTransfer(5*time.Second, 1e6); !s.hasLine("did not move from b to c: the noise has ended") {
		t.Errorf("the effects are %q, expected an abort within the round", s.lines)
	}
}

func TestDirectMoveIsJudgedByTheRateOfItsBlackout(t *testing.T) {
	for bytesPerSecond, isAborted := range map[float64]bool{500e6: false, 10e6: true} {
		s := startRemedy(t)
		if scan := s.getPendingCommand().GetScan(); !scan.GetIsDirect() {
			t.Fatalf("the first step is %v, expected a direct scan", s.getPendingCommand())
		}
		for s.getPendingCommand().GetCapture() == nil {
			if s.getPendingCommand().GetProbe() != nil {
				t.Fatal("the move probes the link, expected a freeze after one round")
			}
			// The blackout waits until the noise has lasted.
			if s.answerPending(t, &datadriven.TestData{}); len(s.pending) == 0 {
				first := s.reportNoiseUntilRequest(t, 10*time.Second)
				s.pending = slices.Insert(s.pending, 0, first)
			}
		}
		captures := s.pending
		s.pending = nil
		for _, request := range captures {
			s.apply(coordinator.Reply{RequestID: request.ID, Message: &workerpb.Result{StoredBytes: 2 << 30}})
		}
		if s.reportTransfer(3*time.Second, bytesPerSecond); s.hasLine("did not move from b to c: a move would cost more") != isAborted {
			t.Errorf("at %g bytes a second the effects are %q, expected an abort: %t", bytesPerSecond, s.lines, isAborted)
		}
	}
}

func TestSlowLinkIsMeasuredBeforeAMoveIsPriced(t *testing.T) {
	for bytesPerSecond, expectedCost := range map[float64]time.Duration{900e6: 2 * time.Second, 100e6: 20 * time.Second} {
		s := restoreJob(t, 2e9)
		for start := s.now; len(s.linkProbes) == 0 && s.now.Sub(start) < time.Second; s.apply(coordinator.Tick{}) {
			s.now = s.now.Add(coordinator.TickInterval)
			s.apply(coordinator.HostReport{Host: "a", Report: &workerpb.Report{Samples: []*stragglerpb.RankSample{{MemoryBytes: 2e9}}}})
		}
		for index := 0; index < len(s.linkProbes); index++ {
			s.apply(coordinator.Reply{RequestID: s.linkProbes[index].ID, Message: &workerpb.Result{BytesPerSecond: bytesPerSecond}})
		}
		s.reportNoiseUntilRequest(t, time.Minute)
		expected := fmt.Sprintf("to migrate is predicted to cost %.2f s", expectedCost.Seconds()+0.1)
		if actual := s.core.GetProgress().Mitigation; len(s.linkProbes) < 2 || !strings.Contains(actual, expected) {
			t.Errorf("after %d Probe commands the decision is %q, expected at least 2 and %q", len(s.linkProbes), actual, expected)
		}
	}
}

func TestUnsavableStateFailsOnlyTheMove(t *testing.T) {
	s := startRemedy(t)
	failure := stepfailure.New(workerpb.Fatal, errors.New("a process has a seccomp filter"))
	request := s.pending[0]
	s.pending = nil
	s.apply(coordinator.Reply{RequestID: request.ID, Message: &workerpb.Result{Failure: failure}})
	if s.reportTransfer(time.Second, 0); !s.hasLine("did not move from b to c") || s.core.String() != "running" {
		t.Errorf("the job is %q after the effects %q, expected an aborted move and a running job", s.core, s.lines)
	}
}
