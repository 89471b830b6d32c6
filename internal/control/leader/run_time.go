package leader

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A job's running time is its coordinator's clock, TimeAccount.unpaused_seconds. The leader only estimates it between two
// reports, so it needs no knowledge of what happened before its term, or while the coordinator's host was silent.

// runTimeReading is the newest known running time of a running job, and the uptime at which it became known.
type runTimeReading struct {
	value, readAt time.Duration
}

// countsRunTime is false after a stop request.
func (j *job) countsRunTime() bool {
	saved := j.saved.GetJob()
	return saved.GetState() == stateRunning && saved.GetStopRequest() == nil
}

// getRunTime returns how long the job's ranks have run, without the work that rollbacks have discarded.
func (c *Core) getRunTime(j *job) time.Duration {
	switch {
	case !j.countsRunTime():
		return j.record.GetRunTime().AsDuration()
	case j.progress.GetHeld() || j.progress.GetOutage() != nil:
		return j.runTime.value
	}
	return j.runTime.value + min(c.uptime-j.runTime.readAt, maxProgressAge)
}

// getRemainingTime returns the time until the job reaches its time limit, if it has one.
func (c *Core) getRemainingTime(j *job) (remaining time.Duration, isLimited bool) {
	limit := j.GetSpec().GetTimeLimit()
	if limit == nil {
		return 0, false
	}
	return max(limit.AsDuration()+j.record.GetTimeLimitExtension().AsDuration()-c.getRunTime(j), 0), true
}

// recordRunTime takes a report of the coordinator's host. progress is nil until the coordinator has published one.
func (c *Core) recordRunTime(j *job, progress *gangpb.JobProgress) {
	estimate := c.getRunTime(j)
	j.runTime = runTimeReading{value: estimate, readAt: c.uptime}
	if account := progress.GetTimeAccount(); account != nil && progress.GetIncarnation() == j.GetIncarnation() {
		j.runTime.value = account.GetUnpausedTime()
	}
	// The time limit or its warning may be due sooner than reconcile expects.
	if j.runTime.value > estimate+maxProgressAge && j.GetSpec().GetTimeLimit() != nil {
		c.preserveLeadTime(j, estimate)
		c.requestReconcile()
	}
}

// preserveLeadTime follows a period in which the job ran without reports, from the running time lastKnown. No warning could
// reach it then, so the part of that period that falls in the warning's lead time extends the time limit.
func (c *Core) preserveLeadTime(j *job, lastKnown time.Duration) {
	warning, extension := j.GetSpec().GetWarningSignal(), j.record.GetTimeLimitExtension().AsDuration()
	warningTime := j.GetSpec().GetTimeLimit().AsDuration() + extension - warning.GetLeadTime().AsDuration()
	if unobserved := j.runTime.value - max(lastKnown, warningTime); warning != nil && unobserved > 0 && j.countsRunTime() {
		j.record.TimeLimitExtension = durationpb.New(extension + unobserved)
		c.saveJob(j)
	}
}

// storeRunTime puts the running time into the working copy of the record.
func (c *Core) storeRunTime(j *job) {
	if j.record.RunTime = durationpb.New(c.getRunTime(j)); !j.countsRunTime() {
		j.runTime = runTimeReading{value: j.record.GetRunTime().AsDuration(), readAt: c.uptime}
	}
}

// rewindRunTime precedes an incarnation, whose coordinator continues the clock of the job's checkpoint.
func (j *job) rewindRunTime() {
	if checkpoint := j.GetCheckpoint(); checkpoint.GetTimeAccount() != nil || len(checkpoint.GetRanks()) == 0 {
		j.record.RunTime = durationpb.New(checkpoint.GetTimeAccount().GetUnpausedTime())
	}
}
