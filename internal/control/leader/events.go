package leader

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	// maxEventBytes bounds one published event.
	maxEventBytes = 8 << 10
	// maxEventBatchSize bounds the events that one call of ListEvents returns.
	maxEventBatchSize = 1000
)

// leaderEventTypes state what only the leader can know, so agents may not publish them.
var leaderEventTypes = []string{
	gangpb.EventJobSubmitted, gangpb.EventJobStarted, gangpb.EventJobRestarted, gangpb.EventJobRecovered,
	gangpb.EventJobSuspended, gangpb.EventJobResumed, gangpb.EventJobEnded, gangpb.EventJobExpired, gangpb.EventCheckpointCommitted,
	gangpb.EventReplicaRepaired, gangpb.EventHostJoined, gangpb.EventHostFailed, gangpb.EventHostStopped, gangpb.EventHostDrained,
	gangpb.EventHostDrainScheduled, gangpb.EventHostDraining, gangpb.EventManagerAdded, gangpb.EventManagerRemoved,
	gangpb.EventHostQuarantined, gangpb.EventHostReleased,
	gangpb.EventHostSuspected, gangpb.EventHostReturned,
	gangpb.EventLeaderElected, gangpb.EventLeaderResigned, gangpb.EventClusterRestored, gangpb.EventRestoreFinished, gangpb.EventCredentialsRevoked,
	gangpb.EventTimeLimitWarning, gangpb.EventJobPreempted, gangpb.EventDependenciesMet, gangpb.EventOutputWritten, gangpb.EventOutputNotWritten,
	gangpb.EventOutputPublished, gangpb.EventDeadlineAtRisk,
}

// PublishEvents implements gangpb.ControlServer.PublishEvents for the agent on host caller. It skips
// repeated events and those that the caller may not publish, since an error would make the caller
// repeat the batch forever.
func (c *Core) PublishEvents(caller string, batch *gangpb.EventBatch) {
	for _, event := range batch.GetEvents() {
		if c.mayPublish(caller, event) && proto.Size(event) <= maxEventBytes && !c.events.contains(event) {
			c.record(&statepb.Change{}, proto.CloneOf(event))
			if h := c.hostsByName[event.GetHost()]; h != nil && event.GetType() == gangpb.EventStragglerDetected {
				h.stragglers.AddEvidence(c.now, event.GetNumbers())
			}
		}
	}
}

func (c *Core) mayPublish(caller string, event *gangpb.Event) bool {
	if slices.Contains(leaderEventTypes, event.GetType()) {
		return false
	}
	if event.GetJob() == "" {
		return event.GetHost() == caller
	}
	j := c.jobsByID[event.GetJob()]
	return j != nil && slices.Contains(j.record.GetRecentCoordinators(), caller)
}

// ListEvents returns a batch of the events that follow afterSequence, and the sequence from which to
// continue. A jobID other than "" selects that job's events. An empty batch is the end of the log.
func (c *Core) ListEvents(jobID string, afterSequence uint64) (events []*gangpb.Event, lastSequence uint64) {
	first, found := slices.BinarySearchFunc(c.events.events, afterSequence, func(event *gangpb.Event, sequence uint64) int {
		return cmp.Compare(event.GetSequence(), sequence)
	})
	if found {
		first++
	}
	for _, event := range c.events.events[first:] {
		if len(events) == maxEventBatchSize {
			break
		}
		afterSequence = event.GetSequence()
		if jobID == "" || event.GetJob() == jobID {
			events = append(events, event)
		}
	}
	return events, afterSequence
}

// FindSequenceBefore returns the afterSequence with which ListEvents starts at the first event that is
// not older than startTime.
func (c *Core) FindSequenceBefore(startTime time.Time) (sequence uint64) {
	for _, event := range c.events.events {
		if !event.GetTime().AsTime().Before(startTime) {
			break
		}
		sequence = event.GetSequence()
	}
	return sequence
}
