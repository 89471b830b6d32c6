package witness

import (
	"maps"

	"github.com/gang-cluster/gang/api/gangpb"
)

// mergeRevisions returns the higher revision for each manager, with the lineage of newer.
func mergeRevisions(older, newer *gangpb.DiskRevisions) *gangpb.DiskRevisions {
	merged := &gangpb.DiskRevisions{Lineage: newer.GetLineage(), TermId: newer.GetTermId(), ByManager: map[string]uint64{}}
	merged.LogicalTime = max(older.GetLogicalTime(), newer.GetLogicalTime())
	maps.Copy(merged.ByManager, older.GetByManager())
	for name, revision := range newer.GetByManager() {
		merged.ByManager[name] = max(merged.ByManager[name], revision)
	}
	return merged
}
