package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/streamcheck"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// maxTaskAttemptCount is the number of aborted cuts after which a requested checkpoint fails.
	maxTaskAttemptCount = 8
	// maxPresaveStepCount bounds the delay of a cut by ranks that keep moving or growing.
	maxPresaveStepCount = 3
	// minPresaveGrowthBytes is the growth of a rank during a presave from which its host checks its staging memory again.
	minPresaveGrowthBytes = 256 << 20
)

// cutPhase is what a cut, or its save, waits for. The phases are in their order.
type cutPhase int

const (
	// cutDeferred waits for other jobs' cuts, or for the end of a migration's switchover.
	cutDeferred cutPhase = iota
	// cutPlanning waits for the leader's choice of replica hosts.
	cutPlanning
	// cutPresaving waits for hosts with too little staging memory to save what has stopped changing, while
	// the ranks run. cutPlanning then follows again.
	cutPresaving
	// cutPrestaging waits for hosts with large ranks to copy their changed memory into staging memory, while the ranks run.
	cutPrestaging
	cutFreezing
	cutCapturing
	// cutResuming ends the cut proper. A cut that keeps the ranks frozen skips it.
	cutResuming
	// cutSaving runs in the background. Ranks may move meanwhile: their former hosts finish the save.
	cutSaving
	// cutCommitting ends only on a definite answer from the leader.
	cutCommitting
)

func (p cutPhase) String() string {
	return [...]string{"deferred", "planning", "presaving", "prestaging", "freezing", "capturing", "resuming", "saving", "committing"}[p]
}

// cut takes and saves one checkpoint.
type cut struct {
	operation
	phase cutPhase
	// tasks wait for this cut. They share one continuation.
	tasks        []Task
	continuation gangpb.Continuation
	// omitsRanks is set if the cut only lets files be published. No restart can use it, or go behind it.
	omitsRanks bool
	// planTime is the earliest end of cutDeferred.
	planTime time.Time
	// placementOperation is the coordinator's when the plan was requested, and canWait what that request said.
	placementOperation uint64
	canWait            bool

	// presave is nil unless the cut has had cutPresaving or cutPrestaging.
	presave *presave
	// These two are set from cutPrestaging on.
	prestagingTime time.Time
	prestagingPlan *gangpb.CheckpointPlan

	// These are set from cutFreezing on.
	plan       *gangpb.CheckpointPlan
	freezeTime time.Time
	wasHeld    bool
	// memoryBytes is memoryGrowth.totalBytes at freezeTime.
	memoryBytes uint64
	// These are set from cutResuming on. resumeAccount is the job's time account at resumeTime.
	captured         results
	followsOOMKill   bool
	taskFailureCount uint64
	resumeTime       time.Time
	resumeAccount    *gangpb.TimeAccount
	// localSaveHosts is set while those hosts run the first of two Save steps.
	localSaveHosts []string
	// checkpoint is set in cutCommitting.
	checkpoint *gangpb.Checkpoint
}

type presave struct {
	startTime   time.Time
	storedBytes uint64
	// rankHosts is the placement, and peakBytes memoryGrowth.peakBytes, at the latest Presave step.
	rankHosts []string
	peakBytes map[uint32]uint64
	// stepCount omits the step of cutPrestaging.
	stepCount int
	// replicas is that of the latest Presave step, or nil.
	replicas *replicaTable
}

// listPresavingHosts returns the hosts that lack staging memory and have a rank that no Presave step has found there,
// or that has grown much since.
func (t *cut) listPresavingHosts(c *Coordinator) (hosts []string) {
	// The pages that a cut replaces in its presave take space that a full disk does not have.
	if c.schedule.wasDiskFull || t.presave != nil && t.presave.stepCount >= maxPresaveStepCount {
		return nil
	}
	isPending := map[string]bool{}
	for index, placement := range c.job.Ranks {
		if t.presave == nil || t.presave.rankHosts[index] != placement.Host {
			isPending[placement.Host] = true
		}
	}
	for rank, byteCount := range c.schedule.growth.peakBytes {
		if vm := int(c.job.Spec.FindVM(rank)); t.presave != nil && vm < len(c.job.Ranks) && byteCount >= t.presave.peakBytes[rank]+minPresaveGrowthBytes {
			isPending[c.job.Ranks[vm].Host] = true
		}
	}
	return slices.DeleteFunc(c.listHosts(), func(host string) bool { return !isPending[host] || !c.hosts[host].mayOverflowStaging })
}

func (p *presave) recordRanks(placements []*gangpb.RankPlacement, peakBytes map[uint32]uint64) {
	p.rankHosts, p.peakBytes = nil, maps.Clone(peakBytes)
	for _, placement := range placements {
		p.rankHosts = append(p.rankHosts, placement.Host)
	}
}

