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

// SignalUpdate has the signals in the job's record.
type SignalUpdate struct {
	Signals []*gangpb.JobSignal
}

func (u SignalUpdate) applyTo(c *Coordinator) {
	c.job.Signals = u.Signals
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
	return signal.MaxReplayDelay != nil || slices.Contains([]syscall.Signal{syscall.SIGINT, syscall.SIGKILL, syscall.SIGTERM}, syscall.Signal(signal.Number))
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

// repeatReplayForSignals restarts a job whose ranks have ended before a signal was due, if a further replay can
// deliver it sooner. It reports whether it has.
func (c *Coordinator) repeatReplayForSignals() bool {
	missed := c.job.Signals[len(c.listDueSignals()):]
	if len(missed) == 0 || c.ending.isPending() {
		return false
	}
	earliest, end := c.job.Checkpoint.GetTimeAccount().GetRunTime(), c.ledger.GetRunTime()
	limit := max(end-max((end-earliest)/signalAdvanceRatio, minSignalAdvance), earliest)
	if len(c.job.Checkpoint.GetRanks()) == 0 && limit < launchReplayMargin {
		return false
	}
	c.endIncarnation(&gangpb.RequestRestartRequest{
		Reason: fmt.Sprintf("the replay ended before signal %d was delivered again", missed[0].Number),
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

// reportMissedSignals runs when the ranks end, which they may do sooner in a replay than they would have at first.
func (c *Coordinator) reportMissedSignals() {
	for _, signal := range c.job.Signals[len(c.listDueSignals()):] {
		c.emit(&gangpb.Event{
			Type:    gangpb.EventSignalMissed,
			Message: fmt.Sprintf("after the restart, the ranks ended before the running time at which signal %d was sent", signal.Number),
			Numbers: map[string]float64{"signal": float64(signal.Number)},
		})
	}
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
