package scheduler

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

func TestPlannedMovesFitInAnyOrderAndMakeRoom(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := newUniformCluster(rapid.IntRange(2, 8).Draw(t, "host count"), 5)
		var jobs []MovableJob
		for index := range cluster.hosts {
			for _, cpuCount := range rapid.SliceOfN(rapid.IntRange(1, 2), 0, 2).Draw(t, "CPU counts") {
				migration := MigrationRequest{RankCount: 1, Demand: Resources{}.Add(unitDemand, cpuCount), CPUClass: cluster.hosts[index].CPUClass}
				jobs = append(jobs, MovableJob{ID: fmt.Sprint(len(jobs)), Hosts: []string{cluster.hosts[index].Name}, Migration: migration})
				cluster.Reserve(jobs[len(jobs)-1].Hosts, migration.Demand)
			}
		}
		request := Request{Demand: Resources{}.Add(unitDemand, rapid.IntRange(2, 5).Draw(t, "demand"))}
		request.RankCount = cluster.Clone().ReserveFreeSlots(request) + rapid.IntRange(1, 2).Draw(t, "missing count")
		moves := cluster.PlanDefragmentation(request, jobs)
		for _, move := range moves {
			if cluster.FindHost(move.Destination).CountFreeSlots(move.Job.Migration.Demand) == 0 {
				t.Fatalf("host %s has no room for job %s before the other moves free theirs", move.Destination, move.Job.ID)
			}
			cluster.Reserve([]string{move.Destination}, move.Job.Migration.Demand)
		}
		for _, move := range moves {
			cluster.Release(move.Job.Hosts, move.Job.Migration.Demand)
		}
		if cluster.canPlace(request) != (moves != nil) {
			t.Fatalf("the request fits: %t, after the moves %v", cluster.canPlace(request), moves)
		}
	})
}
