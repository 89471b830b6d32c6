package worker_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// expectRestoredMemory restarts the job from image, and checks the memory of rank 0.
func (h *harness) expectRestoredMemory(image *gangpb.SavedImage, expected uint64) {
	h.t.Helper()
	h.openOperation = 0
	h.job.Incarnation, h.job.Checkpoint = 2, &gangpb.Checkpoint{Ranks: []*gangpb.SavedImage{image, image}}
	h.startIncarnation()
	if actual := h.a.getRank(0).getState().memory; actual != expected {
		h.t.Errorf("restored memory is %d, expected %d", actual, expected)
	}
}

// The cut is the newer operation here. Operation numbers do not order what overlaps.
func TestSourceFinishesTheSaveOfARankThatHasLeft(t *testing.T) {
	h := newHarness(t, longInterval)
	source, unblocked := h.a.getRank(0), make(chan struct{})
	source.update(func(s *rankState) { s.memory, s.nextWriteGate = 7, unblocked })
	h.openOperation = 2
	h.runSteps(h.a, 3, newFreeze(), newCapture(), newResume())
	save, saved := h.addFence(3, h.newSave()), make(chan *workerpb.Result)
	go func() { saved <- h.execute(h.a, save) }()

	h.openOperation = 3
	h.moveUpToCommit(0)
	h.a.Assign(nil)
	h.completeMove()
	if state := h.b.getRank(0).getState(); !state.isRunning() || state.memory != 2 || !source.getState().isClosed {
		t.Fatalf("destination is %+v, expected it to run with memory 2 and the source to be closed", state)
	}
	close(unblocked)
	result := <-saved
	if result.Failure != nil {
		t.Fatal(result.Failure)
	}
	h.expectRestoredMemory(result.Images[0].Image, 7)
}

func TestCutDoesNotWaitForAPrecopy(t *testing.T) {
	h := newHarness(t, longInterval)
	rank, unblocked := h.a.getRank(0), make(chan struct{})
	rank.update(func(s *rankState) { s.memory, s.nextWriteGate = 1, unblocked })
	h.runSteps(h.a, 2, h.newScan())
	precopy, copied := h.addFence(2, newPrecopy()), make(chan *workerpb.Result)
	go func() { copied <- h.execute(h.a, precopy) }()

	setMemory(rank, 7)
	h.openOperation = 2
	saved := h.runSteps(h.a, 3, newFreeze(), newCapture(), newResume(), h.newSave())
	h.runSteps(h.a, 3, newFinish())
	close(unblocked)
	if result := <-copied; result.Failure != nil {
		t.Fatal(result.Failure)
	}
	h.expectRestoredMemory(saved.Images[0].Image, 7)
}

func TestProbeMeasuresTheLinkFromTheSource(t *testing.T) {
	h := newHarness(t, longInterval)
	reference := h.runSteps(h.a, 2, h.newScan()).ProbeReference
	step := &workerpb.Probe{SourceAddress: h.job.Addresses["a"].Control, Reference: reference, MaxBytes: 4 << 20, MaxDuration: durationpb.New(time.Hour)}
	probe := func() *workerpb.Result {
		return h.execute(h.b, h.addFence(2, &workerpb.Command{Step: &workerpb.Command_Probe{Probe: step}}))
	}
	startTime := time.Now()
	result := probe()
	if minRate := float64(step.MaxBytes/4*3) / time.Since(startTime).Seconds(); result.BytesPerSecond < minRate {
		t.Errorf("the probe gives %v, expected at least %.0f bytes per second", result, minRate)
	}
	h.runSteps(h.a, 2, newFinish())
	h.expectFailure(probe(), workerpb.Transient)
}

func TestProbeWithoutAnOperationMeasuresALink(t *testing.T) {
	h := newHarness(t, longInterval)
	newProbe := func(step *workerpb.Probe) *workerpb.Command {
		step.MaxDuration = durationpb.New(time.Hour)
		return h.addFence(0, &workerpb.Command{Step: &workerpb.Command_Probe{Probe: step}})
	}
	reference := h.execute(h.a, newProbe(&workerpb.Probe{})).ProbeReference
	result := h.execute(h.b, newProbe(&workerpb.Probe{SourceAddress: h.job.Addresses["a"].Control, Reference: reference, MaxBytes: 4 << 20}))
	if transferredBytes := h.b.store.GetTransferredBytes(h.job.Id); result.Failure != nil || transferredBytes < 4<<20 {
		t.Errorf("the probe gives %v after %d bytes, expected no failure after 4 MiB", result, transferredBytes)
	}
}
