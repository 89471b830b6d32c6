package leader

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// A new agent process of a host normally means that the previous one has died, and ends the host's jobs. An agent
// on a clone of the host's disk has the same name, certificate and store ID. Only the connected agent tells the two cases apart.
// A new agent at another address does not show that the previous one has died, so its jobs wait as for any silent host.
const (
	// takeoverSilence is the silence of a connected agent after which a new one at its address counts as its successor.
	takeoverSilence   = 1500 * time.Millisecond
	maxDuplicateCount = 16
)

// refuseSecondAgent returns an error if the agent with the first report must not replace that of h, which may be nil.
// After codes.Aborted, a later attempt gets the decision.
func (c *Core) refuseSecondAgent(h *host, report *gangpb.HostReport) error {
	if h == nil || h.isDown() {
		return nil
	}
	instanceID, issueTime := report.GetDescription().GetInstanceId(), report.GetIssueTimeNanoseconds()
	hasMoved := report.GetDescription().GetAddress().GetControl() != h.getAddress().GetControl()
	isReplaced := h.session == 0 || c.uptime-h.liveness.reportedAt >= takeoverSilence
	if hasMoved {
		isReplaced = isReplaced && (len(h.jobs) == 0 || c.uptime-h.liveness.reportedAt >= c.detector.limits.Max)
	}
	switch {
	case slices.Contains(h.record.GetDuplicateInstanceIds(), instanceID) && instanceID != h.record.GetDescription().GetInstanceId():
	case h.session != 0 && issueTime < h.issueTimeNanoseconds:
	case isReplaced || issueTime > h.issueTimeNanoseconds && h.issueTimeNanoseconds != 0 || instanceID == h.record.GetDescription().GetInstanceId():
		return nil
	default:
		c.probeConnectedAgent(h, instanceID)
		return status.Errorf(codes.Aborted, "waiting for the end of the previous agent of host %s", h.name)
	}
	return status.Errorf(codes.FailedPrecondition, "another agent has connected as host %s; stop one of the two, or give this one its own name and an empty data directory", h.name)
}

// probeConnectedAgent records the agent with instanceID as a duplicate if the connected agent answers a ping, which
// proves that both ran at once. A report proves nothing, because it may arrive any time after its sender has died.
func (c *Core) probeConnectedAgent(h *host, instanceID string) {
	if h.duplicateProbe != 0 {
		return
	}
	h.duplicateProbe = c.startCall(h, &emptypb.Empty{}, takeoverSilence, func(result CallResult) {
		h.duplicateProbe = 0
		if result.Refused && !h.isLive() {
			c.recordNewInstance(h)
		}
		if result.Err != nil || result.InstanceID != h.record.GetDescription().GetInstanceId() {
			return
		}
		// It then also stays refused during a short outage of the connected agent, and by the next leader.
		c.updateHost(h, func(record *statepb.HostRecord) {
			ids := append([]string{instanceID}, record.GetDuplicateInstanceIds()...)
			record.DuplicateInstanceIds = ids[:min(len(ids), maxDuplicateCount)]
		})
	})
}
