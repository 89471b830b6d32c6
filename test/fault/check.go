package fault

import (
	"fmt"
	"maps"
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
	PromiseSaved     Promise = "P1"
	PromiseLostWork  Promise = "P2"
	PromiseCapacity  Promise = "P4"
	PromiseOutput    Promise = "output"
	PromiseIsolation Promise = "isolation"
	PromiseDiskUse   Promise = "disk use"
)

const (
	// partialStepCount allows for the steps in progress at the cut and at the fault.
	partialStepCount = 2
	// maxStoreBytes is what one host needs for an image of every rank in CampaignShapes.
	maxStoreBytes = 12 * 12 << 20
)

// Violation is a broken promise.
type Violation struct {
	Promise Promise
	Message string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Promise, v.Message) }

// rollback is a rank that resumed at an earlier step than it had reached.
type rollback struct {
	time                     time.Duration
	rank                     int
	reachedStep, resumedStep int
}

type process struct {
	host string
	pid  int
}

func (s *Step) getProcess() process { return process{s.Host, s.PID} }

// jobHistory is the part of a history that concerns one job.
type jobHistory struct {
	number                      int
	shape                       Shape
	statuses, operations, steps []Record
	exit                        *Exit
}

type checker struct {
	Report
	faults []Record
	jobs   map[int]*jobHistory
}

// Check judges a complete history, which is in the order of time.
func Check(records []Record) *Report {
	c := &checker{Report: Report{Faults: map[string]*FaultStatistics{}, OperationCounts: map[string]int{}}, jobs: map[int]*jobHistory{}}
	for _, record := range records {
		c.addRecord(record)
	}
	for _, number := range slices.Sorted(maps.Keys(c.jobs)) {
		job := c.jobs[number]
		rollbacks := job.extractRollbacks()
		c.checkOutput(job)
		c.checkSaved(job, rollbacks)
		c.checkLostWork(job, rollbacks)
		c.checkIsolation(job, rollbacks)
	}
	c.measureFaults()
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
	switch {
	case record.Submit != nil:
		c.getJob(record.Submit.Job).shape = record.Submit.Shape
	case record.Exit != nil:
		c.getJob(record.Exit.Job).exit = record.Exit
	case record.Status != nil:
		job := c.getJob(record.Status.Job)
		job.statuses = append(job.statuses, record)
	case record.Step != nil:
		job := c.getJob(record.Step.Job)
		job.steps = append(job.steps, record)
	case record.Operation != nil:
		job := c.getJob(record.Operation.Job)
		job.operations = append(job.operations, record)
		if record.Operation.Error == "" {
			c.OperationCounts[record.Operation.Name]++
		}
	case record.Fault != nil:
		c.faults = append(c.faults, record)
	case record.Usage != nil:
		c.checkUsage(record.Time, record.Usage)
	}
}

func (c *checker) checkUsage(now time.Duration, usage *Usage) {
	if usage.VMCount > usage.SlotCount {
		c.addViolation(PromiseCapacity, "%s ran %d VMs at %v, and has %d slots", usage.Host, usage.VMCount, now, usage.SlotCount)
	}
	if usage.StoreBytes > maxStoreBytes && c.PeakStoreBytes <= maxStoreBytes {
		c.addViolation(PromiseDiskUse, "%s stored %d bytes at %v, expected at most %d", usage.Host, usage.StoreBytes, now, maxStoreBytes)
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
	case job.exit.Code != 0:
		c.addViolation(PromiseOutput, "job %d exited with code %d: %s", job.number, job.exit.Code, job.exit.Stderr)
	case len(job.steps) == 0:
		c.addViolation(PromiseOutput, "job %d succeeded, but no observer saw it run", job.number)
	default:
		c.JobCount++
		names := slices.AppendSeq(slices.Collect(maps.Keys(job.exit.Expected)), maps.Keys(job.exit.Actual))
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			if actual, expected := job.exit.Actual[name], job.exit.Expected[name]; actual != expected {
				c.addViolation(PromiseOutput, "job %d: %s is %q, expected %q", job.number, name, actual, expected)
			}
		}
	}
}

