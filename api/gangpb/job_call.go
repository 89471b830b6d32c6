package gangpb

import (
	"net/netip"
	"slices"

	"github.com/gang-cluster/gang/internal/base/destination"
)

// MaxJobCallBytes bounds an encoded JobCall. It exceeds a script and a spec of the highest sizes.
const MaxJobCallBytes = 5 << 20

// JobCallAddress is where a job of sbatch reaches its coordinator's host. No packet has it.
var JobCallAddress = netip.MustParseAddrPort("198.19.255.1:7400")

// ListGatewayDestinations adds JobCallAddress to ListOutboundDestinations, if the job may use it.
func (x *Job) ListGatewayDestinations() destination.List {
	if x.GetSpec().GetSlurm() == nil {
		return x.ListOutboundDestinations()
	}
	own, _ := destination.Parse([]string{JobCallAddress.String()}) // The text is valid.
	return slices.Concat(x.ListOutboundDestinations(), own)
}
