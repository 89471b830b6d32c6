package leader

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// SessionID identifies one call of Control.Connect within one Core. It is never 0.
type SessionID uint64

// Directive is a message for a session. It supersedes the earlier ones.
type Directive struct {
	Session SessionID
	Message *gangpb.HostDirective
}

// GetClusterID returns the ID that every directive has.
func (c *Core) GetClusterID() string { return c.clusterID }

// HasHosts reports whether the cluster has a member, in any state.
func (c *Core) HasHosts() bool { return len(c.hosts) > 0 }

// Connect starts a session with its first report, and supersedes the host's earlier session.
// The name is the one in the agent's certificate.
func (c *Core) Connect(name string, report *gangpb.HostReport) (SessionID, error) {
	description := report.GetDescription()
	if description.GetName() != name {
		return 0, status.Errorf(codes.PermissionDenied, "agent reports host name %q, but its certificate names %q", description.GetName(), name)
	}
	if err := validateDescription(description); err != nil {
		return 0, status.Errorf(codes.InvalidArgument, "description of host %s: %v", name, err)
	}
	h := c.hostsByName[name]
	if err := gangpb.CheckProtocolVersions(description.GetProtocolVersion(), gangpb.ClusterProtocolVersion); err != nil {
		// An agent that outlived an upgrade of the managers still answers pings.
		if h != nil && !h.isDown() {
			// A delayed report of the previous session must not make the host ready again.
			c.endSession(h)
			c.failHost(h, err.Error())
		}
		return 0, status.Errorf(codes.FailedPrecondition, "the leader refuses host %s: %v", name, err)
	}
	if err := c.refuseSecondAgent(h, report); err != nil {
		return 0, err
	}
	if h == nil {
		h = c.addHost(&statepb.HostRecord{Description: description, Down: true})
	} else {
		c.applyDescription(h, description)
	}
	if h.recordVersions == nil {
		c.findForeignRecords(name, report.GetRecordVersions())
	}
	c.undoneRestore.observeHost(name, report.GetDiskRevisions())
	c.lastSession++
	h.disk.clearStoredBytes()
	h.recordVersions, h.failedRecordVersions, h.connectedAt = map[string]uint64{}, map[string]uint64{}, c.uptime
	c.observeLogicalTime(report.GetDiskRevisions().GetLogicalTime())
	h.session, h.issueTimeNanoseconds = c.lastSession, report.GetIssueTimeNanoseconds()
	c.staleHosts[name], h.directiveAt = true, 0
	c.requestReconcile()
	return h.session, c.Report(name, h.session, report)
}

// applyDescription acts on what has changed since a known host last connected. A change leaves the
// host down, until Report marks it as joined.
func (c *Core) applyDescription(h *host, description *gangpb.HostDescription) {
	previous := h.record.GetDescription()
	isSameAgent := previous.GetInstanceId() == description.GetInstanceId() && previous.GetStoreId() == description.GetStoreId()
	if isSameAgent {
		c.detector.hasSurvivor = c.detector.hasSurvivor || !h.liveness.isConfirmed
	} else {
		if !h.isDown() {
			c.recordNewInstance(h)
		}
		c.repair.requireVerifications(h.name)
		// The silence before a new process is no sign of overload.
		h.liveness.reportedAt = c.uptime
	}
	if previous.GetStoreId() != description.GetStoreId() {
		c.forgetCopiesOn(h.name)
	}
	if !proto.Equal(previous, description) {
		c.updateHost(h, func(record *statepb.HostRecord) {
			record.Description, record.NeedsVerification = description, record.GetNeedsVerification() || !isSameAgent
		})
	}
	if !proto.Equal(previous.GetAddress(), description.GetAddress()) {
		for _, j := range c.jobs {
			c.staleHosts[j.GetCoordinator()] = true
		}
	}
}

