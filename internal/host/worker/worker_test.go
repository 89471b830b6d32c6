package worker_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// A test that waits for a hold uses shortInterval. No other test lasts for longInterval.
const (
	shortInterval = 100 * time.Millisecond
	longInterval  = time.Hour
)

func isFrozen(s rankState) bool { return s.isFrozen }

func setMemory(rank *fakeRank, memory uint64) {
	rank.update(func(s *rankState) { s.memory = memory })
}

func TestRestartLoadsTheCutFromTheReplica(t *testing.T) {
	h := newHarness(t, longInterval)
	rank := h.a.getRank(0)
	setMemory(rank, 41)
	h.runSteps(h.a, 2, newFreeze(), newCapture())
	h.expectRunning(rank, false)
	setMemory(rank, 42)
	saved := h.runSteps(h.a, 2, newResume(), h.newSave()).Images[0].Image
	h.expectRunning(rank, true)
	if holders := saved.Holders; len(holders) != 2 || holders[0].StoreId != h.a.store.GetID() || holders[1].StoreId != h.b.store.GetID() {
		t.Fatalf("holders are %v, expected the stores of a and b", holders)
	}

	h.check(h.a.store.RemoveJob(h.job.Id))
	h.job.Incarnation, h.job.Checkpoint = 2, &gangpb.Checkpoint{Ranks: []*gangpb.SavedImage{saved, saved}}
	h.startIncarnation()
	if state := h.a.getRank(0).getState(); state.memory != 41 || !state.isRunning() {
		t.Errorf("restored rank is %+v, expected it to run with memory 41", state)
	}
	if !rank.getState().isClosed {
		t.Error("the rank of incarnation 1 outlived the start of incarnation 2")
	}
}

func TestStoreThatIsWipedAfterItsPinIsNoHolder(t *testing.T) {
	h := newHarness(t, longInterval)
	setMemory(h.a.getRank(0), 1)
	pinned, previousID := make(chan struct{}), h.a.store.GetID()
	h.a.disk.onPin.Store(new(sync.OnceFunc(func() { close(pinned) })))
	// Host b has every block by now, and has not answered yet.
	h.b.disk.onPin.Store(new(sync.OnceFunc(func() {
		<-pinned
		time.Sleep(200 * time.Millisecond) // If the pin of a has not returned by then, the save fails.
		if err := os.Remove(filepath.Join(h.a.disk.directory, "identity")); err != nil {
			t.Error(err)
		}
	})))
	h.runSteps(h.a, 2, newFreeze(), newCapture(), newResume())
	result := h.execute(h.a, h.addFence(2, h.newSave()))
	if h.a.store.GetID() == previousID {
		t.Fatalf("the store of a was not wiped; the save's failure is %v", result.Failure)
	}
	if result.Failure == nil && result.Images[0].Image.Holders[0].StoreId != previousID {
		t.Errorf("holders are %v, expected the store %s, which pinned the image", result.Images[0].Image.Holders, previousID)
	}
}

func TestLostImageIsFatalOnlyAfterARestart(t *testing.T) {
	h := newHarness(t, longInterval)
	setMemory(h.a.getRank(0), 1)
	saved := h.runSteps(h.a, 2, newFreeze(), newCapture(), newResume(), h.newSave()).Images[0].Image
	h.check(h.a.store.RemoveJob(h.job.Id))
	h.check(h.b.store.RemoveJob(h.job.Id))
	// The loss of another image confirms nothing.
	h.job.Cause = &gangpb.Cause{Kind: gangpb.CauseImageLost, Image: gangpb.FormatRankImage(1)}
	for _, expected := range []workerpb.FailureKind{workerpb.Broken, workerpb.Fatal} {
		h.job.Incarnation, h.job.Checkpoint = h.job.Incarnation+1, &gangpb.Checkpoint{Ranks: []*gangpb.SavedImage{saved, saved}}
		h.a.Assign([]*gangpb.JobIncarnation{h.getIncarnation()})
		result := h.execute(h.a, h.addFence(1, h.newPrepare()))
		h.expectFailure(result, expected)
		if h.job.Cause = stepfailure.BuildCause(result.Failure); h.job.Cause.Kind != gangpb.CauseImageLost || h.job.Cause.Image != "rank 0" {
			t.Errorf("cause is %v, expected the loss of the image of rank 0", h.job.Cause)
		}
	}
}

