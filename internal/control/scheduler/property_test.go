package scheduler

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func drawHosts(t *rapid.T) []Host {
	hosts := make([]Host, rapid.IntRange(0, 45).Draw(t, "host count"))
	for index := range hosts {
		capacity := Resources{
			CPUs:                  rapid.Int64Range(0, 8).Draw(t, "CPUs"),
			MemoryBytes:           rapid.Int64Range(0, 32).Draw(t, "memory"),
			StorageBytesPerSecond: rapid.Int64Range(0, 16).Draw(t, "storage"),
		}
		hosts[index] = Host{
			Name:     formatHostName(index),
			Rack:     rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "rack"),
			CPUClass: rapid.SampledFrom([]string{"old", "new"}).Draw(t, "class"),
			Capacity: capacity,
			Used:     Resources{CPUs: rapid.Int64Range(0, capacity.CPUs).Draw(t, "used CPUs")},
		}
	}
	return hosts
}

func formatHostName(index int) string {
	return fmt.Sprintf("host-%d", index)
}

func drawRequest(t *rapid.T) Request {
	names := rapid.Map(rapid.IntRange(0, 20), formatHostName)
	request := Request{
		RankCount:  rapid.IntRange(1, 24).Draw(t, "rank count"),
		Demand:     Resources{rapid.Int64Range(1, 2).Draw(t, "CPUs"), rapid.Int64Range(1, 6).Draw(t, "memory"), rapid.Int64Range(1, 3).Draw(t, "storage")},
		CPUClass:   rapid.Ptr(rapid.Just("old"), true).Draw(t, "class"),
		AvoidHosts: rapid.SliceOfN(names, 0, 3).Draw(t, "avoid"),
		KeepSpare:  rapid.Bool().Draw(t, "keep spare"),
	}
	if rapid.Bool().Draw(t, "is restart") {
		request.PreviousHosts = rapid.SliceOfN(names, request.RankCount, request.RankCount).Draw(t, "previous")
		request.Holders = rapid.SliceOfN(rapid.SliceOfN(names, 0, 2), request.RankCount, request.RankCount).Draw(t, "holders")
		request.ImageBytes = rapid.SampledFrom([]uint64{0, minDownloadBytes / 2, minExchangedBytes}).Draw(t, "image size")
	}
	return request
}

func fits(host Host) bool {
	return host.Used.CPUs <= host.Capacity.CPUs && host.Used.MemoryBytes <= host.Capacity.MemoryBytes &&
		(host.Capacity.StorageBytesPerSecond == 0 || host.Used.StorageBytesPerSecond <= host.Capacity.StorageBytesPerSecond)
}

// listSlotCounts is the oracle: it adds ranks to each host of the class until one does not fit.
func listSlotCounts(hosts []Host, class string, demand Resources) (counts []int, total int) {
	for _, host := range hosts {
		count := 0
		for host.Used = host.Used.Add(demand, 1); host.CPUClass == class && fits(host); host.Used = host.Used.Add(demand, 1) {
			count++
		}
		counts, total = append(counts, count), total+count
	}
	return counts, total
}

func TestAdmissionNeverOvercommitsOrSplitsJobs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hosts := drawHosts(t)
		var queue []*QueuedJob
		for range rapid.IntRange(1, 8).Draw(t, "job count") {
			queue = append(queue, &QueuedJob{Request: drawRequest(t), Precedence: Precedence{Priority: rapid.Int32Range(0, 2).Draw(t, "priority")}})
		}
		ledger := NewCluster(slices.Clone(hosts))
		for _, admission := range NewCluster(hosts).Admit(queue, nil) {
			request := admission.Job.Request
			if (admission.Reason == "") != (len(admission.Hosts) == request.RankCount) {
				t.Fatalf("admission %+v has neither all ranks nor only a reason", admission)
			}
			ledger.Reserve(admission.Hosts, request.Demand)
			for _, name := range admission.Hosts {
				host := ledger.FindHost(name)
				if !fits(*host) || !request.permitsHost(host) || host.CPUClass != ledger.FindHost(admission.Hosts[0]).CPUClass {
					t.Fatalf("host %+v is overcommitted or in another class", host)
				}
			}
		}
	})
}

func TestPlacementSucceedsWheneverSomeClassHasRoom(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hosts, request := drawHosts(t), drawRequest(t)
		request.KeepSpare = false
		hasRoom := slices.ContainsFunc([]string{"old", "new"}, func(class string) bool {
			_, total := listSlotCounts(hosts, class, request.Demand)
			return request.permitsHost(&Host{CPUClass: class}) && total >= request.RankCount
		})
		if _, err := NewCluster(hosts).Place(request); (err == nil) != hasRoom {
			t.Fatalf("error is %v, but room exists: %v", err, hasRoom)
		}
	})
}

func TestPlacementUsesFewestHosts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hosts, request := drawHosts(t), drawRequest(t)
		request.AvoidHosts, request.PreviousHosts, request.Holders, request.ImageBytes = nil, nil, nil, 0
		cluster := NewCluster(hosts)
		placement, err := cluster.Place(request)
		if err != nil {
			return
		}
		counts, _ := listSlotCounts(hosts, cluster.FindHost(placement[0]).CPUClass, request.Demand)
		slices.Sort(counts)
		expected := 0
		for remaining := request.RankCount; remaining > 0; expected++ {
			remaining -= counts[len(counts)-1-expected]
		}
		// Compact alone suffices only if neighboring ranks share hosts.
		if actual := len(slices.Compact(placement)); actual != expected {
			t.Fatalf("placement has %d runs of hosts, expected %d", actual, expected)
		}
	})
}

func TestSurvivorsStayAfterHostLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hosts, request := drawHosts(t), drawRequest(t)
		request.AvoidHosts, request.KeepSpare, request.CPUClass = nil, false, new("old")
		before, err := NewCluster(hosts).Place(request)
		if err != nil {
			return
		}
		lost := rapid.SampledFrom(before).Draw(t, "lost host")
		request.PreviousHosts = before
		after, _ := NewCluster(slices.DeleteFunc(hosts, func(host Host) bool { return host.Name == lost })).Place(request)
		for rank, name := range after {
			if (name == before[rank]) == (before[rank] == lost) {
				t.Fatalf("rank %d went from %s to %s after the loss of %s", rank, before[rank], name, lost)
			}
		}
	})
}
