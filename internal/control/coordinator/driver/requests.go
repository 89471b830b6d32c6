package driver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// retryDelay is the wait before a request to the leader, or a watch, is repeated.
const retryDelay = 100 * time.Millisecond

func (d *Driver) send(request coordinator.Request) coordinator.Reply {
	reply := coordinator.Reply{RequestID: request.ID}
	if command, ok := request.Message.(*workerpb.Command); ok {
		reply.Message, reply.Err = d.execute(request.Address, command)
		return reply
	}
	startTime, stepName := time.Now(), proto.MessageName(request.Message).Name()
	d.config.Logger.Debug("step starts", "step", stepName)
	defer func() {
		d.config.Logger.Debug("step", "step", stepName, "duration", time.Since(startTime), "error", reply.Err)
	}()
	reply.Err = retry.Until(d.ctx, retryDelay, func() (bool, error) {
		var err error
		reply.Message, err = d.callLeader(request.Message)
		switch status.Code(err) {
		case codes.OK:
			return true, nil
		case codes.FailedPrecondition:
			return true, coordinator.ErrStale
		case codes.Aborted, codes.ResourceExhausted, codes.InvalidArgument, codes.NotFound, codes.PermissionDenied:
			return true, fmt.Errorf("%w: %s", coordinator.ErrRefused, status.Convert(err).Message())
		default:
			return false, err
		}
	})
	return reply
}

func (d *Driver) execute(address string, command *workerpb.Command) (*workerpb.Result, error) {
	conn, err := d.config.Connect(address)
	if err != nil {
		return nil, err
	}
	result, err := workerpb.NewWorkerClient(conn).Execute(d.ctx, command)
	if status.Code(err) != codes.Unavailable {
		return result, err
	}
	// A connection that predates a host's power loss fails at its first use, although the host is
	// back. The host's fence rejects the repeat of a step that did arrive.
	if repeated, repeatErr := workerpb.NewWorkerClient(conn).Execute(d.ctx, command); repeatErr == nil && repeated.GetFailure().GetKind() != workerpb.Stale {
		return repeated, nil
	}
	return nil, err
}

func (d *Driver) callLeader(message proto.Message) (proto.Message, error) {
	leader := d.config.Leader
	switch request := message.(type) {
	case *gangpb.ReportStartedRequest:
		return leader.ReportStarted(d.ctx, request)
	case *gangpb.PlanCheckpointRequest:
		return leader.PlanCheckpoint(d.ctx, request)
	case *gangpb.CommitCheckpointRequest:
		return leader.CommitCheckpoint(d.ctx, request)
	case *gangpb.ReserveMigrationRequest:
		return leader.ReserveMigration(d.ctx, request)
	case *gangpb.FinishMigrationRequest:
		return leader.FinishMigration(d.ctx, request)
	case *gangpb.RequestRestartRequest:
		d.config.Logger.Warn("requesting a restart", "reason", request.Reason)
		return leader.RequestRestart(d.ctx, request)
	case *gangpb.EndJobRequest:
		return leader.EndJob(d.ctx, request)
	default:
		return nil, status.Errorf(codes.InvalidArgument, "%s is not a request to the leader", proto.MessageName(message))
	}
}

func (d *Driver) updateWatches(addresses map[string]string) {
	for host, cancel := range d.watches {
		if _, watched := addresses[host]; !watched {
			cancel()
			delete(d.watches, host)
		}
	}
	for host, address := range addresses {
		if d.watches[host] == nil {
			ctx, cancel := context.WithCancel(d.ctx)
			d.watches[host] = cancel
			d.tasks.Go(func() {
				// The coordinator judges a host by its silence, so a broken stream is only reopened.
				_ = retry.Until(ctx, retryDelay, func() (bool, error) { return false, d.watch(ctx, host, address) })
			})
		}
	}
}

func (d *Driver) watch(ctx context.Context, host, address string) error {
	conn, err := d.config.Connect(address)
	if err != nil {
		return err
	}
	stream, err := workerpb.NewWorkerClient(conn).Watch(ctx, d.GetIncarnation())
	if err != nil {
		return err
	}
	for {
		report, err := stream.Recv()
		if err != nil {
			return err
		}
		d.post(coordinator.HostReport{Host: host, Report: report})
	}
}

// packerSet holds a workerpb.NewPacker for each command of one event.
type packerSet map[*workerpb.Command]func() (func(host string) *workerpb.Command, error)

// getPackFunc returns a function that returns the form of request for the wire. That may run on any goroutine.
func (s *packerSet) getPackFunc(request coordinator.Request) func() coordinator.Request {
	command, isCommand := request.Message.(*workerpb.Command)
	if !isCommand {
		return func() coordinator.Request { return request }
	}
	if *s == nil {
		*s = packerSet{}
	}
	if (*s)[command] == nil {
		(*s)[command] = sync.OnceValues(func() (func(string) *workerpb.Command, error) { return workerpb.NewPacker(command) })
	}
	getPacker := (*s)[command]
	return func() coordinator.Request {
		// A command that cannot be encoded here fails in the same way when it is sent.
		if pack, err := getPacker(); err == nil {
			request.Message = pack(request.Host)
		}
		return request
	}
}
