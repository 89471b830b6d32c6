package witness

import (
	"maps"

	"github.com/gang-cluster/gang/api/gangpb"
)

// mergeRevisions returns the higher revision for each manager, and the later set of managers, with the lineage of newer.
func mergeRevisions(older, newer *gangpb.DiskRevisions) *gangpb.DiskRevisions {
	merged := &gangpb.DiskRevisions{Lineage: newer.GetLineage(), TermId: newer.GetTermId(), ByManager: map[string]uint64{}}
	merged.LogicalTime = max(older.GetLogicalTime(), newer.GetLogicalTime())
	merged.ManagerSet = selectLaterSet(older.GetManagerSet(), newer.GetManagerSet())
	maps.Copy(merged.ByManager, older.GetByManager())
	for name, revision := range newer.GetByManager() {
		merged.ByManager[name] = max(merged.ByManager[name], revision)
	}
	return merged
}

func selectLaterSet(a, b *gangpb.ManagerSet) *gangpb.ManagerSet {
	if b.GetVersion() > a.GetVersion() {
		return b
	}
	return a
}