// extractRollbacks finds each process whose first step repeats one that its rank had completed. A
// process that a rollback has replaced may run on for a while, and its steps are removed. So is the
// only step of a process that is older than the rank's current one, if its incarnation has ended.
func (j *jobHistory) extractRollbacks() (rollbacks []rollback) {
	// A rank's epoch is the number of its rollbacks.
	epochs, rankEpochs, reachedSteps := map[process]int{}, map[int]int{}, map[int]int{}
	newestStartTimes := map[int]time.Duration{}
	stepCounts := map[process]int{}
	for _, record := range j.steps {
		stepCounts[record.Step.getProcess()]++
	}
	var currentSteps []Record
	for _, record := range j.steps {
		step := record.Step
		key := step.getProcess()
		if _, isKnown := epochs[key]; !isKnown {
			startTime, isRepeated := record.Time-step.IdleTime, step.Current < reachedSteps[step.Rank]
			isStale := startTime < newestStartTimes[step.Rank] && j.getStatus(startTime).Incarnation < j.getStatus(record.Time).Incarnation
			if isRepeated && isStale && stepCounts[key] == 1 {
				continue
			}
			if isRepeated {
				rollbacks = append(rollbacks, rollback{record.Time, step.Rank, reachedSteps[step.Rank], step.Previous})
				rankEpochs[step.Rank]++
			}
			epochs[key], newestStartTimes[step.Rank] = rankEpochs[step.Rank], startTime-step.UnobservedTime
		}
		if epochs[key] == rankEpochs[step.Rank] {
			reachedSteps[step.Rank], currentSteps = step.Current, append(currentSteps, record)
		}
	}
	j.steps = currentSteps
	return rollbacks
}

func (c *checker) checkLostWork(job *jobHistory, rollbacks []rollback) {
	for _, r := range rollbacks {
		lostStepCount, intervalStepCount := r.reachedStep-r.resumedStep, int(job.shape.Interval/job.shape.StepDuration)
		if lostStepCount > intervalStepCount+partialStepCount {
			c.addViolation(PromiseLostWork, "job %d rank %d went from step %d back to step %d at %v; an interval has %d steps",
				job.number, r.rank, r.reachedStep, r.resumedStep, r.time, intervalStepCount)
		}
		c.MaxLostIntervals = max(c.MaxLostIntervals, float64(lostStepCount)/float64(intervalStepCount))
		if r.rank == 0 {
			c.RollbackCount++
		}
	}
}

// checkSaved requires that each checkpoint is announced with two holders, that the newest is never
// replaced by an older one, and that no rank goes back behind a checkpoint that a client was
// told is saved.
func (c *checker) checkSaved(job *jobHistory, rollbacks []rollback) {
	var newest uint64
	for _, record := range job.statuses {
		switch status := record.Status; {
		case status.Checkpoint < newest && status.MinHolderCount > 0:
			c.addViolation(PromiseSaved, "job %d has checkpoint %d at %v, after checkpoint %d", job.number, status.Checkpoint, record.Time, newest)
		case status.Checkpoint > newest && status.MinHolderCount < 2 && !c.isDuringFault(record.Time):
			c.addViolation(PromiseSaved, "job %d checkpoint %d has an image on %d hosts", job.number, status.Checkpoint, status.MinHolderCount)
		}
		newest = max(newest, record.Status.Checkpoint)
	}
	for _, record := range job.operations {
		if record.Operation.Name != OperationCheckpoint || record.Operation.Error != "" {
			continue
		}
		for _, r := range rollbacks {
			if savedStep := job.findSavedStep(r.rank, record); r.time > record.Time && r.resumedStep < savedStep {
				c.addViolation(PromiseSaved, "job %d rank %d resumed at step %d at %v, but step %d was confirmed as saved at %v",
					job.number, r.rank, r.resumedStep, r.time, savedStep, record.Time)
			}
		}
	}
}

// findSavedStep returns a lower bound on the step that a successful checkpoint request saved: the
// rank's step at the request, or the one at which it resumed if it restarted before the reply.
func (j *jobHistory) findSavedStep(rank int, request Record) (savedStep int) {
	var incarnation uint64
	for _, record := range j.steps {
		switch step := record.Step; {
		case step.Rank != rank:
		case record.Time <= request.Operation.StartTime:
			savedStep, incarnation = step.Current, j.getStatus(record.Time).Incarnation
		case record.Time <= request.Time:
			savedStep, incarnation = min(savedStep, j.getEarliestStep(step)), j.getStatus(record.Time).Incarnation
		case incarnation != request.Operation.Incarnation:
			return min(savedStep, j.getEarliestStep(step))
		default:
			return savedStep
		}
	}
	return savedStep
}

// getEarliestStep returns the step before step, less those that fit in the time for which the observer
// did not look.
func (j *jobHistory) getEarliestStep(step *Step) int {
	return max(step.Previous-int(step.UnobservedTime/j.shape.StepDuration), 0)
}

// getStatus returns the newest status at the given time.
func (j *jobHistory) getStatus(now time.Duration) *Status {
	count := sort.Search(len(j.statuses), func(index int) bool { return j.statuses[index].Time > now })
	if count == 0 {
		return &Status{}
	}
	return j.statuses[count-1].Status
}

func (c *checker) isDuringFault(now time.Duration) bool {
	return slices.ContainsFunc(c.faults, func(fault Record) bool { return len(fault.Fault.Hosts) > 0 && isInEffect(fault, now) })
}

func isInEffect(fault Record, now time.Duration) bool {
	return fault.Time <= now && now <= fault.Fault.EndTime+detectionPeriod
}