// Report takes a heartbeat. After an error the driver ends the session.
func (c *Core) Report(name string, session SessionID, report *gangpb.HostReport) error {
	h := c.hostsByName[name]
	if h == nil || h.session != session {
		return status.Errorf(codes.Aborted, "session of host %s was superseded", name)
	}
	c.recordHealth(h, report)
	c.recordReport(h)
	c.applyRecordReport(h, report)
	if report.GetLoad() != nil {
		h.load = report.GetLoad()
	}
	h.disk.applyStoredBytes(report.GetStoredBytes())
	if c.recordThrottles(h) || h.record.GetDrain() == drainInProgress || h.isStopping() {
		c.requestReconcile()
	}
	if report.GetStoredJobs() != nil {
		h.storedJobs = slices.Sorted(slices.Values(report.GetStoredJobs().GetJobIds()))
		c.staleHosts[name] = true
	}
	for id, j := range h.jobs {
		if j.GetCoordinator() == name {
			c.recordRunTime(j, report.GetProgress()[id])
			c.recordSwitchover(j, report.GetProgress()[id])
		}
	}
	for id, progress := range report.GetProgress() {
		if j := h.jobs[id]; j != nil && j.GetCoordinator() == name {
			if j.wait.awaitsReport || (progress.GetOutage() == nil) != (j.progress.GetOutage() == nil) {
				c.requestReconcile()
			}
			j.progressAt = c.uptime
			c.recordProgressSizes(j, progress)
			j.progress, j.stepHistory = progress, addStepSample(j.stepHistory, c.now, progress)
		}
	}
	return nil
}

// Disconnect records the end of a session, and checks at once whether the agent is alive.
func (c *Core) Disconnect(name string, session SessionID) {
	if h := c.hostsByName[name]; h != nil && h.session == session {
		c.endSession(h)
		if !h.isDown() {
			c.pingHost(h)
		}
	}
}

func (c *Core) endSession(h *host) {
	h.session = 0
	c.changeHostState(h, triggerDisconnect)
}

// addStoringHosts adds the hosts whose stores have the job to names.
func (c *Core) addStoringHosts(names map[string]bool, jobID string) {
	for _, h := range c.hosts {
		if h.storesJob(jobID) {
			names[h.name] = true
		}
	}
}

func (c *Core) emitDirectives() {
	for _, name := range slices.Sorted(maps.Keys(c.staleHosts)) {
		h := c.hostsByName[name]
		if h != nil && h.session != 0 {
			if c.uptime < h.directiveAt {
				continue
			}
			directive := c.buildDirective(h)
			c.effects.Directives, h.directiveAt = append(c.effects.Directives, Directive{Session: h.session, Message: directive}), c.uptime+computeDirectiveDelay(directive)
		}
		delete(c.staleHosts, name)
	}
}

// computeDirectiveDelay returns the time from directive until the host's next. Each lists all the host's jobs, so one for every
// change would make a burst of jobs quadratic. The delay is about ten times the CPU time of the leader and the agent.
func computeDirectiveDelay(directive *gangpb.HostDirective) time.Duration {
	const jobDelay, retentionDelay, maxDelay = 1500 * time.Microsecond, 50 * time.Microsecond, 100 * time.Millisecond
	delay := time.Duration(len(directive.Jobs))*jobDelay + time.Duration(len(directive.Retention))*retentionDelay
	if delay < TickInterval {
		return 0
	}
	return min(delay, maxDelay)
}

func (c *Core) buildDirective(h *host) *gangpb.HostDirective {
	directive := &gangpb.HostDirective{
		ProtocolVersion: gangpb.ClusterProtocolVersion, ClusterId: c.clusterID, Revocations: c.revocations,
		FailureTimeout: durationpb.New(c.getFailureTimeout(h)), Health: c.buildHealthDirective(h), CoordinatorAddresses: map[string]string{},
	}
	directive.EndedIncarnations, directive.ConfiguredFailureTimeout = h.endedIncarnations, durationpb.New(c.detector.configuredTimeout)
	for _, j := range h.listJobs() {
		directive.Incarnations = append(directive.Incarnations, j.buildFence())
		directive.RepairedImages = append(directive.RepairedImages, c.listRepairedImages(j, h.name)...)
		if j.GetCoordinator() == h.name {
			directive.Jobs = append(directive.Jobs, c.buildFullView(j))
		} else {
			directive.CoordinatorAddresses[j.GetId()] = c.hostsByName[j.GetCoordinator()].getAddress().GetControl()
		}
	}
	for _, id := range c.listRetainedJobs(h) {
		if j := c.jobsByID[id]; j != nil && j.GetState() == stateRecovering && slices.Contains(j.record.GetPreviousHosts(), h.name) {
			directive.RestartingJobIds = append(directive.RestartingJobIds, id)
		}
		directive.Retention = append(directive.Retention, c.buildRetention(h, id))
	}
	return directive
}
