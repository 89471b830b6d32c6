package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/store"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// savesRank reports whether the operation takes an image of the rank with the given index.
func (o *operation) savesRank(index int) bool {
	return len(o.movingRanks) == 0 || slices.Contains(o.movingRanks, index)
}

func (j *job) freezeRanks(current *operation, step *workerpb.Freeze) error {
	if j.clock == nil {
		return workerpb.NewFailure(workerpb.Broken, errors.New("the job's ranks are gone from this host"))
	}
	for _, rank := range step.MovingRanks {
		current.movingRanks = append(current.movingRanks, int(rank))
		if j.members[int(rank)] != nil {
			current.isSource.Store(true)
		}
	}
	if err := j.setPaused(current.ctx, true); err != nil {
		return err
	}
	if len(current.movingRanks) == 0 {
		j.mu.Lock()
		j.clock.NoteCut(time.Now(), current.number)
		j.mu.Unlock()
	}
	err := forEachMember(current.ctx, j.listMembers(), func(ctx context.Context, m *member) error {
		m.capturedSignal = m.deliveredSignal
		var writer sparse.Writer
		if current.savesRank(m.index) {
			writer = m.images
		}
		return m.BeginCapture(ctx, current.movingRanks, writer)
	})
	current.captureFailed = err != nil
	return err
}

func (j *job) capture(current *operation, result *workerpb.Result) error {
	if j.shared != nil && len(current.movingRanks) == 0 {
		if err := j.shared.takeSnapshots(); err != nil {
			return err
		}
	}
	if j.stopped {
		return nil
	}
	result.WorkAtRisk = durationpb.New(j.getWorkAtRisk())
	err := forEachMember(current.ctx, j.listMembers(), func(ctx context.Context, m *member) error {
		snapshot, counters, err := m.FinishCapture(ctx)
		if err != nil {
			return err
		}
		m.images.snapshot = snapshot
		current.update(func() { result.Counters = append(result.Counters, counters...) })
		if snapshot != nil && len(current.movingRanks) > 0 {
			return exportFinalImage(ctx, current, m, result)
		}
		return nil
	})
	if current.captureFailed = err != nil; err == nil && len(current.movingRanks) == 0 {
		j.retainHostFiles()
	}
	if failure := j.getFailure(); failure != nil {
		return failure
	}
	return err
}

func (j *job) save(current *operation, step *workerpb.Save, result *workerpb.Result) error {
	if !step.KeepFrozen {
		if err := j.setPaused(current.ctx, false); err != nil {
			return err
		}
	}
	saver := &saver{job: j, current: current, plan: step.Plan, replicaTimeout: step.ReplicaTimeout.AsDuration(), result: result}
	saver.tasks, saver.ctx = errgroup.WithContext(current.ctx)
	for _, m := range j.listMembers() {
		if !j.stopped {
			saver.start(fmt.Sprintf("rank %d", m.index), m.images, step.Plan.RankReplicas[m.index], func(image *gangpb.SavedImage) {
				result.Images = append(result.Images, m.describeImage(image))
			})
		}
	}
	if j.shared != nil {
		replica := step.Plan.DirectoryReplica
		saver.start("job directory", j.shared.directoryImages, replica, func(image *gangpb.SavedImage) { result.Directory = image })
		saver.start("logs", j.shared.logImages, replica, func(image *gangpb.SavedImage) { result.Logs = image })
		if archiver := j.shared.hostFiles; !j.stopped {
			archiver.images.snapshot = &archiveSnapshot{archiver: archiver, addresses: step.HostAddresses}
			saver.start("host files", archiver.images, replica, func(image *gangpb.SavedImage) { result.HostFiles = image })
		}
	}
	return saver.tasks.Wait()
}

// describeImage completes the description of an image of the rank's latest freeze.
func (m *member) describeImage(image *gangpb.SavedImage) *workerpb.RankImage {
	image.SignalSequence = m.capturedSignal
	return &workerpb.RankImage{Rank: uint32(m.index), Image: image}
}

// saver stores the images of one cut here and on their replica hosts.
type saver struct {
	job     *job
	current *operation
	plan    *gangpb.CheckpointPlan
	result  *workerpb.Result
	tasks   *errgroup.Group
	ctx     context.Context

	replicaTimeout time.Duration
}

// start saves the pending snapshot of images in the background, and then calls record.
func (s *saver) start(name string, images *chain, replica string, record func(*gangpb.SavedImage)) {
	s.tasks.Go(func() error {
		if images.snapshot == nil {
			return fmt.Errorf("%s was not captured in operation %d", name, s.current.number)
		}
		address := s.plan.Addresses[replica].GetControl()
		ctx, stopWatching := s.job.config.watchPeer(s.ctx, replica, address, s.replicaTimeout)
		defer stopWatching()
		storedBytes, err := images.writeSnapshot(ctx, address)
		var saved *gangpb.SavedImage
		if err == nil {
			generation := store.Generation{Incarnation: s.job.incarnation, Operation: s.current.number}
			saved, err = s.job.config.pinOnTwoHosts(ctx, images.base, generation, replica, address)
		}
		if err != nil {
			return fmt.Errorf("save %s: %w", name, classifyStoreError(getCause(ctx, err)))
		}
		s.current.update(func() {
			s.result.StoredBytes += storedBytes
			record(saved)
		})
		return nil
	})
}

// classifyStoreError restarts the job if this host has lost blocks that its next images inherit.
func classifyStoreError(err error) error {
	if errors.Is(err, store.ErrLost) || errors.Is(err, store.ErrWiped) {
		failure := workerpb.NewFailure(workerpb.Broken, err)
		failure.Cause = &gangpb.Cause{Kind: gangpb.CauseImageLost}
		return failure
	}
	return err
}

// PinOnTwoHosts returns once every block of image is synced and pinned on this host and on replica.
// If replica is at fault, the error is a *workerpb.Failure that names it.
func (h *Host) PinOnTwoHosts(ctx context.Context, image *store.Image, generation store.Generation, replica, replicaAddress string) (*gangpb.SavedImage, error) {
	ctx, stopWatching := h.config.watchPeer(ctx, replica, replicaAddress, 0)
	defer stopWatching()
	saved, err := h.config.pinOnTwoHosts(ctx, image, generation, replica, replicaAddress)
	return saved, getCause(ctx, err)
}

func (c *Config) pinOnTwoHosts(ctx context.Context, image *store.Image, generation store.Generation, replica, replicaAddress string) (*gangpb.SavedImage, error) {
	// The ID is read first, so that a wipe after the pin cannot make the empty store a holder.
	storeID := c.Store.GetID()
	var replicaStoreID string
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return image.Pin(ctx, generation) })
	tasks.Go(func() (err error) {
		if replicaStoreID, err = image.Replicate(ctx, replicaAddress, generation); err != nil {
			if errors.Is(err, store.ErrUnavailable) {
				return workerpb.NewLinkFailure(c.Name, replica, err)
			}
			return workerpb.NewHostFailure(workerpb.Transient, replica, err)
		}
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return &gangpb.SavedImage{
		Reference: image.GetReference(),
		SizeBytes: image.GetSizeBytes(),
		Holders:   []*gangpb.Holder{{Host: c.Name, StoreId: storeID}, {Host: replica, StoreId: replicaStoreID}},
	}, nil
}
