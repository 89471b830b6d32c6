package fault

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// failMigration has 10 s without any other record on either side.
func (s *script) failMigration(message string) *script {
	return s.wait(10).refuseMigration(message).wait(10)
}

func (s *script) refuseMigration(message string) *script {
	return s.add(Record{Operation: &Operation{Job: 1, Name: OperationMigrate, StartTime: s.getTime(), Error: message}})
}

func (s *script) recoverCluster() *script { return s.add(Record{IsRecovered: true}) }

func (s *script) quarantine(host string) *script { return s.add(Record{QuarantinedHost: host}) }

// timeOutMigration ends a request that began 12 s ago.
func (s *script) timeOutMigration() *script {
	s.refuseMigration("rpc error: code = DeadlineExceeded desc = context deadline exceeded")
	return s.update(func(record Record) { record.Operation.StartTime -= 12 * time.Second }).wait(10)
}

// completeMigration takes seconds, and 2 s more for its records.
func (s *script) completeMigration(seconds int) *script {
	startTime := s.getTime()
	return s.migrate("a", "b").wait(seconds-1).place(1, "b").add(Record{Operation: &Operation{Job: 1, Name: OperationMigrate, StartTime: startTime}})
}

func TestCheckOperations(t *testing.T) {
	const ended, rolledBack, full, silent = "cannot migrate job j1 in state succeeded", "job j1 went back to an earlier checkpoint", "no other host has enough free slots", "no answer for 1.2s"
	const exited, ending, refused = "rank 0: copy memory: precopy: the VM has exited", "the job is ending", "dial tcp: connect: connection refused"
	start := func() *script { return newScript().setStepCount(20).addHosts(1, "a", "b").run("a", 0, 5) }
	requestHost := func(record Record) { record.Operation.Destination = "b" }
	startEarlier := func(record Record) { record.Operation.StartTime -= 2 * time.Second }
	violation := []Promise{PromiseOperations}
	for name, test := range map[string]struct {
		script   *script
		expected []Promise
	}{
		"end at the exit":                       {start().refuseMigration(ended), nil},
		"end after the last step":               {start().run("a", 5, 20).failMigration(ended), nil},
		"end of a running job":                  {start().failMigration(ended), violation},
		"end of a running job in a fault":       {start().fail("b").failMigration(ended), violation},
		"rollback":                              {start().fail("a").refuseMigration(rolledBack).place(2, "b"), nil},
		"rollback without a restart":            {start().fail("b").failMigration(rolledBack), violation},
		"suspended job":                         {start().setState(1, gangpb.JobState_JOB_STATE_SUSPENDED, "").failMigration("in state suspended"), nil},
		"suspension of a running job":           {start().failMigration("in state suspended"), violation},
		"full cluster":                          {start().submit(2, 1).startOn(2, "b").failMigration(full).finish(2), nil},
		"free slot":                             {start().failMigration(full), violation},
		"slot of an ended job":                  {start().submit(2, 1).startOn(2, "b").finish(2).failMigration(full), violation},
		"full destination":                      {start().addHosts(1, "c").submit(2, 1).startOn(2, "b").wait(10).refuseMigration(full).update(requestHost).finish(2), nil},
		"full host that was not requested":      {start().addHosts(1, "c").submit(2, 1).startOn(2, "b").wait(10).failMigration(full).finish(2), violation},
		"free slot on a faulty host":            {start().fail("b").failMigration(full), nil},
		"avoided destination":                   {start().fail("b").recoverCluster().failMigration("has just had a failure there"), nil},
		"avoided destination with no fault":     {start().failMigration("has just had a failure there"), violation},
		"move that no one requested":            {start().failMigration("the rank runs on host b already"), violation},
		"error in a fault":                      {start().fail("b").failMigration(silent).recoverCluster(), nil},
		"error after the recovery":              {start().fail("b").recoverCluster().failMigration(silent), violation},
		"error before a fault":                  {start().failMigration(silent).fail("b"), violation},
		"error in a missed fault":               {start().fail().update(func(record Record) { record.Fault.IsMissed = true }).failMigration(silent), violation},
		"exit of a rank after its last step":    {start().run("a", 5, 20).failMigration(exited), nil},
		"exit of a rank that has steps left":    {start().failMigration(exited), violation},
		"other error after the last step":       {start().run("a", 5, 20).failMigration("internal error"), violation},
		"end that becomes a restart":            {start().fail("a").refuseMigration(ending).place(2, "b").wait(10), nil},
		"end of a job that runs on":             {start().fail("b").failMigration(ending), violation},
		"move that another request has made":    {start().completeMigration(1).refuseMigration("rank 0 is already on b").update(startEarlier), nil},
		"connection in its back-off":            {start().fail("b").recoverCluster().refuseMigration(refused), nil},
		"connection long after its back-off":    {start().fail("b").recoverCluster().wait(4).refuseMigration(refused), violation},
		"other error after the recovery":        {start().fail("b").recoverCluster().refuseMigration("internal error"), violation},
		"slot of a host that has just returned": {start().fail("b").recoverCluster().refuseMigration(full), nil},
		"slot of a host that has long returned": {start().fail("b").recoverCluster().wait(4).refuseMigration(full), violation},
		"slot beside a host that has returned":  {start().addHosts(1, "c").fail("b").recoverCluster().refuseMigration(full), violation},
		"quarantine after the recovery":         {start().fail("b").recoverCluster().quarantine("b").failMigration(full).recoverCluster(), nil},
		"quarantine that has ended":             {start().fail("b").recoverCluster().quarantine("b").wait(1).recoverCluster().failMigration(full), violation},
		"quarantine of a host without a fault":  {start().fail("c").recoverCluster().quarantine("b").failMigration(full), violation},
		"timeout behind other migrations":       {start().completeMigration(10).timeOutMigration(), nil},
		"timeout beside a short migration":      {start().completeMigration(2).wait(8).timeOutMigration(), violation},
		"timeout of the only migration":         {start().migrate("a", "b").wait(10).place(1, "a").timeOutMigration(), violation},
		"error without a fault":                 {start().failMigration("internal error"), violation},
	} {
		t.Run(name, func(t *testing.T) { test.script.exit("result").requireViolations(t, test.expected) })
	}
}
