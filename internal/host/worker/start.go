package worker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

func (j *job) prepareRanks(current *operation, description *gangpb.Job, times *gangpb.PrepareTimes) error {
	startTime := time.Now()
	keptPages := j.reapPredecessors(current.ctx, description)
	for _, kept := range keptPages {
		if kept != nil {
			defer kept.Release()
		}
	}
	times.Teardown = durationpb.New(times.Teardown.AsDuration() + time.Since(startTime))
	if err := j.openGroup(description); err != nil {
		return err
	}
	if err := j.restoreVolumes(current.ctx, description); err != nil {
		return err
	}
	j.hostFiles.SetSource(j.newCheckpointSource(description))
	tasks, ctx := errgroup.WithContext(current.ctx)
	for index, placement := range description.Ranks {
		if placement.Host != j.config.Name {
			continue
		}
		if len(description.Checkpoint.GetRanks()) == 0 {
			tasks.Go(func() error { return j.wrapRankError(index, j.prepareLaunch(ctx, index)) })
			continue
		}
		tasks.Go(func() error {
			own, err := j.restoreRank(ctx, description, index, keptPages[index])
			current.update(func() { mergePrepareTimes(times, own) })
			return j.wrapRankError(index, err)
		})
	}
	return tasks.Wait()
}

func mergePrepareTimes(total, other *gangpb.PrepareTimes) {
	total.Setup = durationpb.New(max(total.GetSetup().AsDuration(), other.GetSetup().AsDuration()))
	total.Load = durationpb.New(max(total.GetLoad().AsDuration(), other.GetLoad().AsDuration()))
	total.ImageBytes += other.GetImageBytes()
	total.KeptBytes += other.GetKeptBytes()
}

func (j *job) prepareLaunch(ctx context.Context, index int) error {
	m, err := j.addMember(ctx, index, false)
	if err != nil {
		return err
	}
	j.registerMember(m)
	if preparer, ok := m.Rank.(LaunchPreparer); ok {
		return preparer.PrepareLaunch(ctx)
	}
	return nil
}

func (j *job) registerMember(m *member) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.members[m.index] = m
}

// restoreRank loads a rank from the checkpoint. kept may be nil.
func (j *job) restoreRank(ctx context.Context, description *gangpb.Job, index int, kept KeptPages) (*gangpb.PrepareTimes, error) {
	startTime, saved := time.Now(), description.Checkpoint.Ranks[index]
	image, err := OpenSavedImage(ctx, j.config.Store, description, saved)
	if err != nil {
		return nil, DescribeRestoreError(description, gangpb.FormatRankImage(index), err)
	}
	reader := &rollbackReader{Image: image, kept: kept}
	m, err := j.addMember(ctx, index, true)
	if err != nil {
		image.Close()
		return nil, err
	}
	m.deliveredSignal = saved.SignalSequence
	holders, suspects := listHolderAddresses(j.config.Store, description, saved)
	m.images.setHolders(slices.DeleteFunc(holders, func(address string) bool { return slices.Contains(suspects, address) })...)
	j.registerMember(m)
	loadTime := time.Now()
	var prefetch sync.WaitGroup
	prefetchCtx, stopPrefetch := context.WithCancel(ctx)
	prefetch.Go(func() { image.PrefetchNodes(prefetchCtx) })
	err = m.loadImage(ctx, image, reader, true)
	stopPrefetch()
	prefetch.Wait()
	times := &gangpb.PrepareTimes{
		Setup: durationpb.New(loadTime.Sub(startTime)), Load: durationpb.New(time.Since(loadTime)),
		ImageBytes: image.GetSizeBytes(), KeptBytes: reader.keptBytes.Load(),
	}
	j.logger.Debug("restored a rank", "rank", index, "times", times, "error", err)
	return times, DescribeRestoreError(description, gangpb.FormatRankImage(index), err)
}

// OpenSavedImage opens an image of job's checkpoint, with its holders as the sources.
func OpenSavedImage(ctx context.Context, blocks *store.Store, job *gangpb.Job, saved *gangpb.SavedImage) (*store.Image, error) {
	sources, suspects := listHolderAddresses(blocks, job, saved)
	return blocks.OpenImageWithSuspects(ctx, job.Id, saved.GetReference(), sources, suspects)
}

// listHolderAddresses omits the local store. suspects are among sources.
func listHolderAddresses(blocks *store.Store, job *gangpb.Job, saved *gangpb.SavedImage) (sources, suspects []string) {
	for _, holder := range saved.GetHolders() {
		if address := job.Addresses[holder.Host].GetControl(); address != "" && holder.StoreId != blocks.GetID() {
			sources = append(sources, address)
			if job.Addresses[holder.Host].IsSuspect {
				suspects = append(suspects, address)
			}
		}
	}
	return sources, suspects
}

// DescribeRestoreError classifies an error in reading the image of description's checkpoint that has the
// given name. The loss of every copy is fatal once a restart has confirmed it for the same image: a
// repair may have added a holder since the leader sent description.
func DescribeRestoreError(description *gangpb.Job, image string, err error) error {
	if err == nil {
		return nil
	}
	checkpointID := description.Checkpoint.GetId()
	if err = fmt.Errorf("restore checkpoint %d: %w", checkpointID, err); !errors.Is(err, store.ErrLost) {
		return err
	}
	kind := workerpb.Broken
	if slices.Contains(description.Cause.ListLostImages(checkpointID), image) {
		kind = workerpb.Fatal
	}
	failure := stepfailure.New(kind, err)
	failure.Cause = &gangpb.Cause{Kind: gangpb.CauseImageLost, Image: image, CheckpointId: checkpointID}
	return failure
}

// loadImage brings the rank to the state in image, which reader reads, and fetches image as the base of the next.
func (m *member) loadImage(ctx context.Context, image *store.Image, reader sparse.Reader, final bool) error {
	var changed []sparse.Extent
	if m.images.base != nil {
		var err error
		if changed, err = image.ListChanges(ctx, m.images.base); err != nil {
			image.Close()
			return err
		}
	}
	// The earlier image stays open meanwhile, because the rank may still refer to it.
	if previous := m.images.base; previous != nil {
		defer previous.Close()
	}
	m.images.base = nil
	m.images.setBase(image)
	// The load keeps what it downloads. Beside a fetch, it would read those blocks from the disk again.
	if err := m.Load(ctx, reader, changed, final); err != nil {
		return err
	}
	return m.images.fetchBase(ctx)
}

func (j *job) startRanks(current *operation, step *workerpb.Start, result *workerpb.Result) error {
	members := j.listMembers()
	if err := forEachMember(current.ctx, members, func(ctx context.Context, m *member) error { return m.Start(ctx, current.number) }); err != nil {
		return err
	}
	if len(step.Signals) > 0 {
		action := &sequencer.Action{}
		action.Signals.Update(step.Signals)
		j.deliverSignals(action)
	}
	result.Pids = listPIDs(members)
	return nil
}

func listPIDs(members []*member) map[uint32]int32 {
	pids := map[uint32]int32{}
	for _, m := range members {
		maps.Copy(pids, m.ListPIDs())
	}
	return pids
}
