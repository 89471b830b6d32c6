package coordinator

import (
	"cmp"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// Between early cuts, the ranks run for earlyCutCostRatio times what a cut costs them, and for earlyCutDurationRatio times its duration.
	earlyCutCostRatio     = 100
	earlyCutDurationRatio = 10
	// minEarlyCutPeriod spares a short job any cut.
	minEarlyCutPeriod = time.Second
)

// publicationSchedule decides when a cut is taken early, so that files are published or held output is printed.
type publicationSchedule struct {
	// demand and isOutputHeld are those of the newest report of the coordinator's host.
	demand       workerpb.PublicationDemand
	isOutputHeld bool
	// period is the running time that pays for the previous cut.
	period time.Duration
	// account is the job's at the previous commit of this incarnation, or nil.
	account *gangpb.TimeAccount
}

// PublicationUpdate carries Job.publication, whenever the leader sends the job's record.
type PublicationUpdate struct{ Publication *gangpb.Publication }

func (u PublicationUpdate) applyTo(c *Coordinator) { c.job.Publication = u.Publication }

// recordCutCost follows the commit of a cut that took duration.
func (c *Coordinator) recordCutCost(checkpoint *gangpb.Checkpoint, duration time.Duration) {
	p, account := &c.publication, c.ledger.ComputeAccount()
	// The account has the slowdown during a save, too.
	addedSeconds := account.GetCheckpointSeconds() - cmp.Or(p.account, checkpoint.GetTimeAccount(), account).GetCheckpointSeconds()
	cost := max(checkpoint.GetPause().AsDuration(), time.Duration(addedSeconds*float64(time.Second)))
	p.period, p.account = max(earlyCutCostRatio*cost, earlyCutDurationRatio*duration), account
}

// isEarlyCutDue reports whether a cut should start now for the sake of published files or held output.
func (c *Coordinator) isEarlyCutDue() bool {
	p, published := &c.publication, c.job.GetPublication()
	hasUnpublishedFiles := p.demand != workerpb.PublicationDemand_PUBLICATION_DEMAND_NONE || published.GetBlockedTime() != nil
	// A commit releases the checkpoint that a host may be publishing, and the next publication could not start sooner anyway.
	isPublishing := c.savedOperation != 0 && published.GetCheckpointId() < c.job.Checkpoint.GetId() && (hasUnpublishedFiles || c.job.MayPublish())
	if !hasUnpublishedFiles && !p.isOutputHeld || isPublishing {
		return false
	}
	if p.demand == workerpb.PublicationDemand_PUBLICATION_DEMAND_AWAITED {
		return true
	}
	period := max(p.period, minEarlyCutPeriod)
	if c.savedOperation == 0 {
		period = max(period, earlyCutCostRatio*c.job.Checkpoint.GetPause().AsDuration())
	}
	isOnlyBlocked := p.demand == workerpb.PublicationDemand_PUBLICATION_DEMAND_NONE && !p.isOutputHeld
	if isOnlyBlocked && c.GetUnpausedTime()-published.GetBlockedUnpausedTime().AsDuration() < gangpb.MaxPublicationBlockTime {
		return false
	}
	return !c.now.Before(getLatest(c.schedule.savedTime, c.schedule.startTime).Add(period))
}
