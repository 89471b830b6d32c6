package leader_test

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestDrainWaitsForTheSourceOfItsLastMigrationAcrossAFailover(t *testing.T) {
	h := newHarness(t, 5)
	job := h.run(newSpec(3))
	rank := uint32(0)
	for listHosts(job)[rank] == job.GetCoordinator() {
		rank++
	}
	source := listHosts(job)[rank]
	h.agents[source].load = &gangpb.HostLoad{ReservedCpusUsed: 1}
	h.check(h.core.SetDraining(source, true))
	h.flush()
	migration := &gangpb.Migration{Operation: 1 << 20}
	for index, host := range listHosts(job) {
		if host == source {
			migration.Ranks = append(migration.Ranks, uint32(index))
		}
	}
	_, err := h.core.ReserveMigration(job.GetCoordinator(), &gangpb.ReserveMigrationRequest{Job: getFence(job), Migration: migration})
	h.check(err)
	h.check(h.core.FinishMigration(job.GetCoordinator(), &gangpb.FinishMigrationRequest{
		Job: getFence(job), Operation: migration.Operation, Commit: true, Pids: make([]int32, len(migration.Ranks)),
	}))
	h.flush()
	h.failOver()
	for range 3 {
		h.advance(time.Second)
		h.completeCopies()
	}
	h.expectEventCount(gangpb.EventHostDrained, 0)
	h.agents[source].load = &gangpb.HostLoad{}
	h.advance(time.Second)
	h.expectEventCount(gangpb.EventHostDrained, 1)
}

func TestStopOfDrainedHostIsNoFailure(t *testing.T) {
	h := newHarness(t, 3)
	h.check(h.core.SetDraining("host-1", true))
	h.flush()
	h.crash("host-1")
	h.advance(time.Second)
	h.expectEventCount(gangpb.EventHostStopped, 1)
	h.expectEventCount(gangpb.EventHostFailed, 0)
}
