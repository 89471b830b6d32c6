package worker

import (
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/runclock"
)

// RunClockReader is a Rank that follows Shared.WatchUnpausedTime. The method may be called at any time.
type RunClockReader interface {
	ReadRunClock() (reading runclock.Reading, isValid bool)
}

func (m *member) getRunClock() runclock.Clock {
	if reader, ok := m.Rank.(RunClockReader); ok {
		return reader.ReadRunClock
	}
	return runclock.NewWallClock()
}

// clockFeed holds the newest reading of the coordinator's clock for the job's hosts.
type clockFeed struct {
	mu sync.Mutex
	// next is nil while nobody waits for it.
	next *clockUpdate
}

type clockUpdate struct {
	// unpausedTime is valid once published is closed.
	unpausedTime time.Duration
	published    chan struct{}
}

func (f *clockFeed) getNextUpdate() *clockUpdate {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.next == nil {
		f.next = &clockUpdate{published: make(chan struct{})}
	}
	return f.next
}

func (f *clockFeed) publish(unpausedTime time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.next != nil {
		f.next.unpausedTime = unpausedTime
		close(f.next.published)
		f.next = nil
	}
}

// RecordUnpausedTime passes on the coordinator's clock of an incarnation that this host coordinates.
func (h *Host) RecordUnpausedTime(target *gangpb.JobIncarnation, unpausedTime time.Duration) {
	if _, shared, err := h.getShared(target); err == nil {
		shared.files.RecordUnpausedTime(unpausedTime)
		shared.clock.publish(unpausedTime)
	}
}

// WatchUnpausedTime implements workerpb.SharedServer.
func (h *Host) WatchUnpausedTime(target *gangpb.JobIncarnation, stream grpc.ServerStreamingServer[durationpb.Duration]) error {
	for {
		j, shared, err := h.getShared(target)
		if err != nil {
			return err
		}
		update := shared.clock.getNextUpdate()
		select {
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		case <-j.ctx.Done():
		case <-update.published:
			if err := stream.Send(durationpb.New(update.unpausedTime)); err != nil {
				return err
			}
		}
	}
}