func TestFailedSaveIsAttributedToTheReplica(t *testing.T) {
	h := newHarness(t, longInterval)
	setMemory(h.a.getRank(0), 1)
	h.check(h.b.store.Close())
	h.runSteps(h.a, 2, newFreeze(), newCapture(), newResume())
	save, results := h.addFence(2, h.newSave()), make(chan *workerpb.Result, 1)
	go func() { results <- h.execute(h.a, save) }()
	if failure := h.waitForReplicaFailure("b", results).Failure; failure.Kind != workerpb.Transient {
		t.Errorf("failure is %v, expected a transient one", failure)
	}
	h.expectRunning(h.a.getRank(0), true)
	h.runSteps(h.a, 2, newFinish())
	if result := <-results; result.Failure == nil {
		t.Errorf("the aborted save returned %v, expected a failure", result)
	}
	h.expectRunning(h.a.getRank(0), true)
}

func TestOnlyACommitEndsTheHold(t *testing.T) {
	h := newHarness(t, shortInterval)
	rank := h.a.getRank(0)
	h.waitUntil(rank, "held", isFrozen)
	resumeCount := rank.getState().resumeCount
	h.runSteps(h.a, 2, newFreeze(), newCapture(), newResume(), h.newSave(), newFinish())
	h.runSteps(h.a, 3, newFreeze(), newCapture(), newResume(), h.newSave())
	if actual := rank.getState().resumeCount; actual != resumeCount {
		t.Fatalf("resume count is %d before any commit, expected %d", actual, resumeCount)
	}
	h.savedOperation = 3
	h.runSteps(h.a, 3, newFinish())
	h.waitUntil(rank, "resumed and held again", func(s rankState) bool { return s.resumeCount > resumeCount && s.isFrozen })
}

func TestHoldAppliesAfterAFailedFreezeThatIsNeverFinished(t *testing.T) {
	h := newHarness(t, 10*shortInterval)
	rank := h.a.getRank(0)
	rank.update(func(s *rankState) { s.failsNextFreeze = s.isRunning() })
	h.execute(h.a, h.addFence(2, newFreeze()))
	h.waitUntil(rank, "held", isFrozen)
}

func TestFinishInterruptsAStep(t *testing.T) {
	h := newHarness(t, longInterval)
	rank := h.a.getRank(0)
	rank.update(func(s *rankState) { s.blocksCapture = true })
	freeze, frozen := h.addFence(2, newFreeze()), make(chan *workerpb.Result)
	go func() { frozen <- h.execute(h.a, freeze) }()
	h.waitUntil(rank, "in its capture", func(s rankState) bool { return s.isCapturing })
	h.runSteps(h.a, 2, newFinish())
	h.expectFailure(<-frozen, workerpb.Transient)
	h.expectRunning(rank, true)
}

func TestFinishThatOvertakesAStepRejectsIt(t *testing.T) {
	h := newHarness(t, longInterval)
	freeze := h.addFence(2, newFreeze())
	h.runSteps(h.a, 2, newFinish())
	h.expectFailure(h.execute(h.a, freeze), workerpb.Stale)
	h.expectRunning(h.a.getRank(0), true)
}

func TestNewerOperationFinishesTheCurrentOne(t *testing.T) {
	h := newHarness(t, longInterval)
	rank := h.a.getRank(0)
	h.runSteps(h.a, 2, newFreeze(), newCapture())
	lateSave, lateFinish, freeze := h.addFence(2, h.newSave()), h.addFence(2, newFinish()), newFreeze()
	h.runSteps(h.a, 3, freeze)
	if count := rank.getState().discardCount; count != 1 {
		t.Errorf("%d snapshots were discarded, expected that of operation 2", count)
	}
	h.expectFailure(h.execute(h.a, lateSave), workerpb.Stale)
	h.expectFailure(h.execute(h.a, freeze), workerpb.Stale)
	h.execute(h.a, lateFinish)
	h.expectRunning(rank, false)
}

func TestWithdrawnIncarnationIsKilledAndRejected(t *testing.T) {
	t.Parallel() // It waits for the assignment timeout.
	h := newHarness(t, longInterval)
	rank := h.a.getRank(0)
	h.a.Assign(nil)
	h.waitUntil(rank, "closed", func(s rankState) bool { return s.isClosed })
	h.expectFailure(h.execute(h.a, h.addFence(2, newStart())), workerpb.Stale)
}

