package leader

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// The holders of a job's directory keep a copy of its record, so that managers that are restored from an
// older backup can recover the job. No host releases the pins of a superseded checkpoint before those
// holders have synced the record of its successor, so the newest copy names a checkpoint that exists.

// RecordCopyTimeout bounds that wait, because the next cut may need the space.
const RecordCopyTimeout = 10 * time.Second

// releaseGate is closed from a job's commit until the holders of its record have synced version. Times are uptimes.
type releaseGate struct {
	version  uint64
	closedAt time.Duration
	// waitingHosts get a directive once the gate opens.
	waitingHosts map[string]bool
}

func listRecordHolders(record *gangpb.Job) []string {
	return listHolderHosts(record.GetCheckpoint().GetDirectory())
}

// getRecordVersion derives a version from the newest change of state for a record that has none.
func getRecordVersion(record *statepb.JobRecord) uint64 {
	if record.GetVersion() > 0 {
		return record.GetVersion()
	}
	return uint64(max(record.GetStateTime().AsTime().UnixNano(), record.GetJob().GetEndTime().AsTime().UnixNano(), 1))
}

// getNewestGeneration returns that of the job's newest commit.
func getNewestGeneration(record *gangpb.Job) *gangpb.Generation {
	return slices.MaxFunc([]*gangpb.Generation{record.GetCheckpoint().GetGeneration(), record.GetRetainedCheckpoint().GetGeneration()}, (*gangpb.Generation).Compare)
}

// getValueAfter returns the logical time, or previous + 1 if that is higher.
func (c *Core) getValueAfter(previous uint64) uint64 {
	return max(previous+1, c.GetLogicalTime())
}

// hasNewCheckpoints reports whether the working copy has other checkpoints than the saved record.
func (j *job) hasNewCheckpoints() bool {
	return !slices.EqualFunc(j.ListCheckpoints(), j.saved.GetJob().ListCheckpoints(), func(a, b *gangpb.Checkpoint) bool {
		return a.GetGeneration().Compare(b.GetGeneration()) == 0
	})
}

// advanceRecordVersion is the part of saveJob that has the holders update their copies.
func (c *Core) advanceRecordVersion(j *job) {
	saved, isCommit := j.saved.GetJob(), j.hasNewCheckpoints()
	// A restore discards the placement, to which the other changes of a placed job belong.
	if isCommit || !j.isPlaced() || j.record.GetSignalSequence() != j.saved.GetSignalSequence() || !proto.Equal(j.GetSpec(), saved.GetSpec()) ||
		j.record.GetHasAdminPriority() != j.saved.GetHasAdminPriority() || !proto.Equal(j.GetStopRequest(), saved.GetStopRequest()) ||
		j.GetPublication().GetSequence() != saved.GetPublication().GetSequence() || j.hasNewCalls() {
		j.record.Version = c.getValueAfter(j.record.GetVersion())
	}
	// A cancellation after a later restore decides nothing, because its user may not have seen the newest commit.
	isCancellation := j.GetState() == stateCanceled && saved.GetState() != stateCanceled && !hasLaterRestore(j.record)
	if isCancellation || getNewestGeneration(j.Job).Compare(getNewestGeneration(saved)) > 0 {
		j.record.DecisionVersion = j.record.GetVersion()
	}
	if j.record.GetRestoredIncarnation() > 0 && j.GetState() != saved.GetState() {
		// No state from before the restore overrides a resumption or cancellation.
		j.record.RestoredVersion = j.record.GetVersion()
	}
	if isCommit {
		c.closeReleaseGate(j)
	}
	for _, name := range listRecordHolders(j.Job) {
		if h := c.hostsByName[name]; !h.storesJob(j.GetId()) && !slices.Contains(h.unreportedJobs, j.GetId()) {
			h.unreportedJobs = append(h.unreportedJobs, j.GetId())
		}
		c.staleHosts[name] = true
	}
}

