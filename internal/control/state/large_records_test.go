package state

import (
	"math/rand/v2"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

func TestRecordsOfAnySizeAreReplacedAtomicallyAndLeaveNoParts(t *testing.T) {
	member, random := startMembers(t, "a", "b", "c")[0], rand.NewChaCha8([32]byte{})
	newChange := func(sizeBytes int) *statepb.Change {
		record := &statepb.JobRecord{Job: &gangpb.Job{Id: "job", NetworkSecret: make([]byte, sizeBytes)}}
		_, _ = random.Read(record.Job.NetworkSecret) // It cannot fail.
		return &statepb.Change{Job: record}
	}
	expectStored := func(expected *statepb.JobRecord, expectedPartCount int64) {
		t.Helper()
		snapshot, err := beginUnwatchedTerm(t, member).Load()
		check(t, err)
		parts, err := member.client.Get(t.Context(), partPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		check(t, err)
		if actual := append(snapshot.GetJobs(), nil)[0]; !proto.Equal(actual, expected) || parts.Count != expectedPartCount {
			t.Fatalf("a record of %d bytes and %d parts are stored, expected another of %d bytes and %d parts", proto.Size(actual), parts.Count, proto.Size(expected), expectedPartCount)
		}
	}
	const small, medium, large = 100, 2 * maxUncompressedBytes, 5 * maxTransactionBytes / 2
	for _, sizes := range [][]int{{large}, {small, large}, {large, small}, {large, medium}, {large, large}} {
		var changes []*statepb.Change
		for _, size := range sizes {
			changes = append(changes, newChange(size))
		}
		check(t, beginUnwatchedTerm(t, member).Commit(changes))
		last, partCount := changes[len(changes)-1].GetJob(), int64(3*(sizes[len(sizes)-1]/large))
		expectStored(last, partCount)

		// A term ends after its first part.
		interrupted := beginUnwatchedTerm(t, member)
		groups, err := interrupted.groupWrites(newChange(large))
		check(t, err)
		_, err = interrupted.transact(groups[0]...)
		check(t, err)
		expectStored(last, partCount+1)
	}
	check(t, beginUnwatchedTerm(t, member).Commit([]*statepb.Change{{RemovedJob: "job"}}))
	expectStored(nil, 0)
}
