package worker

import (
	"context"
	"net"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/gateway"
)

func (j *job) openGateway(shared *sharedState, description *gangpb.Job) *gateway.Gateway {
	shared.placedJob.Store(description)
	serveCall := j.newJobCallServer(shared, description)
	return gateway.New(j.ctx, gateway.Config{
		Destinations: description.ListOutboundDestinations(), WaitUntilAllowed: func(ctx context.Context) error { return j.waitUntilIntact(ctx, shared) },
		LocalAddress: gangpb.JobCallAddress,
		ServeLocally: func(ctx context.Context, conn net.Conn) {
			defer shared.calls.beginCall()()
			serveCall(ctx, conn)
		},
		WaitForPublication: func(ctx context.Context) error {
			defer shared.calls.beginCall()()
			return j.waitForPublication(ctx, shared)
		},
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

// Sender is a Rank whose outbound bytes may wait for a cut that omits the ranks.
type Sender interface {
	// HasUnsentBytes is false unless the VM, or one of its ranks, has exited on its own. It may be called at any time.
	HasUnsentBytes() bool
	// FlushFiles takes the place of BeginCapture in such a cut.
	FlushFiles(ctx context.Context) error
}

func (m *member) hasUnsentBytes() bool {
	sender, ok := m.Rank.(Sender)
	return ok && sender.HasUnsentBytes()
}

func (m *member) flushFiles(ctx context.Context) error {
	if sender, ok := m.Rank.(Sender); ok {
		return sender.FlushFiles(ctx)
	}
	return nil
}
