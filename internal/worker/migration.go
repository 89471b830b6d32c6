package worker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

func (j *job) precopyRanks(current *operation, step *workerpb.Precopy, result *workerpb.Result) error {
	j.deferCollection(current)
	current.destinationAddress = step.DestinationAddress
	var members []*member
	for _, rank := range step.Ranks {
		m := j.members[int(rank)]
		if m == nil {
			return fmt.Errorf("rank %d is not on this host", rank)
		}
		members = append(members, m)
	}
	return forEachMember(current.ctx, members, func(ctx context.Context, m *member) (err error) {
		m.images.streamTo = current.destinationAddress // A pre-copy writes while it captures.
		if m.images.snapshot, err = m.Precopy(ctx, m.images); err != nil {
			return err
		}
		return exportImage(ctx, current, m, result)
	})
}

// deferCollection keeps the sweep of a pre-copy round's garbage out of the blackout.
func (j *job) deferCollection(current *operation) {
	current.update(func() { current.cleanups = append(current.cleanups, j.config.Store.DeferCollection()) })
}

// exportImage writes a rank's pending snapshot to the local store and to the destination's.
func exportImage(ctx context.Context, current *operation, m *member, result *workerpb.Result) error {
	storedBytes, err := m.images.writeSnapshot(ctx, current.destinationAddress)
	if err != nil {
		return err
	}
	current.update(func() {
		result.StoredBytes += storedBytes
		result.Images = append(result.Images, m.describeImage(m.images.describeBase()))
	})
	return nil
}

// exportFinalImage is exportImage for a frozen rank, whose destination reads most of the changed
// memory straight from the VM.
func exportFinalImage(ctx context.Context, current *operation, m *member, result *workerpb.Result) error {
	partial, isPartial := m.images.snapshot.(PartialSnapshot)
	if err := exportImage(ctx, current, m, result); err != nil || !isPartial {
		return err
	}
	overlay, byteCount := partial.GetOverlay()
	current.update(func() {
		current.cleanups = append(current.cleanups, m.images.base.ServeOverlay(overlay))
		result.StoredBytes += byteCount
	})
	return nil
}

func (j *job) receiveRanks(current *operation, step *workerpb.Receive, result *workerpb.Result) error {
	if err := j.openGroup(step.Job); err != nil {
		return err
	}
	j.deferCollection(current)
	if step.Final {
		if err := j.adoptWorkAtRisk(current.ctx, step); err != nil {
			return err
		}
	}
	sourceAddress := step.Job.Addresses[step.Source].GetControl()
	j.hostFiles.SetSource(j.newPeerSource(sourceAddress))
	watchedCtx, stopWatching := j.config.watchPeer(current.ctx, step.Source, sourceAddress, 0)
	defer stopWatching()
	tasks, ctx := errgroup.WithContext(watchedCtx)
	if !step.Final {
		tasks.Go(func() error { return j.config.probePeers(ctx, step) })
	}
	for _, image := range step.Images {
		tasks.Go(func() error {
			return wrapRankError(int(image.Rank), j.receiveRank(ctx, current, image, sourceAddress, step.Final))
		})
	}
	if err := tasks.Wait(); err != nil {
		// The source is intact, so no failure here is fatal to the job.
		return workerpb.NewFailure(workerpb.Transient, getCause(watchedCtx, err))
	}
	result.Pids = listPIDs(slices.Collect(maps.Values(current.arriving)))
	return nil
}

// adoptWorkAtRisk makes the hold cover the arriving ranks, which may have run longer than this host's.
func (j *job) adoptWorkAtRisk(ctx context.Context, step *workerpb.Receive) error {
	// A host without ranks has not taken part in the cuts that its clock would count from.
	if len(j.members) == 0 {
		return j.resetClock(ctx, step.Job, step.WorkAtRisk.AsDuration())
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.clock.RaiseWorkAtRisk(time.Now(), step.WorkAtRisk.AsDuration())
	return nil
}

func (j *job) receiveRank(ctx context.Context, current *operation, image *workerpb.RankImage, sourceAddress string, final bool) (err error) {
	index := int(image.Rank)
	var m *member
	current.update(func() { m = current.arriving[index] })
	if m == nil {
		if m, err = j.addMember(ctx, index, true); err != nil {
			return err
		}
		current.update(func() { current.arriving[index] = m })
	}
	m.deliveredSignal = image.Image.SignalSequence
	opened, err := j.config.Store.OpenImage(ctx, j.id, image.Image.Reference, []string{sourceAddress})
	if err != nil {
		return err
	}
	if !final {
		opened.PaceReads()
		var preparation sync.WaitGroup
		defer preparation.Wait()
		preparation.Go(func() { opened.PrepareOverlay(ctx) })
	}
	return m.loadImage(ctx, opened, final)
}

// placeRanks adopts a committed placement. From here on, only the destination's copies can run.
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
		m.Abandon()
	}
	for index, placement := range description.Ranks {
		if placement.Host == j.config.Name && j.members[index] == nil {
			return fmt.Errorf("rank %d is placed on this host but is not loaded", index)
		}
	}
	j.group.SetPlacement(current.number, description)
	return nil
}
