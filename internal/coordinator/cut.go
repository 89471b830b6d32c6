package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/vnet/vnetpb"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// maxTaskAttemptCount is the number of aborted cuts after which a requested checkpoint fails.
const maxTaskAttemptCount = 8

// cut takes one checkpoint: plan, freeze, capture, save, commit.
type cut struct {
	*Coordinator
	// tasks wait for this cut. They share one continuation.
	tasks        []Task
	continuation gangpb.Continuation
	plan         *gangpb.CheckpointPlan
	wasHeld      bool
	// freezeTime is zero until the ranks are asked to freeze, and resumeTime until they may resume.
	freezeTime time.Time
	resumeTime time.Time
	// resumeAccount is the job's time account at resumeTime.
	resumeAccount *gangpb.TimeAccount
}

func (c *Coordinator) startCut() {
	t := &cut{Coordinator: c}
	for len(c.queue) > 0 && c.queue[0].Checkpoint != nil {
		continuation := c.queue[0].Checkpoint.Continuation
		if len(t.tasks) > 0 && continuation != t.continuation {
			break
		}
		t.tasks, t.continuation, c.queue = append(t.tasks, c.queue[0]), continuation, c.queue[1:]
	}
	c.beginOperation(true, t.end)
	t.requestPlan()
}

func (t *cut) requestPlan() {
	request, current := t.newPlanRequest(), t.active
	request.CanWait = len(t.tasks) == 0 && t.canCutWait()
	t.askLeader(request, func(reply proto.Message) {
		if t.plan = reply.(*gangpb.CheckpointPlan); !request.CanWait || t.plan.Delay.AsDuration() <= 0 {
			t.freeze()
			return
		}
		t.runAfter(t.plan.Delay.AsDuration(), func() {
			if t.active == current {
				t.requestPlan()
			}
		})
	})
}

func (t *cut) freeze() {
	t.freezeTime, t.wasHeld = t.now, t.isHeld()
	t.emit(&gangpb.Event{
		Type:    gangpb.EventCheckpointStarted,
		Message: fmt.Sprintf("checkpoint %d started", t.getNextCheckpointID()),
		Numbers: map[string]float64{"checkpoint": float64(t.getNextCheckpointID())},
	})
	t.freezeAndCapture(nil, func(captured results) {
		t.resumeTime, t.resumeAccount = t.now, proto.CloneOf(t.account)
		if t.continuation == gangpb.Continuation_CONTINUATION_RUN {
			t.active.pause = noPause
		}
		t.mitigator.NotePause(t.freezeTime, t.resumeTime)
		save := &workerpb.Save{Plan: t.plan, KeepFrozen: t.continuation != gangpb.Continuation_CONTINUATION_RUN}
		t.runSave(t.listHosts(), save, func(saved results) {
			// The counters are checked here, and not during the pause, because only the commit depends on them.
			if t.verifyStreams(captured) {
				t.commit(saved)
			}
		})
	})
}

// freezeAndCapture stops the whole gang, then captures the streams of movingRanks, or all streams.
func (c *Coordinator) freezeAndCapture(movingRanks []uint32, next func(results)) {
	if c.active.pause = checkpointPause; len(movingRanks) > 0 {
		c.active.pause = migrationPause
	}
	freeze := &workerpb.Command{Step: &workerpb.Command_Freeze{Freeze: &workerpb.Freeze{MovingRanks: movingRanks}}}
	c.runStep(c.listHosts(), pauseTimeout, freeze, func(results) {
		c.runStep(c.listHosts(), pauseTimeout, newCaptureCommand(), next)
	})
}

func newCaptureCommand() *workerpb.Command {
	return &workerpb.Command{Step: &workerpb.Command_Capture{Capture: &workerpb.Capture{}}}
}

// verifyStreams reports whether written == consumed + captured for every captured stream. If not,
// it fails the active operation.
func (c *Coordinator) verifyStreams(captured results) bool {
	var counters []*vnetpb.StreamCounters
	for _, answer := range captured {
		counters = append(counters, answer.Counters...)
	}
	err := vnetpb.VerifyCounters(counters)
	if err != nil {
		c.failOperation(workerpb.NewFailure(workerpb.Transient, err))
	}
	return err == nil
}

