package gangpb

import (
	"fmt"
	"slices"
)

// A VM is the unit that is placed, frozen, saved and moved. It holds one rank or, with
// JobSpec.ranks_per_vm, several consecutive ones. These functions translate between the two numberings.

// GetVMSize returns the number of ranks in each VM but the last, which may have fewer.
func (x *JobSpec) GetVMSize() int {
	return max(1, min(int(x.GetRanksPerVm()), x.CountRanks()))
}

// CountVMs returns the number of VMs, which is the length of Job.ranks.
func (x *JobSpec) CountVMs() int {
	return (x.CountRanks() + x.GetVMSize() - 1) / x.GetVMSize()
}

// FindVM returns the index of the VM that holds rank.
func (x *JobSpec) FindVM(rank uint32) uint32 {
	return rank / uint32(x.GetVMSize())
}

// ListVMs returns the indexes of the VMs that hold ranks, each once, in the order of first occurrence.
func (x *JobSpec) ListVMs(ranks ...uint32) (indexes []uint32) {
	for _, rank := range ranks {
		if index := x.FindVM(rank); !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListVMRanks returns the ranks of the VMs with the given indexes, in their order.
func (x *JobSpec) ListVMRanks(indexes ...uint32) (ranks []uint32) {
	size, rankCount := uint32(x.GetVMSize()), uint32(x.CountRanks())
	for _, index := range indexes {
		ranks = append(ranks, index*size)
		for rank := index*size + 1; rank < min((index+1)*size, rankCount); rank++ {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

// FormatVM names a VM by its ranks, as in "rank 3" or "ranks 4-7".
func (x *JobSpec) FormatVM(index uint32) string {
	if x.IsBatch() {
		return x.FormatRank(0)
	}
	ranks := x.ListVMRanks(index)
	if len(ranks) == 1 {
		return fmt.Sprintf("rank %d", ranks[0])
	}
	return fmt.Sprintf("ranks %d-%d", ranks[0], ranks[len(ranks)-1])
}

// FindRankHost returns the host of rank, or "" if the job has no such rank or holds no hosts.
func (x *Job) FindRankHost(rank uint32) string {
	index := int(x.GetSpec().FindVM(rank))
	if index >= len(x.GetRanks()) || x.GetSpec().GetVMSize() > 1 && int(rank) >= x.GetSpec().CountRanks() {
		return ""
	}
	return x.Ranks[index].GetHost()
}

// ListRankPlacements returns the host and the process ID of each rank, indexed by rank.
func (x *Job) ListRankPlacements() (placements []*RankPlacement) {
	for index, placement := range x.GetRanks() {
		pids := make([]int32, len(x.GetSpec().ListVMRanks(uint32(index))))
		pids[0] = placement.GetPid()
		copy(pids[1:], placement.GetOtherPids())
		for _, pid := range pids {
			placements = append(placements, &RankPlacement{Host: placement.GetHost(), Pid: pid})
		}
	}
	return placements
}

// SetPIDs records the process IDs of the ranks of the VMs with the given indexes. pids has one
// element for each rank of JobSpec.ListVMRanks.
func (x *Job) SetPIDs(indexes []uint32, pids []int32) {
	for _, index := range indexes {
		rankCount := len(x.GetSpec().ListVMRanks(index))
		x.Ranks[index].Pid, x.Ranks[index].OtherPids = pids[0], slices.Clone(pids[1:rankCount])
		pids = pids[rankCount:]
	}
}
