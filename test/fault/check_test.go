package fault

import (
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/api/gangpb"
)

// script builds the history of one job with one rank, whose interval has 10 steps.
type script struct {
	records     []Record
	incarnation uint64
}

func newScript() *script {
	s := &script{}
	s.add(Record{Submit: &Submit{Job: 1, Shape: Shape{RankCount: 1, StepDuration: time.Second, Interval: 10 * time.Second}}})
	return s.place(1, "a")
}

func (s *script) getTime() time.Duration {
	return time.Duration(len(s.records)) * time.Second
}

func (s *script) add(record Record) *script {
	record.Time = s.getTime()
	s.records = append(s.records, record)
	return s
}

func (s *script) place(incarnation uint64, host string) *script {
	s.incarnation = incarnation
	return s.add(Record{Status: &Status{Job: 1, State: gangpb.JobState_JOB_STATE_RUNNING.String(), Incarnation: incarnation, Hosts: []string{host}, VMHosts: []string{host}}})
}

// see records the product of a phase that the job must announce.
func (s *script) see(source, announced, actual string) *script {
	return s.add(Record{Product: &Product{Job: 1, Phase: 1, Source: source, Announced: announced, Actual: actual}})
}

// drain is a lossless fault of 10 s.
func (s *script) drain(host string) *script {
	return s.add(Record{Fault: &Fault{Hosts: []string{host}, IsLossless: true, EndTime: s.getTime() + 10*time.Second}})
}

// cancel ends the job by a cancellation whose resumption takes 10 s.
func (s *script) cancel() *script {
	return s.beginCancellation().setState(1, gangpb.JobState_JOB_STATE_CANCELED, "")
}

func (s *script) beginCancellation() *script {
	return s.add(Record{Fault: &Fault{CanceledJob: 1, EndTime: s.getTime() + 10*time.Second}})
}

func (s *script) launch(launch Launch) *script {
	s.records[0].Submit.Shape.Launch = launch
	return s
}

func (s *script) constrain(hosts ...string) *script {
	s.records[0].Submit.Shape.Hosts = hosts
	return s
}

// charge records an account with a limit of two CPUs.
func (s *script) charge(heldCPUs, cpuSeconds float64) *script {
	return s.add(Record{Account: &Account{Held: Resources{Reserved: heldCPUs}, Limit: Resources{Reserved: 2}, Charged: Resources{Reserved: cpuSeconds}, ChargedJobCount: 1}})
}

// update changes the newest record.
func (s *script) update(change func(Record)) *script {
	change(s.records[len(s.records)-1])
	return s
}

func (s *script) migrate(source, destination string) *script {
	return s.place(s.incarnation, source).update(func(record Record) { record.Status.Destination = destination })
}

// checkpointAcrossRestart has a request wait for a restart from the input. The observer first sees the
// new process at step 1, after unobservedTime, and a second restart resumes at step 0.
func (s *script) checkpointAcrossRestart(unobservedTime time.Duration) *script {
	startTime := s.run("a", 0, 5).getTime()
	s.fail("a").place(2, "b").checkpoint().update(func(record Record) { record.Operation.StartTime = startTime })
	s.run("b", 1, 2).update(func(record Record) { record.Step.UnobservedTime = unobservedTime })
	return s.fail("b").place(3, "c").run("c", 0, 30)
}

// resumeLate has a third process take its first step, idleTime after it was restored, when the second
// has run for 15 s.
func (s *script) resumeLate(idleTime time.Duration) *script {
	return s.resumeLateAfterFault(17*time.Second, idleTime)
}

// resumeLateAfterFault is resumeLate with a fault of the third process's host that lasts faultDuration.
func (s *script) resumeLateAfterFault(faultDuration, idleTime time.Duration) *script {
	s.run("a", 0, 20).fail("a").place(2, "c").fail("c").update(func(record Record) { record.Fault.EndTime += faultDuration })
	return s.place(3, "b").run("b", 15, 30).run("c", 15, 16).update(func(record Record) { record.Step.IdleTime = idleTime })
}

// runAfterIdle is run for a process that the observer first saw idleTime before its first step.
func (s *script) runAfterIdle(host string, firstStep, lastStep int, idleTime time.Duration) *script {
	s.run(host, firstStep, firstStep+1).update(func(record Record) { record.Step.IdleTime = idleTime })
	return s.run(host, firstStep+1, lastStep)
}

