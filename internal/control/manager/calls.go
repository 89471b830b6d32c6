package manager

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// startCall sends the call in the background, and posts its result to the core.
func (d *driver) startCall(call leader.Call) {
	ctx, cancel := context.WithTimeout(d.ctx, call.Timeout)
	d.cancelCalls[call.ID] = cancel
	go func() {
		result := d.invokeAgent(ctx, call)
		if _, isPing := call.Request.(*emptypb.Empty); isPing {
			result.Refused = result.Err != nil && isRefused(ctx, call.Address)
		} else if _, isProbe := call.Request.(*gangpb.ProbeHostRequest); result.Err != nil && !isProbe && !errors.Is(ctx.Err(), context.Canceled) {
			d.logger.Warn("call to agent failed", "request", proto.MessageName(call.Request), "address", call.Address, "error", result.Err)
		}
		d.post(func(core *leader.Core) {
			d.forgetCall(call.ID)
			core.CompleteCall(call.ID, result)
		})
	}()
}

func (d *driver) forgetCall(id leader.CallID) {
	if cancel, found := d.cancelCalls[id]; found {
		cancel()
		delete(d.cancelCalls, id)
	}
}

func (d *driver) getAgent(address string) (gangpb.AgentClient, error) {
	conn, err := d.agents.Get(address)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "connect to agent at %s: %v", address, err)
	}
	return gangpb.NewAgentClient(conn), nil
}

func (d *driver) invokeAgent(ctx context.Context, call leader.Call) (result leader.CallResult) {
	agent, err := d.getAgent(call.Address)
	if err != nil {
		return leader.CallResult{Err: err}
	}
	switch request := call.Request.(type) {
	case *emptypb.Empty:
		reply, err := agent.Ping(ctx, request)
		result = leader.CallResult{InstanceID: reply.GetInstanceId(), Err: err}
	case *gangpb.ProbeHostRequest:
		_, result.Err = agent.ProbeHost(ctx, request)
	case *gangpb.MeasureLinkRequest:
		result.Link, result.Err = agent.MeasureLink(ctx, request)
	case *gangpb.CopyImageRequest:
		result.Holder, result.Err = agent.CopyImage(ctx, request)
	case *gangpb.CheckpointRequest:
		_, result.Err = agent.Checkpoint(ctx, request)
	case *gangpb.MigrateRequest:
		_, result.Err = agent.Migrate(ctx, request)
	case *gangpb.OverlayInputRequest:
		result.Checkpoint, result.Err = agent.OverlayInput(ctx, request)
	case *gangpb.SaveLogRequest:
		result.Log, result.Err = agent.SaveLog(ctx, request)
	case *gangpb.DeliverOutputRequest:
		result.Delivery, result.Err = agent.DeliverOutput(ctx, request)
	default:
		panic(fmt.Sprintf("call %d has a request of type %T, which gangpb.Agent lacks", call.ID, request))
	}
	return result
}

// isRefused reports whether the host's kernel says that nothing listens at address. A failed gRPC
// call cannot show this: it may have failed on an old connection, while the agent is alive.
func isRefused(ctx context.Context, address string) bool {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
