package scheduler

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

var unitDemand = Resources{1, 1, 1}

// newUniformCluster has racks of four hosts.
func newUniformCluster(hostCount int, slotCount int64) *Cluster {
	hosts := make([]Host, hostCount)
	for index := range hosts {
		hosts[index] = Host{Name: formatHostName(index), Rack: strconv.Itoa(index / 4), Capacity: Resources{CPUs: slotCount, MemoryBytes: slotCount}}
	}
	return NewCluster(hosts)
}

func newQueuedJob(id string, rankCount int) *QueuedJob {
	return &QueuedJob{ID: id, Request: Request{RankCount: rankCount, Demand: unitDemand, KeepSpare: true}}
}

func expectStarted(t *testing.T, admissions []Admission, expected ...string) {
	t.Helper()
	var started []string
	for _, admission := range admissions {
		if admission.Hosts != nil {
			started = append(started, admission.Job.ID)
		}
	}
	if !slices.Equal(started, expected) {
		t.Errorf("started jobs %v, expected %v: %+v", started, expected, admissions)
	}
}

func TestSpareSlotsBlockOnlyInBusyCluster(t *testing.T) {
	expectStarted(t, newUniformCluster(20, 2).Admit([]*QueuedJob{newQueuedJob("whole", 40)}, nil), "whole")
	expectStarted(t, newUniformCluster(19, 2).Admit([]*QueuedJob{newQueuedJob("a", 37), newQueuedJob("b", 1)}, nil), "a", "b")
	admissions := newUniformCluster(20, 2).Admit([]*QueuedJob{newQueuedJob("a", 38), newQueuedJob("b", 1)}, nil)
	expectStarted(t, admissions, "a")
	if !strings.Contains(admissions[1].Reason, "2 slots kept spare") {
		t.Errorf("reason is %q", admissions[1].Reason)
	}
}

func TestPriorityGoesBeforeSubmissionOrder(t *testing.T) {
	urgent := newQueuedJob("urgent", 4)
	urgent.Priority = 1
	expectStarted(t, newUniformCluster(2, 2).Admit([]*QueuedJob{newQueuedJob("early", 4), urgent}, nil), "urgent")
}

func TestBackfillIsBounded(t *testing.T) {
	cluster := newUniformCluster(2, 2)
	running := []RunningJob{{Hosts: []string{"host-0"}, Demand: unitDemand, RemainingTime: time.Hour}}
	cluster.Reserve(running[0].Hosts, unitDemand)
	large, small := newQueuedJob("large", 4), newQueuedJob("small", 1)
	for range MaxOvertakeCount {
		expectStarted(t, cluster.Clone().Admit([]*QueuedJob{large, small}, running), "small")
	}
	expectStarted(t, cluster.Clone().Admit([]*QueuedJob{large, small}, running))

	large.OvertakeCount, large.WaitTime = 0, MaxOvertakeTime
	short, long := newQueuedJob("short", 1), newQueuedJob("long", 1)
	short.TimeLimit, long.TimeLimit = time.Hour, 2*time.Hour
	expectStarted(t, cluster.Clone().Admit([]*QueuedJob{large, small, long, short}, running), "short")

	large.Request.RankCount = 5
	expectStarted(t, cluster.Clone().Admit([]*QueuedJob{large, small}, running), "small")
}

func TestIntervalMustTakeTwoFullImages(t *testing.T) {
	cluster := NewCluster([]Host{{Name: "host", Capacity: Resources{CPUs: 1, MemoryBytes: 68e9, StorageBytesPerSecond: 10e9 / 8}}})
	if _, err := cluster.Place(Request{RankCount: 1, Demand: ComputeRankDemand(1, 68e9, 109*time.Second)}); err != nil {
		t.Error(err)
	}
	_, err := cluster.Place(Request{RankCount: 1, Demand: ComputeRankDemand(1, 68e9, 108*time.Second)})
	if err == nil || !strings.Contains(err.Error(), "storage cannot sustain") {
		t.Errorf("error is %v, expected one about storage", err)
	}
}

func TestRanksShareRackAndReplicasLeaveIt(t *testing.T) {
	cluster := newUniformCluster(12, 2)
	cluster.Reserve([]string{"host-0", "host-0", "host-1", "host-1"}, unitDemand)
	placement, err := cluster.Place(Request{RankCount: 6, Demand: unitDemand})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range placement {
		rack := cluster.FindHost(name).Rack
		if replica := cluster.SelectReplica(ReplicaRequest{SourceRack: rack}); rack != "1" || replica.Rack == rack || replica.ReplicaCount != 1 {
			t.Errorf("a rank is on %s in rack %s, with replica %+v", name, rack, replica)
		}
	}
}

func TestDestinationIsQuietAndPrefersHolders(t *testing.T) {
	cluster := newUniformCluster(4, 2)
	cluster.FindHost("host-1").Noise = 0.3
	request := MigrationRequest{RankCount: 2, Demand: unitDemand, ExcludedHosts: []string{"host-0"}, Holders: []string{"host-1", "host-3"}}
	if destination := cluster.SelectDestination(request); destination.Name != "host-3" {
		t.Errorf("destination is %s, expected host-3", destination.Name)
	}
}

func TestDestinationIsQuietNowAndUsually(t *testing.T) {
	cluster := newUniformCluster(3, 1)
	cluster.FindHost("host-0").Noise = 0.3
	cluster.FindHost("host-1").AverageNoise = 0.3
	request := MigrationRequest{RankCount: 1, Demand: unitDemand, MaxNoise: 0.2, Holders: []string{"host-0", "host-1"}}
	for _, expected := range []string{"host-2", "host-1"} {
		if destination := cluster.SelectDestination(request); destination.Name != expected {
			t.Fatalf("destination is %s, expected %s", destination.Name, expected)
		}
		request.ExcludedHosts = append(request.ExcludedHosts, expected)
	}
	if destination := cluster.SelectDestination(request); destination != nil {
		t.Errorf("destination is %s with noise %v, expected none", destination.Name, destination.Noise)
	}
}

func TestRecoveryPrefersAQuietHostToANoisyHolder(t *testing.T) {
	cluster := newUniformCluster(3, 1)
	cluster.FindHost("host-1").Noise = 0.3
	cluster.FindHost("host-2").Noise = 0.12
	request := Request{RankCount: 2, Demand: unitDemand, PreviousHosts: []string{"host-0", "crashed"}, Holders: [][]string{nil, {"host-1"}}}
	for _, expected := range []string{"host-2", "host-1"} {
		if hosts, err := cluster.Place(request); err != nil || hosts[1] != expected {
			t.Fatalf("placement is %v, %v, expected rank 1 on %s", hosts, err, expected)
		}
		cluster.FindHost("host-2").Noise = 0.3
	}
}

func BenchmarkAdmitNight(b *testing.B) {
	var queue []*QueuedJob
	for index := range 40 {
		queue = append(queue, newQueuedJob(strconv.Itoa(index), 256))
	}
	cluster := newUniformCluster(1200, 9)
	for b.Loop() {
		if admissions := cluster.Clone().Admit(queue, nil); admissions[39].Hosts == nil {
			b.Fatal(admissions[39].Reason)
		}
	}
}
