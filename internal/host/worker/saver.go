package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// saver stores the images of one cut here and on their replica hosts.
type saver struct {
	job     *job
	current *operation
	plan    *gangpb.CheckpointPlan
	result  *workerpb.Result
	tasks   *errgroup.Group
	ctx     context.Context

	replicaTimeout time.Duration
	// rankChoices is by rank.
	rankChoices map[int]*replicaChoice
}

// maxConcurrentImageCount bounds the images of one job that a host saves at once. Each has its own connections and pings.
const maxConcurrentImageCount = 24

func (j *job) newSaver(current *operation, plan *gangpb.CheckpointPlan, replicaTimeout time.Duration, result *workerpb.Result) *saver {
	s := &saver{job: j, current: current, plan: plan, replicaTimeout: replicaTimeout, result: result}
	s.tasks, s.ctx = errgroup.WithContext(current.ctx)
	s.tasks.SetLimit(maxConcurrentImageCount)
	s.rankChoices = map[int]*replicaChoice{}
	for index := range current.series {
		s.rankChoices[index] = s.newReplicaChoice(plan.RankReplicas[index])
	}
	j.rankReplicas.replace(current.number, s.rankChoices)
	return s
}

func (s *saver) newReplicaChoice(name string) *replicaChoice {
	return newReplicaChoice(replicaHost{name, s.plan.Addresses[name].GetControl()})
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
	s.tasks.Go(func() error { return s.saveImage(name, s.newReplicaChoice(replica), write, record) })
}

// startRankImage is startImage for an image that the coordinator may redirect.
func (s *saver) startRankImage(index int, images *imageSeries, write writeImageFunc, record func(*gangpb.SavedImage)) {
	choice := s.rankChoices[index]
	s.tasks.Go(func() error {
		if images.snapshot != nil && choice.redirected.Err() == nil {
			images.streamContext = choice.redirected
		}
		return s.saveImage(s.job.formatVM(index), choice, write, func(image *gangpb.SavedImage) {
			images.setHolders(choice.getCurrent().address)
			record(image)
		})
	})
}

func (s *saver) saveImage(name string, choice *replicaChoice, write writeImageFunc, record func(*gangpb.SavedImage)) error {
	replica := choice.getCurrent()
	ctx, stopWatching := s.job.config.watchReplica(s.ctx, replica.name, replica.address, s.replicaTimeout)
	defer stopWatching()
	image, storedBytes, err := write(ctx, replica.address)
	if err != nil {
		return fmt.Errorf("save %s: %w", name, classifyStoreError(getCause(ctx, err)))
	}
	defer image.Close()
	generation := store.Generation{Incarnation: s.job.incarnation, Operation: s.current.number}
	pinContext, stopPin := choice.watchRedirection(ctx, replica)
	defer stopPin()
	saved, err := s.job.config.pinOnTwoHosts(pinContext, image, generation, replica.name, replica.address)
	if err != nil && errors.Is(context.Cause(pinContext), errRedirected) {
		replica = choice.getCurrent()
		ctx, stopWatching = s.job.config.watchReplica(s.ctx, replica.name, replica.address, s.replicaTimeout)
		defer stopWatching()
		saved, err = s.job.config.pinOnTwoHosts(ctx, image, generation, replica.name, replica.address)
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", name, classifyStoreError(getCause(ctx, err)))
	}
	s.current.update(func() {
		s.result.StoredBytes += storedBytes
		record(saved)
	})
	return nil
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
