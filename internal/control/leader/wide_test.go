package leader_test

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/control/leader"
)

// newWideHarness returns hosts with slotCount slots each.
func newWideHarness(t testingT, hostCount int, slotCount uint32) *harness {
	h := newHarness(t, hostCount)
	for _, name := range h.names {
		h.restart(name, false)
		h.agents[name].description.ReservedCpuCount = slotCount
	}
	h.advance(leader.TickInterval)
	return h
}

func TestWidestJobCommitsARecordThatIsLinearInItsRanks(t *testing.T) {
	const slotCount, maxBytesPerRank = 128, 64
	h := newWideHarness(t, leader.MaxRankCount/slotCount+2, slotCount)
	_, err := h.trySubmit(newSpec(leader.MaxRankCount + 1))
	h.expectCode(err, codes.ResourceExhausted)
	job := h.commit(h.run(newSpec(leader.MaxRankCount)))
	h.failOver()
	record, err := h.core.GetRecord(job.GetId())
	h.check(err)
	if size, imageCount := proto.Size(record), len(record.GetJob().GetCheckpoint().GetRanks()); imageCount != leader.MaxRankCount || size > imageCount*maxBytesPerRank {
		t.Errorf("the record has %d images and %d bytes, expected %d with at most %d bytes each", imageCount, size, leader.MaxRankCount, maxBytesPerRank)
	}
}
