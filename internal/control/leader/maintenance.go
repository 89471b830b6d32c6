package leader

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// This file has the requests that take hosts out of service, and their times. drain.go moves the work.

const maxDrainReasonLength = 256

// SetDraining starts the drain of a host now, or ends or cancels it. Ending it also ends a quarantine, which a lasting fault renews.
func (c *Core) SetDraining(name string, isDraining bool) error {
	h, err := c.findHost(name)
	if err != nil {
		return err
	}
	if isDraining {
		return c.requestDrains([]*host{h}, "host "+name, "", &gangpb.StartDrainRequest{})
	}
	if h.isQuarantined() {
		c.releaseHost(h, "an administrator returned it to service")
	}
	if h.isDraining() {
		c.changeDrainState(h, triggerEndDrain, nil)
	} else if h.isDrainScheduled() {
		c.updateHost(h, func(record *statepb.HostRecord) { record.Maintenance = nil })
	}
	return nil
}

// StartDrain implements gangpb.ClusterServer.StartDrain for the administrator user.
func (c *Core) StartDrain(user string, request *gangpb.StartDrainRequest) (views []*gangpb.Host, err error) {
	if err := c.validateDrainRequest(request); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "invalid drain: %v", err)
	}
	hosts, subject, err := c.selectDrainedHosts(request)
	if err == nil {
		err = c.requestDrains(hosts, subject, user, request)
	}
	if err != nil {
		return nil, err
	}
	for _, h := range hosts {
		views = append(views, h.buildView())
	}
	return views, nil
}

func (c *Core) validateDrainRequest(request *gangpb.StartDrainRequest) error {
	switch reason, startTime, timeout := request.GetReason(), request.GetStartTime(), request.GetEvictionTimeout().AsDuration(); {
	case (request.GetHost() == "") == (request.GetRack() == ""):
		return fmt.Errorf("host is %q and rack is %q, expected exactly one of them", request.GetHost(), request.GetRack())
	case len(reason) > maxDrainReasonLength || strings.ContainsFunc(reason, unicode.IsControl) || strings.ToValidUTF8(reason, "") != reason:
		return fmt.Errorf("the reason is not one line of UTF-8 text with at most %d bytes", maxDrainReasonLength)
	case startTime != nil && (!startTime.IsValid() || startTime.AsTime().Sub(c.now) > MaxDuration):
		return fmt.Errorf("start time %s is more than a year away", formatTimestamp(startTime))
	case timeout < 0 || timeout > MaxDuration:
		return fmt.Errorf("the eviction timeout is %v, expected 0s to %v", timeout, MaxDuration)
	}
	return nil
}

// selectDrainedHosts also returns a noun phrase for the hosts.
func (c *Core) selectDrainedHosts(request *gangpb.StartDrainRequest) (hosts []*host, subject string, err error) {
	if request.GetHost() != "" {
		h, err := c.findHost(request.GetHost())
		return []*host{h}, "host " + request.GetHost(), err
	}
	hosts = slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return c.getRack(h.name) != request.GetRack() })
	if len(hosts) == 0 {
		return nil, "", status.Errorf(codes.NotFound, "no host is in rack %q", request.GetRack())
	}
	return hosts, "rack " + request.GetRack(), nil
}

// requestDrains applies request to all of hosts or to none, so that no work moves from one of them to another.
func (c *Core) requestDrains(hosts []*host, subject, user string, request *gangpb.StartDrainRequest) error {
	remainingCount := len(c.listHostNames(func(other *host) bool { return other.staysInService() && !slices.Contains(hosts, other) }))
	hasCopy := func(h *host) bool { return c.holdsImage(h, func(*gangpb.SavedImage) bool { return true }) }
	// A host without a copy may be the only one that can take that of a lost or draining host.
	losesCopy := func(h *host) bool {
		return !h.isDraining() && hasCopy(h) || h.staysInService() && slices.ContainsFunc(c.hosts, hasCopy)
	}
	if remainingCount < requiredCopyCount && slices.ContainsFunc(hosts, losesCopy) {
		return status.Errorf(codes.FailedPrecondition, "cannot drain %s: checkpoints need %d hosts; remaining hosts: %d", subject, requiredCopyCount, remainingCount)
	}
	for _, h := range hosts {
		c.requestDrain(h, user, request)
	}
	return nil
}

