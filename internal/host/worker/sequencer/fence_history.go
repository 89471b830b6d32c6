package sequencer

import (
	"slices"

	"github.com/gang-cluster/gang/internal/protocol/guard"
)

// maxClosedFenceCount sequencers do not close on one host while a command is in transit.
const maxClosedFenceCount = 1024

// FenceHistory keeps the fences of a host's closed sequencers. A migration can bring an incarnation back to a host
// that it has left, which must still reject the delayed commands of earlier operations. The zero value is ready for use.
type FenceHistory struct {
	closed []closedFence
}

type closedFence struct {
	jobID       string
	incarnation uint64
	fence       guard.Fence
}

// RecordClosed takes over the fence of a sequencer that has closed.
func (h *FenceHistory) RecordClosed(jobID string, closed *Sequencer) {
	h.closed = append(h.closed[max(0, len(h.closed)+1-maxClosedFenceCount):], closedFence{jobID, closed.incarnation, closed.fence})
}

// RestoreFence gives a new sequencer the fence of its predecessor in the same incarnation, if it has one.
func (h *FenceHistory) RestoreFence(jobID string, created *Sequencer) {
	if index := slices.IndexFunc(h.closed, func(c closedFence) bool { return c.jobID == jobID && c.incarnation == created.incarnation }); index >= 0 {
		created.fence = h.closed[index].fence
		h.closed = slices.Delete(h.closed, index, index+1)
	}
}
