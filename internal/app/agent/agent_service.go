package agent

import (
	"context"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/base/timedcall"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// eventFlushTimeout bounds the wait that lets a caller find its task's events when the task returns.
const eventFlushTimeout = time.Second

// copyStallTimeout ends a repair or verification that moves no data.
const copyStallTimeout = time.Minute

// A requested migration is repeated if it finds a rank in a state that cannot be saved for a moment.
const (
	maxMigrationAttemptCount = 6
	migrationRetryDelay      = 50 * time.Millisecond
)

// agentService implements gangpb.AgentServer.
type agentService struct {
	gangpb.UnimplementedAgentServer
	*agent
}

func (s *agentService) Ping(context.Context, *emptypb.Empty) (*gangpb.PingResponse, error) {
	return &gangpb.PingResponse{InstanceId: s.description.InstanceId}, nil
}

func (s *agentService) ProbeHost(ctx context.Context, request *gangpb.ProbeHostRequest) (*emptypb.Empty, error) {
	if err := s.ping(ctx, request.GetAddress().GetControl()); err != nil {
		return nil, err
	}
	return &emptypb.Empty{}, probeStreamAddress(ctx, request.GetAddress().GetStream())
}

// probeStreamAddress returns nil if a stream between ranks could be opened to address.
func probeStreamAddress(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

func (s *agentService) Checkpoint(ctx context.Context, request *gangpb.CheckpointRequest) (*emptypb.Empty, error) {
	return s.runTask(ctx, request.Job, coordinator.Task{Checkpoint: request})
}

func (s *agentService) Migrate(ctx context.Context, request *gangpb.MigrateRequest) (*emptypb.Empty, error) {
	return s.runTask(ctx, request.Job, coordinator.Task{Migrate: request})
}

func (s *agentService) runTask(ctx context.Context, target *gangpb.JobIncarnation, task coordinator.Task) (*emptypb.Empty, error) {
	running := s.coordinators.find(target)
	if running == nil {
		return nil, status.Errorf(codes.Unavailable, "host %s does not coordinate incarnation %d of job %s", s.config.Name, target.GetIncarnation(), target.GetJobId())
	}
	attemptCount := 0
	// The coordinator repeats a cut by itself, but not a migration.
	err := retry.Until(ctx, migrationRetryDelay, func() (bool, error) {
		err := running.RunTask(ctx, task)
		attemptCount++
		return task.Migrate == nil || !stepfailure.IsMomentary(err) || attemptCount == maxMigrationAttemptCount, err
	})
	flushCtx, cancel := context.WithTimeout(ctx, eventFlushTimeout)
	defer cancel()
	s.events.flush(flushCtx)
	switch {
	case err == nil:
		return &emptypb.Empty{}, nil
	case errors.Is(err, coordinator.ErrStale) || errors.Is(err, coordinator.ErrEnding):
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	default:
		return nil, status.Error(codes.Aborted, err.Error())
	}
}

// CopyImage also returns if the disk hangs, so that the leader tries another host.
func (s *agentService) CopyImage(ctx context.Context, request *gangpb.CopyImageRequest) (*gangpb.Holder, error) {
	var holder *gangpb.Holder
	err := timedcall.RunWhileAdvancing(ctx, copyStallTimeout, func() uint64 { return s.store.GetTransferredBytes(request.JobId) }, func(ctx context.Context) (err error) {
		holder, err = s.copyImage(ctx, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	return holder, nil
}

func (s *agentService) copyImage(ctx context.Context, request *gangpb.CopyImageRequest) (*gangpb.Holder, error) {
	image, err := worker.OpenSavedImage(ctx, s.store, &gangpb.Job{Id: request.JobId, Addresses: request.Addresses}, request.Image)
	if err != nil {
		return nil, convertStoreError(err)
	}
	defer image.Close()
	// The ID is read first, so that a wipe after the pin cannot make the empty store a holder.
	storeID := s.store.GetID()
	s.retention.surplus.recordCopy(request)
	generation := convertGeneration(request.Generation)
	if request.IsRestored {
		generation = image.ClampGeneration(generation)
	}
	class := pacing.Repair
	if request.IsUrgent {
		class = pacing.Urgent
	}
	if err := image.Pin(pacing.WithClass(ctx, class), generation); err != nil {
		return nil, convertStoreError(err)
	}
	return &gangpb.Holder{Host: s.config.Name, StoreId: storeID}, nil
}

// convertStoreError gives err the status code that tells the caller whether to try elsewhere.
func convertStoreError(err error) error {
	switch {
	case errors.Is(err, store.ErrLost):
		return status.Error(codes.DataLoss, err.Error())
	case errors.Is(err, store.ErrUnavailable) || errors.Is(err, store.ErrDiskFull) || errors.Is(err, diskio.ErrAvoided):
		return status.Error(codes.Unavailable, err.Error())
	default:
		return err
	}
}
