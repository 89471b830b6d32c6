package leader_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func newBatchSpec(host string) *gangpb.JobSpec {
	spec := newSpec(1)
	spec.Kind, spec.Host = gangpb.JobKind_JOB_KIND_BATCH, host
	return spec
}

func (h *harness) startBatchJob(spec *gangpb.JobSpec) *gangpb.Job {
	h.t.Helper()
	job := h.submit(spec)
	h.check(h.reportStarted(job))
	h.flush()
	return h.expectJob(job, "running", 1, "")
}

func TestRefusalsNameTheirCause(t *testing.T) {
	for _, test := range []struct {
		change  func(*gangpb.JobSpec)
		code    codes.Code
		message string
	}{
		{func(s *gangpb.JobSpec) { s.Programs = nil }, codes.InvalidArgument, "no program"},
		{func(s *gangpb.JobSpec) { s.Programs[0].RankCount = 0 }, codes.InvalidArgument, "rank_count 0"},
		{func(s *gangpb.JobSpec) { s.Name = "a\nb" }, codes.InvalidArgument, "control character"},
		{func(s *gangpb.JobSpec) { s.Environment = []string{"NAME"} }, codes.InvalidArgument, "NAME=VALUE"},
		{func(s *gangpb.JobSpec) { s.Environment = []string{"A=" + strings.Repeat("x", leader.MaxSpecBytes)} }, codes.InvalidArgument, "above the limit"},
		{func(s *gangpb.JobSpec) { s.Mounts = []string{"data"} }, codes.InvalidArgument, "absolute"},
		{func(s *gangpb.JobSpec) { s.CheckpointInterval = durationpb.New(-time.Second) }, codes.InvalidArgument, "checkpoint_interval"},
		{func(s *gangpb.JobSpec) { s.Host = "host-0" }, codes.InvalidArgument, "only a batch job"},
		{func(s *gangpb.JobSpec) { s.Programs[0].RankCount = 100_000 }, codes.ResourceExhausted, "never fit"},
		{func(s *gangpb.JobSpec) { s.Programs[0].RankCount = 5 }, codes.ResourceExhausted, "never fit: placeable ranks: 4 of 5"},
		{func(s *gangpb.JobSpec) { s.MemoryBytesPerRank = 2 << 40 }, codes.ResourceExhausted, "reserved memory exhausted on 2 hosts"},
		{func(s *gangpb.JobSpec) { s.NoQueue = true }, codes.ResourceExhausted, "cannot start now"},
	} {
		h := newHarness(t, 2)
		h.submit(newSpec(3))
		spec := newSpec(2)
		test.change(spec)
		if _, err := h.trySubmit(spec); status.Code(err) != test.code || !strings.Contains(err.Error(), test.message) {
			t.Errorf("error is %v, expected %v with %q", err, test.code, test.message)
		}
	}
}

func TestMPIJobNeedsTwoHosts(t *testing.T) {
	h := newHarness(t, 1)
	_, err := h.trySubmit(newSpec(1))
	h.expectCode(err, codes.ResourceExhausted)
}

func TestRepeatedCreateReturnsSameJobWithLiveUploadHosts(t *testing.T) {
	h := newHarness(t, 5)
	request := &gangpb.CreateJobRequest{Spec: newSpec(2), RequestId: "random"}
	first, err := h.core.CreateJob(admin, request)
	h.check(err)
	h.crash(first.GetUploadHosts()[0])
	h.advance(time.Second)
	h.failOver()
	h.advance(time.Second)
	second, err := h.core.CreateJob(admin, request)
	h.check(err)
	if second.GetJob().GetId() != first.GetJob().GetId() || slices.Contains(second.GetUploadHosts(), first.GetUploadHosts()[0]) {
		t.Errorf("responses are %v and %v", first, second)
	}
}

