package fsvolume

import (
	"context"
	"fmt"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// WriteCopy writes all of the snapshot to an empty image, and ends the snapshot. Unlike Write, it leaves the volume as it is,
// and does not wait for earlier snapshots.
func (s *Snapshot) WriteCopy(ctx context.Context, writer sparse.Writer) error {
	defer s.Discard()
	s.volume.copyMu.Lock()
	defer s.volume.copyMu.Unlock()
	objects, _ := s.freezeObjects()
	assignSlots(objects, nil)
	if err := writeObjects(ctx, writer, objects, nil); err != nil {
		return fmt.Errorf("copy volume of job directory: %w", err)
	}
	return nil
}
