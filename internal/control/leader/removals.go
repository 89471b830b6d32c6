package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// RemovalRetention is the uptime for which a removal stays on record. Hosts keep the data of a job that is neither
// known nor recorded as removed until a term has lasted as long, because the records may come from an old disk.
const RemovalRetention = 7 * 24 * time.Hour

// removalSet maps the ID of each removed job to the uptime at which this term recorded or loaded its removal.
type removalSet map[string]time.Duration

func newRemovalSet(jobIDs []string) removalSet {
	set := removalSet{}
	for _, id := range jobIDs {
		set[id] = 0
	}
	return set
}

func (s removalSet) listJobIDs() []string { return slices.Sorted(maps.Keys(s)) }

// recordRemoval deletes the job's record, if there is one, and lets hosts delete its data. It stores usage and cleanup in the same transaction.
func (c *Core) recordRemoval(jobID string, usage []*statepb.UsageRecord, cleanup *gangpb.Job, events ...*gangpb.Event) {
	c.removals[jobID] = c.uptime
	c.addStoringHosts(c.staleHosts, jobID)
	c.record(&statepb.Change{RemovedJob: jobID, UsageRecords: usage, Cleanup: cleanup}, events...)
}

// isRemoved reports whether hosts may delete the data of a job that has no record.
func (c *Core) isRemoved(jobID string) bool {
	return c.WasRemoved(jobID) || c.uptime > RemovalRetention
}

// WasRemoved reports whether the job's removal is on record.
func (c *Core) WasRemoved(jobID string) bool {
	_, isRecorded := c.removals[jobID]
	return isRecorded
}

func (c *Core) expireRemovals() {
	if c.uptime <= RemovalRetention {
		return
	}
	var expired []string
	for id, removalTime := range c.removals {
		if c.uptime-removalTime > RemovalRetention {
			expired = append(expired, id)
		}
	}
	slices.Sort(expired)
	for _, id := range expired {
		delete(c.removals, id)
		c.record(&statepb.Change{ExpiredRemoval: id})
	}
}
