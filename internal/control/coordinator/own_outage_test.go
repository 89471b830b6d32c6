package coordinator_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func TestStoppedCoordinatorReportsOneOutage(t *testing.T) {
	for name, test := range map[string]struct {
		unreachableHosts []string
		expectedSeconds  float64
	}{"links intact": {nil, 8}, "links lost": {[]string{"a"}, 8.5}} {
		s := restoreJob(t, 10<<20)
		start, callCount := s.now, int64(0)
		run := func(duration time.Duration, unreachableHosts []string) {
			for end := s.now.Add(duration); s.now.Before(end); s.apply(coordinator.Tick{}) {
				if s.now = s.now.Add(coordinator.TickInterval); unreachableHosts == nil {
					callCount += 10
				}
				for rank, host := range s.hosts {
					sample := &stragglerpb.RankSample{Rank: uint32(rank), Epoch: 1, ElapsedNanoseconds: int64(s.now.Sub(start)), CallCount: callCount}
					report := &workerpb.Report{Samples: []*stragglerpb.RankSample{sample}}
					if host == "b" {
						report.UnreachableHosts = unreachableHosts
					}
					s.apply(coordinator.HostReport{Host: host, Report: report})
				}
			}
		}
		run(10*time.Second, nil)
		s.now = s.now.Add(8 * time.Second)
		run(500*time.Millisecond, test.unreachableHosts)
		run(10*time.Second, nil)

		if account := s.core.GetProgress().TimeAccount; math.Abs(account.OutageSeconds-test.expectedSeconds) > 0.3 || account.StragglerSeconds > 0.3 {
			t.Errorf("%s: the account is %v, expected an outage of %v s and no other loss", name, account, test.expectedSeconds)
		}
		events := slices.DeleteFunc(s.lines, func(line string) bool { return !strings.HasPrefix(line, "event: ") })
		if len(events) != 2 || !strings.Contains(events[0], "did not run for 8") || !strings.Contains(events[1], "after an outage of 8") {
			t.Errorf("%s: the events are %q, expected the start and the end of one outage of 8 s", name, events)
		}
	}
}
