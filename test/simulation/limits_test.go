package simulation

import (
	"flag"
	"math"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
)

var limitScheduleCount = flag.Uint64("limit-schedules", 100, "number of schedules with limits, with seeds from 1")

// The first two users share a group.
var limitedUsers = []pki.Identity{{Role: pki.RoleUser, Name: "ada", GID: 1}, {Role: pki.RoleUser, Name: "bob", GID: 1}, {Role: pki.RoleUser, Name: "eve", GID: 2}}

var limitSubjects = []*gangpb.LimitSubject{gangpb.NewDefaultSubject(), gangpb.NewUserSubject("ada"), gangpb.NewGroupSubject(1)}

const limitWaitCount = "wait for a limit"

// TestSchedulesWithLimits changes the limits on reserved CPUs among the usual faults and requests, and lifts them after the fault period.
func TestSchedulesWithLimits(t *testing.T) {
	waitCount := 0
	for seed := uint64(1); seed <= *limitScheduleCount; seed++ {
		s := newSchedule(seed, false)
		for range 2 {
			s.addJob()
		}
		for _, j := range s.jobs {
			j.owner = drawElement(&s.engine, limitedUsers)
		}
		s.schedule(nil, warmupPeriod, s.setRandomLimit)
		s.scheduleRandomly(4, s.setRandomLimit)
		s.schedule(nil, warmupPeriod+2*faultPeriod, s.liftLimits)
		if s.runToCompletion(); s.violation == nil {
			s.checkUsage()
		}
		if s.violation != nil {
			t.Fatalf("seed %d: %v", seed, s.violation)
		}
		waitCount += s.counts[limitWaitCount]
	}
	if waitCount == 0 {
		t.Error("no job waited for a limit")
	}
}

func (s *simulation) setLimit(subject *gangpb.LimitSubject, cpuCount int32) (isStored bool) {
	return s.runOnLeader(func(core *leader.Core) {
		if err := core.SetLimits(&gangpb.Limits{Subject: subject, MaxReservedCpus: &cpuCount}, admin.Name); err != nil {
			s.reportViolation("limits: %v", err)
		}
	})
}

func (s *simulation) setRandomLimit() {
	s.setLimit(drawElement(&s.engine, limitSubjects), int32(s.drawInteger(0, 6)))
}

func (s *simulation) liftLimits() {
	for _, subject := range limitSubjects {
		s.repeat(nil, heartbeatPeriod, func() bool { return !s.setLimit(subject, gangpb.Unlimited) })
	}
}

func isActive(record *gangpb.Job) bool {
	state := record.GetState()
	return state == gangpb.JobState_JOB_STATE_STARTING || state == gangpb.JobState_JOB_STATE_RUNNING || state == gangpb.JobState_JOB_STATE_RECOVERING
}

// checkLimits checks that a job that starts or resumes fits the stored limits. It runs before next replaces the job's record.
func (s *simulation) checkLimits(j *job, next *gangpb.Job) {
	if isActive(j.stored) || !isActive(next) {
		return
	}
	userCount, groupCount := j.rankCount, j.rankCount
	for _, other := range s.jobs {
		if isActive(other.stored) && other.owner.Name == j.owner.Name {
			userCount += other.rankCount
		}
		if isActive(other.stored) && other.owner.GID == j.owner.GID {
			groupCount += other.rankCount
		}
	}
	check := func(cpuCount int, subjects ...*gangpb.LimitSubject) {
		for _, subject := range subjects {
			if limits := s.stored.limits[subject.Format()]; limits != nil {
				if cpuCount > int(limits.GetMaxReservedCpus()) {
					s.reportViolation("limits: %s starts with %d CPUs in all, expected at most %d for %s", j.name, cpuCount, limits.GetMaxReservedCpus(), subject.Format())
				}
				return
			}
		}
	}
	check(userCount, gangpb.NewUserSubject(j.owner.Name), gangpb.NewDefaultSubject())
	check(groupCount, gangpb.NewGroupSubject(j.owner.GID))
}

// checkLimitWaits checks that no recovering job waits for a limit.
func (s *simulation) checkLimitWaits(core *leader.Core) {
	if len(s.stored.limits) == 0 {
		return
	}
	for _, summary := range core.ListJobSummaries(&gangpb.ListJobSummariesRequest{ActiveOnly: true}) {
		if summary.GetWaitCause() != gangpb.WaitCause_WAIT_CAUSE_CPU_LIMIT {
			continue
		}
		if s.counts[limitWaitCount]++; summary.GetState() != gangpb.JobState_JOB_STATE_QUEUED {
			s.reportViolation("limits: %s waits for a limit in state %s", summary.GetName(), summary.GetState().FormatName())
		}
	}
}

// trackActiveTime runs before the job's record is replaced.
func (s *simulation) trackActiveTime(j *job) {
	if isActive(j.stored) {
		j.activeTime += s.now - j.storedAt
	}
	j.storedAt = s.now
}

// checkUsage checks that a leader that knows only the records reports each CPU-second once.
func (s *simulation) checkUsage() {
	differences := map[string]float64{}
	for _, j := range s.jobs {
		differences[j.owner.Name] -= (time.Duration(j.rankCount) * j.activeTime).Seconds()
	}
	s.startLeader()
	for _, owner := range s.term.core.GetUsage(&gangpb.GetUsageRequest{}).GetOwners() {
		differences[owner.GetOwner()] += owner.GetUsage().GetReservedCpuSeconds()
	}
	for _, user := range limitedUsers {
		if math.Abs(differences[user.Name]) > 1e-6 {
			s.reportViolation("usage: that of %s is off by %v CPU-seconds", user.Name, differences[user.Name])
		}
	}
}
