package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// beginCapture takes snapshots of all ranks in a cut, and of the moving ones in a migration.
func (j *job) beginCapture(current *operation, step *workerpb.Freeze) error {
	for _, rank := range step.MovingRanks {
		current.movingRanks = append(current.movingRanks, int(rank))
	}
	members := j.listMembers()
	if current.isCut() {
		if err := j.checkNoDetachedSave(); err != nil {
			return err
		}
		if current.omitsRanks = step.OmitsRanks; current.omitsRanks {
			return forEachMember(current.ctx, members, func(ctx context.Context, m *member) error { return m.flushFiles(ctx) })
		}
		current.beginCheckpointSeries(members)
	}
	for _, m := range members {
		if series := current.series[m.index]; series != nil {
			series.images.discard() // A migration's last scan only measures.
			series.signalSequence = m.deliveredSignal
		} else if slices.Contains(current.movingRanks, m.index) {
			return fmt.Errorf("rank %d was not pre-copied in operation %d", m.index, current.number)
		}
	}
	return forEachMember(current.ctx, members, func(ctx context.Context, m *member) error {
		var writer sparse.Writer
		if series := current.series[m.index]; series != nil {
			writer = series.images
		}
		return m.BeginCapture(ctx, current.movingRanks, writer)
	})
}

// finishCapture closes unused host files only if isAlone, because a migration may be using any.
func (j *job) finishCapture(current *operation, isAlone bool, result *workerpb.Result) error {
	if j.shared != nil && current.isCut() {
		current.cleanups = append(current.cleanups, func() { j.releaseSharedSnapshots(current) })
		if err := j.shared.takeSnapshots(); err != nil {
			return err
		}
	}
	if current.isCut() {
		if err := j.captureVolume(current); err != nil {
			return err
		}
	}
	if j.stopped || current.omitsRanks {
		return nil
	}
	err := forEachMember(current.ctx, j.listMembers(), func(ctx context.Context, m *member) error {
		snapshot, counters, err := m.FinishCapture(ctx)
		if err != nil {
			return err
		}
		current.update(func() { result.Counters = append(result.Counters, counters...) })
		if snapshot == nil {
			return nil
		}
		if observer, ok := snapshot.(OOMObserver); ok && observer.FollowsOOMKill() {
			current.update(func() { result.FollowsOomKill = true })
		}
		current.update(func() { result.TaskFailureCount += countTaskFailures(snapshot) })
		series := current.series[m.index]
		series.images.snapshot = snapshot
		if current.isCut() {
			return nil
		}
		return exportImage(ctx, current, series, result)
	})
	if err == nil && !current.isCut() {
		err = j.exportVolume(current, true, result)
	}
	if err == nil && current.isCut() && isAlone {
		j.retainHostFiles(current)
	}
	if failure := j.getFailure(); failure != nil {
		return failure
	}
	return err
}

// releaseSharedSnapshots follows the end of a cut. After an abort, files and messages wait for another.
func (j *job) releaseSharedSnapshots(current *operation) {
	if j.shared.discard(); !current.isCommitted {
		j.shared.files.RecordAbortedCut()
		wake(j.reportDue)
	}
}

func (j *job) saveImages(current *operation, step *workerpb.Save, result *workerpb.Result) error {
	if step.IsLocal {
		return j.writeRankImages(current)
	}
	saver := j.newSaver(current, step.Plan, step.ReplicaTimeout.AsDuration(), result)
	for index, series := range current.series {
		write := saver.newWriteFunc(series.images)
		if series.isWritten {
			write = func(context.Context, string) (*store.Image, uint64, error) {
				image, err := series.images.base.Reopen()
				return image, series.storedBytes, err
			}
		}
		saver.startImage(j.formatVM(index), step.Plan.RankReplicas[index], write, func(image *gangpb.SavedImage) {
			series.images.setHolders(step.Plan.Addresses[step.Plan.RankReplicas[index]].GetControl())
			result.Images = append(result.Images, series.describeImage(image))
		})
	}
	saver.startVolume()
	if j.shared != nil {
		replica := step.Plan.DirectoryReplica
		saver.startImage("job directory", replica, saver.newDirectoryWriteFunc(j.shared), func(image *gangpb.SavedImage) { result.Directory = image })
		saver.start("logs", j.shared.logImages, replica, func(image *gangpb.SavedImage) { result.Logs = image })
		if archiver := j.shared.hostFiles; !j.stopped && !current.omitsRanks {
			archiver.images.snapshot = &archiveSnapshot{archiver: archiver, save: step}
			saver.start("host files", archiver.images, replica, func(image *gangpb.SavedImage) { result.HostFiles = image })
		}
	}
	return saver.tasks.Wait()
}