func TestIncompleteUploadAndFinishedJobExpire(t *testing.T) {
	h := newHarness(t, 2)
	response, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: newSpec(2)})
	h.check(err)
	for range 4 {
		h.advance(leader.UploadTimeout - time.Second)
		h.check(h.core.RenewUpload(admin, response.GetJob().GetId()))
	}
	h.expectJob(response.GetJob(), "uploading", 0, "")
	h.advance(leader.UploadTimeout + time.Second)
	h.expectJob(response.GetJob(), "failed", 0, "not uploaded")
	h.now = h.now.Add(leader.FinishedJobRetention)
	h.advance(time.Minute)
	h.getJob(response.GetJob().GetId())
	h.advance(time.Hour)
	_, err = h.core.GetJob(admin, response.GetJob().GetId())
	h.expectCode(err, codes.NotFound)
}

func TestUnfetchedOutputDoesNotExpire(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(2))
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: succeeded}))
	h.now = h.now.Add(2 * leader.FinishedJobRetention)
	for _, checkpointID := range []uint64{job.GetCheckpoint().GetId() - 1, job.GetCheckpoint().GetId()} {
		h.advance(time.Hour + time.Minute)
		if !h.getJob(job.GetId()).GetHasUnfetchedOutput() {
			t.Fatal("the output counts as fetched")
		}
		h.check(h.core.ConfirmOutput(admin, &gangpb.ConfirmOutputRequest{Job: job.GetId(), CheckpointId: checkpointID}))
	}
	h.advance(time.Hour + time.Minute)
	_, err := h.core.GetJob(admin, job.GetId())
	h.expectCode(err, codes.NotFound)
}

func TestStopRequestReachesCoordinatorAndIsEnforced(t *testing.T) {
	h := newHarness(t, 2)
	spec := newSpec(2)
	spec.TimeLimit = durationpb.New(time.Minute)
	job := h.run(spec)
	h.advance(30 * time.Second)
	job = h.commit(job)
	h.failOver()
	h.advance(31 * time.Second)
	h.expectJob(job, "running", 1, "")
	if directed := h.agents[job.GetCoordinator()].directive.GetJobs()[0]; directed.GetStopRequest() == nil {
		t.Errorf("the coordinator's job has no stop_request: %v", directed)
	}
	h.advance(30 * time.Second)
	h.expectJob(job, "failed", 1, "time limit")
}

func TestBatchJobs(t *testing.T) {
	h := newHarness(t, 3)
	first, second := h.startBatchJob(newBatchSpec("")), h.startBatchJob(newBatchSpec(""))
	if first.GetCoordinator() == second.GetCoordinator() {
		t.Errorf("both batch jobs run on %s", first.GetCoordinator())
	}
	h.check(h.core.EndJob(first.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(first), Result: succeeded}))
	h.crash(second.GetCoordinator())
	h.advance(time.Second)
	if ended := h.expectJob(first, "succeeded", 1, ""); ended.GetAddresses()[ended.GetCoordinator()] == nil {
		t.Errorf("a finished batch job lacks its host: %v", ended)
	}
	h.expectJob(second, "failed", 1, "failed")
	pinned := h.expectJob(h.submit(newBatchSpec(second.GetCoordinator())), "queued", 0, "not ready")
	h.restart(second.GetCoordinator(), false)
	h.advance(time.Second)
	h.expectJob(pinned, "starting", 1, "")
}

func TestBatchOutputIsKeptUntilFetchedUnlessItIsTheInput(t *testing.T) {
	h := newHarness(t, 2)
	for _, isChanged := range []bool{false, true} {
		job := h.submit(newBatchSpec(""))
		output := &gangpb.Checkpoint{
			Id: 1, Generation: &gangpb.Generation{Incarnation: 1, Operation: 1},
			Directory: h.newImage("host-0", "host-1"), Logs: h.newImage("host-0"),
		}
		output.Directory.Reference = job.GetCheckpoint().GetDirectory().GetReference()
		if isChanged {
			output.Directory.Reference = []byte("changed")
		}
		request := &gangpb.CommitCheckpointRequest{Job: getFence(job), Checkpoint: output, Continuation: gangpb.Continuation_CONTINUATION_END, Result: succeeded}
		if h.core.CommitCheckpoint(job.GetCoordinator(), request) == nil {
			t.Fatal("the leader accepted a log with one copy")
		}
		output.Logs = h.newImage("host-0", "host-1")
		h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
		h.flush()
		if ended := h.expectJob(job, "succeeded", 1, ""); ended.GetHasUnfetchedOutput() != isChanged {
			t.Errorf("has_unfetched_output is %v, expected %v", ended.GetHasUnfetchedOutput(), isChanged)
		}
	}
}

