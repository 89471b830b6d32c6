package rank

import (
	"slices"

	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

var _ worker.Repinner = (*Rank)(nil)

// Repin implements worker.Repinner.
func (r *Rank) Repin(rank uint32) (*workerpb.RepinnedRank, error) {
	for _, m := range r.listSlotMembers() {
		if m.rank == int(rank) {
			return repinSlot(m.slot, rank)
		}
	}
	return nil, nil
}

func repinSlot(slot *zone.Slot, rank uint32) (*workerpb.RepinnedRank, error) {
	change := &workerpb.RepinnedRank{Rank: rank, FromCpus: listSlotCPUs(slot)}
	err := slot.Repin()
	if change.ToCpus = listSlotCPUs(slot); slices.Equal(change.FromCpus, change.ToCpus) {
		return nil, err
	}
	return change, err
}

func listSlotCPUs(slot *zone.Slot) (cpus []int32) {
	for _, cpu := range slot.GetCPUs() {
		cpus = append(cpus, int32(cpu))
	}
	return cpus
}