// writeRankImages writes the snapshots of the ranks to the local store, and frees their previous bases.
func (j *job) writeRankImages(current *operation) error {
	j.config.Store.CollectJob(j.id)
	var tasks errgroup.Group
	for index, series := range current.series {
		if series.images.snapshot == nil {
			continue // The second Save reports it.
		}
		tasks.Go(func() (err error) {
			series.storedBytes, err = series.images.writeSnapshot(current.ctx, "")
			series.isWritten = err == nil
			return j.wrapRankError(index, classifyStoreError(err))
		})
	}
	defer j.config.Store.CollectJob(j.id)
	return tasks.Wait()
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

// maxConcurrentImageCount bounds the images of one job that a host saves at once. Each has its own connections and pings.
const maxConcurrentImageCount = 24

func (j *job) newSaver(current *operation, plan *gangpb.CheckpointPlan, replicaTimeout time.Duration, result *workerpb.Result) *saver {
	s := &saver{job: j, current: current, plan: plan, replicaTimeout: replicaTimeout, result: result}
	s.tasks, s.ctx = errgroup.WithContext(current.ctx)
	s.tasks.SetLimit(maxConcurrentImageCount)
	return s
}

// start saves the pending snapshot of images in the background, and then calls record.
func (s *saver) start(name string, images *imageSeries, replica string, record func(*gangpb.SavedImage)) {
	s.startImage(name, replica, s.newWriteFunc(images), record)
}

// newWriteFunc returns the function that writes the pending snapshot of images.
func (s *saver) newWriteFunc(images *imageSeries) writeImageFunc {
	return func(ctx context.Context, replicaAddress string) (*store.Image, uint64, error) {
		if images.snapshot == nil {
			return nil, 0, fmt.Errorf("it was not captured in operation %d", s.current.number)
		}
		storedBytes, err := images.writeSnapshot(ctx, replicaAddress)
		if err != nil {
			return nil, 0, err
		}
		image, err := images.base.Reopen()
		return image, storedBytes, err
	}
}

// writeImageFunc returns a handle of a new image, and the bytes that it added.
type writeImageFunc func(ctx context.Context, replicaAddress string) (*store.Image, uint64, error)

// startImage writes and pins an image in the background, and then calls record.
func (s *saver) startImage(name, replica string, write writeImageFunc, record func(*gangpb.SavedImage)) {
	s.tasks.Go(func() error {
		address := s.plan.Addresses[replica].GetControl()
		ctx, stopWatching := s.job.config.watchReplica(s.ctx, replica, address, s.replicaTimeout)
		defer stopWatching()
		image, storedBytes, err := write(ctx, address)
		var saved *gangpb.SavedImage
		if err == nil {
			defer image.Close()
			generation := store.Generation{Incarnation: s.job.incarnation, Operation: s.current.number}
			saved, err = s.job.config.pinOnTwoHosts(ctx, image, generation, replica, address)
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
		failure := stepfailure.New(workerpb.Broken, err)
		failure.Cause = &gangpb.Cause{Kind: gangpb.CauseImageLost}
		return failure
	}
	return err
}

// PinOnTwoHosts returns once every block of image is synced and pinned on this host and on replica.
// replica is empty in a cluster of one host. If it is at fault, the error is a *workerpb.Failure that names it.
func (h *Host) PinOnTwoHosts(ctx context.Context, image *store.Image, generation store.Generation, replica, replicaAddress string) (*gangpb.SavedImage, error) {
	ctx, stopWatching := h.config.watchReplica(ctx, replica, replicaAddress, 0)
	defer stopWatching()
	saved, err := h.config.pinOnTwoHosts(ctx, image, generation, replica, replicaAddress)
	return saved, getCause(ctx, err)
}

func (c *Config) watchReplica(ctx context.Context, replica, address string, timeout time.Duration) (context.Context, context.CancelFunc) {
	if replica == "" {
		return context.WithCancel(ctx)
	}
	return c.watchPeer(ctx, replica, address, timeout)
}

func (c *Config) pinOnTwoHosts(ctx context.Context, image *store.Image, generation store.Generation, replica, replicaAddress string) (*gangpb.SavedImage, error) {
	// The ID is read first, so that a wipe after the pin cannot make the empty store a holder.
	storeID := c.Store.GetID()
	if replica == "" {
		holders := []*gangpb.Holder{{Host: c.Name, StoreId: storeID}}
		return &gangpb.SavedImage{Reference: image.GetReference(), SizeBytes: image.GetSizeBytes(), Holders: holders}, image.Pin(ctx, generation)
	}
	var replicaStoreID string
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return image.Pin(ctx, generation) })
	tasks.Go(func() (err error) {
		if replicaStoreID, err = image.Replicate(ctx, replicaAddress, generation); err != nil {
			return c.describeReplicaFailure(replica, err)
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

// describeReplicaFailure classifies err, which store.Image.Replicate returned for the host replica.
func (c *Config) describeReplicaFailure(replica string, err error) *workerpb.Failure {
	isDiskFault := errors.Is(err, store.ErrDiskFull) || errors.Is(err, store.ErrRemoteFailure)
	if errors.Is(err, store.ErrUnavailable) && !isDiskFault {
		return stepfailure.NewForLink(c.Name, replica, err)
	}
	failure := stepfailure.NewForHost(workerpb.Transient, replica, err)
	failure.IsReplicaDiskFault = isDiskFault
	if errors.Is(err, store.ErrDiskFull) {
		failure.Cause = &gangpb.Cause{Kind: gangpb.CauseDiskFull}
	}
	return failure
}
