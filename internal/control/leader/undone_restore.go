package leader

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// recordCopyCount hosts have a copy of each job's record.
const recordCopyCount = 2

// undoneRestore keeps the original managers from repeating work whose newer record is only on hosts that have not connected.
// It covers one term.
type undoneRestore struct {
	// lineage is that of this term's records.
	lineage string
	// unheardHosts were up at the start of the term, and have not connected since. It is empty for restored managers, which suspend all jobs.
	unheardHosts map[string]bool
	// isDetected is set once a host has come from managers with another lineage.
	isDetected bool
}

func newUndoneRestore(lineage string, snapshot *statepb.Snapshot) undoneRestore {
	u := undoneRestore{lineage: lineage, unheardHosts: map[string]bool{}}
	for _, record := range snapshot.GetHosts() {
		if !record.GetDown() && !snapshot.GetIsRestorePending() {
			u.unheardHosts[record.GetDescription().GetName()] = true
		}
	}
	return u
}

// observeHost takes the first report of a session.
func (u *undoneRestore) observeHost(name string, revisions *gangpb.DiskRevisions) {
	if u.unheardHosts[name] && revisions.GetLineage() != "" && revisions.GetLineage() != u.lineage {
		u.isDetected = true
	}
	u.forgetHost(name)
}

func (u *undoneRestore) forgetHost(name string) { delete(u.unheardHosts, name) }

// findWaitReason returns why j must not start, or "".
func (u *undoneRestore) findWaitReason(j *job) string {
	if !u.isDetected || len(u.unheardHosts) < recordCopyCount || j.loadedVersion == 0 {
		return ""
	}
	return fmt.Sprintf("waiting for %d hosts, such as %s, that may have its newer record from an undone restore; start all but one of them, or give them up with `gang remove-host`",
		len(u.unheardHosts), slices.Min(slices.Collect(maps.Keys(u.unheardHosts))))
}