// observeStaleProcessLate has the observer first see the stale process on b after the current one on c.
// The current process then loses 25 steps.
func (s *script) observeStaleProcessLate() *script {
	s.run("a", 0, 20).fail("a").place(2, "b").fail("b").place(3, "c").wait(1)
	s.run("b", 16, 17).update(func(record Record) { record.Step.UnobservedTime = 4 * time.Second })
	return s.runAfterIdle("c", 15, 45, 2*time.Second).fail("c").place(4, "d").run("d", 20, 50)
}

func (s *script) endIncarnation() *script {
	return s.add(Record{Status: &Status{Job: 1, State: gangpb.JobState_JOB_STATE_RECOVERING.String(), Incarnation: s.incarnation}})
}

// silence lets an outage of host pass, for which the job must wait 20 s.
func (s *script) silence(host string, seconds int) *script {
	endTime := s.getTime() + time.Duration(seconds)*time.Second
	return s.add(Record{Fault: &Fault{Kind: "outage", Hosts: []string{host}, MinWait: 20 * time.Second, EndTime: endTime}}).wait(seconds - 1)
}

// stallObserver lets seconds pass without a sample.
func (s *script) stallObserver(seconds int) *script {
	startTime := s.getTime()
	return s.wait(seconds).add(Record{Gap: &Period{startTime, s.getTime()}})
}

func (s *script) setStepCount(stepCount int) *script {
	s.records[0].Submit.Shape.StepCount = stepCount
	return s
}

func (s *script) wait(seconds int) *script {
	for range seconds {
		s.add(Record{})
	}
	return s
}

func (s *script) run(host string, firstStep, lastStep int) *script {
	for step := firstStep; step < lastStep; step++ {
		s.add(Record{Step: &Step{Job: 1, Host: host, Previous: step, Current: step + 1, RunningTime: time.Second}})
	}
	return s
}

// runSlowly is run with steps that take 3 s, for runningTime of which the process is not stopped.
func (s *script) runSlowly(host string, firstStep, lastStep int, runningTime time.Duration) *script {
	for step := firstStep; step < lastStep; step++ {
		s.wait(2).run(host, step, step+1).update(func(record Record) { record.Step.RunningTime = runningTime })
	}
	return s
}

// announce repeats the newest status with a checkpoint of one image.
func (s *script) announce(checkpoint uint64, holders ...string) *script {
	var status Status
	for _, record := range s.records {
		if record.Status != nil {
			status = *record.Status
		}
	}
	status.Checkpoint, status.Holders = checkpoint, [][]string{holders}
	return s.add(Record{Status: &status})
}

// loseHolder adds a lost holder to the latest announcement.
func (s *script) loseHolder(host string) *script {
	return s.update(func(record Record) { record.Status.LostHolders = [][]string{{host}} })
}

// failRestore has a fault of hosts end an incarnation on a, whose image is on holders. The next
// incarnation, on c, ends before it runs.
func (s *script) failRestore(holders []string, hosts ...string) *script {
	return s.announce(0, holders...).run("a", 0, 5).fail(hosts...).beginRestore(2, "c").place(3, "d").run("d", 0, 30)
}

func (s *script) beginRestore(incarnation uint64, hosts ...string) *script {
	return s.place(incarnation, "").update(func(record Record) {
		record.Status.State, record.Status.Hosts = gangpb.JobState_JOB_STATE_RECOVERING.String(), hosts
	})
}

func (s *script) observe(hosts ...string) *script {
	for _, host := range hosts {
		s.add(Record{Usage: &Usage{Host: host}})
	}
	return s
}

func (s *script) wipe(host string) *script {
	return s.fail(host).update(func(record Record) { record.Fault.DestroysCopies = true })
}

func (s *script) fail(hosts ...string) *script {
	return s.add(Record{Fault: &Fault{Hosts: hosts, EndTime: s.getTime()}})
}

func (s *script) corrupt(host string) *script {
	return s.wipe(host).update(func(record Record) { record.Fault.IsLatent = true })
}

func (s *script) restartForLostBlock() *script {
	return s.place(s.incarnation+1, "b").update(func(record Record) { record.Status.Cause = gangpb.CauseImageLost })
}

func (s *script) checkpoint() *script {
	return s.add(Record{Operation: &Operation{Job: 1, Name: OperationCheckpoint, StartTime: s.getTime(), Incarnation: s.incarnation}})
}

