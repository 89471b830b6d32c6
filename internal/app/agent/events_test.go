package agent

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

type recordingControl struct {
	gangpb.ControlClient
	batches []*gangpb.EventBatch
	// failureCount is the number of calls that still find no leader.
	failureCount int
}

func (c *recordingControl) PublishEvents(_ context.Context, batch *gangpb.EventBatch, _ ...grpc.CallOption) (*emptypb.Empty, error) {
	if c.failureCount > 0 {
		c.failureCount--
		return nil, status.Error(codes.Unavailable, "no leader")
	}
	c.batches = append(c.batches, batch)
	return &emptypb.Empty{}, nil
}

func TestEventsThatTheLeaderWouldKeepOutlastItsAbsence(t *testing.T) {
	const jobCount, surplusCount = 6, 10
	control := &recordingControl{failureCount: 2}
	publisher := newEventPublisher(control, slog.New(slog.DiscardHandler))
	var expected, actual []*gangpb.Event
	for index := range jobCount * (leader.MaxJobEventCount + surplusCount) {
		event := &gangpb.Event{Job: strconv.Itoa(index % jobCount), Type: gangpb.EventJobHeld}
		if publisher.publish(event); index >= jobCount*surplusCount {
			expected = append(expected, event)
		}
	}
	go func() { _ = publisher.run(t.Context()) }()
	publisher.flush(t.Context())
	for _, batch := range control.batches {
		if len(batch.Events) > maxEventBatchSize {
			t.Errorf("a batch has %d events, expected at most %d", len(batch.Events), maxEventBatchSize)
		}
		actual = append(actual, batch.Events...)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("%d events were sent before the flush ended, expected the newest %d in order", len(actual), len(expected))
	}
}
