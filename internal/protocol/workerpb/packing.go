package workerpb

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Prepare, Place and Save describe all ranks of a job, and go to all its hosts. On the wire, each has only the images and
// replicas of its own host's ranks, and the placement is compressed to a few bytes for each host.

// maxPackedJobBytes bounds PackedFields.job after decompression.
const maxPackedJobBytes = 64 << 20

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<17), zstd.WithLowerEncoderMem(true))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxPackedJobBytes))
	})
)

// NewPacker does the work that all hosts of command share, and returns a function that returns the form of command for
// one host. It is safe for concurrent use. Neither modifies command.
func NewPacker(command *Command) (pack func(host string) *Command, err error) {
	switch step := command.Step.(type) {
	case *Command_Prepare:
		return newJobPacker(command, step.Prepare.GetJob(), &Command_Prepare{Prepare: copyWithout(step.Prepare, "job")})
	case *Command_Place:
		return newJobPacker(command, step.Place.GetJob(), &Command_Place{Place: copyWithout(step.Place, "job")})
	case *Command_Save:
		if len(step.Save.GetRankHosts()) > 0 {
			return newSavePacker(command, step.Save), nil
		}
	}
	return func(string) *Command { return command }, nil
}

// copyWithout returns a copy of message that shares its values.
func copyWithout[Message proto.Message](message Message, omitted ...protoreflect.Name) Message {
	source := message.ProtoReflect()
	copied := source.New()
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	for _, name := range omitted {
		copied.Clear(source.Descriptor().Fields().ByName(name))
	}
	return copied.Interface().(Message)
}

func newJobPacker(command *Command, job *gangpb.Job, step isCommand_Step) (func(string) *Command, error) {
	common := copyWithout(job, "ranks", "progress", "retained_checkpoint", "pre_oom_checkpoint", "pre_stall_checkpoint")
	if job.GetCheckpoint() != nil {
		common.Checkpoint = copyWithout(job.GetCheckpoint(), "ranks", "directory_volumes")
	}
	images, volumes := map[string]map[uint32]*gangpb.SavedImage{}, map[string][]*gangpb.SavedImage{}
	for index, placement := range job.GetRanks() {
		common.Ranks = append(common.Ranks, &gangpb.RankPlacement{Host: placement.GetHost()})
		if saved := job.GetCheckpoint().GetRanks(); index < len(saved) {
			if images[placement.GetHost()] == nil {
				images[placement.GetHost()] = map[uint32]*gangpb.SavedImage{}
			}
			images[placement.GetHost()][uint32(index)] = saved[index]
		}
	}
	for index, host := range AssignVolumes(job) {
		volumes[host] = append(volumes[host], job.GetCheckpoint().GetDirectoryVolumes()[index])
	}
	encoder, err := getEncoder()
	if err != nil {
		return nil, err
	}
	// Sorted addresses compress better.
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(common)
	if err != nil {
		return nil, err
	}
	compressed := encoder.EncodeAll(encoded, nil)
	return func(host string) *Command {
		packed := copyWithout(command)
		packed.Step = step
		packed.Packed = &PackedFields{Job: compressed, RankCount: uint32(len(job.GetCheckpoint().GetRanks())), Images: images[host], Volumes: volumes[host]}
		return packed
	}, nil
}

func newSavePacker(command *Command, save *Save) func(string) *Command {
	ranksByHost, plan := map[string][]uint32{}, save.GetPlan()
	for rank, host := range save.GetRankHosts()[:min(len(save.GetRankHosts()), len(plan.GetRankReplicas()))] {
		ranksByHost[host] = append(ranksByHost[host], uint32(rank))
	}
	return func(host string) *Command {
		own, packed := copyWithout(save, "rank_hosts"), copyWithout(command)
		if host != save.GetCoordinator() {
			own.HostAddresses = nil
		}
		own.Plan = copyWithout(plan, "rank_replicas")
		own.Plan.Addresses = map[string]*gangpb.HostAddress{}
		addAddress := func(name string) {
			if address := plan.GetAddresses()[name]; address != nil {
				own.Plan.Addresses[name] = address
			}
		}
		addAddress(host)
		addAddress(plan.GetDirectoryReplica())
		for _, substitute := range plan.GetSubstitutes() {
			addAddress(substitute)
		}
		packed.Step, packed.Packed = &Command_Save{Save: own}, &PackedFields{RankCount: uint32(len(plan.GetRankReplicas())), Replicas: map[uint32]string{}}
		for _, rank := range ranksByHost[host] {
			packed.Packed.Replicas[rank] = plan.GetRankReplicas()[rank]
			addAddress(plan.GetRankReplicas()[rank])
		}
		return packed
	}
}

// Unpack reverses NewPacker in place. The images and replicas of other hosts' ranks stay empty, and the checkpoint has only
// the volumes that this host imports.
func (x *Command) Unpack() error {
	packed := x.GetPacked()
	if packed == nil {
		return nil
	}
	x.Packed = nil
	if save := x.GetSave(); save.GetPlan() != nil {
		save.Plan.RankReplicas = expandByRank(packed.GetReplicas(), packed.GetRankCount())
		return nil
	}
	job, err := decodeJob(packed.GetJob())
	if err != nil {
		return fmt.Errorf("unpack the job of operation %d: %w", x.GetOperation(), err)
	}
	if job.GetCheckpoint() != nil {
		job.Checkpoint.Ranks, job.Checkpoint.DirectoryVolumes = expandByRank(packed.GetImages(), packed.GetRankCount()), packed.GetVolumes()
	}
	switch step := x.Step.(type) {
	case *Command_Prepare:
		step.Prepare.Job = job
	case *Command_Place:
		step.Place.Job = job
	}
	return nil
}

func decodeJob(compressed []byte) (*gangpb.Job, error) {
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	encoded, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	job := &gangpb.Job{}
	return job, proto.Unmarshal(encoded, job)
}

func expandByRank[Value any](values map[uint32]Value, rankCount uint32) []Value {
	expanded := make([]Value, rankCount)
	for rank := range expanded {
		expanded[rank] = values[uint32(rank)]
	}
	return expanded
}
