package fault

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func (s *script) addHosts(slotCount int, hosts ...string) *script {
	for _, host := range hosts {
		s.add(Record{Usage: &Usage{Host: host, SlotCount: slotCount}})
	}
	return s
}

// submit queues a further job.
func (s *script) submit(job, rankCount int) *script {
	s.add(Record{Submit: &Submit{Job: job, Shape: Shape{RankCount: rankCount}}})
	return s.add(Record{Status: &Status{Job: job, State: gangpb.JobState_JOB_STATE_QUEUED.String()}})
}

func (s *script) setState(job int, state gangpb.JobState, reason string, hosts ...string) *script {
	return s.add(Record{Status: &Status{Job: job, State: state.String(), Reason: reason, Incarnation: 1, Hosts: hosts, VMHosts: hosts}})
}

func (s *script) startOn(job int, hosts ...string) *script {
	return s.setState(job, gangpb.JobState_JOB_STATE_RUNNING, "", hosts...)
}

// finish lets a further job succeed.
func (s *script) finish(job int) *script {
	return s.add(Record{Step: &Step{Job: job, Current: 1}}).add(Record{Exit: &Exit{Job: job}})
}

// awaitSilentHost has the first job wait for its host a, which does not return.
func (s *script) awaitSilentHost() *script {
	s.fail("a").update(func(record Record) { record.Fault.EndTime = time.Hour })
	return s.setState(1, gangpb.JobState_JOB_STATE_RUNNING, "the job cannot restart elsewhere", "a")
}

func TestCheckSlotWaits(t *testing.T) {
	start := func() *script { return newScript().addHosts(1, "a", "b").run("a", 0, 5) }
	startFull := func() *script { return start().submit(2, 1).startOn(2, "b") }
	violation := []Promise{PromiseRecovery}
	for name, test := range map[string]struct {
		script   *script
		expected []Promise
	}{
		"short wait in the queue":       {start().submit(2, 1).wait(29).startOn(2, "b").finish(2), nil},
		"long wait beside a free slot":  {start().submit(2, 1).wait(30).startOn(2, "b").finish(2), violation},
		"long wait in a gap":            {start().submit(2, 1).stallObserver(30).startOn(2, "b").finish(2), nil},
		"long wait on a full cluster":   {startFull().submit(3, 1).wait(60).finish(2).startOn(3, "b").finish(3), nil},
		"long wait after a job's end":   {startFull().submit(3, 1).finish(2).wait(31).startOn(3, "b").finish(3), violation},
		"long wait behind a larger job": {start().submit(2, 2).submit(3, 1).wait(60).finish(2).startOn(3, "b").finish(3), nil},
		"admission during a fault":      {start().fail("b").submit(2, 1).wait(60).recoverCluster().startOn(2, "b").finish(2), nil},
		"admission after a fault":       {start().fail("b").submit(2, 1).recoverCluster().wait(31).startOn(2, "b").finish(2), violation},
		"admission during a quarantine": {start().fail("b").recoverCluster().quarantine("b").submit(2, 1).wait(60).recoverCluster().startOn(2, "b").finish(2), nil},
		"recovery without slots":        {startFull().fail("a").endIncarnation().wait(60).finish(2).place(2, "b"), nil},
		"recovery beside a free slot":   {start().fail("a").endIncarnation().wait(30).place(2, "b"), violation},
		"recovery without a holder":     {start().fail("a").setState(1, gangpb.JobState_JOB_STATE_RECOVERING, "waiting for a host that holds it").wait(60).place(2, "b"), nil},
		"recovery without the managers": {start().fail("a").endIncarnation().fail().wait(60).place(2, "b"), nil},
		"recovery behind a queued job":  {start().submit(2, 2).fail("a").endIncarnation().wait(30).place(2, "b").finish(2), violation},
		"silent host on a full cluster": {startFull().awaitSilentHost().wait(60).finish(2).wait(35).place(2, "b"), nil},
		"queue overtakes a waiting job": {startFull().submit(3, 1).awaitSilentHost().finish(2).startOn(3, "b").wait(40).finish(3).place(2, "b"), violation},
	} {
		t.Run(name, func(t *testing.T) { test.script.exit("result").requireViolations(t, test.expected) })
	}
}
