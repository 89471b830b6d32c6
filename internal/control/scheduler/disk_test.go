package scheduler

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPlacementFitsOnEveryDisk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hosts := make([]Host, rapid.IntRange(2, 8).Draw(t, "host count"))
		drawName := func() string { return fmt.Sprint("host-", rapid.IntRange(0, len(hosts)).Draw(t, "host")) }
		for index := range hosts {
			slotCount := rapid.Int64Range(1, 4).Draw(t, "slots")
			hosts[index] = Host{
				Name: fmt.Sprint("host-", index), Capacity: Resources{CPUs: slotCount, MemoryBytes: slotCount},
				Disk: Disk{IsKnown: true, RoomBytes: rapid.Int64Range(-10, 400).Draw(t, "room")},
			}
		}
		request := Request{RankCount: rapid.IntRange(1, 10).Draw(t, "rank count"), Demand: unitDemand}
		var maxPeakBytes int64 = 1
		for range request.RankCount {
			size := ImageSize{rapid.Int64Range(0, 100).Draw(t, "size"), rapid.Int64Range(0, 50).Draw(t, "changes")}
			holders := []string{drawName(), drawName()}
			request.Disk.Images, maxPeakBytes = append(request.Disk.Images, size), max(maxPeakBytes, size.GetPeakBytes())
			request.PreviousHosts, request.Holders = append(request.PreviousHosts, holders[0]), append(request.Holders, holders)
		}
		cluster := NewCluster(hosts)
		placement, err := cluster.Place(request)
		var certainSlotCount int64
		for _, host := range hosts {
			certainSlotCount += min(host.Capacity.CPUs, max(host.Disk.RoomBytes, 0)/maxPeakBytes)
		}
		if err != nil && certainSlotCount >= int64(request.RankCount) {
			t.Fatalf("Place failed with %v, although %d ranks of the largest size fit", err, certainSlotCount)
		}
		neededBytes := map[string]int64{}
		for rank, name := range placement {
			if neededBytes[name] += request.Disk.Images[rank].ChangeBytes; !request.isHolder(rank, name) {
				neededBytes[name] += request.Disk.Images[rank].Bytes
			}
			if roomBytes := cluster.FindHost(name).Disk.RoomBytes; neededBytes[name] > max(roomBytes, 0) {
				t.Fatalf("the placement %v needs %d bytes on %s, expected at most %d", placement, neededBytes[name], name, roomBytes)
			}
		}
	})
}

func TestUrgentJobPreemptsForTheRoomOfItsVictimsChanges(t *testing.T) {
	cluster, name := newUniformCluster(1, 1), formatHostName(0)
	cluster.FindHost(name).Disk = Disk{IsKnown: true}
	cluster.Reserve([]string{name}, unitDemand)
	victim := PlacedJob{ID: "victim", Hosts: []string{name}, Demand: unitDemand, DiskCharges: func(yield func(string, int64) bool) { yield(name, 100) }}
	for imageBytes, expected := range map[int64]bool{100: true, 101: false} {
		request := Request{RankCount: 1, Demand: unitDemand, Disk: DiskNeed{Images: []ImageSize{{Bytes: imageBytes}}}}
		if _, fits := NewPreemption(cluster, []PlacedJob{victim}).SelectVictims(request, VictimFilter{Precedence: Precedence{Priority: 1}}); fits != expected {
			t.Errorf("the preemption for an image of %d bytes reports %t, expected %t", imageBytes, fits, expected)
		}
	}
}

func TestJobThatLacksDiskSpaceBlocksNoSmallerOne(t *testing.T) {
	cluster := newUniformCluster(1, 1)
	cluster.FindHost(formatHostName(0)).Disk = Disk{IsKnown: true, RoomBytes: 100, IdleRoomBytes: 100}
	newJob := func(id string, imageBytes int64) *QueuedJob {
		return &QueuedJob{ID: id, WaitTime: MaxOvertakeTime, Request: Request{RankCount: 1, Demand: unitDemand, Disk: DiskNeed{Images: []ImageSize{{Bytes: imageBytes}}}}}
	}
	if admissions := cluster.Admit([]*QueuedJob{newJob("large", 101), newJob("small", 100)}, nil); admissions[0].Hosts != nil || admissions[1].Hosts == nil {
		t.Errorf("the admissions are %+v, expected only the second job to start", admissions)
	}
}

func TestRestartPrefersADiskWithRoomForARewrittenImage(t *testing.T) {
	const imageBytes, changeBytes = 100, 25
	for _, test := range []struct {
		name         string
		roomBytes    [2]int64
		holders      []string
		expectedHost int
	}{
		{name: "only the second has that room", roomBytes: [2]int64{127, 200}, expectedHost: 2},
		{name: "neither has it", roomBytes: [2]int64{127, 199}, expectedHost: 1},
		{name: "a holder has it", roomBytes: [2]int64{100, 300}, holders: []string{formatHostName(1)}, expectedHost: 1},
		{name: "a holder lacks it", roomBytes: [2]int64{99, 300}, holders: []string{formatHostName(1)}, expectedHost: 2},
	} {
		cluster, survivor := newUniformCluster(3, 1), formatHostName(0)
		for index, roomBytes := range []int64{changeBytes, test.roomBytes[0], test.roomBytes[1]} {
			cluster.FindHost(formatHostName(index)).Disk = Disk{IsKnown: true, RoomBytes: roomBytes}
		}
		placement, err := cluster.Place(Request{
			RankCount: 2, Demand: unitDemand, PreviousHosts: []string{survivor, "failed"}, Holders: [][]string{{survivor}, test.holders},
			Disk: DiskNeed{Images: []ImageSize{{imageBytes, changeBytes}, {imageBytes, changeBytes}}},
		})
		if expected := []string{survivor, formatHostName(test.expectedHost)}; !slices.Equal(placement, expected) {
			t.Errorf("%s: Place returned %v, %v, expected %v", test.name, placement, err, expected)
		}
	}
}
