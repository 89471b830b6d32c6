package leader_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// addQueuedJobs stores count copies of a queued job, with owners in rotation, and starts a new term.
func (h *harness) addQueuedJobs(template *gangpb.Job, count int, owners ...string) {
	for index := range count {
		record := proto.CloneOf(h.stored.jobs[template.GetId()])
		record.Sequence += uint64(index + 1)
		record.Job.Id, record.Job.Number, record.Job.Owner.Name = "j"+h.generateID(), template.GetNumber()+uint64(index+1), owners[index%len(owners)]
		h.stored.jobs[record.GetJob().GetId()] = record
	}
	h.failOver()
	h.advance(time.Second)
}

// BenchmarkFullQueue times one pass of the leader over MaxActiveJobs queued jobs, on 100 hosts that are full.
func BenchmarkFullQueue(b *testing.B) {
	const hostCount = 100
	for _, kind := range []gangpb.JobKind{gangpb.JobKind_JOB_KIND_MPI, gangpb.JobKind_JOB_KIND_BATCH} {
		for _, setting := range []struct {
			ownerCount int
			limit      int32
		}{{1, gangpb.Unlimited}, {100, gangpb.Unlimited}, {100, 1}} {
			b.Run(fmt.Sprintf("%v/owners=%d/group-limit=%s", kind, setting.ownerCount, gangpb.FormatLimit(setting.limit)), func(b *testing.B) {
				h, spec := newHarness(b, hostCount), newSpec(1)
				if spec.Kind = kind; spec.IsBatch() {
					spec.BatchCpuCount = slotsPerHost
				}
				template := h.submit(spec)
				for template.GetIncarnation() > 0 {
					template = h.submit(spec)
				}
				var owners []string
				for index := range setting.ownerCount {
					owners = append(owners, fmt.Sprint("user-", index))
				}
				h.addQueuedJobs(template, leader.MaxActiveJobs, owners...)
				if setting.limit != gangpb.Unlimited {
					h.setLimits(&gangpb.Limits{Subject: gangpb.NewGroupSubject(admin.GID), MaxReservedCpus: &setting.limit, MaxBatchJobs: &setting.limit})
				}
				for b.Loop() {
					h.check(h.core.UpdateJob(admin, &gangpb.UpdateJobRequest{Job: template.GetId(), TimeLimit: durationpb.New(time.Duration(h.generateNumber()) * time.Second)}))
					h.core.Flush()
				}
			})
		}
	}
}

// BenchmarkWideCluster times one pass over MaxActiveJobs queued jobs, on 1,200 hosts that run 40 jobs of 256 ranks.
func BenchmarkWideCluster(b *testing.B) {
	const hostCount, slotCount, jobCount, rankCount, faultyCount = 1200, 9, 40, 256, 80
	for _, fault := range []string{"none", "crashed hosts", "silent hosts", "flapping host"} {
		b.Run(fault, func(b *testing.B) {
			h := newWideHarness(b, hostCount, slotCount)
			for range jobCount {
				h.run(newSpec(rankCount))
			}
			template := h.submit(newSpec(rankCount))
			h.addQueuedJobs(template, leader.MaxActiveJobs-jobCount-1, "ada", "bob", "eve")
			for index := range faultyCount {
				switch name := h.names[index*hostCount/faultyCount]; fault {
				case "crashed hosts":
					h.crash(name)
				case "silent hosts":
					h.agents[name].state = agentPaused
				}
			}
			for index := 0; index < 3 && fault == "flapping host"; index++ {
				h.causeOutage(h.names[hostCount-1])
			}
			h.advance(15 * time.Second)
			for b.Loop() {
				h.check(h.core.UpdateJob(admin, &gangpb.UpdateJobRequest{Job: template.GetId(), TimeLimit: durationpb.New(time.Duration(h.generateNumber()) * time.Second)}))
				h.core.Flush()
			}
		})
	}
}

// BenchmarkChainOfArrays times the submission of one task and the pass that follows. Each task of an array of 1,000 runs after all of the one before.
func BenchmarkChainOfArrays(b *testing.B) {
	h, spec := newHarness(b, 2), newSpec(1)
	spec.BeginTime = timestamppb.New(h.now.Add(time.Hour))
	for range 3 {
		h.addQueuedJobs(h.submit(spec), leader.MaxDependencyCount-1, admin.Name)
		jobs := h.core.ListJobs(false)
		spec.After = nil
		for _, job := range jobs[len(jobs)-leader.MaxDependencyCount:] {
			spec.After = append(spec.After, &gangpb.Dependency{Job: job.GetId(), IsOrderOnly: true})
		}
	}
	for b.Loop() {
		_, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: spec})
		h.check(err)
		h.core.Flush()
	}
}