// moveUpToCommit runs operation 2, a migration of rank 0 to host b, up to its commit. The rank's
// memory changes from 1 to 2 after the pre-copy.
func (h *harness) moveUpToCommit(extraWorkAtRisk time.Duration) {
	h.t.Helper()
	receive := func(copied *workerpb.Result, final bool) {
		step := &workerpb.Receive{
			Job: h.job, Source: "a", Images: copied.Images, Final: final,
			WorkAtRisk: &workerpb.WorkAtRisk{SinceSavedCut: durationpb.New(copied.WorkAtRisk.GetSinceSavedCut().AsDuration() + extraWorkAtRisk)},
		}
		h.runSteps(h.b, 2, &workerpb.Command{Step: &workerpb.Command_Receive{Receive: step}})
	}
	setMemory(h.a.getRank(0), 1)
	receive(h.runSteps(h.a, 2, h.newScan(), newPrecopy()), false)
	h.expectRunning(h.a.getRank(0), true)
	setMemory(h.a.getRank(0), 2)
	h.runSteps(h.b, 2, newFreeze(0), newCapture())
	captured := h.runSteps(h.a, 2, newFreeze(0), newCapture())
	if captured.WorkAtRisk.SinceSavedCut.AsDuration() <= 0 {
		h.t.Errorf("the source's work at risk is %v, expected its running time", captured.WorkAtRisk.SinceSavedCut.AsDuration())
	}
	receive(captured, true)
	h.expectRunning(h.a.getRank(0), false)
	h.expectRunning(h.b.getRank(0), false)
}

func (h *harness) completeMove() {
	h.t.Helper()
	moved := proto.CloneOf(h.job)
	moved.Ranks[0].Host = "b"
	for _, host := range []*testHost{h.a, h.b} {
		h.runSteps(host, 2, &workerpb.Command{Step: &workerpb.Command_Place{Place: &workerpb.Place{Job: moved}}}, newStart(), newFinish())
	}
}

// A real rank that is loading can wait for a dead file server, and ignores its context meanwhile.
func TestWithdrawalDisconnectsAnArrivingRank(t *testing.T) {
	h := newHarness(t, longInterval)
	h.moveUpToCommit(0)
	h.b.Assign(nil)
	h.waitUntil(h.b.getRank(0), "disconnected", func(s rankState) bool { return s.isDisconnected })
}

func TestCommittedMigrationRunsOnlyTheDestination(t *testing.T) {
	h := newHarness(t, longInterval)
	h.moveUpToCommit(0)
	resumeCount := h.a.getRank(0).getState().resumeCount
	h.completeMove()
	if source := h.a.getRank(0).getState(); !source.isClosed || source.resumeCount != resumeCount {
		t.Errorf("source is %+v, expected it closed without a resume", source)
	}
	if destination := h.b.getRank(0).getState(); !destination.isRunning() || destination.memory != 2 {
		t.Errorf("destination is %+v, expected it to run with memory 2", destination)
	}
}

func TestAbortedMigrationResumesOnlyTheSource(t *testing.T) {
	h := newHarness(t, longInterval)
	h.moveUpToCommit(0)
	h.runSteps(h.a, 2, newFinish())
	h.runSteps(h.b, 2, newFinish())
	h.expectRunning(h.a.getRank(0), true)
	h.expectRunning(h.b.getRank(1), true)
	if destination := h.b.getRank(0).getState(); destination.isStarted || !destination.isClosed {
		t.Errorf("destination is %+v, expected it closed without a start", destination)
	}
	// The source's checkpoints do not depend on the migration's images.
	h.runSteps(h.a, 3, newFreeze(), newCapture(), newResume(), h.newSave())
}

func TestMigratedRankKeepsItsWorkAtRisk(t *testing.T) {
	h := newHarness(t, longInterval)
	h.moveUpToCommit(longInterval)
	h.completeMove()
	h.expectRunning(h.b.getRank(0), false)
}

func TestDestinationThatCannotReachAPeerRefusesTheRank(t *testing.T) {
	h := newHarness(t, longInterval)
	h.probeError = errors.New("timeout")
	job := proto.CloneOf(h.job)
	job.Ranks[1].Host = "c"
	copied := h.runSteps(h.a, 2, h.newScan(), newPrecopy())
	receive := &workerpb.Command{Step: &workerpb.Command_Receive{Receive: &workerpb.Receive{Job: job, Source: "a", Images: copied.Images}}}
	h.expectFailure(h.execute(h.b, h.addFence(2, receive)), workerpb.Transient)
}