// requestDrain keeps the reason and the eviction timeout of an earlier request, unless request has its own.
func (c *Core) requestDrain(h *host, user string, request *gangpb.StartDrainRequest) {
	previous, startTime := h.record.GetMaintenance(), c.now
	isScheduled := request.GetStartTime().AsTime().After(c.now)
	if isScheduled {
		startTime = request.GetStartTime().AsTime()
	}
	next := &gangpb.Maintenance{Reason: cmp.Or(request.GetReason(), previous.GetReason()), User: cmp.Or(user, previous.GetUser()), StartTime: timestamppb.New(startTime)}
	if h.isDraining() {
		next.StartTime = previous.GetStartTime()
	}
	if timeout := request.GetEvictionTimeout(); timeout != nil {
		next.EvictionTime = timestamppb.New(startTime.Add(timeout.AsDuration()))
	} else if evictionTime := previous.GetEvictionTime(); evictionTime != nil && !h.isDraining() {
		next.EvictionTime = timestamppb.New(startTime.Add(evictionTime.AsTime().Sub(previous.GetStartTime().AsTime())))
	} else {
		next.EvictionTime = evictionTime
	}
	switch store := func(record *statepb.HostRecord) { record.Maintenance = next }; {
	case !h.isDraining() && !isScheduled:
		c.beginDrain(h, next)
	case proto.Equal(next, previous), h.isDraining() && isScheduled:
	case isScheduled:
		c.updateHost(h, store, newDrainEvent(gangpb.EventHostDrainScheduled, h, "drains from "+formatTimestamp(next.GetStartTime()), next))
	default:
		c.updateHost(h, store)
	}
}

func (c *Core) beginDrain(h *host, maintenance *gangpb.Maintenance) {
	c.changeDrainState(h, triggerBeginDrain, maintenance, newDrainEvent(gangpb.EventHostDraining, h, "is draining", maintenance))
}

func newDrainEvent(eventType string, h *host, predicate string, maintenance *gangpb.Maintenance) *gangpb.Event {
	return &gangpb.Event{Type: eventType, Host: h.name, Message: joinClauses(": ", "host "+h.name+" "+predicate, maintenance.GetReason())}
}

func formatTimestamp(timestamp *timestamppb.Timestamp) string {
	return timestamp.AsTime().Format(time.RFC3339)
}

// advanceMaintenance starts the drains and the evictions that are due.
func (c *Core) advanceMaintenance() {
	for _, h := range c.hosts {
		maintenance := h.record.GetMaintenance()
		if h.isDrainScheduled() && c.hasReachedTime(maintenance.GetStartTime()) {
			c.beginDrain(h, maintenance)
		}
		h.isEvicting = h.isDraining() && maintenance.GetEvictionTime() != nil && c.hasReachedTime(maintenance.GetEvictionTime())
	}
}

func (h *host) isDrainScheduled() bool { return !h.isDraining() && h.record.GetMaintenance() != nil }

// getDrainDelay returns the time until the host's scheduled drain, or nil.
func (c *Core) getDrainDelay(h *host) *time.Duration {
	if !h.isDrainScheduled() {
		return nil
	}
	return new(h.record.GetMaintenance().GetStartTime().AsTime().Sub(c.now))
}

// explainScheduledDrain returns why a batch job that cannot move must not start before the drain of its host, or "".
func (c *Core) explainScheduledDrain(j *job) string {
	h := c.hostsByName[j.GetSpec().GetHost()]
	if !j.GetSpec().IsPinned() || h == nil || !c.getHostNeeds(j).Outlasts(c.getDrainDelay(h)) {
		return ""
	}
	return fmt.Sprintf("host %s drains from %s, and the job has no time limit that ends before", h.name, formatTimestamp(h.record.GetMaintenance().GetStartTime()))
}

// evictUnsavedBatchJob ends the incarnation of a batch job whose cuts keep failing after an eviction timeout. It reports whether it did.
func (c *Core) evictUnsavedBatchJob(j *job) bool {
	if !j.isBatch() || !c.hasExhaustedEvacuation(j) {
		return false
	}
	name := c.findJobHost(j, func(h *host) bool { return h.isEvicting })
	if name != "" {
		c.interruptJob(j, &gangpb.Cause{Kind: gangpb.CauseDrain, Host: name}, fmt.Sprintf("the drain of host %s evicted the job, which could not be saved", name), nil)
	}
	return name != ""
}
