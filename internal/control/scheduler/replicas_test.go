package scheduler

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestEachHostGetsAsManyReplicasAsItHasRanks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names, ranksPerHost := make([]string, rapid.IntRange(2, 9).Draw(t, "host count")), rapid.IntRange(1, 4).Draw(t, "ranks per host")
		hosts := make([]Host, len(names))
		for index := range names {
			names[index] = fmt.Sprint("host-", index)
			hosts[index].Name = names[index]
		}
		var requests []ReplicaRequest
		for _, name := range rapid.Permutation(names).Draw(t, "sources") {
			requests = append(requests, slices.Repeat([]ReplicaRequest{{ExcludedHosts: []string{name}}}, ranksPerHost)...)
		}
		counts := map[string]int{}
		for index, host := range NewCluster(hosts).SelectReplicas(requests) {
			if counts[host.Name]++; host.Name == requests[index].ExcludedHosts[0] || host.ReplicaCount != ranksPerHost || counts[host.Name] > ranksPerHost {
				t.Fatalf("image %d from %v has the replica %s with %d copies, expected another host with %d", index, requests[index].ExcludedHosts, host.Name, host.ReplicaCount, ranksPerHost)
			}
		}
	})
}
