package leader

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/state/statepb"
)

const (
	// MaxEventCount bounds the event log. The oldest events go first, eventTrimCount at a time.
	MaxEventCount  = 100_000
	eventTrimCount = 1000
	// maxEventBytes bounds one published event.
	maxEventBytes = 8 << 10
	// deduplicationWindow is the number of newest events among which a repeated one is recognized.
	deduplicationWindow = 10_000
	// maxEventBatchSize bounds the events that one call of ListEvents returns.
	maxEventBatchSize = 1000
)

// leaderEventTypes state what only the leader can know, so agents may not publish them.
var leaderEventTypes = []string{
	gangpb.EventJobSubmitted, gangpb.EventJobStarted, gangpb.EventJobRestarted, gangpb.EventJobRecovered,
	gangpb.EventJobSuspended, gangpb.EventJobResumed, gangpb.EventJobEnded, gangpb.EventCheckpointCommitted,
	gangpb.EventReplicaRepaired, gangpb.EventHostJoined, gangpb.EventHostFailed, gangpb.EventHostDrained,
	gangpb.EventLeaderElected, gangpb.EventClusterRestored, gangpb.EventRestoreFinished,
}

// eventKey is equal for an event and its repetition.
type eventKey struct {
	unixNanoseconds               int64
	eventType, job, host, message string
	rank                          uint32
}

func getEventKey(event *gangpb.Event) eventKey {
	return eventKey{event.GetTime().AsTime().UnixNano(), event.GetType(), event.GetJob(), event.GetHost(), event.GetMessage(), event.GetRank()}
}

// eventLog holds the newest events, in order of sequence.
type eventLog struct {
	events []*gangpb.Event
	recent map[eventKey]bool
}

func newEventLog(events []*gangpb.Event) eventLog {
	log := eventLog{events: slices.Clone(events), recent: map[eventKey]bool{}}
	for _, event := range events[max(len(events)-deduplicationWindow, 0):] {
		log.recent[getEventKey(event)] = true
	}
	return log
}

// append assigns the event's sequence.
func (l *eventLog) append(event *gangpb.Event) {
	event.Sequence = 1
	if count := len(l.events); count > 0 {
		event.Sequence = l.events[count-1].GetSequence() + 1
	}
	if index := len(l.events) - deduplicationWindow; index >= 0 {
		delete(l.recent, getEventKey(l.events[index]))
	}
	l.events = append(l.events, event)
	l.recent[getEventKey(event)] = true
}

// trim returns the new first sequence if it dropped events, and otherwise 0.
func (l *eventLog) trim() uint64 {
	if len(l.events) <= MaxEventCount {
		return 0
	}
	l.events = slices.Delete(l.events, 0, len(l.events)-MaxEventCount+eventTrimCount)
	return l.events[0].GetSequence()
}

// PublishEvents implements gangpb.ControlServer.PublishEvents for the agent on host caller. It skips
// repeated events and those that the caller may not publish, since an error would make the caller
// repeat the batch forever.
func (c *Core) PublishEvents(caller string, batch *gangpb.EventBatch) {
	for _, event := range batch.GetEvents() {
		if c.mayPublish(caller, event) && proto.Size(event) <= maxEventBytes && !c.events.recent[getEventKey(event)] {
			c.record(&statepb.Change{}, proto.CloneOf(event))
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
