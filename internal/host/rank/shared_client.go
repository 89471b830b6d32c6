package rank

import (
	"bytes"
	"context"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/protocol/pmipb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const sharedRetryDelay = 100 * time.Millisecond

// sharedClient reaches the state on the coordinator's host. It repeats a call until its context
// ends: a guest must never see a fault, and the coordinator or the leader ends the incarnation.
type sharedClient struct {
	host    *Host
	address string
	job     *gangpb.JobIncarnation
}

func (c *sharedClient) call(ctx context.Context, attempt func(workerpb.SharedClient) error) error {
	return retry.UntilSuccess(ctx, sharedRetryDelay, func() error {
		client, err := c.host.ConnectShared(c.address)
		if err != nil {
			return err
		}
		return attempt(client)
	})
}

// Barrier implements pmi.Backend.
func (c *sharedClient) Barrier(ctx context.Context, request *pmipb.BarrierRequest) (response *pmipb.BarrierResponse, err error) {
	err = c.call(ctx, func(client workerpb.SharedClient) (err error) {
		response, err = client.Barrier(ctx, &workerpb.BarrierRequest{Job: c.job, Barrier: request})
		return err
	})
	return response, err
}

func (c *sharedClient) appendLog(ctx context.Context, output *gangpb.LogRecord, endOfStream bool) error {
	return c.call(ctx, func(client workerpb.SharedClient) error {
		_, err := client.AppendLog(ctx, &workerpb.AppendLogRequest{Job: c.job, Output: output, EndOfStream: endOfStream})
		return err
	})
}

// readStdin calls onNoClient, unless it is nil, after each worker.StdinCheckInterval without input and without a client.
func (c *sharedClient) readStdin(ctx context.Context, offset uint64, onNoClient func()) (data []byte, err error) {
	err = c.call(ctx, func(client workerpb.SharedClient) error {
		chunk, err := client.ReadStdin(ctx, &workerpb.ReadStdinRequest{Job: c.job, Offset: offset})
		if data = chunk.GetData(); status.Code(err) == codes.OutOfRange && onNoClient != nil {
			onNoClient()
		}
		return err
	})
	return data, err
}

// watchUnpausedTime passes each reading of the coordinator's clock to handle, until ctx ends.
func (c *sharedClient) watchUnpausedTime(ctx context.Context, handle func(time.Duration)) {
	_ = c.call(ctx, func(client workerpb.SharedClient) error {
		stream, err := client.WatchUnpausedTime(ctx, c.job)
		for err == nil {
			var reading *durationpb.Duration
			if reading, err = stream.Recv(); err == nil {
				handle(reading.AsDuration())
			}
		}
		return err
	})
}

func (c *sharedClient) dialDirectory(ctx context.Context) (net.Conn, error) {
	return c.dial(ctx, c.address, worker.DirectoryServer)
}

func (c *sharedClient) dialVolume(ctx context.Context, address string) (net.Conn, error) {
	return c.dial(ctx, address, worker.DirectoryVolume)
}

func (c *sharedClient) dial(ctx context.Context, address string, service worker.DirectoryService) (net.Conn, error) {
	var header bytes.Buffer
	if _, err := protodelim.MarshalTo(&header, c.job); err != nil {
		return nil, err
	}
	conn, err := c.host.DialDirectory(ctx, address, service)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write(append(header.Bytes(), byte(service))); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}
