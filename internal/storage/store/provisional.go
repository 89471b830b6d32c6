package store

import (
	"context"
	"slices"
)

// provisionalImage is an image that no checkpoint has, but whose blocks the lineage's next image inherits: that of a
// presave, or of an aborted cut. Its loss only makes the next Replicate send those blocks again. So it is never
// recorded, and ends with the next pin of its lineage, with the next commit, or when a write finds the disk full.
type provisionalImage struct {
	root       *root
	generation Generation
}

// PinProvisionally is Pin, but makes the image its lineage's provisional one.
func (i *Image) PinProvisionally(ctx context.Context, generation Generation) error {
	_, err := i.pin(ctx, generation, true)
	return i.wrapError("pin", err)
}

// ReplicateProvisionally is Replicate, but makes the image its lineage's provisional one in the other store.
func (i *Image) ReplicateProvisionally(ctx context.Context, address string, generation Generation) error {
	_, err := i.replicateTo(ctx, address, generation, true)
	return err
}

// CountProvisionalBytes returns by how much the provisional images of a job exceed the largest pinned images of their
// lineages. It omits the lineages of excluded.
func (s *Store) CountProvisionalBytes(jobID string, excluded []*Image) (byteCount uint64) {
	for _, l := range s.listLineages() {
		if l.job.id == jobID && !slices.ContainsFunc(excluded, func(i *Image) bool { return i.lineage == l }) {
			byteCount += l.countProvisionalPages() * pageSize
		}
	}
	return byteCount
}

func (l *lineage) countProvisionalPages() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.provisional == nil {
		return 0
	}
	var pinnedCount uint64
	for _, r := range l.roots {
		if r.isPinned {
			pinnedCount = max(pinnedCount, r.top.dataPageCount)
		}
	}
	pageCount := l.provisional.root.top.dataPageCount
	return pageCount - min(pageCount, pinnedCount)
}

// setProvisionalLocked replaces the provisional image with r, unless that has a higher generation.
func (l *lineage) setProvisionalLocked(r *root, generation Generation) {
	if l.provisional == nil || !generation.isBelow(l.provisional.generation) {
		r.openCount++
		l.dropProvisionalLocked()
		l.provisional = &provisionalImage{r, generation}
	}
}

// dropProvisionalUpToLocked ends the provisional image, unless its generation is above last.
func (l *lineage) dropProvisionalUpToLocked(last Generation) {
	if l.provisional != nil && !last.isBelow(l.provisional.generation) {
		l.dropProvisionalLocked()
	}
}

func (l *lineage) dropProvisionalLocked() {
	if dropped := l.provisional; dropped != nil {
		l.provisional = nil
		dropped.root.openCount--
		l.dropRootIfUnusedLocked(dropped.root)
	}
}
