package store

import "context"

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
