package worker_test

import (
	"context"
	"encoding/binary"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker"
)

func (r *fakeRank) Retire(context.Context) bool {
	r.update(func(s *rankState) { s.isFrozen = true })
	return true
}

func (r *fakeRank) KeepPages(context.Context, worker.HashedImage) worker.KeptPages {
	return keptMemory(r.getState().memory)
}

type keptMemory uint64

func (k keptMemory) CopyTo(buffer []byte, _ uint64) bool {
	binary.LittleEndian.PutUint64(buffer, uint64(k))
	return true
}

func (keptMemory) Release() {}

func TestSuccessorTakesOnlyUnchangedMemory(t *testing.T) {
	const savedMemory = 1
	for laterMemory, expectedBytes := range map[uint64]uint64{savedMemory: pageSize, 2: 0} {
		h := newHarness(t, longInterval)
		predecessor := h.a.getRank(0)
		predecessor.update(func(s *rankState) { s.memory = savedMemory })
		saved := h.runSteps(h.a, 2, newFreeze(), newCapture(), newResume(), h.newSave())
		predecessor.update(func(s *rankState) { s.memory = laterMemory })

		h.a.ExpectRestarts([]string{h.job.Id})
		h.a.Assign(nil)
		h.waitUntil(predecessor, "stopped", func(s rankState) bool { return !s.isRunning() })
		h.job.Incarnation, h.job.Checkpoint = 2, &gangpb.Checkpoint{Ranks: []*gangpb.SavedImage{saved.Images[0].Image, nil}}
		h.a.Assign([]*gangpb.JobIncarnation{h.getIncarnation()})
		times := h.runSteps(h.a, 1, h.newPrepare()).PrepareTimes
		if state := h.a.getRank(0).getState(); state.memory != savedMemory || times.KeptBytes != expectedBytes || !predecessor.getState().isClosed {
			t.Errorf("after %+v, the successor is %+v and kept %d bytes, expected a closed predecessor, memory %d and %d bytes",
				predecessor.getState(), state, times.KeptBytes, savedMemory, expectedBytes)
		}
	}
}

func TestPredecessorOfJobThatCannotRestartIsClosed(t *testing.T) {
	t.Parallel() // It waits for the successor's timeout.
	h := newHarness(t, longInterval)
	h.a.ExpectRestarts([]string{h.job.Id})
	h.a.Assign(nil)
	h.waitUntil(h.a.getRank(0), "closed", func(s rankState) bool { return s.isClosed })
}
