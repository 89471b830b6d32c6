package scheduler

import (
	"slices"
)

// MovableJob is a running job whose ranks can migrate.
type MovableJob struct {
	ID string
	// Hosts is indexed by rank.
	Hosts []string
	// Migration describes the move of any one rank.
	Migration MigrationRequest
}

// Move is the migration of one rank.
type Move struct {
	Job         *MovableJob
	Rank        int
	Destination string
}

// PlanDefragmentation returns moves after which request fits, or nil. They go to room that request cannot use, and
// none needs the room that another frees, so they may run in any order. It reserves nothing.
func (c *Cluster) PlanDefragmentation(request Request, jobs []MovableJob) (moves []Move) {
	filled := c.Clone()
	missingCount := request.RankCount - filled.ReserveFreeSlots(request)
	fragments := slices.DeleteFunc(slices.Clone(filled.hosts), func(host Host) bool { return host.Used.CPUs >= host.Capacity.CPUs })
	if missingCount <= 0 || len(fragments) == 0 {
		return nil
	}
	destinations, final, ranksByHost := NewCluster(fragments), c.Clone(), map[string][]Move{}
	for index := range jobs {
		if job := &jobs[index]; destinations.SelectDestination(job.Migration) != nil {
			for rank, name := range job.Hosts {
				ranksByHost[name] = append(ranksByHost[name], Move{Job: job, Rank: rank})
			}
		}
	}
	for index := 0; index < len(filled.hosts) && missingCount > 0; index++ {
		source := &filled.hosts[index]
		for ranks := ranksByHost[source.Name]; missingCount > 0 && request.canUse(source); missingCount-- {
			var slotMoves []Move
			if slotMoves, ranks = destinations.vacateSlot(source, request.Demand, ranks); slotMoves == nil {
				break
			}
			for _, move := range slotMoves {
				filled.Reserve([]string{move.Destination}, move.Job.Migration.Demand)
				final.Reserve([]string{move.Destination}, move.Job.Migration.Demand)
				final.Release([]string{source.Name}, move.Job.Migration.Demand)
			}
			moves = append(moves, slotMoves...)
		}
	}
	if missingCount > 0 || !final.canPlace(request) {
		return nil
	}
	return moves
}

// vacateSlot moves the first of ranks from source to hosts of c until demand fits there, charges both ends, and
// returns the moves and the ranks that it has not considered. If those do not suffice, it changes nothing and returns nil.
func (c *Cluster) vacateSlot(source *Host, demand Resources, ranks []Move) (moves, remaining []Move) {
	trial := *source
	for index, move := range ranks {
		migration := move.Job.Migration
		migration.ExcludedHosts = []string{source.Name}
		destination := c.SelectDestination(migration)
		if destination == nil {
			continue
		}
		destination.Used, trial.Used = destination.Used.Add(migration.Demand, 1), trial.Used.Add(migration.Demand, -1)
		move.Destination = destination.Name
		if moves = append(moves, move); trial.CountFreeSlots(demand) > 0 {
			source.Used = trial.Used.Add(demand, 1)
			if fragment := c.FindHost(source.Name); fragment != nil {
				fragment.Used = fragment.Capacity // The slot includes it.
			}
			return moves, ranks[index+1:]
		}
	}
	for _, move := range moves {
		c.Release([]string{move.Destination}, move.Job.Migration.Demand)
	}
	return nil, nil
}