func TestPublishedEventsAreFilteredAndBounded(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(2))
	publish := func(caller, eventType string, second int) {
		event := &gangpb.Event{Type: eventType, Job: job.GetId(), Time: timestamppb.New(time.Unix(int64(second), 0))}
		h.core.PublishEvents(caller, &gangpb.EventBatch{Events: []*gangpb.Event{event}})
	}
	publish(job.GetCoordinator(), gangpb.EventStragglerDetected, 1)
	h.flush()
	h.failOver()
	publish(job.GetCoordinator(), gangpb.EventStragglerDetected, 1)
	publish("host-2", gangpb.EventStragglerDetected, 2)
	publish(job.GetCoordinator(), gangpb.EventJobRestarted, 3)
	h.flush()
	h.expectEventCount(gangpb.EventStragglerDetected, 1)
	h.expectEventCount(gangpb.EventJobRestarted, 0)

	for _, eventType := range []string{gangpb.EventZoneThrottled, gangpb.EventMigrationStarted, gangpb.EventMigrationCompleted} {
		for second := range 2 * leader.MaxJobEventCount {
			publish(job.GetCoordinator(), eventType, second)
		}
		h.advance(time.Second)
		h.expectEventCount(eventType, leader.MaxJobEventCount)
	}
	h.expectEventCount(gangpb.EventStragglerDetected, 1)

	result := &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED}
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: result}))
	h.check(h.core.RemoveJob(admin, job.GetId()))
	h.flush()
	h.failOver()
	h.advance(time.Second)
	jobEvents := slices.DeleteFunc(slices.Clone(h.stored.events), func(event *gangpb.Event) bool { return event.GetJob() == "" })
	if listed, _ := h.core.ListEvents(job.GetId(), 0); len(jobEvents) != leader.MaxRemovedJobEventCount || listed[0] != jobEvents[0] {
		t.Errorf("%d events of the removed job are stored from %v, and listed from %v", len(jobEvents), jobEvents[0], listed[0])
	}
	h.expectEventCount(gangpb.EventJobEnded, 1)
}

func TestJoinTokensAreBoundAndExpire(t *testing.T) {
	h := newHarness(t, 1)
	token, err := h.core.CreateJoinToken(&gangpb.CreateJoinTokenRequest{Host: "host-0", Lifetime: durationpb.New(time.Minute)})
	h.check(err)
	h.flush()
	h.failOver()
	request := &gangpb.JoinRequest{Secret: token.GetSecret(), Host: "host-0"}
	h.check(h.core.AuthorizeJoin(request))
	h.expectCode(h.core.AuthorizeJoin(&gangpb.JoinRequest{Secret: token.GetSecret(), Host: "other"}), codes.PermissionDenied)
	h.advance(62 * time.Second)
	h.expectCode(h.core.AuthorizeJoin(request), codes.PermissionDenied)
	if len(h.stored.tokens) > 0 {
		t.Errorf("expired tokens are stored: %v", h.stored.tokens)
	}
}

func FuzzNormalizeSpec(f *testing.F) {
	seed, _ := proto.Marshal(newSpec(4))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		spec := &gangpb.JobSpec{}
		if proto.Unmarshal(data, spec) != nil {
			return
		}
		normalized, err := leader.NormalizeSpec(spec)
		if err != nil {
			return
		}
		if again, err := leader.NormalizeSpec(normalized); err != nil || !proto.Equal(again, normalized) {
			t.Errorf("normalizing %v again gives %v, %v", normalized, again, err)
		}
		h := newHarness(t, 2)
		_, _ = h.trySubmit(spec)
		h.flush()
	})
}
