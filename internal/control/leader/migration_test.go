package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// listPeerRanks returns a host of job that is not its coordinator's, and the ranks on it.
func listPeerRanks(job *gangpb.Job) (source string, ranks []uint32) {
	for rank, host := range listHosts(job) {
		if host != job.GetCoordinator() && (source == "" || source == host) {
			source, ranks = host, append(ranks, uint32(rank))
		}
	}
	return source, ranks
}

func (h *harness) migrate(job *gangpb.Job, ranks []uint32, maxDestinationCount uint32) *gangpb.ReserveMigrationResponse {
	const operation = 1 << 20
	reserved, err := h.core.ReserveMigration(job.GetCoordinator(), &gangpb.ReserveMigrationRequest{
		Job: getFence(job), Migration: &gangpb.Migration{Operation: operation, Ranks: ranks}, MaxDestinationCount: maxDestinationCount,
	})
	h.check(err)
	h.check(h.core.FinishMigration(job.GetCoordinator(), &gangpb.FinishMigrationRequest{
		Job: getFence(job), Operation: operation, Commit: true, Pids: make([]int32, len(ranks)),
	}))
	h.flush()
	return reserved
}

func TestRanksSpreadOverAsManyDestinationsAsHaveRoom(t *testing.T) {
	for hostCount, expected := range map[int]int{3: 1, 4: 2, 6: 2} {
		h := newHarness(t, hostCount)
		job := h.run(newSpec(4))
		source, ranks := listPeerRanks(job)
		reserved := h.migrate(job, ranks, 3)
		destinations, placed := reserved.GetMigration().ListDestinations(), listHosts(h.getJob(job.GetId()))
		if len(reserved.GetAddresses()) != expected || slices.Contains(placed, source) {
			t.Errorf("%d hosts: ranks %v moved from %s to %v, expected %d destinations", hostCount, ranks, source, destinations, expected)
		}
		for position, rank := range ranks {
			if placed[rank] != destinations[position] {
				t.Errorf("%d hosts: rank %d is on %s, expected %s", hostCount, rank, placed[rank], destinations[position])
			}
		}
	}
}

func TestDrainWaitsForTheSaveOfRanksThatHaveLeft(t *testing.T) {
	h := newHarness(t, 8)
	job := h.run(newSpec(4))
	source, ranks := listPeerRanks(job)
	h.check(h.core.SetDraining(source, true))
	commit, err := h.buildCommit(job)
	h.check(err)
	h.migrate(job, ranks, 1)
	copyImages := func() {
		for range 5 {
			h.advance(time.Second)
			h.completeCopies()
		}
	}
	copyImages()
	h.expectEventCount(gangpb.EventHostDrained, 0)
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), commit))
	copyImages()
	h.expectEventCount(gangpb.EventHostDrained, 1)
}