// listRetainedJobs returns the IDs of the jobs for which h gets a gangpb.Retention. The host applies them in order, so those
// whose commit it has yet to sync come first: a change of thousands of queued jobs must not delay them.
func (c *Core) listRetainedJobs(h *host) []string {
	h.unreportedJobs = slices.DeleteFunc(h.unreportedJobs, func(id string) bool { return h.storesJob(id) || c.jobsByID[id] == nil })
	var committed, others []string
	for _, id := range slices.Concat(h.storedJobs, h.unreportedJobs) {
		if j := c.jobsByID[id]; j != nil && h.recordVersions[id] < j.release.version && slices.Contains(listRecordHolders(j.saved.GetJob()), h.name) {
			committed = append(committed, id)
		} else {
			others = append(others, id)
		}
	}
	return append(committed, others...)
}

func (c *Core) closeReleaseGate(j *job) {
	if j.release.version = j.record.GetVersion(); len(j.release.waitingHosts) == 0 {
		j.release.closedAt = c.uptime
	}
}

func (c *Core) isReleaseGateOpen(j *job) bool {
	return c.uptime-j.release.closedAt >= RecordCopyTimeout || !slices.ContainsFunc(listRecordHolders(j.saved.GetJob()), func(name string) bool {
		h := c.hostsByName[name]
		return !h.isAbsent() && max(h.recordVersions[j.GetId()], h.failedRecordVersions[j.GetId()]) < j.release.version
	})
}

// passReleaseGate reports whether h may release the job's superseded pins. If not, h gets a directive once it may.
func (c *Core) passReleaseGate(j *job, h *host) bool {
	if c.isReleaseGateOpen(j) {
		return true
	}
	j.release.getWaitingHosts()[h.name] = true
	return false
}

func (g *releaseGate) getWaitingHosts() map[string]bool {
	if g.waitingHosts == nil {
		g.waitingHosts = map[string]bool{}
	}
	return g.waitingHosts
}

// selectStaleHosts returns the set to which saveJob adds the hosts that need a directive. If the incarnation continues
// after a commit, only its coordinator needs one before the gate opens, so that a commit costs one directive for each host.
func (c *Core) selectStaleHosts(j *job) map[string]bool {
	if !j.isPlaced() || !holdsHosts(j.saved.GetJob()) || !j.hasNewCheckpoints() {
		return c.staleHosts
	}
	c.staleHosts[j.GetCoordinator()] = true
	return j.release.getWaitingHosts()
}

func (c *Core) openReleaseGate(j *job) {
	if len(j.release.waitingHosts) > 0 && c.isReleaseGateOpen(j) {
		maps.Copy(c.staleHosts, j.release.waitingHosts)
		j.release.waitingHosts = nil
	}
}

// openReleaseGates acts on timeouts, and on holders that have failed.
func (c *Core) openReleaseGates() {
	for _, j := range c.jobs {
		c.openReleaseGate(j)
	}
}

// applyRecordReport takes the fields of a heartbeat that concern record copies.
func (c *Core) applyRecordReport(h *host, report *gangpb.HostReport) {
	if c.expectsRecords() && report.GetHasReportedRecords() && !h.hasReportedRecords {
		delete(c.foreignRecordHosts, h.name)
		c.requestReconcile()
	}
	h.hasReportedRecords = report.GetHasReportedRecords()
	c.applyVersionChanges(h.recordVersions, report.GetRecordVersions())
	// A full disk needs the release that the gate would withhold.
	c.applyVersionChanges(h.failedRecordVersions, report.GetFailedRecordVersions())
}

func (c *Core) applyVersionChanges(versions, changes map[string]uint64) {
	for id, version := range changes {
		if versions[id] = version; version == 0 {
			delete(versions, id)
		}
		if j := c.jobsByID[id]; j != nil {
			c.openReleaseGate(j)
		}
	}
}

// GetRecord returns the job's record for gangpb.ControlServer.GetRecordCopy.
func (c *Core) GetRecord(jobID string) (*statepb.JobRecord, error) {
	j := c.jobsByID[jobID]
	if j == nil {
		return nil, status.Errorf(codes.NotFound, "job %q does not exist", jobID)
	}
	return j.saved, nil
}
