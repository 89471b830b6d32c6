package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// timelineTimeout keeps a display responsive while the coordinator's host is silent.
const timelineTimeout = 2 * time.Second

// GetTimeline returns the rank timings of job's current incarnation from startTime on, at the finest
// resolution that covers span. job comes from GetJob or WatchJob. The timeline is empty unless it is
// a running MPI job.
func (c *Client) GetTimeline(ctx context.Context, job *gangpb.Job, span time.Duration, startTime time.Time) (*gangpb.Timeline, error) {
	if job.GetState() != gangpb.JobState_JOB_STATE_RUNNING || job.GetSpec().GetKind() != gangpb.JobKind_JOB_KIND_MPI {
		return &gangpb.Timeline{}, nil
	}
	agent, err := c.connectToAgent(getLiveAddress(job))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timelineTimeout)
	defer cancel()
	return agent.GetTimeline(ctx, &gangpb.GetTimelineRequest{JobId: job.GetId(), Span: durationpb.New(span), StartTime: timestamppb.New(startTime)})
}
