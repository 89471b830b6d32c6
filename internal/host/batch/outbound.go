package batch

import (
	"context"
	"time"

	"github.com/gang-cluster/gang/internal/runtime/gateway"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

// flushTimeout bounds the wait for a peer that does not read the last bytes of a command that has exited.
const flushTimeout = time.Minute

// openOutbound gives the job a gateway of its own. It publishes no files before its end, so its bytes wait for none.
func (j *job) openOutbound() (outbound *vnet.Outbound, closeOutbound func()) {
	destinations := j.description.ListOutboundDestinations()
	own := gateway.New(j.ctx, gateway.Config{Destinations: destinations, WaitUntilAllowed: j.config.WaitUntilMember})
	outbound = vnet.NewOutbound(vnet.OutboundConfig{Destinations: destinations, CallGateway: own.Execute}, vnet.GetRankAddress(0))
	return outbound, func() {
		own.Close()
		outbound.Close()
	}
}

func (j *job) flushOutbound(outbound *vnet.Outbound) {
	ctx, cancel := context.WithTimeout(j.ctx, flushTimeout)
	defer cancel()
	outbound.WaitUntilFlushed(ctx)
}
