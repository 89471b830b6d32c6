package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// maxFinalSaveCount is the number of attempts to save a finished job's output.
	maxFinalSaveCount = 8
	// finalSavePeriod is how long the attempts continue for a failed job that nobody has canceled or killed. It
	// outlasts the restart of a replica host.
	finalSavePeriod = 10 * time.Minute
	// isolatedFinalSavePeriod replaces it while this host cannot reach replica hosts that the leader can.
	isolatedFinalSavePeriod = 2 * time.Minute
)

// outputSave is the operation that commits the job directory and the logs together with the job's
// result. It is a cut without ranks, so it skips the phases that freeze and resume them.
type outputSave struct {
	operation
	phase cutPhase
	plan  *gangpb.CheckpointPlan
}

func (c *Coordinator) saveOutput() {
	o := &outputSave{phase: cutPlanning}
	c.beginOperation(o)
	c.askLeader(o, c.newPlanRequest())
}

func (o *outputSave) String() string { return fmt.Sprintf("output %v", o.phase) }

func (*outputSave) isInterruptible() bool { return false }

func (o *outputSave) handleLeaderReply(c *Coordinator, reply Reply) {
	switch {
	case o.phase == cutCommitting && reply.Err != nil:
		c.handleCommitRefusal(o, reply.Err)
	case o.phase == cutCommitting:
		c.finish(ErrEnding)
	case reply.Err != nil:
		c.endOperation(o, reply.Err)
	case c.restartForLateSignals(reply.Message.(*gangpb.CheckpointPlan).Signals):
	default:
		o.phase, o.plan = cutCapturing, reply.Message.(*gangpb.CheckpointPlan)
		if c.ending.oneCopyResult != nil {
			// A volume goes to the replica host of one of its ranks.
			o.plan = proto.CloneOf(o.plan)
			clear(o.plan.RankReplicas)
		}
		c.runStep(o, c.ending.outputHosts, pauseTimeout, newCaptureCommand())
	}
}

func (o *outputSave) completeStep(c *Coordinator, answers results) {
	if o.phase == cutCapturing {
		o.phase = cutSaving
		c.runSave(o, c.ending.outputHosts, o.plan)
		return
	}
	checkpoint, err := c.assembleCheckpoint(o.number, answers, 0)
	if err != nil {
		c.failOperation(o, stepfailure.New(workerpb.Broken, err))
		return
	}
	o.phase, checkpoint.TaskFailureCount = cutCommitting, c.ending.taskFailureCount
	c.askLeader(o, &gangpb.CommitCheckpointRequest{
		Job: c.getIncarnation(), Checkpoint: checkpoint, Continuation: gangpb.Continuation_CONTINUATION_END, Result: cmp.Or(c.ending.oneCopyResult, c.ending.result),
	})
}

// end handles a failed save. A job that succeeded never ends so without its output: it
// waits for a second host, restarts elsewhere, or is canceled.
func (o *outputSave) end(c *Coordinator, cause error) {
	if c.isOver() {
		return
	}
	e := &c.ending
	if o.phase >= cutSaving {
		c.schedule.abortedOperation = o.number
	}
	c.backOffAfterAbort(cause)
	if stepfailure.Classify(cause, workerpb.Transient).IsDiskAvoided && !e.stopRequest.GetIsForced() && !c.hasKillSignal() {
		// The output is intact on a disk that may recover. The leader decides how long it is worth the wait.
		return
	}
	e.saveCount++
	e.saveFailureTime, e.oneCopyResult = cmp.Or(e.saveFailureTime, c.now), nil
	switch {
	case e.saveCount < maxFinalSaveCount:
	case e.isRepeatable() && !c.lacksReplicaHost(cause) && slices.Contains(e.outputHosts, getFaultyHost(cause)):
		if !e.tryOneCopy(e.result, cause) {
			c.restartWithoutOutputHost(cause)
		}
	case e.stopRequest.GetState() == gangpb.JobState_JOB_STATE_CANCELED:
		c.endWithoutOutput(e.stopRequest, cause)
	case e.result.State == gangpb.JobState_JOB_STATE_SUCCEEDED:
		if !c.lacksReplicaHost(cause) {
			c.restartWithoutOutputHost(cause)
		}
	case c.hasKillSignal() || stepfailure.Classify(cause, workerpb.Transient).Kind == workerpb.Fatal || c.now.Sub(e.saveFailureTime) >= getFinalSavePeriod(cause):
		c.endWithoutOutput(e.result, cause)
	}
}

func (c *Coordinator) restartWithoutOutputHost(cause error) {
	failure := stepfailure.New(workerpb.Broken, fmt.Errorf("the output could not be saved: %w", cause))
	failure.Host = c.job.Coordinator
	if faultyHost := getFaultyHost(cause); slices.Contains(c.ending.outputHosts, faultyHost) {
		failure.Host = faultyHost
	}
	c.restartAfter(failure)
}

func getFinalSavePeriod(cause error) time.Duration {
	if stepfailure.Classify(cause, workerpb.Transient).Reporter != "" {
		return isolatedFinalSavePeriod
	}
	return finalSavePeriod
}

// tryOneCopy reports whether the next save omits the second copies of the volumes, because cause says that no disk takes them. The leader repairs them later.
func (e *ending) tryOneCopy(result *gangpb.JobResult, cause error) bool {
	if e.hasTriedOneCopy || result.State == gangpb.JobState_JOB_STATE_SUCCEEDED || !stepfailure.Classify(cause, workerpb.Transient).IsReplicaDiskFault {
		return false
	}
	e.hasTriedOneCopy, e.oneCopyResult = true, proto.CloneOf(result)
	e.oneCopyResult.Reason += "; its files were saved on one host only, and get a second copy once there is room: " + cause.Error()
	return true
}

// endWithoutOutput ends the job with the files and logs of its checkpoint, and says so in its reason, unless tryOneCopy applies.
func (c *Coordinator) endWithoutOutput(result *gangpb.JobResult, cause error) {
	if c.ending.tryOneCopy(result, cause) {
		return
	}
	result = proto.CloneOf(result)
	result.Reason += "; " + c.job.Checkpoint.DescribeUnsavedOutput(cause.Error())
	c.endWithoutSaving(result)
}
