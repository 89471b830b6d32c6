package manager_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestAgentOfAnotherProtocolVersionIsRefusedAndGetsNoRanks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startHosts(4)
	job := c.runJob(2)
	name := job.GetRanks()[1].GetHost()
	agent := c.getAgent(name)
	agent.isPaused.Store(true)
	for _, version := range []uint32{0, gangpb.ClusterProtocolVersion + 1} {
		description := proto.CloneOf(agent.description)
		description.ProtocolVersion = version
		stream, err := agent.control.Connect(c.ctx)
		check(t, err)
		check(t, stream.Send(&gangpb.HostReport{Description: description}))
		_, err = stream.Recv()
		expectCode(t, err, codes.FailedPrecondition)
		if expected := gangpb.CheckProtocolVersions(version, gangpb.ClusterProtocolVersion).Error(); !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %q, expected %q", err, expected)
		}
	}
	c.expectEventCount(gangpb.EventHostFailed, 1)
	for _, rank := range c.waitForIncarnation(job.GetId(), 2).GetRanks() {
		if rank.GetHost() == name {
			t.Errorf("rank %v runs on the refused host", rank)
		}
	}
}