func (c *Coordinator) startCut() {
	t := &cut{}
	for len(c.checkpointTasks) > 0 {
		task := c.checkpointTasks[0]
		if len(t.tasks) > 0 && task.Checkpoint.Continuation != t.continuation {
			break
		}
		t.tasks, t.continuation, c.checkpointTasks = append(t.tasks, task), task.Checkpoint.Continuation, c.checkpointTasks[1:]
	}
	c.beginCut(t)
}

// startDirectoryCut saves the job directory and the logs of ranks whose own state cannot be saved.
func (c *Coordinator) startDirectoryCut() { c.beginCut(&cut{omitsRanks: true}) }

func (c *Coordinator) beginCut(t *cut) {
	c.beginOperation(t)
	c.cut = t
	t.advance(c)
}

func (t *cut) String() string { return fmt.Sprintf("cut %v", t.phase) }

func (t *cut) isInterruptible() bool { return t.phase != cutCommitting }

func (t *cut) keepsRanksFrozen() bool { return t.continuation != gangpb.Continuation_CONTINUATION_RUN }

// ownsRanks reports whether some host may have its ranks frozen for the cut.
func (t *cut) ownsRanks() bool {
	return t.phase >= cutFreezing && (t.phase <= cutResuming || t.keepsRanksFrozen())
}

func (t *cut) pausesRanks() bool { return t.ownsRanks() && t.phase != cutResuming }

// isSaving reports whether the images of a cut are being written or sent.
func (c *Coordinator) isSaving() bool {
	return c.cut != nil && (c.cut.phase == cutSaving || c.cut.phase == cutPresaving)
}

// isFinalCutQueued reports whether a task waits for a cut after which the ranks do not run on, as for a suspension or a stopping agent.
func (c *Coordinator) isFinalCutQueued() bool {
	return slices.ContainsFunc(c.checkpointTasks, func(task Task) bool { return task.Checkpoint.Continuation.EndsIncarnation() })
}

// yieldToFinalCut aborts a cut that still waits for sweeps of the ranks to shorten its pause.
func (c *Coordinator) yieldToFinalCut() {
	if t := c.cut; t != nil && (t.phase == cutPresaving || t.phase == cutPrestaging) && c.isFinalCutQueued() {
		c.endOperation(t, ErrEnding)
	}
}

func (t *cut) advance(c *Coordinator) {
	if t.phase != cutDeferred || c.now.Before(t.planTime) || c.isSwitchingOver() {
		return
	}
	t.phase, t.placementOperation, t.canWait = cutPlanning, c.placementOperation, len(t.tasks) == 0 && t.presave == nil && c.canCutWait()
	request := c.newPlanRequest()
	if request.CanWait = t.canWait; t.presave != nil {
		request.CurrentReplicas = t.presave.replicas.listHosts()
	}
	c.askLeader(t, request)
}

func (t *cut) handleLeaderReply(c *Coordinator, reply Reply) {
	switch {
	case t.phase == cutCommitting && reply.Err != nil:
		c.handleCommitRefusal(t, reply.Err)
	case t.phase == cutCommitting:
		t.recordCommit(c)
	case reply.Err != nil:
		c.endOperation(t, reply.Err)
	default:
		t.handlePlan(c, reply.Message.(*gangpb.CheckpointPlan))
	}
}