func (t *cut) commit(saved results) {
	checkpoint, err := t.assembleCheckpoint(saved, len(t.job.Ranks))
	if err != nil {
		t.failOperation(workerpb.NewFailure(workerpb.Broken, err))
		return
	}
	checkpoint.CutTime = timestamppb.New(t.freezeTime)
	checkpoint.Pause = durationpb.New(t.resumeTime.Sub(t.freezeTime))
	if t.continuation == gangpb.Continuation_CONTINUATION_RUN {
		checkpoint.TimeAccount = t.resumeAccount
	}
	request := &gangpb.CommitCheckpointRequest{Job: t.getIncarnation(), Checkpoint: checkpoint, Continuation: t.continuation}
	t.askLeaderToCommit(request, func() {
		t.job.Checkpoint, t.savedOperation = checkpoint, t.active.number
		maps.Copy(t.job.Addresses, t.plan.Addresses)
		t.done = t.continuation.EndsIncarnation()
		t.endOperation(nil)
		if t.done {
			t.finish(ErrStale)
		}
	})
}

func (c *Coordinator) getNextCheckpointID() uint64 {
	return c.job.Checkpoint.GetId() + 1
}

// assembleCheckpoint builds the active operation's commit record, which has rankCount rank images.
func (c *Coordinator) assembleCheckpoint(saved results, rankCount int) (*gangpb.Checkpoint, error) {
	checkpoint := &gangpb.Checkpoint{
		Id:          c.getNextCheckpointID(),
		Generation:  &gangpb.Generation{Incarnation: c.job.Incarnation, Operation: c.active.number},
		Ranks:       make([]*gangpb.SavedImage, rankCount),
		CutTime:     timestamppb.New(c.now),
		TimeAccount: proto.CloneOf(c.account),
	}
	for _, answer := range saved {
		checkpoint.StoredBytes += answer.StoredBytes
		if answer.Directory != nil {
			checkpoint.Directory, checkpoint.Logs, checkpoint.HostFiles = answer.Directory, answer.Logs, answer.HostFiles
		}
		for _, image := range answer.Images {
			if int(image.Rank) >= rankCount || checkpoint.Ranks[image.Rank] != nil {
				return nil, fmt.Errorf("checkpoint %d has an unexpected image of rank %d", checkpoint.Id, image.Rank)
			}
			checkpoint.Ranks[image.Rank] = image.Image
		}
	}
	for rank, image := range checkpoint.Ranks {
		if image == nil {
			return nil, fmt.Errorf("checkpoint %d has no image of rank %d", checkpoint.Id, rank)
		}
	}
	if checkpoint.Directory == nil || checkpoint.Logs == nil {
		return nil, fmt.Errorf("checkpoint %d has no image of the job directory or the logs", checkpoint.Id)
	}
	return checkpoint, nil
}

func (t *cut) end(cause error) {
	if cause != nil {
		t.abort(cause)
		return
	}
	for _, task := range t.tasks {
		t.completeTask(task, nil)
	}
	if t.done {
		return
	}
	checkpoint, duration := t.job.Checkpoint, t.now.Sub(t.freezeTime)
	sizes := make([]uint64, len(checkpoint.Ranks))
	for rank, image := range checkpoint.Ranks {
		sizes[rank] = image.SizeBytes
	}
	t.mitigator.NoteCheckpoint(sizes, checkpoint.StoredBytes, duration, checkpoint.Pause.AsDuration())
	t.recordCommittedCut(duration)
	savedTime := t.resumeTime
	if t.wasHeld {
		// Held ranks have not run since the cut.
		savedTime = t.now
	}
	t.releaseHolds()
	t.scheduleCut(savedTime)
}

func (t *cut) abort(cause error) {
	if !t.freezeTime.IsZero() {
		if t.resumeTime.IsZero() {
			t.mitigator.NotePause(t.freezeTime, t.now)
		}
		t.emit(&gangpb.Event{
			Type:    gangpb.EventCheckpointAborted,
			Host:    getBlamedHost(cause),
			Message: fmt.Sprintf("checkpoint %d aborted: %v", t.getNextCheckpointID(), cause),
			Numbers: map[string]float64{"checkpoint": float64(t.getNextCheckpointID())},
		})
	}
	var retried []Task
	for _, task := range t.tasks {
		if task.attemptCount++; task.attemptCount < maxTaskAttemptCount {
			retried = append(retried, task)
		} else {
			t.completeTask(task, cause)
		}
	}
	t.queue = append(retried, t.queue...)
	if !t.done && !errors.Is(cause, ErrEnding) {
		t.backOffAfterAbort(cause)
		t.restartIfHoldCannotEnd(cause)
	}
}
