package driver

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// staleConnection fails its first call, and answers later ones with failure.
type staleConnection struct {
	grpc.ClientConnInterface
	failure   *workerpb.Failure
	callCount int
}

func (c *staleConnection) Invoke(_ context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	if c.callCount++; c.callCount == 1 {
		return status.Error(codes.Unavailable, "EOF")
	}
	reply.(*workerpb.Result).Failure = c.failure
	return nil
}

func TestCommandOnStaleConnection(t *testing.T) {
	prepare := &workerpb.Command{Step: &workerpb.Command_Prepare{}}
	signal := &workerpb.Command{Step: &workerpb.Command_Signal{Signal: &workerpb.Signal{}}}
	for name, test := range map[string]struct {
		command  *workerpb.Command
		failure  *workerpb.Failure
		expected codes.Code
	}{
		"a lost step is repeated":                           {prepare, nil, codes.OK},
		"a lost result stays a fault":                       {prepare, &workerpb.Failure{Kind: workerpb.Stale}, codes.Unavailable},
		"a signal is repeated, since hosts deliver it once": {signal, nil, codes.OK},
	} {
		connection := &staleConnection{failure: test.failure}
		d := &Driver{ctx: t.Context(), config: Config{Connect: func(string) (grpc.ClientConnInterface, error) { return connection, nil }}}
		if _, err := d.execute("host", test.command); status.Code(err) != test.expected {
			t.Errorf("%s: execute returned %v, expected %v", name, err, test.expected)
		}
	}
}