func (t *cut) handlePlan(c *Coordinator, plan *gangpb.CheckpointPlan) {
	presavingHosts := t.listPresavingHosts(c)
	prestagingHosts := slices.DeleteFunc(c.listHosts(), func(host string) bool { return !c.hosts[host].needsPrestaging })
	ranksRunOn := !t.omitsRanks && !t.keepsRanksFrozen() && !c.isHeld() && !c.isFinalCutQueued()
	switch delay := plan.Delay.AsDuration(); {
	case c.isSwitchingOver() || c.placementOperation != t.placementOperation:
		// The plan may put the second copy of a rank's image on the rank's new host.
		t.phase = cutDeferred
	case t.canWait && delay > 0:
		t.phase, t.planTime = cutDeferred, c.now.Add(delay)
	case len(presavingHosts) > 0 && ranksRunOn:
		t.phase, t.presave = cutPresaving, cmp.Or(t.presave, &presave{startTime: c.now})
		t.presave.recordRanks(c.job.Ranks, c.schedule.growth.peakBytes)
		t.presave.stepCount++
		c.requireHosts(&t.operation, presavingHosts...)
		step := &workerpb.Presave{Plan: plan, ReplicaTimeout: durationpb.New(c.computeReplicaTimeout())}
		c.runSaveStep(t, presavingHosts, plan, &workerpb.Command{Step: &workerpb.Command_Presave{Presave: step}})
		t.presave.replicas = t.step.replicas
	case len(prestagingHosts) > 0 && t.prestagingPlan == nil && ranksRunOn && c.migration == nil && !c.job.Spec.IsBatch():
		t.phase, t.prestagingPlan, t.prestagingTime, t.canWait = cutPrestaging, plan, c.now, false
		t.presave = cmp.Or(t.presave, &presave{startTime: c.now})
		t.presave.recordRanks(c.job.Ranks, c.schedule.growth.peakBytes)
		c.runStep(t, prestagingHosts, transferTimeout, &workerpb.Command{Step: &workerpb.Command_Presave{Presave: &workerpb.Presave{Prestages: true}}})
	default:
		t.phase, t.plan, t.freezeTime, t.wasHeld = cutFreezing, plan, c.now, c.isHeld()
		t.memoryBytes = c.schedule.growth.totalBytes
		started := c.newCutEvent(gangpb.EventCheckpointStarted, "", "started")
		if t.presave != nil && t.presave.storedBytes > 0 {
			started.Numbers["presaved_bytes"] = float64(t.presave.storedBytes)
			started.Numbers["presave_seconds"] = c.now.Sub(t.presave.startTime).Seconds()
		}
		if t.prestagingPlan != nil {
			started.Numbers["prestaging_seconds"] = c.now.Sub(t.prestagingTime).Seconds()
		}
		c.emit(started)
		freeze := newFreezeCommand(nil)
		freeze.GetFreeze().OmitsRanks = t.omitsRanks
		c.runStep(t, c.listHosts(), pauseTimeout, freeze)
	}
}

func (t *cut) completeStep(c *Coordinator, answers results) {
	switch t.phase {
	case cutPresaving:
		t.phase = cutDeferred
		c.requireHosts(&t.operation)
		for _, answer := range answers {
			t.presave.storedBytes += answer.StoredBytes
		}
	case cutPrestaging:
		t.handlePlan(c, t.prestagingPlan) // Whatever the ranks write until the freeze is copied again.
	case cutFreezing:
		t.phase = cutCapturing
		c.runStep(t, c.listHosts(), pauseTimeout, newCaptureCommand())
	case cutCapturing:
		t.phase, t.captured, t.resumeTime, t.resumeAccount = cutResuming, answers, c.now, c.ledger.ComputeAccount()
		t.followsOOMKill = c.job.Checkpoint.GetFollowsOomKill() || slices.ContainsFunc(answers, (*workerpb.Result).GetFollowsOomKill)
		t.taskFailureCount = answers.countTaskFailures()
		c.mitigator.RecordPause(t.freezeTime, t.resumeTime)
		if t.keepsRanksFrozen() {
			t.save(c)
			return
		}
		c.runStep(t, c.listHosts(), pauseTimeout, &workerpb.Command{Step: &workerpb.Command_Resume{Resume: &workerpb.Resume{}}})
	case cutResuming:
		t.save(c)
	case cutSaving:
		if hosts := t.localSaveHosts; hosts != nil {
			t.localSaveHosts = nil
			c.runSave(t, hosts, t.plan)
			return
		}
		t.commit(c, answers)
	default:
		panic(fmt.Sprintf("%v has no step", t))
	}
}

func newFreezeCommand(movingRanks []uint32) *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Freeze{Freeze: &workerpb.Freeze{MovingRanks: movingRanks}}}
}

func newCaptureCommand() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Capture{Capture: &workerpb.Capture{}}}
}

// save checks the counters here, and not during the pause, because only the commit depends on them.
func (t *cut) save(c *Coordinator) {
	if c.verifyStreams(t, t.captured) {
		t.phase, t.captured = cutSaving, nil
		c.requireHosts(&t.operation, c.listHosts()...)
		if c.schedule.wasDiskFull {
			// A host needs an aborted image as a base until it has written the next, and only then has space for second copies.
			t.localSaveHosts = c.listHosts()
			c.runSaveStep(t, t.localSaveHosts, t.plan, &workerpb.Command{Step: &workerpb.Command_Save{Save: &workerpb.Save{Plan: t.plan, IsLocal: true}}})
			return
		}
		c.runSave(t, c.listHosts(), t.plan)
	}
}

// verifyStreams reports whether written == consumed + captured for every captured stream. If not,
// it fails the operation.
func (c *Coordinator) verifyStreams(owner protocol, captured results) bool {
	err := streamcheck.VerifyResults(captured)
	if err != nil {
		c.failOperation(owner, stepfailure.New(workerpb.Transient, err))
	}
	return err == nil
}