func (s *script) exit(output string) *script {
	return s.add(Record{Exit: &Exit{Job: 1, Actual: Output{output: "digest"}, Expected: Output{"result": "digest"}}})
}

func TestCheck(t *testing.T) {
	for name, test := range map[string]struct {
		script   *script
		expected []Promise
	}{
		"undisturbed":                        {newScript().run("a", 0, 20).exit("result"), nil},
		"migration":                          {newScript().run("a", 0, 20).place(1, "b").run("b", 20, 30).exit("result"), nil},
		"loss of one interval":               {newScript().run("a", 0, 20).fail("a").place(2, "b").run("b", 8, 30).exit("result"), nil},
		"loss of one more step":              {newScript().run("a", 0, 20).fail("a").place(2, "b").run("b", 7, 30).exit("result"), []Promise{PromiseLostWork}},
		"stale process":                      {newScript().run("a", 0, 20).fail("a").place(2, "b").run("b", 15, 16).run("a", 20, 21).checkpoint().fail("b").place(3, "c").run("c", 16, 30).exit("result"), nil},
		"older paused process":               {newScript().resumeLate(18*time.Second).run("b", 30, 40).exit("result"), nil},
		"newer paused process":               {newScript().resumeLate(14*time.Second).run("b", 30, 40).exit("result"), []Promise{PromiseLostWork}},
		"older process takes over":           {newScript().resumeLate(18*time.Second).run("c", 16, 40).exit("result"), []Promise{PromiseLostWork}},
		"stale process seen late":            {newScript().observeStaleProcessLate().exit("result"), []Promise{PromiseLostWork}},
		"aborted destination runs":           {newScript().run("a", 0, 20).migrate("a", "b").place(1, "a").migrate("a", "c").place(1, "c").run("c", 20, 25).runAfterIdle("b", 20, 23, 8*time.Second).run("c", 25, 30).exit("result"), []Promise{PromiseIsolation}},
		"migration source runs":              {newScript().run("a", 0, 20).fail("a").place(2, "b").migrate("b", "c").place(2, "c").run("c", 15, 20).runAfterIdle("b", 15, 18, 7*time.Second).run("c", 20, 30).exit("result"), []Promise{PromiseIsolation}},
		"loss of a confirmed step":           {newScript().run("a", 0, 20).checkpoint().run("a", 20, 22).fail("a").place(2, "b").run("b", 19, 30).exit("result"), []Promise{PromiseSaved}},
		"fault of another host":              {newScript().run("a", 0, 20).fail("c").place(2, "b").run("b", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"missed migration":                   {newScript().run("a", 0, 20).run("b", 20, 22).fail("b").place(2, "c").run("c", 15, 30).exit("result"), nil},
		"restore on a failed host":           {newScript().run("a", 0, 20).fail("c").run("c", 15, 16).place(2, "c").run("c", 16, 30).exit("result"), []Promise{PromiseIsolation}},
		"long wait for slots":                {newScript().run("a", 0, 20).fail("a").endIncarnation().wait(10).place(2, "b").run("b", 15, 30).exit("result"), nil},
		"fault after the restart":            {newScript().run("a", 0, 20).endIncarnation().fail("a").place(2, "b").run("b", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"rollback without restart":           {newScript().run("a", 0, 20).run("b", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"missed first step":                  {newScript().checkpointAcrossRestart(time.Second).exit("result"), []Promise{PromiseSaved}},
		"loss of a seen first step":          {newScript().checkpointAcrossRestart(time.Second / 2).exit("result"), []Promise{PromiseSaved}},
		"host of an old incarnation":         {newScript().run("a", 0, 20).fail("a").place(2, "b").run("b", 15, 17).place(3, "c").run("c", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"host that has returned":             {newScript().run("a", 0, 20).fail("b").wait(1).place(1, "b").run("b", 20, 21).place(2, "c").run("c", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"failed destination":                 {newScript().run("a", 0, 20).migrate("a", "b").fail("b").place(1, "a").place(2, "c").run("c", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"missed placement":                   {newScript().run("a", 0, 20).migrate("a", "b").fail("b").place(2, "c").run("c", 15, 30).exit("result"), nil},
		"second rollback":                    {newScript().run("a", 0, 20).fail("a").place(2, "b").run("b", 15, 20).run("c", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"damage that is read late":           {newScript().corrupt("a").run("a", 0, 20).restartForLostBlock().run("b", 15, 30).exit("result"), nil},
		"damage on another host":             {newScript().corrupt("c").run("a", 0, 20).restartForLostBlock().run("b", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"damage that is not read":            {newScript().run("a", 0, 20).corrupt("a").place(2, "b").run("b", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"loss of slow steps":                 {newScript().runSlowly("a", 0, 20, 3*time.Second).fail("a").place(2, "b").run("b", 8, 30).exit("result"), []Promise{PromiseLostWork}},
		"loss of a few slow steps":           {newScript().runSlowly("a", 0, 20, 3*time.Second).fail("a").place(2, "b").run("b", 15, 30).exit("result"), nil},
		"loss of one more slow step":         {newScript().runSlowly("a", 0, 20, 3*time.Second).fail("a").place(2, "b").run("b", 14, 30).exit("result"), []Promise{PromiseLostWork}},
		"loss of held steps":                 {newScript().runSlowly("a", 0, 20, time.Second).fail("a").place(2, "b").run("b", 8, 30).exit("result"), nil},
		"loss of unobserved steps":           {newScript().runSlowly("a", 0, 20, 0).fail("a").place(2, "b").run("b", 7, 30).exit("result"), []Promise{PromiseLostWork}},
		"slow steps across a migration":      {newScript().runSlowly("a", 0, 17, 3*time.Second).place(1, "c").runSlowly("c", 17, 20, 3*time.Second).fail("c").place(2, "b").run("b", 14, 30).exit("result"), []Promise{PromiseLostWork}},
		"older process without a fault":      {newScript().resumeLateAfterFault(0, 18*time.Second).run("b", 30, 40).exit("result"), []Promise{PromiseLostWork}},
		"input with one holder":              {newScript().announce(0, "a").run("a", 0, 5).exit("result"), []Promise{PromiseSaved}},
		"one holder after another fault":     {newScript().run("a", 0, 5).fail("c").wait(3).announce(1, "a").exit("result"), []Promise{PromiseSaved}},
		"one holder after a wipe":            {newScript().announce(1, "a", "b").run("a", 0, 5).wipe("b").announce(2, "a").exit("result"), []Promise{PromiseSaved}},
		"holder wiped after the commit":      {newScript().announce(1, "a", "b").run("a", 0, 5).wipe("b").announce(1, "a").announce(1, "a", "c").exit("result"), nil},
		"holder lost in the first status":    {newScript().run("a", 0, 5).wipe("b").announce(1, "a").loseHolder("b").exit("result"), nil},
		"holder lost without a fault":        {newScript().run("a", 0, 5).wipe("c").announce(1, "a").loseHolder("b").exit("result"), []Promise{PromiseSaved}},
		"lost holder is the only one":        {newScript().run("a", 0, 5).wipe("a").announce(1, "a").loseHolder("a").exit("result"), []Promise{PromiseSaved}},
		"holder lost before the commit":      {newScript().wipe("b").run("a", 0, 2).announce(1, "a").loseHolder("b").exit("result"), []Promise{PromiseSaved}},
		"holder wiped before the commit":     {newScript().wipe("b").run("a", 0, 2).announce(1, "a", "b").announce(1, "a").exit("result"), []Promise{PromiseSaved}},
		"holder dropped before its wipe":     {newScript().announce(1, "a", "b").run("a", 0, 5).announce(1, "a").wipe("b").exit("result"), []Promise{PromiseSaved}},
		"wipe of another host":               {newScript().announce(1, "a", "b").run("a", 0, 5).wipe("c").announce(1, "a").exit("result"), []Promise{PromiseSaved}},
		"copy lost in a crash":               {newScript().announce(1, "a", "b").run("a", 0, 5).fail("b").announce(1, "a").exit("result"), []Promise{PromiseSaved}},
		"two copies lost in one wipe":        {newScript().announce(1, "a", "b").run("a", 0, 5).wipe("b").announce(1).exit("result"), []Promise{PromiseSaved}},
		"inherited damage":                   {newScript().corrupt("b").run("a", 0, 5).announce(1, "a", "b").announce(1, "a").exit("result"), nil},
		"older checkpoint":                   {newScript().announce(2, "a", "b").run("a", 0, 5).announce(1, "a", "b").exit("result"), []Promise{PromiseSaved}},
		"restore from a failed host":         {newScript().failRestore([]string{"a", "b"}, "a").exit("result"), nil},
		"restore ends for another host":      {newScript().failRestore([]string{"b", "e"}, "a").exit("result"), []Promise{PromiseIsolation}},
		"restore ends for a replica host":    {newScript().failRestore([]string{"b", "e"}, "a", "b").exit("result"), []Promise{PromiseIsolation}},
		"unseen placement, all hosts fail":   {newScript().observe("a", "b").run("a", 0, 5).fail("a").endIncarnation().wait(10).fail("a", "b").beginRestore(2).place(3, "b").run("b", 0, 30).exit("result"), nil},
		"unseen placement, one host fails":   {newScript().observe("a", "b").run("a", 0, 5).fail("a").endIncarnation().wait(10).fail("b").beginRestore(2).place(3, "b").run("b", 0, 30).exit("result"), []Promise{PromiseIsolation}},
		"other file":                         {newScript().run("a", 0, 20).exit("other"), []Promise{PromiseOutput}},
		"no end":                             {newScript().run("a", 0, 20), []Promise{PromiseOutput}},
		"stall during a fault":               {newScript().run("a", 0, 1).add(Record{Fault: &Fault{StalledJobs: []int{1}}}).exit("result"), []Promise{PromiseRecovery}},
		"outage without a rollback":          {newScript().run("a", 0, 5).silence("a", 10).run("a", 5, 10).exit("result"), nil},
		"needless rollback":                  {newScript().run("a", 0, 5).silence("a", 10).place(2, "b").run("b", 0, 10).exit("result"), []Promise{PromiseIsolation}},
		"rollback after the wait":            {newScript().run("a", 0, 5).silence("a", 20).place(2, "b").run("b", 0, 10).exit("result"), nil},
		"stall after an outage":              {newScript().run("a", 0, 5).silence("a", 10).wait(31).run("a", 5, 10).exit("result"), []Promise{PromiseRecovery}},
		"no observer":                        {newScript().exit("result"), []Promise{PromiseOutput}},
		"job within a gap":                   {newScript().setStepCount(10).stallObserver(6).exit("result"), nil},
		"other file within a gap":            {newScript().setStepCount(10).stallObserver(6).exit("other"), []Promise{PromiseOutput}},
		"unseen job with a short gap":        {newScript().setStepCount(10).stallObserver(4).wait(6).exit("result"), []Promise{PromiseOutput}},
		"last step after a restart's status": {newScript().run("a", 0, 4).fail("a").place(2, "b").run("a", 4, 5).checkpoint().run("b", 0, 30).exit("result"), nil},
		"saved steps after such a step":      {newScript().run("a", 0, 4).fail("a").place(2, "b").run("a", 4, 5).run("b", 0, 5).checkpoint().fail("b").place(3, "c").run("c", 0, 30).exit("result"), []Promise{PromiseSaved}},
		"restart seen after a gap":           {newScript().run("a", 0, 20).fail("a").stallObserver(7).place(2, "b").run("b", 15, 30).exit("result"), nil},
		"restart long after a gap":           {newScript().run("a", 0, 20).fail("a").stallObserver(7).wait(1).place(2, "b").run("b", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"gap before the deadline":            {newScript().run("a", 0, 20).fail("a").stallObserver(3).wait(1).place(2, "b").run("b", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"gap long after the fault":           {newScript().run("a", 0, 20).fail("a").wait(5).stallObserver(7).place(2, "b").run("b", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"restart without a fault in a gap":   {newScript().run("a", 0, 20).stallObserver(7).place(2, "b").run("b", 15, 30).exit("result"), []Promise{PromiseIsolation}},
		"gap after an outage":                {newScript().run("a", 0, 5).silence("a", 10).stallObserver(31).run("a", 5, 10).exit("result"), nil},
		"too many VMs":                       {newScript().run("a", 0, 1).add(Record{Usage: &Usage{VMCount: 3, SlotCount: 2}}).exit("result"), []Promise{PromiseCapacity}},
		"published products":                 {newScript().run("a", 0, 1).see(SourceDirectory, "x", "x").see(SourceMessage, "x", "x").see(SourceEnd, "x", "x").exit("result"), nil},
		"message before its data":            {newScript().run("a", 0, 1).see(SourceMessage, "x", "").see(SourceEnd, "x", "x").exit("result"), []Promise{PromisePublication}},
		"replayed product":                   {newScript().run("a", 0, 1).see(SourceMessage, "x", "x").see(SourceEnd, "y", "y").exit("result"), []Promise{PromisePublication}},
		"undone output of a canceled job":    {newScript().launch(LaunchBatchScript).run("a", 0, 1).cancel().see(SourceDirectory, "x", "x").see(SourceDirectory, "", "").see(SourceMessage, "y", "y").exit("result"), nil},
		"undone product of a checkpoint":     {newScript().launch(LaunchBatchScript).run("a", 0, 1).beginCancellation().see(SourceDirectory, "x", "x").wait(2).cancel().see(SourceDirectory, "", "").exit("result"), []Promise{PromisePublication}},
		"undone output of an MPI job":        {newScript().run("a", 0, 1).cancel().see(SourceDirectory, "x", "x").see(SourceDirectory, "", "").see(SourceMessage, "y", "y").exit("result"), []Promise{PromisePublication}},
		"undone message of a canceled job":   {newScript().launch(LaunchBatchScript).run("a", 0, 1).cancel().see(SourceMessage, "x", "x").see(SourceMessage, "y", "y").exit("result"), []Promise{PromisePublication}},
		"resume undoes an earlier product":   {newScript().launch(LaunchBatchScript).run("a", 0, 1).see(SourceDirectory, "x", "x").cancel().see(SourceDirectory, "", "").exit("result"), []Promise{PromisePublication}},
		"missing product":                    {newScript().run("a", 0, 1).see(SourceMessage, "", "").see(SourceEnd, "", "").exit("result"), []Promise{PromisePublication}},
		"missing message":                    {newScript().run("a", 0, 1).see(SourceEnd, "x", "x").exit("result"), []Promise{PromisePublication}},
		"lossless restart":                   {newScript().run("a", 0, 5).drain("a").place(2, "b").run("b", 5, 10).exit("result"), nil},
		"rollback in a drain":                {newScript().run("a", 0, 5).drain("a").place(2, "b").run("b", 3, 10).exit("result"), []Promise{PromiseLostWork}},
		"hosts of the constraint":            {newScript().constrain("a", "b").run("a", 0, 5).run("b", 5, 10).exit("result"), nil},
		"step outside the constraint":        {newScript().constrain("a").run("a", 0, 5).run("b", 5, 10).exit("result"), []Promise{PromiseConstraint}},
		"usage within a limit":               {newScript().run("a", 0, 1).charge(2, 0).charge(2, 2).exit("result"), nil},
		"exceeded limit":                     {newScript().run("a", 0, 1).charge(2, 0).charge(3, 2).exit("result"), []Promise{PromiseLimits}},
		"usage counted twice":                {newScript().run("a", 0, 1).charge(2, 0).charge(2, 4).exit("result"), []Promise{PromiseLimits}},
		"large store":                        {newScript().run("a", 0, 1).add(Record{Usage: &Usage{StoreBytes: maxStoreBytes + 1}}).exit("result"), []Promise{PromiseDiskUse}},
	} {
		t.Run(name, func(t *testing.T) { test.script.requireViolations(t, test.expected) })
	}
}

func (s *script) requireViolations(t *testing.T, expected []Promise) {
	t.Helper()
	violations := Check(s.records).Violations
	var promises []Promise
	for _, violation := range violations {
		promises = append(promises, violation.Promise)
	}
	if difference := cmp.Diff(expected, slices.Compact(promises)); difference != "" {
		t.Errorf("the violations are %v (-expected +actual):\n%s", violations, difference)
	}
}

func TestRequireCounts(t *testing.T) {
	for name, test := range map[string]struct {
		faultKinds, operations []string
		violationCount         int
	}{
		"all took place":    {[]string{"outage"}, []string{OperationCheckpoint}, 0},
		"too few faults":    {[]string{"outage", "outage", "crash"}, nil, 2},
		"missing operation": {nil, []string{OperationMigrate}, 1},
	} {
		report := Check(newScript().run("a", 0, 5).silence("a", 10).checkpoint().run("a", 5, 10).exit("result").records)
		if report.RequireCounts(test.faultKinds, test.operations); len(report.Violations) != test.violationCount {
			t.Errorf("%s: the violations are %v, expected %d", name, report.Violations, test.violationCount)
		}
	}
}
