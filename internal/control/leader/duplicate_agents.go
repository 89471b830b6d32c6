package leader

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// A new agent process of a host normally means that the previous one has died, and ends the host's jobs. An agent
// on a clone of the host's disk has the same name, certificate and store ID. Only the reports of the connected agent tell the two cases apart.
const (
	// takeoverSilence is the silence of a connected agent after which a new one counts as its successor.
	takeoverSilence = 1500 * time.Millisecond
	// A report that arrives duplicateProofDelay after a new agent's first attempt was not sent by a process that has died.
	duplicateProofDelay = time.Second
	maxDuplicateCount   = 16
)

// refuseSecondAgent returns an error if the agent with the first report must not replace that of h, which may be nil.
// After codes.Aborted, a later attempt gets the decision.
func (c *Core) refuseSecondAgent(h *host, report *gangpb.HostReport) error {
	if h == nil || h.isDown() {
		return nil
	}
	instanceID, issueTime := report.GetDescription().GetInstanceId(), report.GetIssueTimeNanoseconds()
	switch {
	case slices.Contains(h.record.GetDuplicateInstanceIds(), instanceID) && instanceID != h.record.GetDescription().GetInstanceId():
	case h.session != 0 && issueTime < h.issueTimeNanoseconds:
	case h.session == 0 || issueTime > h.issueTimeNanoseconds || instanceID == h.record.GetDescription().GetInstanceId() || c.uptime-h.liveness.reportedAt >= takeoverSilence:
		return nil
	case h.liveness.reportedAt < h.recordAttempt(instanceID, c.uptime)+duplicateProofDelay:
		return status.Errorf(codes.Aborted, "waiting for the end of the previous agent of host %s", h.name)
	default:
		// It then also stays refused during a short outage of the connected agent, and by the next leader.
		c.updateHost(h, func(record *statepb.HostRecord) {
			ids := append([]string{instanceID}, record.GetDuplicateInstanceIds()...)
			record.DuplicateInstanceIds = ids[:min(len(ids), maxDuplicateCount)]
		})
		delete(h.firstAttemptTimes, instanceID)
	}
	return status.Errorf(codes.FailedPrecondition, "another agent has connected as host %s; stop one of the two, or give this one its own name and an empty data directory", h.name)
}

// recordAttempt returns the uptime of the instance's first attempt to connect.
func (h *host) recordAttempt(instanceID string, uptime time.Duration) time.Duration {
	if _, isKnown := h.firstAttemptTimes[instanceID]; !isKnown {
		if h.firstAttemptTimes == nil || len(h.firstAttemptTimes) >= maxDuplicateCount {
			h.firstAttemptTimes = map[string]time.Duration{}
		}
		h.firstAttemptTimes[instanceID] = uptime
	}
	return h.firstAttemptTimes[instanceID]
}
