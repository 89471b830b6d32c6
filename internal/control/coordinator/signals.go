package coordinator

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// launchReplayMargin delays the signals of an earlier incarnation if the ranks were launched again and
// not restored, because their start may take longer this time.
const launchReplayMargin = time.Second

// A replay that has ended before a signal is repeated. The signal is then due before that end, by one part
// in signalAdvanceRatio of the replay, and at least by minSignalAdvance.
const (
	signalAdvanceRatio = 10
	minSignalAdvance   = time.Second
)

// lateSignalMargin exceeds the error of the leader's estimate of a signal's running time.
const lateSignalMargin = 2 * time.Second

// SignalUpdate has the signals in the job's record.
type SignalUpdate struct {
	Signals []*gangpb.JobSignal
}

func (u SignalUpdate) applyTo(c *Coordinator) {
	// Once the ranks have succeeded, the job keeps the signals that they could get.
	if c.ending.result.GetState() != gangpb.JobState_JOB_STATE_SUCCEEDED {
		c.job.Signals = u.Signals
	}
}

// isSignalDue delays a signal of an earlier incarnation until the ranks are as far as they were then.
// Before that they may have no handler for it, and two equal signals would merge.
func (c *Coordinator) isSignalDue(signal *gangpb.JobSignal) bool {
	if signal.Incarnation == c.job.Incarnation {
		return true
	}
	if limit := signal.MaxReplayDelay; limit != nil && c.now.Sub(c.schedule.startTime) >= limit.AsDuration() {
		return true
	}
	if limit := signal.WarningTime; limit != nil && c.GetUnpausedTime() >= limit.AsDuration() {
		return true
	}
	runTime := signal.RunTime.AsDuration()
	if !c.isRestored {
		runTime += launchReplayMargin
	}
	if limit := c.job.Cause.GetSignalRunTime(); limit != nil {
		runTime = min(runTime, limit.AsDuration())
	}
	return c.ledger.GetRunTime() >= runTime
}

// isUrgent reports whether signal warns of the job's end or ends it.
func isUrgent(signal *gangpb.JobSignal) bool {
	return signal.IsTransient() || slices.Contains([]syscall.Signal{syscall.SIGINT, syscall.SIGKILL, syscall.SIGTERM}, syscall.Signal(signal.Number))
}

// listDueSignals keeps the order of the signals. A new one waits for the replay of earlier ones, unless it is
// urgent, which makes them due as well.
func (c *Coordinator) listDueSignals() []*gangpb.JobSignal {
	count := 0
	for index, signal := range c.job.Signals {
		if c.isSignalDue(signal) && (index == count || isUrgent(signal)) {
			count = index + 1
		}
	}
	return c.job.Signals[:count]
}

// listUndueSignals returns the signals that follow those of listDueSignals.
func (c *Coordinator) listUndueSignals() []*gangpb.JobSignal {
	return c.job.Signals[len(c.listDueSignals()):]
}

// repeatReplayForSignals restarts a job whose ranks have ended before a signal was due, if a further replay can
// deliver it sooner. It reports whether it has.
func (c *Coordinator) repeatReplayForSignals() bool {
	missed := omitWarnings(c.listUndueSignals())
	return len(missed) > 0 && !c.ending.isPending() &&
		c.restartForSignal(fmt.Sprintf("the replay ended before signal %d was delivered again", missed[0].Number))
}

// restartForLateSignals takes the signals in the record of a job whose ranks have ended. It restarts the job if they succeeded
// without one that the leader had confirmed while they ran, and reports whether it has.
func (c *Coordinator) restartForLateSignals(recorded []*gangpb.JobSignal) bool {
	if c.ending.result.GetState() != gangpb.JobState_JOB_STATE_SUCCEEDED || c.ending.stopRequest != nil {
		return false
	}
	missed := slices.DeleteFunc(omitWarnings(recorded), func(signal *gangpb.JobSignal) bool {
		return signal.Sequence <= gangpb.GetLastSequence(c.job.Signals) || signal.RunTime.AsDuration()+lateSignalMargin > c.ledger.GetRunTime()
	})
	if len(missed) == 0 {
		return false
	}
	if c.job.Spec.RestartsAfterFault() && c.restartForSignal(fmt.Sprintf("the ranks ended while signal %d could not reach the coordinator", missed[0].Number)) {
		return true
	}
	for _, signal := range missed {
		c.emitMissedSignal(signal, "the ranks ended while signal %d could not reach the coordinator")
	}
	c.job.Signals = recorded
	return false
}

