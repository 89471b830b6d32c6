package client

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/delivery"
)

// errStreamEnded is the transient error for a stream that was expected to continue.
var errStreamEnded = status.Error(codes.Unavailable, "the manager ended the stream")

// FollowJob calls onChange, if it is not nil, with the job now and after every change, and
// returns the job once it has ended. It waits without limit for managers that are unreachable.
// For a job that is requeued, it continues with the next run.
func (c *Client) FollowJob(ctx context.Context, idOrName string, onChange func(*gangpb.Job)) (*gangpb.Job, error) {
	for {
		job, err := c.followJobUntil(ctx, idOrName, onChange, func(job *gangpb.Job) bool { return job.GetState().IsFinal() })
		if idOrName = job.GetSpec().GetSlurm().GetNextRunId(); err != nil || idOrName == "" {
			return job, err
		}
		if _, err := c.FollowDelivery(ctx, job); err != nil && status.Code(err) != codes.NotFound {
			return nil, err
		}
	}
}

// RequestDelivery has the effect of SubmitOptions.IsUnattended on a job that is not yet ending.
func (c *Client) RequestDelivery(ctx context.Context, job *gangpb.Job) error {
	identities, err := delivery.MarkOutputDirectory(job.GetSpec())
	if err == nil {
		_, err = c.UpdateJob(ctx, &gangpb.UpdateJobRequest{Job: job.GetId(), OutputIdentities: identities})
	}
	return err
}

// WaitForDelivery returns the job once no host is about to write its output, and confirms an output that one wrote.
func (c *Client) WaitForDelivery(ctx context.Context, job *gangpb.Job) (*gangpb.Job, error) {
	job, err := c.FollowDelivery(ctx, job)
	if err == nil && job.IsDelivered() && !job.GetHasUnfetchedOutput() {
		c.confirmOutput(ctx, job, &gangpb.ConfirmOutputRequest{})
	}
	return job, err
}

// FollowDelivery is WaitForDelivery without the confirmation.
func (c *Client) FollowDelivery(ctx context.Context, job *gangpb.Job) (*gangpb.Job, error) {
	if !job.IsDeliveryExpected() {
		return job, nil
	}
	return c.followJobUntil(ctx, job.GetId(), nil, func(job *gangpb.Job) bool { return !job.IsDeliveryExpected() })
}

func (c *Client) followJobUntil(ctx context.Context, idOrName string, onChange func(*gangpb.Job), isDone func(*gangpb.Job) bool) (*gangpb.Job, error) {
	var job *gangpb.Job
	request := &gangpb.JobRequest{Job: idOrName}
	err := repeatStream(ctx, func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := c.WatchJob(ctx, request)
		for err == nil {
			if job, err = stream.Recv(); err != nil {
				break
			}
			// A name could select a newer job after a reconnection.
			request = &gangpb.JobRequest{Job: job.GetId()}
			if onChange != nil {
				onChange(job)
			}
			if isDone(job) {
				return nil
			}
		}
		if errors.Is(err, io.EOF) {
			return errStreamEnded
		}
		return err
	})
	return job, err
}

// followIncarnations runs task for each incarnation of a job, once it has a coordinator. The
// task's context ends when the incarnation does, and the next task starts after it has returned.
// An error of a task whose context has not ended is returned. beforeEnd, if it is not nil, may
// delay the end of the last task.
func (c *Client) followIncarnations(ctx context.Context, idOrName string, task func(context.Context, *gangpb.Job) error, beforeEnd func(job *gangpb.Job, taskDone <-chan struct{})) (*gangpb.Job, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	type assignment struct {
		incarnation uint64
		address     string
	}
	var current assignment
	var taskDone chan struct{}
	stopTask := func() {}
	job, err := c.FollowJob(ctx, idOrName, func(job *gangpb.Job) {
		next := assignment{job.GetIncarnation(), getLiveAddress(job).GetControl()}
		if next == current || job.GetState().IsFinal() {
			return
		}
		stopTask()
		if current = next; next.address == "" {
			return
		}
		taskCtx, cancel := context.WithCancel(ctx)
		done := make(chan struct{})
		taskDone, stopTask = done, func() { cancel(); <-done }
		go func() {
			defer close(done)
			if err := task(taskCtx, job); err != nil && taskCtx.Err() == nil {
				fail(err)
			}
		}()
	})
	if err == nil && beforeEnd != nil && taskDone != nil {
		beforeEnd(job, taskDone)
	}
	stopTask()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return job, err
}

// getLiveAddress returns the address of the host that keeps the job's live standard streams, or nil.
func getLiveAddress(job *gangpb.Job) *gangpb.HostAddress {
	host := job.GetCoordinator()
	if host == "" && job.GetSpec().GetKind() == gangpb.JobKind_JOB_KIND_BATCH && len(job.GetRanks()) > 0 {
		host = job.GetRanks()[0].GetHost()
	}
	return job.GetAddresses()[host]
}

// ReadEvents calls handle once for each event of a job, or of the cluster if idOrName is empty,
// in order. With follow it continues until ctx ends.
func (c *Client) ReadEvents(ctx context.Context, idOrName string, follow bool, handle func(*gangpb.Event) error) error {
	return c.ReadEventBatches(ctx, &gangpb.ListEventsRequest{Job: idOrName, Follow: follow}, func(events []*gangpb.Event) error {
		for _, event := range events {
			if err := handle(event); err != nil {
				return err
			}
		}
		return nil
	})
}

// ReadEventBatches is ReadEvents for any request. It passes on the events that arrive together.
func (c *Client) ReadEventBatches(ctx context.Context, request *gangpb.ListEventsRequest, handle func([]*gangpb.Event) error) error {
	request = proto.CloneOf(request)
	if request.GetJob() != "" {
		job, err := c.GetJob(ctx, &gangpb.JobRequest{Job: request.GetJob()})
		if err != nil {
			return err
		}
		request.Job = job.GetId()
	}
	read := func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := c.ListEvents(ctx, proto.CloneOf(request))
		if err != nil {
			return err
		}
		return receiveAll(stream, func(batch *gangpb.EventBatch) error {
			for _, event := range batch.GetEvents() {
				request.AfterSequence = event.GetSequence()
			}
			return handle(batch.GetEvents())
		})
	}
	if request.GetFollow() {
		return repeatStream(ctx, read)
	}
	return repeatTransfer(ctx, read)
}

// receiveAll passes each message to handle, and returns nil at the end of the stream.
func receiveAll[Message any](stream grpc.ServerStreamingClient[Message], handle func(*Message) error) error {
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = handle(message)
		}
		if err != nil {
			return err
		}
	}
}
