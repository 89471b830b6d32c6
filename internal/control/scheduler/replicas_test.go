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

func TestImagesOfAvoidedReplicasGoToHostsWithoutCopies(t *testing.T) {
	const sourceCount, spareCount = 20, 3
	hosts := make([]Host, sourceCount+spareCount)
	var requests []ReplicaRequest
	for index := range hosts {
		hosts[index].Name = fmt.Sprint("host-", index)
	}
	for index := range sourceCount {
		requests = append(requests, ReplicaRequest{
			ExcludedHosts: []string{hosts[index].Name}, PreferredHosts: []string{hosts[(index+1)%sourceCount].Name}, AvoidHosts: []string{"host-1", "host-2", "host-3"},
		})
	}
	for index, host := range NewCluster(hosts).SelectReplicas(requests) {
		if host.ReplicaCount != 1 {
			t.Errorf("image %d has the replica %s with %d copies, expected 1", index, host.Name, host.ReplicaCount)
		}
	}
}

func TestHostSendsItsImagesToFewHostsAlsoAfterTheLossOfOne(t *testing.T) {
	const hostCount, ranksPerHost = 200, 128
	const groupSize = ranksPerHost/maxReplicaHostCount + 1
	hosts := make([]Host, hostCount)
	var requests []ReplicaRequest
	for index := range hosts {
		hosts[index].Name = fmt.Sprint("host-", index)
		requests = append(requests, slices.Repeat([]ReplicaRequest{{ExcludedHosts: []string{hosts[index].Name}}}, ranksPerHost)...)
	}
	for _, lostCount := range []int{0, 1} {
		replicasBySource := map[string]map[string]bool{}
		for index, host := range NewCluster(slices.Clone(hosts[lostCount:])).SelectReplicas(requests) {
			source, previous := requests[index].ExcludedHosts[0], requests[index].PreferredHosts
			if replicasBySource[source] == nil {
				replicasBySource[source] = map[string]bool{}
			}
			replicasBySource[source][host.Name] = true
			if count := len(replicasBySource[source]); count > maxReplicaHostCount || host.ReplicaCount > ranksPerHost+(1+lostCount)*groupSize {
				t.Fatalf("%s sends to %d hosts, and %s has %d copies, expected at most %d and about %d", source, count, host.Name, host.ReplicaCount, maxReplicaHostCount, ranksPerHost)
			}
			if previous != nil && previous[0] != hosts[0].Name && previous[0] != host.Name {
				t.Fatalf("image %d changes its replica from %s to %s, expected no change", index, previous[0], host.Name)
			}
			requests[index].PreferredHosts = []string{host.Name}
		}
	}
}
