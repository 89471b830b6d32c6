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
	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// saver stores the images of one cut here and on their replica hosts. Only a fault of this host or of its substitute fails it.
type saver struct {
	job      *job
	current  *operation
	replicas *replicaTable
	result   *workerpb.Result
	tasks    *errgroup.Group
	ctx      context.Context

	replicaTimeout time.Duration
	// keepsImages is set if the step may be repeated with other replica hosts.
	keepsImages bool
	// isProvisional and substitute are those of each pinRequest.
	isProvisional bool
	substitute    replicaHost
}

// maxConcurrentImageCount bounds the images of one job that a host saves at once. Each has its own connections and pings.
const maxConcurrentImageCount = 24

// newSaver takes the sequence of the step's command.
func (j *job) newSaver(current *operation, sequence uint64, plan *gangpb.CheckpointPlan, replicaTimeout time.Duration, result *workerpb.Result) *saver {
	s := &saver{job: j, current: current, replicaTimeout: replicaTimeout, result: result}
	if name := plan.GetSubstitutes()[j.config.Name]; name != "" {
		s.substitute = replicaHost{name, plan.Addresses[name].GetControl()}
	}
	s.tasks, s.ctx = errgroup.WithContext(current.ctx)
	s.tasks.SetLimit(maxConcurrentImageCount)
	s.replicas = &replicaTable{ctx: s.ctx, plan: plan, operation: current.number, sequence: sequence, choices: map[int]*replicaChoice{}}
	j.replicas.Store(s.replicas)
	return s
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

type writtenImage struct {
	image       *store.Image
	storedBytes uint64
}

// writeOnce returns a function that calls write only if the operation has no image of that name yet.
func (o *operation) writeOnce(name string, write writeImageFunc) writeImageFunc {
	return func(ctx context.Context, replicaAddress string) (image *store.Image, storedBytes uint64, err error) {
		var written writtenImage
		if o.update(func() { written = o.writtenImages[name] }); written.image == nil {
			if written.image, written.storedBytes, err = write(ctx, replicaAddress); err != nil {
				return nil, 0, err
			}
			o.update(func() { o.writtenImages[name] = written })
		}
		image, err = written.image.Reopen()
		return image, written.storedBytes, err
	}
}

// recordImageFunc gets an image that both hosts have, and the second of them.
type recordImageFunc func(*gangpb.SavedImage, replicaHost)

// startImage writes and pins the next image of images in the background, and then calls record. index is that of workerpb.PendingCopy.
func (s *saver) startImage(name string, index int, images *imageSeries, write writeImageFunc, record recordImageFunc) {
	if s.keepsImages {
		write = s.current.writeOnce(name, write)
	}
	s.tasks.Go(func() error {
		if err := s.saveImage(name, index, images, write, record); err != nil {
			return fmt.Errorf("save %s: %w", name, classifyStoreError(err))
		}
		return nil
	})
}

// startSharedImage is startImage for an image that goes to the directory's replica host.
func (s *saver) startSharedImage(name string, images *imageSeries, write writeImageFunc, saved **gangpb.SavedImage) {
	s.startImage(name, s.replicas.getDirectoryIndex(), images, write, func(image *gangpb.SavedImage, _ replicaHost) { *saved = image })
}

func (s *saver) startRankImage(index int, images *imageSeries, write writeImageFunc, record func(*gangpb.SavedImage)) {
	s.startImage(s.job.formatVM(index), index, images, write, func(image *gangpb.SavedImage, replica replicaHost) {
		images.setHolders(replica.address)
		record(image)
	})
}

func (s *saver) saveImage(name string, index int, images *imageSeries, write writeImageFunc, record recordImageFunc) error {
	ctx, replica := s.ctx, s.replicas.getAttempt(index)
	stopWatching := s.watchAttempt(name, replica)
	defer func() { stopWatching() }()
	size := imageSize{totalBytes: images.beginSave(replica.ctx), newBytes: images.countPendingBytes(), holderAddresses: images.holderAddresses}
	s.replicas.setPending(index, images, size)
	defer s.replicas.setFinished(index, images)
	image, storedBytes, err := write(ctx, replica.address)
	if err != nil {
		return err
	}
	defer image.Close()
	size.totalBytes, size.newBytes = image.GetSizeBytes(), storedBytes
	s.replicas.setPending(index, images, size)
	generation := store.Generation{Incarnation: s.job.incarnation, Operation: s.current.number}
	for {
		saved, err := s.job.config.pinOnTwoHosts(replica.ctx, image, pinRequest{generation, s.isProvisional, s.substitute, replica.replicaHost})
		if err == nil {
			s.current.update(func() {
				s.result.StoredBytes += storedBytes
				record(saved, replica.replicaHost)
			})
			return nil
		}
		if failure, isRemote := errors.AsType[*workerpb.Failure](err); isRemote && failure.Host == replica.name {
			s.reportFailure(name, replica, err)
		} else if replica.ctx.Err() == nil {
			return err
		}
		stopWatching()
		select {
		case <-replica.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
		replica = s.replicas.getAttempt(index)
		stopWatching = s.watchAttempt(name, replica)
	}
}

// watchAttempt fails attempt if its host is silent before stop is called.
func (s *saver) watchAttempt(name string, attempt *replicaAttempt) (stop context.CancelFunc) {
	ctx, stop := s.job.config.watchReplica(attempt.ctx, attempt.name, attempt.address, s.replicaTimeout)
	context.AfterFunc(ctx, func() {
		if silence, isSilent := errors.AsType[*workerpb.Failure](context.Cause(ctx)); isSilent {
			s.reportFailure(name, attempt, silence)
		}
	})
	return stop
}

func (s *saver) reportFailure(name string, attempt *replicaAttempt, err error) {
	s.replicas.recordFailure(attempt, stepfailure.Classify(fmt.Errorf("save %s: %w", name, err), workerpb.Transient))
	wake(s.job.reportDue)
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
	saved, err := h.config.pinOnTwoHosts(ctx, image, pinRequest{generation: generation, replica: replicaHost{replica, replicaAddress}})
	return saved, getCause(ctx, err)
}

func (c *Config) watchReplica(ctx context.Context, replica, address string, timeout time.Duration) (context.Context, context.CancelFunc) {
	if replica == "" {
		return context.WithCancel(ctx)
	}
	return c.watchPeer(ctx, replica, address, timeout)
}

// pinRequest says how and where an image is pinned.
type pinRequest struct {
	generation store.Generation
	// isProvisional is set for an image that is only the base of the cut's.
	isProvisional bool
	// substitute, unless it is zero, holds the first copy in place of this host.
	substitute, replica replicaHost
}

func (c *Config) pinOnTwoHosts(ctx context.Context, image *store.Image, request pinRequest) (*gangpb.SavedImage, error) {
	var first, second *gangpb.Holder
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		first, err = c.pinFirstCopy(ctx, image, request)
		return err
	})
	if request.replica.name != "" {
		tasks.Go(func() (err error) {
			second, err = c.pinOnHost(ctx, image, request, request.replica)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	saved := &gangpb.SavedImage{Reference: image.GetReference(), SizeBytes: image.GetSizeBytes(), Holders: []*gangpb.Holder{first}}
	if second != nil {
		saved.Holders = append(saved.Holders, second)
	}
	return saved, nil
}

func (c *Config) pinFirstCopy(ctx context.Context, image *store.Image, request pinRequest) (*gangpb.Holder, error) {
	if substitute := request.substitute; substitute.name != "" {
		ctx, stopWatching := c.watchReplica(ctx, substitute.name, substitute.address, 0)
		defer stopWatching()
		holder, err := c.pinOnHost(ctx, image, request, substitute)
		return holder, getCause(ctx, err)
	}
	// The ID is read first, so that a wipe after the pin cannot make the empty store a holder.
	holder := &gangpb.Holder{Host: c.Name, StoreId: c.Store.GetID()}
	if request.isProvisional {
		return holder, image.PinProvisionally(ctx, request.generation)
	}
	return holder, image.Pin(ctx, request.generation)
}

// pinOnHost returns a holder without a store ID if the request is provisional.
func (c *Config) pinOnHost(ctx context.Context, image *store.Image, request pinRequest, host replicaHost) (holder *gangpb.Holder, err error) {
	if holder = (&gangpb.Holder{Host: host.name}); request.isProvisional {
		err = image.ReplicateProvisionally(ctx, host.address, request.generation)
	} else {
		holder.StoreId, err = image.Replicate(ctx, host.address, request.generation)
	}
	return holder, c.describeReplicaFailure(host.name, err)
}

// describeReplicaFailure classifies err, which store.Image.Replicate returned for the host replica. The result is a
// *workerpb.Failure, unless err is nil or this host cannot read a block.
func (c *Config) describeReplicaFailure(replica string, err error) error {
	if err == nil || errors.Is(err, store.ErrLost) || errors.Is(err, diskio.ErrAvoided) {
		return err
	}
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
