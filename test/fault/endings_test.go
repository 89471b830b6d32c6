package fault

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// newStoppableScript has a job with a time limit of 20 s.
func newStoppableScript() *script {
	s := newScript()
	s.records[0].Submit.Shape.RunsUntilStopped, s.records[0].Submit.Shape.TimeLimit = true, 20*time.Second
	return s
}

func (s *script) silenceAllHosts(seconds int) *script {
	silence := &Period{s.getTime(), s.getTime() + time.Duration(seconds)*time.Second}
	return s.add(Record{Fault: &Fault{Silence: silence, EndTime: silence.EndTime}}).wait(seconds - 1)
}

func (s *script) requestCancellation() *script {
	return s.add(Record{Operation: &Operation{Job: 1, Name: OperationCancel, StartTime: s.getTime()}})
}

// stop ends the job with all files of its grace period.
func (s *script) stop(cause gangpb.CauseKind, code int) *script {
	s.add(Record{Status: &Status{Job: 1, Incarnation: s.incarnation, IsEnding: true, Cause: cause}})
	return s.add(Record{Exit: &Exit{Job: 1, Code: code, Actual: s.records[0].Submit.Shape.getGraceOutput()}})
}

func TestCheckEnding(t *testing.T) {
	const limit, canceled = gangpb.CauseTimeLimit, gangpb.CauseCanceled
	truncateFile := func(record Record) { record.Exit.Actual["grace-0.txt"] = formatDigest([]byte("0\n")) }
	removeFile := func(record Record) { clear(record.Exit.Actual) }
	for name, test := range map[string]struct {
		script   *script
		expected []Promise
	}{
		"time limit":                      {newStoppableScript().run("a", 0, 20).stop(limit, 124), nil},
		"early time limit":                {newStoppableScript().run("a", 0, 17).stop(limit, 124), []Promise{PromiseTimers}},
		"late time limit":                 {newStoppableScript().run("a", 0, 36).stop(limit, 124), []Promise{PromiseTimers}},
		"outage below the time limit":     {newStoppableScript().run("a", 0, 2).silenceAllHosts(30).run("a", 2, 20).stop(limit, 124), nil},
		"outage counts as running time":   {newStoppableScript().run("a", 0, 2).silenceAllHosts(30).stop(limit, 124), []Promise{PromiseTimers}},
		"time limit with another code":    {newStoppableScript().run("a", 0, 20).stop(limit, 1), []Promise{PromiseOutput}},
		"success of an endless job":       {newStoppableScript().run("a", 0, 20).stop(0, 0), []Promise{PromiseOutput}},
		"cancellation":                    {newStoppableScript().run("a", 0, 5).requestCancellation().stop(canceled, 1), nil},
		"cancellation without a request":  {newStoppableScript().run("a", 0, 5).stop(canceled, 1), []Promise{PromiseOutput}},
		"outage uses up the grace period": {newStoppableScript().run("a", 0, 5).requestCancellation().silenceAllHosts(33).stop(canceled, 1).update(truncateFile), []Promise{PromiseOutput}},
		"time limit with no grace period": {newStoppableScript().run("a", 0, 20).stop(limit, 124).update(removeFile), []Promise{PromiseOutput}},
	} {
		t.Run(name, func(t *testing.T) { test.script.requireViolations(t, test.expected) })
	}
}
