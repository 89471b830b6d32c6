package simulation

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const rackCount = 3

var maintenanceScheduleCount = flag.Uint64("maintenance-schedules", 200, "number of schedules with constraints and scheduled drains")

// checkSelectedHosts checks that the job uses only hosts that meet its constraint, and gets none that drains.
func (s *simulation) checkSelectedHosts(j *job, next *gangpb.Job) {
	for _, name := range listUsedHosts(next) {
		if j.requiredLabel != "" && !slices.Contains(s.hostsByName[name].labels, j.requiredLabel) {
			s.reportViolation("constraint: %s uses %s, which lacks the label %s", j.name, name, j.requiredLabel)
		}
		if s.stored.hosts[name].GetDrain() != statepb.Drain_DRAIN_NONE && !slices.Contains(listUsedHosts(j.stored), name) {
			s.reportViolation("drain: %s gets %s, which drains", j.name, name)
		}
	}
}

func listUsedHosts(record *gangpb.Job) []string {
	if record.GetCoordinator() == "" {
		return nil
	}
	names := append([]string{record.GetCoordinator()}, record.GetMigration().ListDestinations()...)
	for _, placement := range record.GetRanks() {
		names = append(names, placement.Host)
	}
	return names
}

func (s *simulation) checkDrainStart(record *statepb.HostRecord) {
	if record.GetDrain() != statepb.Drain_DRAIN_NONE && record.GetMaintenance().GetStartTime().AsTime().After(s.getTime()) {
		s.reportViolation("drain: %s drains before its start time", record.GetDescription().GetName())
	}
}

// newLabeledSimulation returns a cluster with racks, whose first job fits on the labeled hosts, but not on all of them but two.
func newLabeledSimulation(seed uint64) *simulation {
	s := newSimulation(seed, 4, liveness.DefaultEvictionTimeout, true)
	labeledCount := s.drawInteger(2, len(s.hosts)-1)
	for index, position := range s.random.Perm(len(s.hosts)) {
		if s.hosts[position].rack = fmt.Sprint("rack-", index%rackCount); index < labeledCount {
			s.hosts[position].labels = []string{"fast"}
		}
	}
	s.addJob()
	j := s.jobs[0]
	j.requiredLabel, j.rankCount = "fast", s.drawInteger((labeledCount-2)*s.slotsPerHost+1, labeledCount*s.slotsPerHost)
	j.setStepCount(j.stepCount)
	return s
}

// scheduleRackDrain requests the drain of rack, with an eviction timeout, and reports whether a leader took the request.
func (s *simulation) scheduleRackDrain(rack string) bool {
	request := &gangpb.StartDrainRequest{
		Rack: rack, StartTime: timestamppb.New(s.getTime().Add(s.drawDuration(0, 3*time.Second))), EvictionTimeout: durationpb.New(s.drawDuration(0, 2*time.Second)),
	}
	s.tracef("user: drain %v", request)
	return s.runOnLeader(func(core *leader.Core) { _, _ = core.StartDrain(admin.Name, request) })
}

func (s *simulation) listRackHosts(rack string) []*host {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h.rack != rack })
}

func TestSchedulesWithConstraintsAndScheduledDrains(t *testing.T) {
	counts := map[string]int{}
	for seed := range *maintenanceScheduleCount {
		s := newLabeledSimulation(seed)
		s.addJob()
		s.scheduleRandomly(s.drawInteger(0, 10), s.sendUserRequest)
		s.scheduleRandomly(s.drawInteger(1, 4), func() { s.injectFault(drawElement(&s.engine, s.hosts)) })
		s.scheduleRandomly(s.drawInteger(1, 2), func() {
			rack := drawElement(&s.engine, s.hosts).rack
			s.scheduleRackDrain(rack)
			s.schedule(nil, s.drawDuration(time.Second, 12*time.Second), func() {
				for _, h := range s.listRackHosts(rack) {
					s.endDrain(h)
				}
			})
		})
		if s.runToCompletion(); s.violation != nil {
			t.Fatalf("seed %d: %v\n%s", seed, s.violation, strings.Join(s.trace, "\n"))
		}
		for kind, count := range s.counts {
			counts[kind] += count
		}
	}
	for _, kind := range []string{gangpb.EventHostDrainScheduled, gangpb.EventHostDrained, gangpb.EventMigrationCompleted, gangpb.EventJobRestarted} {
		if minCount := int(*maintenanceScheduleCount / 10); counts[kind] < minCount {
			t.Errorf("the schedules had %d events of type %s, expected at least %d", counts[kind], kind, minCount)
		}
	}
}

// The job need not fit on the labeled hosts of the other racks, so only its eviction may complete the drain.
func TestScheduledRackDrainLosesNoWorkAcrossAFailover(t *testing.T) {
	for seed := range *maintenanceScheduleCount / 4 {
		s := newLabeledSimulation(seed)
		j, rack := s.jobs[0], s.listRackHosts("rack-0")
		s.rates = faultRates{}
		j.setStepCount(int(30 * time.Second / stepPeriod))
		s.repeat(nil, heartbeatPeriod, func() bool {
			if j.stored.GetState() != gangpb.JobState_JOB_STATE_RUNNING || !s.scheduleRackDrain("rack-0") {
				return true
			}
			s.schedule(nil, s.drawDuration(heartbeatPeriod, 4*time.Second), func() { s.crashLeader(0) })
			return false
		})
		s.repeat(nil, heartbeatPeriod, func() bool {
			if slices.ContainsFunc(rack, func(h *host) bool { return s.stored.hosts[h.name].GetDrain() != statepb.Drain_DRAIN_COMPLETE }) {
				return true
			}
			s.counts["drained rack"]++
			if j.stored.GetState().IsFinal() || s.stored.jobs[j.id].GetRolledBackIncarnation() != 0 {
				s.reportViolation("drain: %s has ended or lost work before the end of the drain", j.name)
			}
			// The rack returns with empty disks.
			for _, h := range rack {
				s.crashHost(h, false, time.Second)
				h.store = s.newStore()
				s.endDrain(h)
			}
			return false
		})
		if s.runToCompletion(); s.violation != nil || s.counts["drained rack"] == 0 || s.counts["result succeeded"] != 1 {
			t.Fatalf("seed %d: %v, with counts %v\n%s", seed, s.violation, s.counts, strings.Join(s.trace, "\n"))
		}
	}
}
