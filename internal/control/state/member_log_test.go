package state

import (
	"context"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/retry"
)

func TestLeaderVouchesForNoLogWithoutAQuorum(t *testing.T) {
	members := startMembers(t, "a", "b", "c")
	// expvar has the status of only one member of a process.
	var leader *embedded
	for _, member := range members {
		if member.server.MemberID().String() == readRaftStatus().ID {
			leader = member
		}
	}
	check(t, retry.Poll(t.Context(), pollInterval, func() (bool, error) {
		for _, member := range members {
			if id := member.server.MemberID(); member != leader && member.server.Leader() == id {
				ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
				_ = member.server.MoveLeader(ctx, uint64(id), uint64(leader.server.MemberID()))
				cancel()
			}
		}
		return len(getAcknowledgedIndexes(t.Context(), leader.server)) == len(members), nil
	}))
	for _, member := range members {
		if member != leader {
			member.server.HardStop()
		}
	}
	// The member counts itself as the leader for one more election timeout.
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if indexes := getAcknowledgedIndexes(ctx, leader.server); indexes != nil {
		t.Errorf("indexes are %v, expected none", indexes)
	}
}
