package coordinator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// stop is the operation that ends the ranks. It has one step, and its failure restarts the job.
//
// An outbound message of the grace period may wait for the publication of files. The stop is then interrupted by a
// cut that omits the ranks, and another stop has the rest of the period.
type stop struct{ operation }

// advanceStop follows the decision of the job's result, while no operation is open.
func (c *Coordinator) advanceStop() {
	if c.isMessageWaitingInGracePeriod() {
		c.startDirectoryCut()
		return
	}
	e, s := &c.ending, &stop{}
	gracePeriod := e.gracePeriod
	if gracePeriod > 0 {
		e.graceEndTime = cmp.Or(e.graceEndTime, c.GetUnpausedTime()+gracePeriod)
		// Even the shortest period sends SIGTERM, and spares the streams their check.
		gracePeriod = max(e.graceEndTime-c.GetUnpausedTime(), time.Nanosecond)
	}
	c.beginOperation(s)
	step := &workerpb.Stop{GracePeriod: durationpb.New(gracePeriod)}
	c.runStep(s, c.listHosts(), pauseTimeout, &workerpb.Command{Step: &workerpb.Command_Stop{Stop: step}})
}

func (c *Coordinator) isInGracePeriod() bool {
	return c.ending.phase == endDecided && c.ending.gracePeriod > 0 && c.GetUnpausedTime() < c.ending.graceEndTime
}

func (c *Coordinator) isMessageWaitingInGracePeriod() bool {
	isAwaited := c.publication.demand == workerpb.PublicationDemand_PUBLICATION_DEMAND_AWAITED
	return c.isInGracePeriod() && isAwaited && c.isEarlyCutDue() && !c.now.Before(c.schedule.retryTime)
}

// interruptForEnding ends the open operations that keep the job's end from advancing.
func (c *Coordinator) interruptForEnding() {
	if !c.isInGracePeriod() {
		c.interruptOperations()
	} else if c.cut == nil && len(c.operations) > 0 && c.isMessageWaitingInGracePeriod() {
		c.endOperation(c.operations[0], ErrEnding)
	}
}

func (*stop) String() string { return "stop" }

func (*stop) isInterruptible() bool { return false }

func (s *stop) completeStep(c *Coordinator, answers results) {
	e := &c.ending
	e.outputHosts, e.taskFailureCount = []string{c.job.Coordinator}, answers.countTaskFailures()
	for index, host := range c.listHosts() {
		if failure := answers[index].ProgramFailure; failure != nil && e.result.State == gangpb.JobState_JOB_STATE_SUCCEEDED {
			e.result = buildFailedResult(failure)
		}
		if answers[index].HasDirectoryVolume && host != c.job.Coordinator {
			e.outputHosts = append(e.outputHosts, host)
		}
	}
	if e.graceEndTime == 0 && !e.stopRequest.GetIsForced() && slices.ContainsFunc(answers, (*workerpb.Result).GetHasUnsentBytes) {
		// The last message of a rank that has failed gets a grace period too.
		e.gracePeriod = terminationGracePeriod
		c.endOperation(s, nil)
		return
	}
	e.phase, c.schedule.abortCount, c.schedule.retryTime = endStopped, 0, time.Time{}
	if e.result.State == e.stopRequest.GetState() {
		c.reportMissedSignals()
	}
	c.endOperation(s, nil)
	c.saveOutput()
}

func (*stop) end(c *Coordinator, cause error) {
	if cause != nil && !errors.Is(cause, ErrEnding) && !c.isOver() {
		c.restartAfter(cause)
	}
}

func (r results) countTaskFailures() (count uint64) {
	for _, answer := range r {
		count += answer.TaskFailureCount
	}
	return count
}
