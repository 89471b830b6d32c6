package gangpb

import (
	"slices"

	"github.com/gang-cluster/gang/internal/base/destination"
)

// HasOutboundDestinations reports whether the job may connect to anything outside itself.
func (x *Job) HasOutboundDestinations() bool { return len(x.ListOutboundDestinations()) > 0 }

// ListOutboundDestinations returns the job's own destinations and the cluster's. The leader has refused invalid ones.
func (x *Job) ListOutboundDestinations() destination.List {
	own, _ := destination.Parse(x.GetSpec().GetOutboundDestinations())
	common, _ := destination.Parse(x.GetOutboundNetworks())
	return slices.Concat(own, common)
}
