package coordinator

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/goodput"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// A wait of all ranks may be a stall after minStallDuration, and is one after defaultStallDuration or the job's stall timeout.
	minStallDuration     = 300 * time.Millisecond
	defaultStallDuration = 20 * time.Second
	exitCodeStalled      = 1
)

// stallDetector times the periods in which no rank can end the others' wait. See journal/stalled-jobs.md.
type stallDetector struct {
	// samples has the latest of each rank that has sent one, and stateCounts their number in each wait state.
	samples     map[uint32]*stragglerpb.RankSample
	stateCounts [3]int
	// waitTime is the running time since startTime, at which all ranks began to wait. It is 0 while one does not.
	waitTime  time.Duration
	startTime time.Time
	// isReported is set once an event has announced the current stall.
	isReported bool
	// hasCompletedCall is set once a rank has completed an MPI call since the last checkpoint with may_be_stalled.
	hasCompletedCall bool
	// activeTime is this incarnation's running time in which some rank did not wait.
	activeTime time.Duration
}

// observe replaces the sample of a rank. A nil sample stands for its exit.
func (d *stallDetector) observe(rank uint32, sample *stragglerpb.RankSample) {
	previous := d.samples[rank]
	if d.samples == nil {
		d.samples = map[uint32]*stragglerpb.RankSample{}
	} else if previous != nil {
		d.stateCounts[getWaitIndex(previous)]--
	}
	if sample == nil {
		sample = &stragglerpb.RankSample{WaitState: stragglerpb.WaitState_WAIT_STATE_FINISHED}
	}
	d.samples[rank] = sample
	d.stateCounts[getWaitIndex(sample)]++
	d.hasCompletedCall = d.hasCompletedCall || sample.Epoch != 0 && (sample.Epoch != previous.GetEpoch() || sample.CallCount != previous.GetCallCount())
	if getWaitIndex(sample) == stragglerpb.WaitState_WAIT_STATE_ACTIVE {
		d.waitTime, d.isReported = 0, false
	}
}

// getWaitIndex takes an unknown state for an active rank.
func getWaitIndex(sample *stragglerpb.RankSample) stragglerpb.WaitState {
	if state := sample.WaitState; state == stragglerpb.WaitState_WAIT_STATE_WAITING || state == stragglerpb.WaitState_WAIT_STATE_FINISHED {
		return state
	}
	return stragglerpb.WaitState_WAIT_STATE_ACTIVE
}

// advance adds time in which the ranks ran, up to now.
func (d *stallDetector) advance(now time.Time, elapsed time.Duration, rankCount int) {
	if len(d.samples) < rankCount || d.stateCounts[stragglerpb.WaitState_WAIT_STATE_ACTIVE] > 0 || d.stateCounts[stragglerpb.WaitState_WAIT_STATE_WAITING] == 0 {
		d.waitTime, d.isReported, d.activeTime = 0, false, d.activeTime+elapsed
		return
	}
	if d.waitTime == 0 {
		d.startTime = now.Add(-elapsed)
	}
	d.waitTime += elapsed
}

// classifyWait adds the time of interval to the detector, unless the ranks were paused or may have waited for a silent host.
func (c *Coordinator) classifyWait(interval goodput.Interval) goodput.Wait {
	if !interval.IsPaused && !c.detector.ticks.hasLateHost {
		c.stall.advance(c.now.Add(interval.Duration), interval.Duration, c.job.Spec.CountRanks())
	}
	switch {
	case c.stall.isReported:
		return goodput.Stalled
	case c.stall.waitTime >= minStallDuration:
		return goodput.MayBeStalled
	}
	return goodput.NoWait
}

// recordExitForStall marks the ranks of the VM that exit concerns, which send no more samples.
func (c *Coordinator) recordExitForStall(exit *workerpb.RankExit) {
	size := c.job.Spec.GetVMSize()
	first := int(exit.Rank) / size * size
	for rank := first; rank < min(first+size, c.job.Spec.CountRanks()); rank++ {
		c.stall.observe(uint32(rank), nil)
	}
}

// isCheckpointStalled reports whether the job has not advanced since a checkpoint that may have saved a stall.
// A restart or a move begins the wait anew, but does not change that.
func (c *Coordinator) isCheckpointStalled() bool {
	return c.job.Checkpoint.GetMayBeStalled() && !c.stall.hasCompletedCall
}

// markIfStalled precedes the commit of the cut that froze the ranks at freezeTime.
func (c *Coordinator) markIfStalled(checkpoint *gangpb.Checkpoint, freezeTime time.Time) {
	d := &c.stall
	checkpoint.ContinuesStall = c.isCheckpointStalled()
	checkpoint.MayBeStalled = checkpoint.ContinuesStall || d.waitTime >= minStallDuration && d.startTime.Before(freezeTime.Add(minStallDuration))
	d.hasCompletedCall = d.hasCompletedCall && !checkpoint.MayBeStalled
}

// checkStall reports a stall, and enforces the job's stall timeout.
func (c *Coordinator) checkStall() {
	d, timeout := &c.stall, c.job.Spec.GetStallTimeout().AsDuration()
	isOverdue := timeout > 0 && d.waitTime >= timeout
	if !isOverdue && (d.isReported || d.waitTime < defaultStallDuration) {
		return
	}
	reason := fmt.Sprintf("all ranks have waited in MPI calls for %v, and no data has moved", d.waitTime.Round(time.Second))
	if !d.isReported {
		d.isReported = true
		c.emit(&gangpb.Event{
			Type: gangpb.EventJobStalled, Message: fmt.Sprintf("%s; `gang stack %s` shows where", reason, c.job.Id),
			Numbers: map[string]float64{"stall_seconds": d.waitTime.Seconds()},
		})
	}
	// A replay reaches the previous stall within one interval.
	isRepeated := c.job.Cause.GetKind() == gangpb.CauseStalled && d.activeTime < 2*c.getInterval()
	switch cause := (&gangpb.Cause{Kind: gangpb.CauseStalled}); {
	case !isOverdue:
	case isRepeated:
		c.ending.fail(&workerpb.Failure{ExitCode: exitCodeStalled, Cause: cause, Message: "the job stalled again after a restart: " + reason})
	case c.isCheckpointStalled():
		c.ending.fail(&workerpb.Failure{ExitCode: exitCodeStalled, Cause: cause, Message: "the job stalled before its newest checkpoint: " + reason})
	default:
		c.endIncarnation(&gangpb.RequestRestartRequest{Reason: "the job stalled: " + reason, Cause: cause})
	}
}

// addRankProgress adds the stall, the ranks' state that cannot be saved, and their memory use to progress.
func (c *Coordinator) addRankProgress(progress *gangpb.JobProgress) {
	progress.UnsavableState = c.schedule.unsavable.message
	if c.stall.isReported {
		progress.StallDuration = durationpb.New(c.stall.waitTime)
	}
	for rank, sample := range c.stall.samples {
		if sample.MemoryBytes == 0 {
			continue
		}
		if progress.RankMemoryMebibytes == nil {
			progress.RankMemoryMebibytes = make([]uint32, c.job.Spec.CountRanks())
		}
		progress.RankMemoryMebibytes[rank] = uint32((sample.MemoryBytes + 1<<20 - 1) >> 20)
	}
}
