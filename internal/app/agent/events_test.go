package agent

import (
	"context"
	"log/slog"
	"strconv"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
)

type recordingControl struct {
	gangpb.ControlClient
	batches []*gangpb.EventBatch
}

func (c *recordingControl) PublishEvents(_ context.Context, batch *gangpb.EventBatch, _ ...grpc.CallOption) (*emptypb.Empty, error) {
	c.batches = append(c.batches, batch)
	return &emptypb.Empty{}, nil
}

func TestFullEventQueueDropsNewestAndKeepsOrder(t *testing.T) {
	control := &recordingControl{}
	publisher := newEventPublisher(control, slog.New(slog.DiscardHandler))
	for index := range eventQueueLength + 10 {
		publisher.publish(&gangpb.Event{Message: strconv.Itoa(index)})
	}
	go func() { _ = publisher.run(t.Context()) }()
	publisher.flush(t.Context())
	count := 0
	for _, batch := range control.batches {
		if len(batch.Events) > maxEventBatchSize {
			t.Errorf("a batch has %d events, expected at most %d", len(batch.Events), maxEventBatchSize)
		}
		for _, event := range batch.Events {
			if event.Message != strconv.Itoa(count) {
				t.Fatalf("event %d is %q", count, event.Message)
			}
			count++
		}
	}
	if count != eventQueueLength {
		t.Errorf("%d events were sent before the flush ended, expected %d", count, eventQueueLength)
	}
}
