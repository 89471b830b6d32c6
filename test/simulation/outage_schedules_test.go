package simulation

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// outagePeriod follows faultPeriod. Jobs gather work at risk in it, and long outages and user requests begin.
const outagePeriod = 100 * time.Second

var outageScheduleCount = flag.Uint64("outage-schedules", 200, "number of schedules with outages of up to two minutes")

// newOutageSchedule returns a schedule whose jobs have up to a minute and a half of work at risk.
func newOutageSchedule(seed uint64) *simulation {
	s := newSimulation(seed, 4, maxWait, true)
	for range s.drawInteger(1, 3) {
		s.addJob()
		j := s.jobs[len(s.jobs)-1]
		j.interval = s.drawDuration(10*time.Second, 90*time.Second)
		j.setStepCount(int(s.drawDuration(40*time.Second, 80*time.Second) / stepPeriod))
	}
	// Queued jobs run one after another.
	s.faultEndTime = faultPeriod + 2*outagePeriod
	for range s.drawInteger(0, 8) {
		s.schedule(nil, faultPeriod+s.drawDuration(0, outagePeriod), s.sendUserRequest)
	}
	for range s.drawInteger(1, 4) {
		s.schedule(nil, faultPeriod+s.drawDuration(0, outagePeriod), func() {
			// A request just before the outage puts its start into a cut or a migration.
			if s.drawBool(0.5) {
				s.sendUserRequest()
			}
			s.schedule(nil, s.drawDuration(0, drawElement(&s.engine, []time.Duration{20 * time.Millisecond, time.Second})), s.injectOutage)
		})
	}
	return s
}

func (s *simulation) injectOutage() {
	duration := s.drawDuration(2*time.Second, drawElement(&s.engine, []time.Duration{20 * time.Second, 2 * time.Minute}))
	h, other := drawElement(&s.engine, s.hosts), drawElement(&s.engine, s.hosts)
	switch s.random.IntN(10) {
	case 0, 1:
		s.isolateHosts(duration, h)
	case 2:
		s.isolateHosts(duration, h, other)
	case 3:
		s.partition(listNodes(h), listNodes(other), duration)
	case 4:
		s.interruptNetwork(duration)
	case 5:
		s.separateFromManagers(duration, h, other)
	case 6:
		s.pauseHost(h, duration)
	case 7:
		s.crashHost(h, true, duration)
	default:
		s.isolateHosts(duration, h)
		s.schedule(nil, s.drawDuration(0, duration), func() { s.injectFault(drawElement(&s.engine, []*host{h, other})) })
	}
}

func TestSchedulesWithLongOutages(t *testing.T) {
	counts := map[string]int{}
	for seed := range *outageScheduleCount {
		s := newOutageSchedule(seed)
		if s.runToCompletion(); s.violation != nil {
			t.Fatalf("seed %d: %v\n%s", seed, s.violation, strings.Join(s.trace, "\n"))
		}
		for kind, count := range s.counts {
			counts[kind] += count
		}
	}
	for _, kind := range []string{gangpb.EventHostSuspected, gangpb.EventHostReturned, gangpb.EventOutageEnded, gangpb.EventJobRestarted, gangpb.EventMigrationAborted} {
		if minCount := int(*outageScheduleCount / 20); counts[kind] < minCount {
			t.Errorf("the schedules had %d events of type %s, expected at least %d", counts[kind], kind, minCount)
		}
	}
}
