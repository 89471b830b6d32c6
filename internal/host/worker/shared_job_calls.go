package worker

import (
	"bufio"
	"context"
	"net"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/api/gangpb"
)

// maxJobCallCount bounds the calls of one job that are in progress, and so their memory.
const maxJobCallCount = 16

// newJobCallServer returns a function that answers the gangpb.JobCall on a connection, and closes that.
func (j *job) newJobCallServer(shared *sharedState, description *gangpb.Job) func(context.Context, net.Conn) {
	slots, fence := make(chan struct{}, maxJobCallCount), &gangpb.JobIncarnation{JobId: description.Id, Incarnation: description.Incarnation}
	return func(ctx context.Context, conn net.Conn) {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return
		}
		call, result := &gangpb.JobCall{}, &gangpb.JobCallResult{}
		err := protodelim.UnmarshalOptions{MaxSize: gangpb.MaxJobCallBytes}.UnmarshalFrom(bufio.NewReader(conn), call)
		switch {
		case err != nil:
		case call.GetAwaitCommit():
			shared.files.RequireSnapshot()
			err = j.waitForPublication(ctx, shared)
		default:
			result, err = j.config.CallForJob(ctx, fence, call)
		}
		if ctx.Err() != nil {
			return // The caller repeats the call in the next incarnation.
		}
		if err != nil {
			result = &gangpb.JobCallResult{ErrorCode: uint32(status.Code(err)), ErrorMessage: status.Convert(err).Message()}
		}
		_, _ = protodelim.MarshalTo(conn, result) // The caller repeats a call that has no answer.
	}
}
