package scheduler

import (
	"slices"
	"testing"
)

func TestLostRanksDownloadOnSeveralHosts(t *testing.T) {
	for name, test := range map[string]struct {
		spareCount, noisySpareCount int
		imageBytes                  uint64
		// expected holds the number of consecutive ranks on each host.
		expected []int
	}{
		"many spares":       {spareCount: 8, imageBytes: 1 << 30, expected: []int{2, 2, 2, 2}},
		"two spares":        {spareCount: 2, imageBytes: 1 << 30, expected: []int{4, 4}},
		"one spare":         {spareCount: 1, imageBytes: 1 << 30, expected: []int{8}},
		"two quiet spares":  {spareCount: 8, noisySpareCount: 6, imageBytes: 1 << 30, expected: []int{4, 4}},
		"images of 32 MiB":  {spareCount: 8, imageBytes: 32 << 20, expected: []int{4, 4}},
		"negligible images": {spareCount: 8, imageBytes: 1 << 20, expected: []int{8}},
	} {
		cluster := newUniformCluster(test.spareCount, 8)
		for index := range test.noisySpareCount {
			cluster.FindHost(formatHostName(index)).Noise = 0.5
		}
		hosts, err := cluster.Place(Request{RankCount: 8, Demand: unitDemand, PreviousHosts: slices.Repeat([]string{"crashed"}, 8), ImageBytes: test.imageBytes})
		var runLengths []int
		for index, host := range hosts {
			if index == 0 || host != hosts[index-1] {
				runLengths = append(runLengths, 0)
			}
			runLengths[len(runLengths)-1]++
			if cluster.FindHost(host).Noise > 0 {
				t.Errorf("%s: rank %d is on the noisy %s", name, index, host)
			}
		}
		if err != nil || !slices.Equal(runLengths, test.expected) {
			t.Errorf("%s: placement is %v, %v, expected runs of %v ranks", name, hosts, err, test.expected)
		}
	}
}

func TestLargeLostRankTakesTheSlotOfItsHolder(t *testing.T) {
	for name, test := range map[string]struct {
		imageBytes      uint64
		survivorReplica string
		expected        []string
	}{
		"exchange":             {8 << 30, "host-3", []string{"host-1", "host-3", "host-2"}},
		"small images":         {1 << 20, "host-3", []string{"host-0", "host-1", "host-2"}},
		"replica without room": {8 << 30, "host-2", []string{"host-0", "host-1", "host-2"}},
	} {
		hosts, err := newUniformCluster(4, 1).Place(Request{
			RankCount: 3, Demand: unitDemand, ImageBytes: test.imageBytes, PreviousHosts: []string{"crashed", "host-1", "host-2"},
			Holders: [][]string{{"crashed", "host-1"}, {"host-1", test.survivorReplica}, {"host-2", "host-0"}},
		})
		if err != nil || !slices.Equal(hosts, test.expected) {
			t.Errorf("%s: placement is %v, %v, expected %v", name, hosts, err, test.expected)
		}
	}
}
