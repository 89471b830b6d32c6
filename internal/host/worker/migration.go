package worker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// scanMemory gives each moving rank the snapshot of a pre-copy round. The first round forks the rank's
// series, so that neither a save nor a later cut waits for the migration, or the migration for them.
func (j *job) scanMemory(current *operation, step *workerpb.Scan, result *workerpb.Result) (err error) {
	if len(step.DestinationAddresses) != len(step.Ranks) {
		return fmt.Errorf("%d destination addresses, expected %d", len(step.DestinationAddresses), len(step.Ranks))
	}
	if current.probeReference == nil {
		j.deferCollection(current)
		if err := j.beginRescue(current); err != nil {
			return err
		}
		if current.probeReference, err = j.serveProbe(current); err != nil {
			return err
		}
	}
	result.ProbeReference = current.probeReference
	var members []*member
	for position, rank := range step.Ranks {
		m := j.findMember(int(rank))
		if m == nil {
			return fmt.Errorf("rank %d is not on this host", rank)
		}
		members = append(members, m)
		if current.series[m.index] != nil {
			continue
		}
		images, err := j.forkSeries(current, m)
		if err != nil {
			return j.wrapRankError(m.index, err)
		}
		if observer, ok := m.Rank.(MigrationObserver); ok {
			current.update(func() { current.cleanups = append(current.cleanups, observer.EndMigration) })
		}
		if mover, ok := m.Rank.(DirectMover); ok && step.IsDirect {
			end := mover.DeferMemory(len(images.holderAddresses) > 0) // The source has no CPU time to read its own copy.
			current.update(func() { current.cleanups = append(current.cleanups, end) })
		}
		current.series[m.index] = &rankSeries{index: m.index, images: images, destinationAddress: step.DestinationAddresses[position]}
	}
	return forEachMember(current.ctx, members, func(ctx context.Context, m *member) (err error) {
		images := current.series[m.index].images
		images.discard()
		if images.snapshot, err = m.Precopy(ctx, images); err != nil {
			return err
		}
		change := &workerpb.MemoryChange{Rank: uint32(m.index)}
		if partial, isPartial := images.snapshot.(PartialSnapshot); isPartial {
			_, change.OmittedBytes = partial.GetOverlay()
			change.CopyBytes = partial.GetCopiedBytes()
		}
		current.update(func() { result.Changes = append(result.Changes, change) })
		return nil
	})
}

