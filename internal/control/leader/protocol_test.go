package leader_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestDelayedReportDoesNotReviveAHostOfAnotherProtocolVersion(t *testing.T) {
	h := newHarness(t, 3)
	a := h.agents["host-1"]
	description := proto.CloneOf(a.description)
	description.ProtocolVersion++
	if _, err := h.core.Connect("host-1", &gangpb.HostReport{Description: description}); err == nil {
		t.Fatalf("protocol version %d was accepted", description.ProtocolVersion)
	}
	if err := h.core.Report("host-1", a.session, &gangpb.HostReport{}); err == nil {
		t.Error("a report of the previous session was accepted")
	}
	h.flush()
	h.expectEventCount(gangpb.EventHostFailed, 1)
	h.expectEventCount(gangpb.EventHostJoined, 3)
}
