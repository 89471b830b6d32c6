package main

import (
	"time"

	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/straggler"
)

// migration measures its cost, copies the constant memory while the job runs, and the rest while it is stopped.
type migration struct {
	action straggler.Action
	// destinations has a host for each of action.Ranks.
	destinations []string
	phase        timer
}

func (j *job) startMigration(action straggler.Action) {
	request := scheduler.MigrationRequest{
		RankCount: len(action.Ranks), Demand: j.demand, ExcludedHosts: append([]string{action.Host}, action.AvoidHosts...), MaxNoise: action.MaxNoise,
	}
	for _, index := range action.Ranks {
		if replica := j.ranks[index].replica; replica != nil {
			request.Holders = append(request.Holders, replica.Name)
		}
	}
	destinations := j.cluster.SelectDestinations(request, action.MaxDestinationCount)
	if destinations == nil {
		j.mitigator.ReportOutcome(j.getTime(), action, straggler.Outcome{Err: straggler.ErrNoDestination})
		return
	}
	j.cluster.Reserve(destinations, j.demand)
	j.migration = &migration{action: action, destinations: destinations, phase: timer{j.now + j.probeTime, j.startPrecopy}}
	if action.IsDirect {
		j.migration.phase = timer{j.now + j.probeTime, j.startBlackout}
	}
}

// planCopies returns the transfer of a share of each moving rank's memory.
func (j *job) planCopies(share float64) transfer {
	copies := transfer{}
	for _, name := range j.migration.destinations {
		copies.addCopy(j.hostsByName[j.migration.action.Host], j.hostsByName[name], share*j.rankBytes)
	}
	return copies
}

// getBlackoutShare returns the share of each moving rank's memory that is copied while the job is stopped.
func (j *job) getBlackoutShare() float64 {
	if j.migration.action.IsDirect {
		return 1
	}
	return j.dirtyShare
}

// reviewMigration returns the blackout, or aborts the migration if the mitigator finds that too long.
func (j *job) reviewMigration(isFinal bool) (blackout time.Duration, isApproved bool) {
	action, changedBytes := j.migration.action, j.getBlackoutShare()*j.rankBytes
	linkTime := toDuration(j.blackoutFactor * j.computeDuration(j.planCopies(j.getBlackoutShare())).Seconds())
	blackout = j.movePause + max(linkTime, scaleByGiB(j.loadPerGiB, changedBytes))
	err := j.mitigator.ReviewMove(j.getTime(), action, straggler.MoveMeasurement{
		ChangedBytes: uint64(changedBytes) * uint64(len(action.Ranks)), BytesPerSecond: j.linkBytesPerSecond, PredictedBlackout: blackout, IsFinal: isFinal,
	})
	if err != nil {
		j.cancelMigration()
		j.abortedMigrationCount++
		j.mitigator.ReportOutcome(j.getTime(), action, straggler.Outcome{Err: err})
	}
	return blackout, err == nil
}

func (j *job) cancelMigration() {
	if j.migration != nil {
		j.cluster.Release(j.migration.destinations, j.demand)
		j.migration = nil
	}
}

func (j *job) startPrecopy() {
	if _, isApproved := j.reviewMigration(false); !isApproved {
		return
	}
	copies := j.planCopies(1 - j.dirtyShare)
	duration := j.preemptSaves(copies, j.saveEfficiency)
	j.addBackgroundLoad(copies, duration)
	j.save.end += duration
	j.migration.phase = timer{j.now + duration, j.startBlackout}
}

func (j *job) startBlackout() {
	blackout, isApproved := j.reviewMigration(true)
	if !isApproved {
		return
	}
	j.save.end += j.preemptSaves(j.planCopies(j.getBlackoutShare()), 1)
	j.pause(lossMigration, blackout)
	j.migration.phase = timer{j.now + blackout, func() { j.finishMigration(blackout) }}
}

func (j *job) finishMigration(blackout time.Duration) {
	finished := j.migration
	for position, index := range finished.action.Ranks {
		j.releaseSlot(j.ranks[index])
		j.moveRank(index, j.hostsByName[finished.destinations[position]])
	}
	j.migration = nil
	j.migrationCount++
	j.publishPlacement()
	j.mitigator.ReportOutcome(j.getTime(), finished.action, straggler.Outcome{JobTimeLost: blackout})
}
