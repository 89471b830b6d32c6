package manager

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// recordsCheck finds out whether a term began with records that lack earlier commits. Unlike the check of a
// manager's disk, it is not misled by the term's own writes, or by other managers whose disks are as old.
type recordsCheck struct {
	term *state.Term
	// termID is random, and marks the revisions that hosts have learned in this term.
	termID string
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

// awaitRecordedHosts begins a term of a single manager, whose disk only hosts can confirm.
func (m *manager) awaitRecordedHosts(snapshot *statepb.Snapshot) error {
	if len(m.config.Peers) > 1 || len(m.config.EtcdEndpoints) > 0 {
		return nil
	}
	var names []string
	for _, host := range snapshot.GetHosts() {
		if !host.GetDown() {
			names = append(names, host.GetDescription().GetName())
		}
	}
	return m.witness.AwaitHosts(names)
}

// checkAwaitedHosts refuses a call while witness.Manager.AwaitsFirstHost, unless the awaited hosts have been removed.
func (m *manager) checkAwaitedHosts(ctx context.Context, d *driver) error {
	var removed []string
	err := d.execute(ctx, func(core *leader.Core) error {
		for _, name := range m.witness.ListAwaitedHosts() {
			if _, err := core.GetHost(name); err != nil {
				removed = append(removed, name)
			}
		}
		return nil
	})
	if err == nil {
		err = m.witness.ForgetHosts(removed)
	}
	if err != nil || !m.witness.AwaitsFirstHost() {
		return err
	}
	remedy := "start an agent"
	if names := m.witness.ListAwaitedHosts(); len(names) > 0 {
		remedy = fmt.Sprintf("start one of the %d agents that were up before, such as %s, or remove those hosts", len(names), names[0])
	}
	return status.Errorf(codes.Unavailable, "no host has connected since the manager started that knows whether its job records are current; %s", remedy)
}
