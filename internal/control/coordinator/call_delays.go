package coordinator

import (
	"time"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// A job's sbatch, scontrol or outbound message waits for a checkpoint, a publication and the leader, for which it would not wait
// under Slurm. The job's clock omits those waits, so that neither its time limit nor its grace period ends inside one.

// maxOmittedCallDelay bounds that, because a job may make calls all the time while its ranks compute. It covers three saves of a
// job of full size. The warning of the time limit renews it, and so does the grace period.
const maxOmittedCallDelay = 15 * time.Minute

// callDelays is the time that the clock has omitted in one period.
type callDelays struct {
	// isReported is that of the newest report of the coordinator's host.
	isReported bool
	// isOmitting is the newest result of omitCallDelay.
	isOmitting  bool
	period      callDelayPeriod
	omittedTime time.Duration
}

type callDelayPeriod struct {
	// warningSequence is that of the newest warning of the time limit.
	warningSequence uint64
	isStopping      bool
}

func (c *Coordinator) observeCallDelays(host string, report *workerpb.Report) {
	if host == c.job.Coordinator {
		c.detector.ticks.callDelays.isReported = report.HasDelayedCall
	}
}

// omitCallDelay reports whether the clock stands still for a tick of the given duration.
func (c *Coordinator) omitCallDelay(duration time.Duration) bool {
	d, period := &c.detector.ticks.callDelays, callDelayPeriod{isStopping: c.ending.phase == endDecided}
	d.isOmitting = false
	// A publication that an open file blocks waits for this clock.
	if !d.isReported || c.job.GetPublication().GetBlockedTime() != nil {
		return false
	}
	for _, signal := range c.job.Signals {
		if signal.WarningTime != nil {
			period.warningSequence = signal.Sequence
		}
	}
	// A checkpoint removes the warning from the record.
	if period.warningSequence = max(period.warningSequence, d.period.warningSequence); period != d.period {
		d.period, d.omittedTime = period, 0
	}
	if d.omittedTime >= maxOmittedCallDelay {
		return false
	}
	d.omittedTime, d.isOmitting = d.omittedTime+duration, true
	for _, open := range c.operations {
		if s, isStop := open.(*stop); isStop && s.step != nil {
			s.step.deadline = s.step.deadline.Add(duration)
		}
	}
	return true
}