func (j *job) copyMemory(current *operation, step *workerpb.Precopy, result *workerpb.Result) error {
	tasks, ctx := errgroup.WithContext(current.ctx)
	for index, series := range current.series {
		if follower, ok := series.images.snapshot.(WriteFollower); ok && step.GetFollowsWrites() {
			follower.FollowWrites(step.AvoidablePause.AsDuration())
		}
		tasks.Go(func() error { return j.wrapRankError(index, exportImage(ctx, current, series, result)) })
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return j.exportVolume(current, false, result)
}

// deferCollection keeps the sweep of a pre-copy round's garbage out of the blackout.
func (j *job) deferCollection(current *operation) {
	current.update(func() { current.cleanups = append(current.cleanups, j.config.Store.DeferCollection()) })
}

// exportImage writes a rank's pending snapshot to the local store and to the destination's. The destination reads
// most of the changed memory straight from the VM, through the image's overlay.
func exportImage(ctx context.Context, current *operation, series *rankSeries, result *workerpb.Result) error {
	if series.images.snapshot == nil {
		return fmt.Errorf("operation %d has no snapshot to copy", current.number)
	}
	partial, isPartial := series.images.snapshot.(PartialSnapshot)
	storedBytes, err := series.images.writeSnapshot(ctx, series.destinationAddress)
	if err != nil {
		return err
	}
	described := series.describeImage(series.images.describeBase())
	described.BaseAddresses = series.images.holderAddresses
	current.update(func() {
		if isPartial {
			overlay, byteCount := partial.GetOverlay()
			current.cleanups = append(current.cleanups, series.images.base.ServeOverlay(overlay))
			if len(current.movingRanks) > 0 { // The ranks are frozen.
				storedBytes += byteCount
			}
		}
		result.StoredBytes += storedBytes
		result.Images = append(result.Images, described)
	})
	return nil
}

func (j *job) receiveRanks(current *operation, step *workerpb.Receive, result *workerpb.Result) error {
	if err := j.openGroup(step.Job); err != nil {
		return err
	}
	j.deferCollection(current)
	sourceAddress := step.Job.Addresses[step.Source].GetControl()
	j.hostFiles.SetSource(j.newPeerSource(sourceAddress))
	watchedCtx, stopWatching := j.config.watchPeer(current.ctx, step.Source, sourceAddress, 0)
	defer stopWatching()
	tasks, ctx := errgroup.WithContext(watchedCtx)
	if !step.Final {
		tasks.Go(func() error { return j.config.probePeers(ctx, step) })
	}
	tasks.Go(func() error { return j.receiveVolume(ctx, current, step.Images, sourceAddress) })
	for _, image := range step.Images {
		tasks.Go(func() error {
			return j.wrapRankError(int(image.Rank), j.receiveRank(ctx, current, image, sourceAddress, step))
		})
	}
	if err := tasks.Wait(); err != nil {
		// The source is intact, so no failure here is fatal to the job.
		return stepfailure.New(workerpb.Transient, getCause(watchedCtx, err))
	}
	result.Pids = listPIDs(slices.Collect(maps.Values(current.arriving)))
	return nil
}

func (j *job) receiveRank(ctx context.Context, current *operation, image *workerpb.RankImage, sourceAddress string, step *workerpb.Receive) (err error) {
	index, final := int(image.Rank), step.Final
	var m *member
	current.update(func() { m = current.arriving[index] })
	if m == nil {
		if m, err = j.addMember(ctx, index, true); err != nil {
			return err
		}
		current.update(func() { current.arriving[index] = m })
	}
	m.deliveredSignal = image.Image.SignalSequence
	var holders []string
	if m.images.base == nil {
		// The first image has the pages of the last checkpoint. The source is usually the host with the least CPU time.
		ownAddress := step.Job.Addresses[j.config.Name].GetControl()
		holders = slices.DeleteFunc(slices.Clone(image.BaseAddresses), func(address string) bool { return address == ownAddress })
		if len(holders) == 0 && len(image.BaseAddresses) > 0 {
			m.images.setHolders(sourceAddress) // This host has the second copy, and the source keeps the first.
		} else {
			m.images.setHolders(holders...)
		}
	}
	opened, err := j.config.Store.OpenMovingImage(ctx, j.id, image.Image.Reference, sourceAddress, holders)
	if err != nil {
		return err
	}
	if !final {
		var preparation sync.WaitGroup
		defer preparation.Wait()
		preparation.Go(func() { opened.PrepareOverlay(ctx) })
	}
	return m.loadImage(ctx, opened, opened, final)
}

// placeRanks applies the new placement. From here on, only the destination's copies can run.
func (j *job) placeRanks(current *operation, description *gangpb.Job) error {
	if j.group == nil {
		return fmt.Errorf("the ranks that operation %d prepared are gone", current.number)
	}
	j.mu.Lock()
	maps.Copy(j.members, current.arriving)
	clear(current.arriving)
	for index, m := range j.members {
		if description.Ranks[index].Host != j.config.Name {
			delete(j.members, index)
			current.departing = append(current.departing, m)
		}
	}
	j.mu.Unlock()
	for _, m := range current.departing {
		m.Disconnect()
	}
	for index, placement := range description.Ranks {
		if placement.Host == j.config.Name && j.findMember(index) == nil {
			return fmt.Errorf("rank %d is placed on this host but is not loaded", index)
		}
	}
	j.placeVolume(current)
	j.volumeLinks.setAddresses(description.Addresses)
	j.group.SetPlacement(current.number, description)
	return nil
}

// MigrationObserver is a Rank that postpones background work which would undo its pre-copy.
type MigrationObserver interface {
	// EndMigration follows ForkBase when the operation is over. It may overlap the rank's other methods.
	EndMigration()
}
