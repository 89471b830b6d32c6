package fault

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Promise names a promise of docs/guarantees.md.
type Promise string

// The promises that Check judges. A message that is lost, repeated or reordered (P3) fails or
// hangs the program, which breaks PromiseOutput.
const (
	PromiseSaved       Promise = "P1"
	PromiseLostWork    Promise = "P2"
	PromiseCapacity    Promise = "P4"
	PromiseOutput      Promise = "output"
	PromiseIsolation   Promise = "isolation"
	PromisePublication Promise = "publication"
	PromiseConstraint  Promise = "constraint"
	PromiseLimits      Promise = "limits"
	PromiseRecovery    Promise = "recovery"
	PromiseTimers      Promise = "timers"
	PromiseOperations  Promise = "operations"
	// PromiseCoverage is the test's own: a history that lacks a planned fault or operation shows nothing about it.
	PromiseCoverage Promise = "coverage"
	PromiseDiskUse  Promise = "disk use"
)

// maxStoreBytes is what one host needs for an image of every rank in CampaignShapes.
const maxStoreBytes = 12 * 12 << 20

// Violation is a broken promise.
type Violation struct {
	Promise Promise
	Message string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Promise, v.Message) }

type process struct {
	host string
	pid  int
}

func (s *Step) getProcess() process { return process{s.Host, s.PID} }

// jobHistory is the part of a history that concerns one job.
type jobHistory struct {
	number                                int
	shape                                 Shape
	statuses, operations, steps, products []Record
	exit                                  *Exit
	// lifetime lasts from the submission until the exit.
	lifetime Period
}

type checker struct {
	Report
	faults, accounts, quarantines []Record
	jobs                          map[int]*jobHistory
	// slotCounts has each host that has an observer.
	slotCounts map[string]int
	// changeTimes are those of the statuses, exits, faults, quarantines and recoveries. recoveryTimes are those of the recoveries.
	changeTimes, recoveryTimes []time.Duration
	// observerGaps are in the order of their ends. gaps is their union.
	observerGaps, gaps []Period
}

// Check judges a complete history, which is in the order of time.
func Check(records []Record) *Report {
	c := &checker{Report: Report{Faults: map[string]*FaultStatistics{}, OperationCounts: map[string]int{}, ProductCounts: map[string]int{}}, jobs: map[int]*jobHistory{}, slotCounts: map[string]int{}}
	for _, record := range records {
		c.addRecord(record)
	}
	for _, number := range slices.Sorted(maps.Keys(c.jobs)) {
		job := c.jobs[number]
		c.checkConstraint(job)
		rollbacks := c.extractRollbacks(job)
		c.checkOutput(job)
		c.checkHolders(job)
		c.checkSaved(job, rollbacks)
		c.checkLostWork(job, rollbacks)
		c.checkIsolation(job, rollbacks)
		c.checkStalls(job)
		c.checkSlotWaits(job)
		c.checkOperations(job)
		c.checkProducts(job)
	}
	c.checkAccounts()
	c.measureFaults()
	c.GapTime = Period{0, math.MaxInt64}.measureOverlap(c.gaps)
	return &c.Report
}

