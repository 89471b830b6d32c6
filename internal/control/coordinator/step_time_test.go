package coordinator_test

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func TestJobThatMakesNoStepReportsNoStepTime(t *testing.T) {
	for name, test := range map[string]struct {
		waitState  stragglerpb.WaitState
		silentHost string
	}{"deadlock": {waitState: stragglerpb.WaitState_WAIT_STATE_WAITING}, "outage": {silentHost: "b"}} {
		s := restoreJob(t, 10<<20)
		start, callCount := s.now, int64(0)
		run := func(duration time.Duration, callsPerTick int64, waitState stragglerpb.WaitState, silentHost string) {
			for end := s.now.Add(duration); s.now.Before(end); s.apply(coordinator.Tick{}) {
				s.now, callCount = s.now.Add(coordinator.TickInterval), callCount+callsPerTick
				for rank, host := range s.hosts {
					sample := &stragglerpb.RankSample{
						Rank: uint32(rank), Epoch: 1, ElapsedNanoseconds: int64(s.now.Sub(start)), CallCount: callCount, StepCount: callCount, WaitState: waitState,
					}
					if host != silentHost {
						s.apply(coordinator.HostReport{Host: host, Report: &workerpb.Report{Samples: []*stragglerpb.RankSample{sample}}})
					}
				}
			}
		}
		if run(10*time.Second, 2, 0, ""); s.core.GetProgress().StepTime == nil {
			t.Fatalf("%s: a job that makes steps has no step time", name)
		}
		if run(5*time.Second, 0, test.waitState, test.silentHost); s.core.GetProgress().StepTime != nil {
			t.Errorf("%s: the step time is %v after 5 s without a step, expected none", name, s.core.GetProgress().StepTime.AsDuration())
		}
	}
}
