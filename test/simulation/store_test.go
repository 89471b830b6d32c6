package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// image is the contents of one saved image.
type image struct {
	reference []byte
	job       *job
	// generation is the operation that took the image.
	generation *gangpb.Generation
	// rank is the state in a rank's image. output is the contents of the job directory and the logs.
	rank   rankState
	output []rankOutput
	blocks imageBlocks
}

type pin struct {
	image      *image
	generation *gangpb.Generation
}

// imageStore models package store for one disk, from its creation until it is wiped. It collects an
// image as soon as no pin refers to it, and a crash loses every image that is not pinned.
type imageStore struct {
	diskSpace
	id   string
	pins []pin
	// damaged holds pinned images that fail verification.
	damaged []*image
	floors  map[string]*gangpb.Generation
	jobIDs  []string
	// isWiped is set once the disk is gone. The pins remain, as a record for the checks.
	isWiped              bool
	fullUntil, slowUntil time.Duration
}

func (s *simulation) newStore() *imageStore {
	created := &imageStore{id: fmt.Sprintf("store-%d", len(s.stores)), floors: map[string]*gangpb.Generation{}}
	s.stores[created.id] = created
	return created
}

func (s *simulation) addImage(added *image) *image {
	added.reference = binary.BigEndian.AppendUint32(nil, uint32(len(s.images)))
	s.images = append(s.images, added)
	return added
}

func (s *simulation) getImage(saved *gangpb.SavedImage) *image {
	return s.images[binary.BigEndian.Uint32(saved.GetReference())]
}

func (d *imageStore) isPinned(target *image) bool {
	return slices.ContainsFunc(d.pins, func(p pin) bool { return p.image == target })
}

func (d *imageStore) isIntact(target *image) bool {
	return !d.isWiped && d.isPinned(target) && !slices.Contains(d.damaged, target)
}

// addPin also repairs a damaged copy.
func (d *imageStore) addPin(now time.Duration, target *image, generation *gangpb.Generation) error {
	switch {
	case d.isWiped:
		return store.ErrWiped
	case now < d.fullUntil:
		return store.ErrDiskFull
	case !d.hasSpace(target):
		return errNoSpace
	case generation.Compare(d.floors[target.job.id]) < 0:
		return store.ErrStale
	}
	d.pins = append(d.pins, pin{target, generation})
	d.damaged = slices.DeleteFunc(d.damaged, func(other *image) bool { return other == target })
	if !slices.Contains(d.jobIDs, target.job.id) {
		d.jobIDs = append(slices.Clone(d.jobIDs), target.job.id)
	}
	return nil
}

func (d *imageStore) applyRetention(entry *gangpb.Retention) {
	if entry.Floor.Compare(d.floors[entry.JobId]) > 0 {
		d.floors[entry.JobId] = entry.Floor
	}
	d.pins = slices.DeleteFunc(d.pins, func(p pin) bool {
		isAbandoned := slices.ContainsFunc(entry.Abandoned, func(r *gangpb.GenerationRange) bool {
			return p.generation.Compare(r.After) > 0 && p.generation.Compare(r.Before) < 0
		})
		return p.image.job.id == entry.JobId && (entry.Remove || isAbandoned || d.isSurplus(p, entry) || p.generation.Compare(entry.Floor) < 0)
	})
}

// drawDiskTime returns the time that d takes to write or read an image.
func (s *simulation) drawDiskTime(d *imageStore) time.Duration {
	if s.now < d.slowUntil {
		return s.drawDuration(time.Second, 4*time.Second)
	}
	return s.drawDuration(time.Millisecond, s.maxDiskTime)
}

// fetchImage reads saved from the host's own store or from a holder.
func (s *simulation) fetchImage(reader *host, saved *gangpb.SavedImage) (*image, error) {
	target, err := s.getImage(saved), store.ErrLost
	if reader.store.isIntact(target) {
		return target, nil
	}
	for _, holder := range saved.GetHolders() {
		if source := s.hostsByName[holder.Host]; !s.isReachable(&reader.node, &source.node) {
			err = store.ErrUnavailable
		} else if source.store.isIntact(target) {
			return target, nil
		}
	}
	return nil, err
}

var errNoAnswer = errors.New("no answer")

// drawPeerTimeout returns the time after which a transfer from or to an unreachable peer fails.
func (s *simulation) drawPeerTimeout() time.Duration {
	return s.drawDuration(time.Millisecond, 3*time.Second)
}
