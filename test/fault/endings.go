package fault

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// gracePartCount is GRACE_PART_COUNT of testdata/stepper.c.
	gracePartCount    = 40
	timeLimitExitCode = 124
	// countedSilence is the start of a silence that may count as running time. The guarantee is 2.5 s.
	countedSilence = 5 * time.Second
	// maxStopDelay separates a time limit from the status that announces the job's end.
	maxStopDelay = 15 * time.Second
)

// getGraceOutput returns the files that the ranks write after SIGTERM.
func (s Shape) getGraceOutput() Output {
	var contents bytes.Buffer
	for part := range gracePartCount {
		fmt.Fprintln(&contents, part)
	}
	output := Output{}
	for rank := range s.RankCount {
		output[fmt.Sprintf("grace-%d.txt", rank)] = formatDigest(contents.Bytes())
	}
	return output
}

// checkEnding judges a job that runs until it is stopped. It requires a cancellation or the time limit, and
// all files of the grace period, which take 4 of its 30 s of running time.
func (c *checker) checkEnding(job *jobHistory) {
	status := job.getStatus(job.lifetime.EndTime)
	isCanceled := slices.ContainsFunc(job.operations, func(record Record) bool { return record.Operation.Name == OperationCancel })
	switch {
	case status.Cause == gangpb.CauseCanceled && isCanceled && job.exit.Code != 0:
	case status.Cause == gangpb.CauseTimeLimit && job.shape.TimeLimit > 0 && job.exit.Code == timeLimitExitCode:
		c.checkTimeLimit(job)
	default:
		c.addViolation(PromiseOutput, "job %d exited with code %d and the cause %v, expected its cancellation or its time limit: %s",
			job.number, job.exit.Code, status.Cause, job.exit.Stderr)
		return
	}
	c.StoppedJobCount++
	c.compareOutput(job, job.shape.getGraceOutput())
}

// checkTimeLimit compares the limit with an upper and a lower bound on the running time at which the job was stopped.
func (c *checker) checkTimeLimit(job *jobHistory) {
	index := slices.IndexFunc(job.statuses, func(record Record) bool { return record.Status.IsEnding })
	period := Period{job.lifetime.StartTime, job.statuses[index].Time}
	var pauses []Period
	for _, fault := range c.faults {
		if silence := fault.Fault.Silence; silence != nil {
			pauses = append(pauses, Period{c.getDeadline(silence.StartTime, countedSilence), silence.EndTime})
		}
	}
	maxTime := period.getDuration() - period.measureOverlap(pauses)
	if maxTime < job.shape.TimeLimit {
		c.addViolation(PromiseTimers, "job %d was stopped at %v after at most %v of running time, expected %v", job.number, period.EndTime, maxTime, job.shape.TimeLimit)
	}
	// The steps' nominal time is a lower bound. No status arrives in a silence, but no step is made in it either.
	var step int
	for _, record := range job.steps {
		if record.Time <= period.EndTime {
			step = record.Step.Current
		}
	}
	if minTime := time.Duration(step)*job.shape.StepDuration - period.measureOverlap(c.gaps); minTime > job.shape.TimeLimit+maxStopDelay {
		c.addViolation(PromiseTimers, "job %d was stopped at %v after at least %v of running time, expected %v", job.number, period.EndTime, minTime, job.shape.TimeLimit)
	}
}
