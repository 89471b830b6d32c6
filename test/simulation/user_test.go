package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

var admin = pki.Identity{Role: pki.RoleAdmin, Name: "admin"}

// runOnLeader runs a user's request, unless no leader serves it now.
func (s *simulation) runOnLeader(request func(*leader.Core)) bool {
	t := s.term
	return t != nil && t.process.pausedUntil <= s.now && t.apply(func() { request(t.core) })
}

// submitJob repeats the submission, and renews its lease as a client does, until the job's input has committed.
func (s *simulation) submitJob(j *job) {
	spec := &gangpb.JobSpec{
		Name: j.name, Programs: []*gangpb.Program{{RankCount: uint32(j.rankCount), Path: "model"}},
		WorkingDirectory: "/run", CheckpointInterval: durationpb.New(j.interval), Constraint: j.requiredLabel, MemoryBytesPerRank: j.imageBytes,
	}
	attempt := func() bool {
		if j.stored.GetCheckpoint() != nil || j.stored.GetState().IsFinal() {
			return false
		}
		var created *gangpb.CreateJobResponse
		if s.runOnLeader(func(core *leader.Core) {
			created, _ = core.CreateJob(j.owner, &gangpb.CreateJobRequest{Spec: spec, RequestId: j.name})
			_ = core.RenewUpload(admin, created.GetJob().GetId())
		}) && created != nil {
			if uploader := s.hostsByName[drawElement(&s.engine, created.UploadHosts)].agent; uploader != nil {
				uploader.uploadInput(j)
			}
		}
		return true
	}
	attempt()
	s.repeat(nil, time.Second, attempt)
}

func (a *agent) uploadInput(j *job) {
	fence := &gangpb.JobIncarnation{JobId: j.id}
	input := a.addImage(&image{job: j, generation: &gangpb.Generation{}, output: make([]rankOutput, j.rankCount)})
	request := &gangpb.PlanCheckpointRequest{Job: fence, AvoidHosts: []string{drawElement(&a.engine, a.hosts).name}}
	a.callLeader(request, new(bool), func(result response) {
		if result.err != nil {
			return
		}
		checkpoint := &gangpb.Checkpoint{Generation: input.generation}
		checkpoint.Directory = a.pinOnTwoHosts(input, a.hostsByName[result.message.(*gangpb.CheckpointPlan).DirectoryReplica], func(err error) {
			if err == nil {
				a.callLeader(&gangpb.CommitCheckpointRequest{Job: fence, Checkpoint: checkpoint}, new(bool), func(response) {})
			}
		})
	})
}

// sendUserRequest sends one random request. A refusal is a valid answer to each.
func (s *simulation) sendUserRequest() {
	j, h := drawElement(&s.engine, s.jobs), drawElement(&s.engine, s.hosts)
	if j.id == "" {
		return
	}
	fence := &gangpb.JobIncarnation{JobId: j.id, Incarnation: j.stored.Incarnation}
	switch choice := s.random.IntN(24); {
	case choice < 3:
		request := &gangpb.MigrateRequest{Job: fence, MaxDestinationCount: uint32(s.drawInteger(1, 3))}
		for rank, placement := range j.stored.Ranks {
			if placement.Host == j.stored.Ranks[0].Host {
				request.Ranks = append(request.Ranks, uint32(rank))
			}
		}
		s.sendTask(j, "migrate", request)
	case choice < 12:
		destination := drawElement(&s.engine, []string{"", h.name})
		s.sendTask(j, "migrate", &gangpb.MigrateRequest{Job: fence, Ranks: []uint32{uint32(s.random.IntN(j.rankCount))}, Destination: destination})
	case choice < 15:
		s.sendTask(j, "checkpoint", &gangpb.CheckpointRequest{Job: fence})
	case choice < 17:
		s.sendTask(j, "suspend", &gangpb.CheckpointRequest{Job: fence, Continuation: gangpb.Continuation_CONTINUATION_SUSPEND})
	case choice < 20:
		s.tracef("user: restart %s", j.name)
		s.runOnLeader(func(core *leader.Core) { _ = core.RestartJob(admin, j.id) })
	case choice < 23:
		s.tracef("user: drain %s", h.name)
		s.runOnLeader(func(core *leader.Core) { _ = core.SetDraining(h.name, true) })
		s.schedule(nil, s.drawDuration(0, 6*time.Second), func() { s.endDrain(h) })
	case s.drawBool(0.5):
		s.tracef("user: cancel %s", j.name)
		j.isCanceled, j.resumesAfterStop = true, j.resumesAfterStop || s.drawBool(0.8)
		s.runOnLeader(func(core *leader.Core) { _ = core.CancelJob(admin, j.id) })
	default:
		s.limitRunTime(j, s.drawDuration(time.Second, faultPeriod))
	}
}

// requestOverlap may ask for a migration when a save begins, and for a cut when a pre-copy round begins.
func (s *simulation) requestOverlap(j *job, command *workerpb.Command) {
	if command.GetSave() == nil && command.GetPrecopy() == nil || !s.areFaultsActive() || !s.drawBool(s.rates.overlap) {
		return
	}
	if command.GetSave() != nil {
		s.sendTask(j, "migrate", &gangpb.MigrateRequest{Job: command.Job, Ranks: []uint32{uint32(s.random.IntN(j.rankCount))}})
	} else {
		s.sendTask(j, "checkpoint", &gangpb.CheckpointRequest{Job: command.Job})
	}
}

func (s *simulation) limitRunTime(j *job, limit time.Duration) {
	s.tracef("user: limit %s to %v", j.name, limit)
	j.resumesAfterStop = true
	s.runOnLeader(func(core *leader.Core) {
		_ = core.UpdateJob(admin, &gangpb.UpdateJobRequest{Job: j.id, TimeLimit: durationpb.New(limit)})
	})
}

func (s *simulation) sendTask(j *job, verb string, request proto.Message) {
	target := s.hostsByName[j.stored.Coordinator]
	if s.term == nil || j.stored.State != gangpb.JobState_JOB_STATE_RUNNING {
		return
	}
	s.tracef("user: %s %s", verb, j.name)
	s.startCall(s.term.process, &target.node, 0, func(respond func(response)) { target.agent.serveLeader(request, respond) }, func(result response) {
		s.tracef("user: %s %s: %v", verb, j.name, result.err)
	})
}

func (s *simulation) endDrain(h *host) {
	s.repeat(nil, heartbeatPeriod, func() bool {
		return !s.runOnLeader(func(core *leader.Core) { _ = core.SetDraining(h.name, false) })
	})
}

func (j *job) awaitsResumption() bool {
	kind := j.stored.GetCause().GetKind()
	isStopped := j.stored.GetState().IsFinal() && (kind == gangpb.CauseCanceled || kind == gangpb.CauseTimeLimit)
	hasNoHolder := func(saved *gangpb.SavedImage) bool { return len(saved.Holders) == 0 }
	return j.stored.GetState() == gangpb.JobState_JOB_STATE_SUSPENDED ||
		isStopped && j.resumesAfterStop && keepsResumePoint(j, j.stored) && !slices.ContainsFunc(j.stored.ListImages(), hasNoHolder)
}

// resumeJobs also removes their time limits.
func (s *simulation) resumeJobs() {
	for _, j := range s.jobs {
		if j.awaitsResumption() {
			s.runOnLeader(func(core *leader.Core) {
				_ = core.UpdateJob(admin, &gangpb.UpdateJobRequest{Job: j.id, TimeLimit: durationpb.New(0), Resume: true})
			})
		}
	}
}
