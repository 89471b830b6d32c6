package rank

import (
	"context"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func (c *sharedClient) callGateway(ctx context.Context, request *vnetpb.GatewayRequest) (response *vnetpb.GatewayResponse, err error) {
	err = c.call(ctx, func(client workerpb.SharedClient) (err error) {
		response, err = client.CallGateway(ctx, &workerpb.CallGatewayRequest{Job: c.job, Request: request})
		return err
	})
	return response, err
}

// WithholdsExit implements worker.ExitWithholder. It keeps the job from ending before the last bytes of the VM are sent.
// These may wait for a cut, in which the VM takes part as one that has exited. Those of a rank that has failed are sent while the job stops.
func (r *Rank) WithholdsExit(exit *workerpb.RankExit) bool {
	return !r.isStopping() && !exit.Abnormal && !r.endpoint.GetOutbound().IsFlushed() // A VM that has an exit has its endpoint.
}

// HasUnsentBytes implements worker.Sender.
func (r *Rank) HasUnsentBytes() bool { return r.hasExited() && !r.endpoint.GetOutbound().IsFlushed() }

// FlushFiles implements worker.Sender.
func (r *Rank) FlushFiles(ctx context.Context) error {
	if r.frozen == nil {
		return nil
	}
	defer context.AfterFunc(ctx, r.mount.AbandonWritebacks)()
	return r.mount.Flush(ctx)
}

func (r *Rank) hasExited() bool {
	select {
	case <-r.exited:
		return true
	default:
		return false
	}
}
