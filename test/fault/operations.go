package fault

import (
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// minSilenceDuration is the stall of the machine that may let a host appear silent to a migration, which waits for 1.2 s.
const minSilenceDuration = 500 * time.Millisecond

// failureReason is a kind of error, with the evidence that the history must have for it during the request.
type failureReason struct {
	pattern  *regexp.Regexp
	expected string
	isShown  func(c *checker, job *jobHistory, operation *Operation, period Period) bool
}

// The first reason whose pattern matches an error applies.
var failureReasons = []failureReason{
	{regexp.MustCompile(`the job is ending`), "the job's end or a restart", (*checker).hasIncarnationEnded},
	{regexp.MustCompile(`the VM has exited$`), "the job's end, a fault or a restart", (*checker).hasVMExited},
	{regexp.MustCompile(`in state (succeeded|failed|canceled)|is ending|has ended$|code = NotFound`), "the job's end", (*checker).hasEnded},
	{regexp.MustCompile(`in state (suspended|queued)`), "a suspension", (*checker).wasStopped},
	{regexp.MustCompile(`went back to an earlier checkpoint`), "a restart", (*checker).hasRestarted},
	{regexp.MustCompile(`enough free slots|has no room for|free slots, expected`), "a fault, or no destination with free slots", (*checker).lacksDestination},
	{regexp.MustCompile(`a failure there|of disk space for images`), "an earlier fault", (*checker).wasDisturbedEarlier},
	{regexp.MustCompile(`runs on host \S+ already|is already on \S+$`), "another migration", (*checker).hasOtherMigration},
	{regexp.MustCompile(`^rpc error: code = DeadlineExceeded`), "a fault, a restart or a queue of migrations", (*checker).wasDelayed},
	{regexp.MustCompile(`is not ready|no answer|silent host|cannot reach|code = Unavailable|connection (refused|reset)|closed network connection|broken pipe|EOF|i/o timeout`),
		"a fault that may still be detected, or a restart", (*checker).mayHaveUnreachableHost},
	{regexp.MustCompile(``), "a fault or a restart", (*checker).wasDisturbed},
}

// checkOperations requires that the history shows the reason that each failed operation gives.
func (c *checker) checkOperations(job *jobHistory) {
	for _, record := range job.operations {
		operation := record.Operation
		if operation.Error == "" {
			continue
		}
		reason := failureReasons[slices.IndexFunc(failureReasons, func(r failureReason) bool { return r.pattern.MatchString(operation.Error) })]
		if !reason.isShown(c, job, operation, Period{operation.StartTime, record.Time}) {
			c.addViolation(PromiseOperations, "%s of job %d failed from %v to %v, expected that only with %s: %s",
				operation.Name, job.number, operation.StartTime, record.Time, reason.expected, operation.Error)
		}
	}
}

// widenPeriod allows for statuses that arrive late, and for slots that are freed only once their VMs are reaped.
func (c *checker) widenPeriod(period Period) Period {
	return Period{period.StartTime - detectionPeriod, c.getDeadline(period.EndTime, detectionPeriod)}
}

// hasEnded also accepts a job near its last step, because a fault can delay its final status for long.
func (c *checker) hasEnded(job *jobHistory, _ *Operation, period Period) bool {
	endTime := c.widenPeriod(period).EndTime
	return job.lifetime.EndTime <= endTime ||
		slices.ContainsFunc(job.statuses, func(record Record) bool { return record.Time <= endTime && record.Status.IsEnding }) ||
		slices.ContainsFunc(job.steps, func(record Record) bool {
			remainingTime := time.Duration(job.shape.StepCount-record.Step.Current) * job.shape.StepDuration
			return record.Time <= endTime && remainingTime <= minGapDuration+Period{record.Time, endTime}.measureOverlap(c.gaps)
		})
}

// hasIncarnationEnded also accepts ranks that have failed for a fault. The coordinator learns that only after it has failed the request.
func (c *checker) hasIncarnationEnded(job *jobHistory, operation *Operation, period Period) bool {
	return c.hasEnded(job, operation, period) || c.hasRestarted(job, operation, period)
}

// hasVMExited accepts a pre-copy that finds a rank between its exit and the report of that exit.
func (c *checker) hasVMExited(job *jobHistory, operation *Operation, period Period) bool {
	return c.hasEnded(job, operation, period) || c.wasDisturbed(job, operation, period)
}

// wasStopped reports whether the job was suspended or queued. The client may miss a short suspension, but not the incarnation after it.
func (c *checker) wasStopped(job *jobHistory, operation *Operation, period Period) bool {
	return c.hasRestarted(job, operation, period) || slices.ContainsFunc(c.listSampleTimes(c.widenPeriod(period)), func(now time.Duration) bool {
		state := job.getStatus(now).State
		return state == gangpb.JobState_JOB_STATE_SUSPENDED.String() || state == gangpb.JobState_JOB_STATE_QUEUED.String()
	})
}

// hasRestarted relies on checkIsolation for the cause of the restart.
func (c *checker) hasRestarted(job *jobHistory, _ *Operation, period Period) bool {
	return slices.ContainsFunc(job.listRestarts(), func(r restart) bool { return c.widenPeriod(period).contains(r.time) })
}

func (c *checker) lacksDestination(job *jobHistory, operation *Operation, period Period) bool {
	recentFaults := c.listDetectableFaults(period)
	return c.wasDisturbed(job, operation, period) || slices.ContainsFunc(c.listSampleTimes(c.widenPeriod(period)), func(now time.Duration) bool {
		freeSlots, hosts := c.countFreeSlots(now, func(*jobHistory) bool { return true }), job.getStatus(now).VMHosts
		if index := operation.Rank / job.shape.getVMSize(); index < len(hosts) {
			delete(freeSlots, hosts[index])
		}
		for _, fault := range recentFaults {
			// After a fault of the managers, any host may lack a session.
			maps.DeleteFunc(freeSlots, func(host string, _ int) bool { return len(fault.Hosts) == 0 || fault.includes(host) })
		}
		if operation.Destination != "" {
			freeSlots = map[string]int{operation.Destination: freeSlots[operation.Destination]}
		}
		// A recovery has the first claim on free slots.
		return job.shape.isBatch() || job.shape.countPlaceableVMs(freeSlots) == 0 ||
			slices.ContainsFunc(c.listWaitingJobs(now), func(other *jobHistory) bool { return other.getStatus(now).Incarnation > 0 })
	})
}

func (c *checker) wasDisturbed(job *jobHistory, operation *Operation, period Period) bool {
	return c.hasFault(job, period) || c.hasRestarted(job, operation, period) || period.measureOverlap(c.gaps) >= minSilenceDuration
}

// wasDelayed also accepts a migration whose job had other migrations for most of period. A job has one at a time, in no fixed order.
func (c *checker) wasDelayed(job *jobHistory, operation *Operation, period Period) bool {
	var migrations []Period
	for index := 1; index < len(job.statuses); index++ {
		if previous := job.statuses[index-1]; previous.Status.Destination != "" {
			migrations = append(migrations, Period{previous.Time, job.statuses[index].Time})
		}
	}
	wasOvertaken := slices.ContainsFunc(job.operations, func(other Record) bool {
		return other.Operation.Name == OperationMigrate && other.Operation.Error == "" && period.contains(other.Time)
	})
	return c.wasDisturbed(job, operation, period) || operation.Name == OperationMigrate && wasOvertaken && 2*period.measureOverlap(migrations) > period.getDuration()
}

func (c *checker) mayHaveUnreachableHost(job *jobHistory, operation *Operation, period Period) bool {
	return c.wasDisturbed(job, operation, period) || len(c.listDetectableFaults(period)) > 0
}

// listDetectableFaults returns the faults that may cause a restart at the start of period. A host that is listed as ready
// after one may still replace its session, have connections in their back-off, or have reported a full disk last.
func (c *checker) listDetectableFaults(period Period) (faults []*Fault) {
	for _, fault := range c.faults {
		if fault.Fault.isInjected() && c.isInEffect(fault, period.StartTime) {
			faults = append(faults, fault.Fault)
		}
	}
	return faults
}

func (f *Fault) isInjected() bool { return !f.IsMissed || len(f.Hosts) > 0 }

// wasDisturbedEarlier covers what a coordinator remembers of a failed destination, and the age of a disk's last report.
func (c *checker) wasDisturbedEarlier(job *jobHistory, operation *Operation, period Period) bool {
	return c.wasDisturbed(job, operation, Period{job.lifetime.StartTime - detectionPeriod, period.EndTime})
}

func (*checker) hasOtherMigration(job *jobHistory, operation *Operation, period Period) bool {
	return slices.ContainsFunc(job.operations, func(other Record) bool {
		return other.Operation != operation && other.Operation.Name == OperationMigrate && other.Operation.StartTime <= period.EndTime && period.StartTime <= other.Time
	})
}

// hasFault reports whether the cluster had not recovered from some fault or its quarantine in period, or the job had a damaged copy.
func (c *checker) hasFault(job *jobHistory, period Period) bool {
	return len(c.listQuarantinedHosts(period)) > 0 || slices.ContainsFunc(c.faults, func(fault Record) bool {
		return fault.Fault.isInjected() && fault.Time <= period.EndTime &&
			(period.StartTime <= c.getRecoveryTime(fault.Fault.EndTime) || fault.Fault.IsLatent && job.lifetime.StartTime <= fault.Fault.EndTime)
	})
}
