package worker

import "github.com/gang-cluster/gang/internal/protocol/workerpb"

// Repinner is a Rank whose CPUs can change. Repin may be called at any time.
type Repinner interface {
	// Repin moves the MPI rank to quieter CPUs of its host. It returns nil if the rank is not in this VM, or stays.
	Repin(rank uint32) (*workerpb.RepinnedRank, error)
}

// repinRanks returns those of ranks that have changed CPUs. A rank that cannot stays where it is.
func (j *job) repinRanks(ranks []uint32) (repinned []*workerpb.RepinnedRank) {
	for _, m := range j.listMembers() {
		repinner, ok := m.Rank.(Repinner)
		if !ok {
			continue
		}
		for _, rank := range ranks {
			change, err := repinner.Repin(rank)
			if err != nil {
				j.logger.Warn("cannot re-pin a rank", "rank", rank, "error", err)
			}
			if change != nil {
				repinned = append(repinned, change)
			}
		}
	}
	return repinned
}
