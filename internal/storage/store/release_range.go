package store

import (
	"fmt"
)

// ReleaseRange durably drops the pins of the job's images that were pinned only with generations above
// after and below before. It does nothing if after is below the job's floor, because the caller then
// does not know the job's newest checkpoint.
//
// While the disk has ample space, the newest such image of each lineage becomes provisional if it is from the
// incarnation of before, whose next cut inherits its blocks.
func (s *Store) ReleaseRange(jobID string, after, before Generation) error {
	hasSpace := !s.wasDiskFullRecently() && !s.exceedsFreeSpace()
	return s.releasePins(jobID, func(j *job) []*Image { return j.unpinRangeLocked(after, before, hasSpace) })
}

// ReleaseImage durably drops the pin of one image, unless it was pinned with a generation above last.
func (s *Store) ReleaseImage(jobID string, reference Reference, last Generation) error {
	lineageID, top, err := decodeReference(reference)
	if err != nil {
		return err
	}
	return s.releasePins(jobID, func(j *job) []*Image {
		if l := j.lineages[lineageID]; l != nil {
			if r := l.roots[top]; r != nil && r.isPinned && !last.isBelow(r.generation) {
				return []*Image{l.unpinLocked(r)}
			}
		}
		return nil
	})
}

// releasePins calls unpin with the job's mutex held, and closes the handles that it returns.
func (s *Store) releasePins(jobID string, unpin func(*job) []*Image) error {
	s.mu.Lock()
	j := s.jobs[jobID]
	s.mu.Unlock()
	if j == nil {
		return nil
	}
	j.mu.Lock()
	images := unpin(j)
	j.mu.Unlock()
	if len(images) == 0 {
		return nil
	}
	// The record is saved first, so a crash leaves no pin on freed blocks.
	err := j.saveRecord()
	for _, image := range images {
		image.Close()
	}
	if err != nil {
		return fmt.Errorf("release pins of job %s: %w", jobID, err)
	}
	return nil
}

// unpinLocked unpins r in memory, and returns a handle that protects its blocks until the record is saved.
func (l *lineage) unpinLocked(r *root) *Image {
	r.isPinned = false
	l.job.version++
	return l.openImageLocked(r.top, nil)
}

func (j *job) unpinRangeLocked(after, before Generation, hasSpace bool) (images []*Image) {
	if after.isBelow(j.floor) {
		return nil
	}
	isNewRange := j.abandonedBelow.isBelow(before)
	if isNewRange {
		j.abandonedBelow = before
	}
	j.cancelServedPinsLocked(func(generation Generation) bool { return after.isBelow(generation) && generation.isBelow(before) })
	// A range that ends with operation 0 has no cut of that incarnation.
	keepsNewest := hasSpace && before.Operation > 0
	for _, l := range j.lineages {
		// A store learns of a job from its first stream, so a new range often precedes the cut that is streaming.
		if isNewRange && !keepsNewest && l.streams.endIf(func(lease streamLease) bool { return lease.generation.isBelow(before) }) {
			l.recordGarbageLocked()
		}
		for _, r := range l.roots {
			if r.isPinned && after.isBelow(r.firstGeneration) && r.generation.isBelow(before) {
				images = append(images, l.unpinLocked(r))
				l.setProvisionalLocked(r, r.generation)
			}
		}
		if kept := l.provisional; kept != nil && kept.generation.isBelow(before) {
			if !keepsNewest || kept.generation.Incarnation < before.Incarnation || !after.isBelow(kept.generation) {
				l.dropProvisionalLocked()
			}
		}
	}
	return images
}
