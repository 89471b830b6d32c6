package workerpb

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

const ranksPerHost = 8

func formatHost(index int) string { return fmt.Sprintf("node-%d", index) }

// newWideJob returns a job whose hosts each have a volume, and the plan of its next cut.
func newWideJob(hostCount int) (*gangpb.Job, *Save) {
	job := &gangpb.Job{Id: "job", Coordinator: formatHost(0), Checkpoint: &gangpb.Checkpoint{Id: 3}, Addresses: map[string]*gangpb.HostAddress{}}
	save := &Save{Coordinator: job.Coordinator, HostAddresses: map[string]string{}, Plan: &gangpb.CheckpointPlan{Addresses: job.Addresses, DirectoryReplica: formatHost(1)}}
	newImage := func(name string, hosts ...string) *gangpb.SavedImage {
		reference := sha256.Sum256([]byte(name))
		return &gangpb.SavedImage{Reference: reference[:], Holders: []*gangpb.Holder{{Host: hosts[0]}, {Host: hosts[1]}}}
	}
	for index := range hostCount {
		host, address := formatHost(index), fmt.Sprintf("10.0.%d.%d", index/256, index%256)
		job.Addresses[host], save.HostAddresses[host] = &gangpb.HostAddress{Control: address + ":7410", Stream: address + ":7411"}, address+":7410"
		job.Checkpoint.DirectoryVolumes = append(job.Checkpoint.DirectoryVolumes, newImage(host, host, formatHost((index+1)%hostCount)))
		for offset := range ranksPerHost {
			replica := formatHost((index + offset + 1) % hostCount)
			job.Checkpoint.Ranks = append(job.Checkpoint.Ranks, newImage(fmt.Sprint(len(job.Ranks)), host, replica))
			job.Ranks, save.RankHosts, save.Plan.RankReplicas = append(job.Ranks, &gangpb.RankPlacement{Host: host}), append(save.RankHosts, host), append(save.Plan.RankReplicas, replica)
		}
	}
	return job, save
}

// transmit returns what host receives, and its size on the wire.
func transmit(t *testing.T, step isCommand_Step, host string) (received *Command, sizeBytes int) {
	command := &Command{Operation: 7, Step: step}
	original := proto.CloneOf(command)
	pack, err := NewPacker(command)
	if err != nil {
		t.Fatal(err)
	}
	received = proto.CloneOf(pack(host))
	sizeBytes = proto.Size(received)
	if err := received.Unpack(); err != nil || received.Operation != command.Operation || !proto.Equal(command, original) {
		t.Fatalf("Unpack returned %v and operation %d, expected %d and an unchanged original", err, received.Operation, command.Operation)
	}
	return received, sizeBytes
}

func TestHostGetsOnlyItsOwnImagesAndAFewBytesForEachOtherHost(t *testing.T) {
	const hostIndex, maxOwnBytes, maxBytesPerHost = 5, 1000, 12
	for _, hostCount := range []int{16, 2048} {
		job, save := newWideJob(hostCount)
		host := formatHost(hostIndex)
		prepare, prepareBytes := transmit(t, &Command_Prepare{Prepare: &Prepare{Job: job}}, host)
		place, placeBytes := transmit(t, &Command_Place{Place: &Place{Job: &gangpb.Job{Ranks: job.Ranks, Addresses: job.Addresses}}}, host)
		saved, saveBytes := transmit(t, &Command_Save{Save: save}, host)
		if limit := maxOwnBytes + maxBytesPerHost*hostCount; max(prepareBytes, placeBytes) > limit || saveBytes > maxOwnBytes {
			t.Errorf("with %d hosts, Prepare, Place and Save have %d, %d and %d bytes, expected at most %d, %[5]d and %d", hostCount, prepareBytes, placeBytes, saveBytes, limit, maxOwnBytes)
		}
		expected, plan := proto.CloneOf(job), saved.GetSave().GetPlan()
		expected.Checkpoint.DirectoryVolumes = expected.Checkpoint.DirectoryVolumes[hostIndex : hostIndex+1]
		for rank, replica := range save.Plan.RankReplicas {
			if rank/ranksPerHost != hostIndex {
				expected.Checkpoint.Ranks[rank] = nil
			} else if plan.RankReplicas[rank] != replica || !proto.Equal(plan.Addresses[replica], job.Addresses[replica]) {
				t.Errorf("rank %d has the replica %q at %v, expected %q", rank, plan.RankReplicas[rank], plan.Addresses[replica], replica)
			}
		}
		if !proto.Equal(prepare.GetPrepare().GetJob(), expected) || !proto.Equal(place.GetPlace().GetJob(), &gangpb.Job{Ranks: job.Ranks, Addresses: job.Addresses}) {
			t.Errorf("with %d hosts, the job of Prepare or Place differs from the expected one", hostCount)
		}
		if own, _ := transmit(t, &Command_Save{Save: save}, job.Coordinator); len(own.GetSave().GetHostAddresses()) != hostCount {
			t.Errorf("the coordinator's host gets %d addresses, expected %d", len(own.GetSave().GetHostAddresses()), hostCount)
		}
	}
}
