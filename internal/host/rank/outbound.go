package rank

import (
	"context"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// failureFlushTimeout is how long the bytes of a rank that has failed may take. No cut can publish its files any more.
const failureFlushTimeout = 2 * time.Second

func (c *sharedClient) callGateway(ctx context.Context, request *vnetpb.GatewayRequest) (response *vnetpb.GatewayResponse, err error) {
	err = c.call(ctx, func(client workerpb.SharedClient) (err error) {
		response, err = client.CallGateway(ctx, &workerpb.CallGatewayRequest{Job: c.job, Request: request})
		return err
	})
	return response, err
}

// WithholdsExit implements worker.ExitWithholder. It keeps the job from ending before the last bytes of the VM are sent.
// These may wait for a cut, in which the VM takes part as one that has exited.
func (r *Rank) WithholdsExit(exit *workerpb.RankExit) bool {
	if r.isStopping() || exit.Abnormal && time.Since(exit.Time.AsTime()) > failureFlushTimeout {
		return false
	}
	return !r.endpoint.GetOutbound().IsFlushed() // A VM that has an exit has its endpoint.
}