func (t *cut) commit(c *Coordinator, saved results) {
	rankCount := len(c.job.Ranks)
	if t.omitsRanks {
		rankCount = 0
	}
	checkpoint, err := c.assembleCheckpoint(t.number, saved, rankCount)
	if err != nil {
		c.failOperation(t, stepfailure.New(workerpb.Broken, err))
		return
	}
	checkpoint.CutTime, checkpoint.FollowsOomKill, checkpoint.TaskFailureCount = timestamppb.New(t.freezeTime), t.followsOOMKill, t.taskFailureCount
	c.markIfStalled(checkpoint, t.freezeTime)
	checkpoint.Pause = durationpb.New(t.resumeTime.Sub(t.freezeTime))
	if t.presave != nil {
		checkpoint.StoredBytes += t.presave.storedBytes
	}
	if !t.keepsRanksFrozen() {
		checkpoint.TimeAccount = t.resumeAccount
	}
	t.phase, t.checkpoint = cutCommitting, checkpoint
	request := &gangpb.CommitCheckpointRequest{Job: c.getIncarnation(), Checkpoint: checkpoint, Continuation: t.continuation}
	if t.omitsRanks {
		request.Result, c.ending.hasStopCut = c.ending.result, false
	}
	c.askLeader(t, request)
}

func (t *cut) recordCommit(c *Coordinator) {
	c.job.Checkpoint, c.savedOperation = t.checkpoint, t.number
	c.effects.OutputCommitted, c.publication.isOutputHeld = true, false
	// Finish also ends the hold on the hosts that ranks have moved to during the save.
	t.involveHosts(c.listHosts())
	if t.continuation.EndsIncarnation() {
		c.phase = jobOver
	}
	c.endOperation(t, nil)
	if c.isOver() {
		c.finish(ErrStale)
	}
}

func (t *cut) end(c *Coordinator, cause error) {
	c.cut = nil
	if cause != nil {
		t.abort(c, cause)
		return
	}
	for _, task := range t.tasks {
		c.completeTask(task, nil)
	}
	if c.isOver() {
		return
	}
	checkpoint, duration := t.checkpoint, c.now.Sub(t.freezeTime)
	if t.omitsRanks {
		c.recordCommittedCut(duration)
		c.recordCutCost(checkpoint, duration)
		c.schedule.savedTime = t.resumeTime
		return
	}
	var presavedBytes uint64
	if t.presave != nil {
		duration, presavedBytes = c.now.Sub(t.presave.startTime), t.presave.storedBytes
	}
	c.calibrateCosts(checkpoint, presavedBytes, duration)
	c.recordCommittedCut(duration)
	c.recordSavedMemory(t.memoryBytes)
	c.recordCutCost(checkpoint, duration)
	savedTime := t.resumeTime
	if t.wasHeld {
		// Held ranks have not run since the cut.
		savedTime = c.now
	}
	c.releaseHolds()
	c.scheduleCut(savedTime)
}

func (t *cut) abort(c *Coordinator, cause error) {
	if t.phase == cutFreezing || t.phase == cutCapturing {
		c.mitigator.RecordPause(t.freezeTime, c.now)
	}
	if t.phase >= cutPresaving {
		c.schedule.abortedOperation = t.number
		event := c.newCutEvent(gangpb.EventCheckpointAborted, getFaultyHost(cause), fmt.Sprintf("aborted: %v", cause))
		if errors.Is(cause, ErrEnding) {
			event.Labels = map[string]string{gangpb.LabelJobEnded: "true"}
		}
		c.emit(event)
	}
	var retried []Task
	isPermanent := c.job.Spec.IsBatch() && stepfailure.Classify(cause, workerpb.Transient).Kind == workerpb.Fatal
	// The leader plans no cut while ranks move off a faulty disk, however long that takes.
	isWaitingForMove := errors.Is(cause, ErrRefused) && c.migration != nil
	for _, task := range t.tasks {
		if !isWaitingForMove {
			task.attemptCount++
		}
		if task.attemptCount < maxTaskAttemptCount && !isPermanent {
			retried = append(retried, task)
		} else {
			c.completeTask(task, cause)
		}
	}
	c.checkpointTasks = append(retried, c.checkpointTasks...)
	if !c.isOver() && !errors.Is(cause, ErrEnding) {
		c.backOffAfterAbort(cause)
		c.restartIfHoldCannotEnd(cause)
	}
}

func (c *Coordinator) newCutEvent(eventType, host, predicate string) *gangpb.Event {
	return &gangpb.Event{
		Type:    eventType,
		Host:    host,
		Message: fmt.Sprintf("checkpoint %d %s", c.getNextCheckpointID(), predicate),
		Numbers: map[string]float64{"checkpoint": float64(c.getNextCheckpointID())},
	}
}
