package scheduler

import (
	"slices"
	"testing"
)

func newBatchCluster() *Cluster {
	return NewCluster([]Host{
		{Name: "ranks", Capacity: Resources{CPUs: 6}, Used: Resources{CPUs: 1}, CommodityCPUCount: 2, CommodityMemoryBytes: 100},
		{Name: "spare", Capacity: Resources{CPUs: 2}, CommodityCPUCount: 2, CommodityMemoryBytes: 100},
	})
}

func TestAdmitBatchJobs(t *testing.T) {
	newJob := func(owner string, cpuCount uint32, memoryBytes uint64) QueuedBatchJob {
		return QueuedBatchJob{Precedence: Precedence{Owner: owner}, Request: BatchRequest{Usage: NewBatchUsage(cpuCount, memoryBytes)}}
	}
	urgent := newJob("a", 4, 0)
	urgent.Priority = 1
	for name, testCase := range map[string]struct {
		jobs     []QueuedBatchJob
		expected []string
	}{
		"ReservedCPUsWithoutRanksGoFirst": {slices.Repeat([]QueuedBatchJob{newJob("a", 1, 0)}, 7), []string{"spare", "spare", "spare", "spare", "ranks", "ranks", ""}},
		"UndeclaredJobsShareCPUs":         {slices.Repeat([]QueuedBatchJob{newJob("a", 0, 0)}, 7), []string{"spare", "spare", "spare", "spare", "ranks", "ranks", "spare"}},
		"MemoryIsNotOvercommitted":        {slices.Repeat([]QueuedBatchJob{newJob("a", 0, 60)}, 3), []string{"spare", "ranks", ""}},
		"OwnersTakeTurns": {
			[]QueuedBatchJob{newJob("a", 2, 0), newJob("a", 2, 0), newJob("a", 2, 0), newJob("b", 2, 0), newJob("b", 2, 0), newJob("busy", 2, 0)},
			[]string{"spare", "ranks", "", "spare", "", ""},
		},
		"PriorityGoesFirst":      {[]QueuedBatchJob{newJob("b", 4, 0), urgent}, []string{"", "spare"}},
		"LargeJobHoldsAHost":     {[]QueuedBatchJob{newJob("a", 1, 0), newJob("a", 4, 0), newJob("a", 2, 0), newJob("a", 1, 0)}, []string{"spare", "", "ranks", ""}},
		"JobThatNeedsRanksToEnd": {[]QueuedBatchJob{newJob("a", 8, 0), newJob("a", 4, 0), newJob("a", 2, 0)}, []string{"", "spare", "ranks"}},
	} {
		var hosts []string
		for _, admission := range newBatchCluster().AdmitBatchJobs(testCase.jobs, map[string]int64{"busy": 10}) {
			hosts = append(hosts, admission.Host)
		}
		if !slices.Equal(hosts, testCase.expected) {
			t.Errorf("%s: the hosts are %q, expected %q", name, hosts, testCase.expected)
		}
	}
}

func TestLargeDirectoriesWaitForTheAgentsMemory(t *testing.T) {
	cluster := NewCluster([]Host{{Name: "a", CommodityCPUCount: 8, BatchDirectoryBytes: 100}, {Name: "b", CommodityCPUCount: 8, BatchDirectoryBytes: 100}})
	var jobs []QueuedBatchJob
	for _, directoryBytes := range []int64{500, 50, 50, 0, 50} {
		usage := NewBatchUsage(0, 0)
		usage.DirectoryBytes = directoryBytes
		jobs = append(jobs, QueuedBatchJob{Request: BatchRequest{Usage: usage}})
	}
	var hosts []string
	for _, admission := range cluster.AdmitBatchJobs(jobs, map[string]int64{}) {
		hosts = append(hosts, admission.Host)
	}
	if expected := []string{"a", "b", "b", "a", ""}; !slices.Equal(hosts, expected) {
		t.Errorf("the hosts are %q, expected %q", hosts, expected)
	}
}
