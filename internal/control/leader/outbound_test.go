package leader_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

func TestOnlyAdministratorsNameValidDestinations(t *testing.T) {
	for _, testCase := range []struct {
		caller      pki.Identity
		destination string
		expected    codes.Code
	}{{admin, "192.0.2.1:80", codes.OK}, {admin, "server:80", codes.InvalidArgument}, {ordinaryUser, "192.0.2.1:80", codes.PermissionDenied}} {
		h, spec := newHarness(t, 2), newSpec(1)
		spec.OutboundDestinations = []string{testCase.destination}
		_, err := h.core.CreateJob(testCase.caller, &gangpb.CreateJobRequest{Spec: spec})
		h.expectCode(err, testCase.expected)
	}
}

func TestJobThatRunsOnceHasOneProgram(t *testing.T) {
	h, spec := newHarness(t, 2), newSpec(1)
	spec.RunsOnce, spec.Programs = true, append(spec.Programs, spec.Programs[0])
	_, err := h.trySubmit(spec)
	h.expectCode(err, codes.InvalidArgument)
}
