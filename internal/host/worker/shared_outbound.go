package worker

import (
	"context"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/gateway"
)

func (j *job) openGateway(shared *sharedState, description *gangpb.Job) *gateway.Gateway {
	shared.placedJob.Store(description)
	return gateway.New(j.ctx, gateway.Config{
		Destinations: description.ListOutboundDestinations(), WaitUntilAllowed: func(ctx context.Context) error { return j.waitUntilIntact(ctx, shared) },
		LocalAddress: gangpb.JobCallAddress, ServeLocally: j.newJobCallServer(shared, description),
		WaitForPublication: func(ctx context.Context) error { return j.waitForPublication(ctx, shared) },
	})
}

// CallGateway implements workerpb.SharedServer.
func (h *Host) CallGateway(ctx context.Context, request *workerpb.CallGatewayRequest) (*vnetpb.GatewayResponse, error) {
	_, shared, err := h.getShared(request.Job)
	if err != nil {
		return nil, err
	}
	return shared.gateway.Execute(ctx, request.Request)
}

// ExitWithholder is a Rank that may have work left after its exit, of which the coordinator must not learn yet.
type ExitWithholder interface {
	WithholdsExit(exit *workerpb.RankExit) bool
}

func (m *member) withholdsExit(exit *workerpb.RankExit) bool {
	withholder, ok := m.Rank.(ExitWithholder)
	return ok && withholder.WithholdsExit(exit)
}
