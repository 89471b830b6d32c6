package coordinator

import (
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A host that is the slow end of its own copies makes the job's cuts more frequent, or holds it. Moving its ranks ends that, but
// their changed memory crosses the same link during a blackout. The job's remaining time is unknown, so they move
// once the host has cost as much as that blackout would. That bounds the loss by twice the least possible.

// slowWriter is the host for which the job's commits wait, although no replica host is at fault.
type slowWriter struct {
	// host is the slowest since the last commit, or empty. It needs changeSeconds for the changes of a cut.
	host          string
	changeSeconds float64
	// previousHost is host at that commit, and lostSeconds what the cuts that it has delayed in a row have cost.
	previousHost string
	lostSeconds  float64
	// account is the job's at commitTime.
	account    *gangpb.TimeAccount
	commitTime time.Time
}

func (w *slowWriter) observe(host string, changeSeconds float64) {
	if changeSeconds > 0 && (host == w.host || changeSeconds > w.changeSeconds) {
		w.host, w.changeSeconds = host, changeSeconds
	}
}

// reviewSlowWriter follows a commit.
func (c *Coordinator) reviewSlowWriter() {
	last, account := c.schedule.slowWriter, c.ledger.ComputeAccount()
	c.schedule.slowWriter = slowWriter{previousHost: last.host, account: account, commitTime: c.now}
	// The cut after the first full one is late for a reason that does not recur.
	if last.host == "" || last.host != last.previousHost || !c.schedule.history.IsSteady() || c.job.Spec.MitigationDisabled || c.job.Spec.IsBatch() {
		return
	}
	surplusShare := max(1-c.now.Sub(last.commitTime).Seconds()/c.getInterval().Seconds(), 0)
	lostSeconds := last.lostSeconds + account.HoldSeconds - last.account.HoldSeconds + surplusShare*(account.CheckpointSeconds-last.account.CheckpointSeconds)
	if lostSeconds < last.changeSeconds || c.migration != nil || len(c.migrationTasks) > 0 {
		c.schedule.slowWriter.lostSeconds = lostSeconds
		return
	}
	request := &gangpb.MigrateRequest{}
	for rank, placement := range c.job.ListRankPlacements() {
		if placement.Host == last.host {
			request.Ranks = append(request.Ranks, uint32(rank))
		}
	}
	if len(request.Ranks) > 0 {
		c.queueMigration(Task{Migrate: request})
	}
}
