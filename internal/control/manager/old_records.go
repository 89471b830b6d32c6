package manager

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
	"github.com/gang-cluster/gang/internal/control/witness"
)

// recordsCheck finds out whether a term began with records that lack earlier commits. Unlike the check of a
// manager's disk, it is not misled by the term's own writes, or by other managers whose disks are as old.
type recordsCheck struct {
	term *state.Term
	// termID is random, and marks the revisions that hosts have learned in this term.
	termID string
	// isFirstTerm is set if no term has been confirmed by hosts since all managers started.
	isFirstTerm bool
	// hasCheckedReports is set once observeReports has succeeded.
	hasCheckedReports atomic.Bool
}

// observeHost marks the records as outdated if host knows a revision that the term did not begin with.
func (c *recordsCheck) observeHost(host string, revisions *gangpb.DiskRevisions) error {
	if revisions.GetTermId() == c.termID || c.term.GetOutdatedReason() != "" {
		return nil
	}
	lineage, initialRevision := c.term.GetInitialRevision()
	for _, revision := range revisions.GetByManager() {
		if revisions.GetLineage() == lineage && revision > initialRevision {
			return c.term.MarkOutdated(fmt.Sprintf("the leader began with revision %d, and host %s had seen revision %d", initialRevision, host, revision))
		}
	}
	return nil
}

// computeRevisionLimit returns the highest revision in seen that the term may send to hosts. A deposed leader's disk may
// have revisions of the next term already, which that term would take for commits that it has lost.
func (c *recordsCheck) computeRevisionLimit(seen *gangpb.DiskRevisions) (limit uint64) {
	for _, revision := range seen.GetByManager() {
		limit = max(limit, revision)
	}
	return min(limit, c.term.GetConfirmedRevision())
}

// buildTermRevisions returns a copy of seen that has the term's ID, and no revision above limit.
func (c *recordsCheck) buildTermRevisions(seen *gangpb.DiskRevisions, limit uint64) *gangpb.DiskRevisions {
	revisions := proto.CloneOf(seen)
	revisions.TermId = c.termID
	for name, revision := range revisions.ByManager {
		revisions.ByManager[name] = min(revision, limit)
	}
	return revisions
}

// observeReports precedes the term's first answer to a client. The reports that ended the wait for hosts may have
// arrived before the term, or may still be on their way to observeHost.
func (c *recordsCheck) observeReports(diskWitness *witness.Manager) error {
	if c.hasCheckedReports.Load() {
		return nil
	}
	for host, revisions := range diskWitness.GetReports() {
		if c.observeHost(host, revisions) != nil {
			return errNotLeader
		}
	}
	c.hasCheckedReports.Store(true)
	return nil
}

// awaitRecordedHosts begins a term. Only hosts can tell whether all managers have old disks.
func (m *manager) awaitRecordedHosts(snapshot *statepb.Snapshot) error {
	// A host that is down in the records knows no later ones, unless it has returned since. If all are down, some must have.
	isAnyUp := slices.ContainsFunc(snapshot.GetHosts(), func(host *statepb.HostRecord) bool { return !host.GetDown() })
	var names []string
	for _, host := range snapshot.GetHosts() {
		if !host.GetDown() || !isAnyUp {
			names = append(names, host.GetDescription().GetName())
		}
	}
	return m.witness.AwaitHosts(names)
}

// checkAwaitedHosts refuses a call while witness.Manager.AwaitsHosts, unless enough of the awaited hosts have been removed.
func (m *manager) checkAwaitedHosts(ctx context.Context, d *driver) error {
	removed, _ := m.witness.ListAwaitedHosts()
	err := d.execute(ctx, func(core *leader.Core) error {
		removed = slices.DeleteFunc(removed, func(name string) bool {
			_, err := core.GetHost(name)
			return err == nil
		})
		return nil
	})
	if err == nil {
		err = m.witness.ForgetHosts(removed)
	}
	if err != nil || !m.witness.AwaitsHosts() {
		return err
	}
	remedy := "start an agent"
	if absent, missingCount := m.witness.ListAwaitedHosts(); missingCount > 0 {
		remedy = fmt.Sprintf("start %d more of the agents that were up before, or remove the hosts that are gone; %d are absent, such as %s", missingCount, len(absent), absent[0])
	}
	return status.Errorf(codes.Unavailable, "too few hosts have connected since the managers started to tell whether their job records are current; %s", remedy)
}