// omitWarnings returns a copy of signals without the warnings of a time limit, which a run that ends before one does not need.
func omitWarnings(signals []*gangpb.JobSignal) []*gangpb.JobSignal {
	return slices.DeleteFunc(slices.Clone(signals), func(signal *gangpb.JobSignal) bool { return signal.WarningTime != nil })
}

// restartForSignal requests a replay that gets its signals before the running time at which this run has ended, if there can be one.
func (c *Coordinator) restartForSignal(reason string) bool {
	earliest, end := c.job.Checkpoint.GetTimeAccount().GetRunTime(), c.ledger.GetRunTime()
	limit := max(end-max((end-earliest)/signalAdvanceRatio, minSignalAdvance), earliest)
	if len(c.job.Checkpoint.GetRanks()) == 0 && limit < launchReplayMargin {
		return false
	}
	c.endIncarnation(&gangpb.RequestRestartRequest{
		Reason: reason,
		Cause:  &gangpb.Cause{Kind: gangpb.CauseSignalMissed, SignalRunTime: durationpb.New(limit)},
	})
	return true
}

// newStartupCommand passes the signals that cannot wait until the ranks run, because they may end at once.
func (c *Coordinator) newStartupCommand() *workerpb.Command {
	command := newStartCommand()
	if c.isRestored && c.job.Cause.GetKind() == gangpb.CauseSignalMissed {
		command.GetStart().Signals = c.listDueSignals()
	}
	return command
}

// hasKillSignal reports whether the user has sent SIGKILL since the job's checkpoint.
func (c *Coordinator) hasKillSignal() bool {
	return slices.ContainsFunc(c.job.Signals, func(signal *gangpb.JobSignal) bool { return syscall.Signal(signal.Number) == syscall.SIGKILL })
}

// reportMissedSignals runs when the ranks end or are stopped, which may be sooner in a replay than a signal was sent.
func (c *Coordinator) reportMissedSignals() {
	for _, signal := range omitWarnings(c.listUndueSignals()) {
		c.emitMissedSignal(signal, "after the restart, the ranks ended before the running time at which signal %d was sent")
	}
}

// emitMissedSignal takes a format with one verb, for the signal's number.
func (c *Coordinator) emitMissedSignal(signal *gangpb.JobSignal, format string) {
	// The leader drops an event with the time and message of another, so the sequence tells equal signals apart.
	message := fmt.Sprintf(format+" (sequence %d)", signal.Number, signal.Sequence)
	c.emit(&gangpb.Event{Type: gangpb.EventSignalMissed, Message: message, Numbers: map[string]float64{"signal": float64(signal.Number)}})
}

// sendSignals sends the signals that are due to each host that lacks them. Hosts deliver a signal once to
// each rank, so a command whose outcome is unknown is repeated.
func (c *Coordinator) sendSignals() {
	due := c.listDueSignals()
	if len(due) == 0 {
		return
	}
	sequence := gangpb.GetLastSequence(due)
	for _, host := range c.listHosts() {
		state := c.hosts[host]
		if state.sentSignal >= sequence {
			continue
		}
		state.sentSignal = sequence
		command := &workerpb.Command{Step: &workerpb.Command_Signal{Signal: &workerpb.Signal{Signals: due}}}
		c.broadcast([]string{host}, 0, command, func(_ results, failure *workerpb.Failure) {
			if failure != nil {
				c.runAfter(retryDelay, func() { state.sentSignal = 0 })
			}
		})
	}
}