func (c *checker) addViolation(promise Promise, format string, arguments ...any) {
	c.Violations = append(c.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
}

func (c *checker) getJob(number int) *jobHistory {
	if c.jobs[number] == nil {
		c.jobs[number] = &jobHistory{number: number}
	}
	return c.jobs[number]
}

func (c *checker) addRecord(record Record) {
	if record.Status != nil || record.Exit != nil || record.Fault != nil || record.IsRecovered || record.QuarantinedHost != "" {
		c.changeTimes = append(c.changeTimes, record.Time)
	}
	switch {
	case record.IsRecovered:
		c.recoveryTimes = append(c.recoveryTimes, record.Time)
	case record.QuarantinedHost != "":
		c.quarantines = append(c.quarantines, record)
	case record.Submit != nil:
		job := c.getJob(record.Submit.Job)
		job.shape, job.lifetime = record.Submit.Shape, Period{record.Time, math.MaxInt64}
	case record.Exit != nil:
		job := c.getJob(record.Exit.Job)
		job.exit, job.lifetime.EndTime = record.Exit, record.Time
	case record.Gap != nil:
		c.addGap(*record.Gap)
	case record.Status != nil:
		job := c.getJob(record.Status.Job)
		job.statuses = append(job.statuses, record)
	case record.Step != nil:
		job := c.getJob(record.Step.Job)
		job.steps = append(job.steps, record)
	case record.Product != nil:
		job := c.getJob(record.Product.Job)
		job.products = append(job.products, record)
	case record.Operation != nil:
		job := c.getJob(record.Operation.Job)
		job.operations = append(job.operations, record)
		if record.Operation.Error == "" {
			c.OperationCounts[record.Operation.Name]++
		} else {
			c.FailedOperationCount++
		}
	case record.Fault != nil:
		c.faults = append(c.faults, record)
		for _, number := range record.Fault.StalledJobs {
			c.addViolation(PromiseRecovery, "job %d made no step during the fault %q, from %v to %v", number, record.Fault.Kind, record.Time, record.Fault.EndTime)
		}
	case record.Account != nil:
		c.accounts = append(c.accounts, record)
	case record.Usage != nil:
		c.checkUsage(record.Time, record.Usage)
		c.slotCounts[record.Usage.Host] = record.Usage.SlotCount
	}
}

func (c *checker) checkUsage(now time.Duration, usage *Usage) {
	if usage.VMCount > usage.SlotCount {
		c.addViolation(PromiseCapacity, "%s ran %d VMs at %v, and has %d slots", usage.Host, usage.VMCount, now, usage.SlotCount)
	}
	if limit := cmp.Or(usage.MaxStoreBytes, maxStoreBytes); usage.StoreBytes > limit && c.PeakStoreBytes <= limit {
		c.addViolation(PromiseDiskUse, "%s stored %d bytes at %v, expected at most %d", usage.Host, usage.StoreBytes, now, limit)
	}
	c.PeakStoreBytes = max(c.PeakStoreBytes, usage.StoreBytes)
}

// checkOutput requires every job that the cluster accepted to end as it does under mpirun.
func (c *checker) checkOutput(job *jobHistory) {
	isAccepted := len(job.steps) > 0 || slices.ContainsFunc(job.statuses, func(record Record) bool {
		return record.Status.State == gangpb.JobState_JOB_STATE_QUEUED.String() || record.Status.Incarnation > 0
	})
	switch {
	case job.exit == nil || job.exit.Code < 0:
		c.addViolation(PromiseOutput, "job %d did not end", job.number)
	case job.exit.Code != 0 && !isAccepted:
		c.RefusedJobCount++
	case job.shape.RunsUntilStopped:
		c.checkEnding(job)
	case job.exit.Code != 0:
		c.addViolation(PromiseOutput, "job %d exited with code %d: %s", job.number, job.exit.Code, job.exit.Stderr)
	case len(job.steps) == 0 && !c.mayBeUnobserved(job):
		c.addViolation(PromiseOutput, "job %d succeeded, but no observer saw it run", job.number)
	default:
		c.JobCount++
		expected := Output{}
		for name := range job.exit.Actual {
			expected[name] = ""
		}
		maps.Copy(expected, job.exit.Expected)
		c.compareOutput(job, expected)
	}
}

// compareOutput ignores the names that expected lacks.
func (c *checker) compareOutput(job *jobHistory, expected Output) {
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if actual := job.exit.Actual[name]; actual != expected[name] {
			c.addViolation(PromiseOutput, "job %d: %s is %q, expected %q", job.number, name, actual, expected[name])
		}
	}
}

// mayBeUnobserved reports whether the gaps during the job's lifetime cover half of the time that its steps take at least.
func (c *checker) mayBeUnobserved(job *jobHistory) bool {
	return 2*job.lifetime.measureOverlap(c.gaps) > time.Duration(job.shape.StepCount)*job.shape.StepDuration
}

// checkConstraint requires that neither a client nor an observer saw the job on a host outside its constraint.
func (c *checker) checkConstraint(job *jobHistory) {
	var hosts []string
	for _, record := range job.statuses {
		hosts = append(hosts, record.Status.Hosts...)
	}
	for _, record := range job.steps {
		hosts = append(hosts, record.Step.Host)
	}
	if index := slices.IndexFunc(hosts, func(host string) bool { return !slices.Contains(job.shape.Hosts, host) }); index >= 0 && len(job.shape.Hosts) > 0 {
		c.addViolation(PromiseConstraint, "job %d was on %s, expected only %v", job.number, hosts[index], job.shape.Hosts)
	}
}

// getStatus returns the newest status at the given time.
func (j *jobHistory) getStatus(now time.Duration) *Status {
	count := sort.Search(len(j.statuses), func(index int) bool { return j.statuses[index].Time > now })
	if count == 0 {
		return &Status{}
	}
	return j.statuses[count-1].Status
}
