package coordinator

import (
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

// publicationSchedule decides when a cut is taken early, so that files are published.
type publicationSchedule struct {
	// demand is that of the newest report of the coordinator's host.
	demand workerpb.PublicationDemand
	// period is the running time that pays for the previous cut.
	period time.Duration
}

// PublicationUpdate carries Job.publication, whenever the leader sends the job's record.
type PublicationUpdate struct{ Publication *gangpb.Publication }

func (u PublicationUpdate) applyTo(c *Coordinator) { c.job.Publication = u.Publication }

// recordCutCost follows the commit of a cut that took duration.
func (c *Coordinator) recordCutCost(checkpoint *gangpb.Checkpoint, duration time.Duration) {
	// The account ends at the cut, so it covers the earlier checkpoints, with the slowdown during their saves.
	meanCost := time.Duration(checkpoint.GetTimeAccount().GetCheckpointSeconds() * float64(time.Second) / float64(max(checkpoint.GetId(), 2)-1))
	c.publication.period = max(earlyCutCostRatio*max(checkpoint.GetPause().AsDuration(), meanCost), earlyCutDurationRatio*duration)
}

// isEarlyCutDue reports whether a cut should start now for the sake of published files.
func (c *Coordinator) isEarlyCutDue() bool {
	published := c.job.GetPublication()
	// A commit releases the checkpoint that a host may be publishing, and the next publication could not start sooner anyway.
	isPublishing := c.savedOperation != 0 && published.GetCheckpointId() < c.job.Checkpoint.GetId()
	if c.publication.demand == workerpb.PublicationDemand_PUBLICATION_DEMAND_NONE && published.GetBlockedTime() == nil || isPublishing {
		return false
	}
	if c.publication.demand == workerpb.PublicationDemand_PUBLICATION_DEMAND_AWAITED {
		return true
	}
	period := max(c.publication.period, minEarlyCutPeriod)
	if c.savedOperation == 0 {
		period = max(period, earlyCutCostRatio*c.job.Checkpoint.GetPause().AsDuration())
	}
	dueTime := getLatest(c.schedule.savedTime, c.schedule.startTime).Add(period)
	if c.publication.demand == workerpb.PublicationDemand_PUBLICATION_DEMAND_NONE {
		dueTime = getLatest(dueTime, published.GetBlockedTime().AsTime().Add(gangpb.MaxPublicationBlockTime))
	}
	return !c.now.Before(dueTime)
}
