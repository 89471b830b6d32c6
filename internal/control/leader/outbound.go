package leader

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/destination"
	"github.com/gang-cluster/gang/internal/base/pki"
)

func checkOutboundDestinations(caller pki.Identity, spec *gangpb.JobSpec) error {
	if _, err := destination.Parse(spec.GetOutboundDestinations()); err != nil {
		return convertSpecError(err)
	}
	if len(spec.GetOutboundDestinations()) > 0 && caller.Role != pki.RoleAdmin {
		return status.Error(codes.PermissionDenied, "only an administrator may use --connect; the managers' outbound_networks apply to every job without it")
	}
	return nil
}
