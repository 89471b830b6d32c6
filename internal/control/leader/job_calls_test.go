package leader_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func newSlurmSpec() *gangpb.JobSpec {
	spec := newSpec(1)
	spec.Slurm = &gangpb.SlurmJob{}
	return spec
}

func (h *harness) callForJob(parent *gangpb.Job, call *gangpb.JobCall) (*gangpb.Job, error) {
	result, err := h.core.CallForJob(parent.GetCoordinator(), &gangpb.CallForJobRequest{Job: getFence(parent), Call: call})
	h.flush()
	return result.GetJob(), err
}

func newSubmitCall(spec *gangpb.JobSpec) *gangpb.JobCall {
	return &gangpb.JobCall{Kind: &gangpb.JobCall_Submit{Submit: &gangpb.ChildJob{RequestId: "request", Spec: spec}}}
}

func TestChildJobHasNoMoreAccessThanItsParent(t *testing.T) {
	h, spec := newHarness(t, 3), newSlurmSpec()
	spec.SecretPaths, spec.Priority, spec.Environment = []string{"/keys"}, 5, []string{"HOME=/home/ada"}
	parent, other := h.run(spec), h.submitAs(dutyUser, newSpec(1))
	for _, refused := range []*gangpb.JobSpec{{Roots: []*gangpb.Root{{Path: "/run/../etc"}}}, {PublishedLogs: []string{"/etc/%j.out"}}} {
		refused.Programs, refused.Slurm = spec.GetPrograms(), spec.GetSlurm()
		_, err := h.callForJob(parent, newSubmitCall(refused))
		h.expectRefusal(err, codes.InvalidArgument, "cannot write")
	}
	requested := newSlurmSpec()
	requested.WorkingDirectory, requested.Mounts, requested.Priority, requested.Environment = "/run/day-2", []string{"/keys"}, 9, []string{"HOME=/etc"}
	child, err := h.callForJob(parent, newSubmitCall(requested))
	h.check(err)
	if actual := child.GetSpec(); len(actual.GetMounts()) > 0 || !slices.Equal(actual.GetSecretPaths(), spec.GetSecretPaths()) || actual.GetPriority() != 0 ||
		actual.FindHomeDirectory() != "/home/ada" || actual.GetWorkingDirectory() != "/run" || actual.GetPrograms()[0].GetWorkingDirectory() != "/run/day-2" {
		t.Errorf("the child has the spec %v", actual)
	}
	_, err = h.callForJob(parent, &gangpb.JobCall{Kind: &gangpb.JobCall_Cancel{Cancel: other.GetId()}})
	h.expectCode(err, codes.PermissionDenied)
	_, err = h.core.RevokeCertificates(&gangpb.CertificateHolder{Name: admin.Name}, "other")
	h.check(err)
	_, err = h.callForJob(parent, newSubmitCall(requested))
	h.expectRefusal(err, codes.PermissionDenied, "revoked")
}

func TestReplayedSubmissionCreatesOneJob(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 2 * leader.UploadTimeout} {
		h := newHarness(t, 3)
		parent := h.run(newSlurmSpec())
		_, err := h.callForJob(parent, newSubmitCall(newSlurmSpec()))
		h.check(err)
		h.check(h.core.RestartJob(admin, parent.GetId()))
		h.advance(outage)
		_, err = h.callForJob(parent, newSubmitCall(newSlurmSpec()))
		h.expectCode(err, codes.FailedPrecondition)
		child, err := h.callForJob(h.getJob(parent.GetId()), newSubmitCall(newSlurmSpec()))
		h.check(err)
		if jobs := h.core.ListJobs(false); len(jobs) != 2 || child.GetState() != gangpb.JobState_JOB_STATE_UPLOADING {
			t.Errorf("after %v, the jobs are %v, expected the parent and one that waits for its input", outage, jobs)
		}
	}
}

func TestChildJobDoesNotDependOnItsParentsDirectory(t *testing.T) {
	for _, test := range []struct{ startDirectory, outputDirectory, expected string }{
		{"/data/night/day-2", "/data/night", "/data/night"}, {"/data/other", "/data", "/data"},
		{"/data/night/day-1/member", "/data/night", "/data/night/day-1"}, {"/data/night/day-2", "/data", "/data/night/day-1"}, {"/etc", "/", "/data/night/day-1"},
	} {
		h, spec, requested := newHarness(t, 3), newSlurmSpec(), newSlurmSpec()
		spec.WorkingDirectory, spec.OutputDirectory, spec.Roots = "/data/night/day-1", "/data/night/day-1", []*gangpb.Root{{Path: "/data", HasLiveBase: true}}
		requested.WorkingDirectory, requested.OutputDirectory = test.startDirectory, test.outputDirectory
		child, err := h.callForJob(h.run(spec), newSubmitCall(requested))
		h.check(err)
		if actual := child.GetSpec(); actual.GetWorkingDirectory() != test.expected || actual.GetOutputDirectory() != test.expected ||
			actual.GetPrograms()[0].GetWorkingDirectory() != test.startDirectory || len(actual.GetRoots()) == 0 != (test.expected == "/data") {
			t.Errorf("%+v: the child has the spec %v", test, actual)
		}
	}
}

func TestReplayedRequeueAndSignalOutliveTheirJob(t *testing.T) {
	h := newHarness(t, 3)
	parent, first := h.run(newSlurmSpec()), h.run(newSlurmSpec())
	signal := &gangpb.JobCall{RequestId: "signal", Kind: &gangpb.JobCall_Signal{Signal: &gangpb.JobCallSignal{Job: first.GetId(), Number: 10}}}
	_, err := h.callForJob(parent, signal)
	h.check(err)
	h.confirmNewestOutput(h.commitOutput(h.commit(first), success))
	next := h.submitChild(parent, newRequeueSpec(first))
	for _, removed := range []*gangpb.Job{first, next} {
		if removed == next {
			h.check(h.reportStarted(h.getJob(next.GetId())))
			h.confirmNewestOutput(h.commitOutput(h.commit(h.getJob(next.GetId())), success))
		}
		h.check(h.core.RemoveJob(admin, removed.GetId()))
		h.flush()
		h.failOver()
		_, err = h.callForJob(parent, signal)
		h.check(err)
		repeated, err := h.callForJob(parent, newSubmitCall(newRequeueSpec(first)))
		if h.check(err); repeated.GetId() != next.GetId() {
			t.Errorf("the repeated requeue returned job %s, expected %s", repeated.GetId(), next.GetId())
		}
	}
}

func TestChildOfTheLoserOfAMkdirStartsOnceTheWinnerHasPublishedIt(t *testing.T) {
	h := newHarness(t, 4)
	winner, loser := h.run(newPublishingSpec()), h.run(newSlurmSpec())
	h.expectClaim(winner, &gangpb.Claim{Key: 1, Sequence: 7}, true)
	h.expectClaim(loser, &gangpb.Claim{Key: 1, Sequence: 2}, false)
	child := h.submitChild(loser, newSlurmSpec())
	h.commit(winner)
	h.advance(time.Second)
	h.expectJob(child, "queued", 0, "published a directory")
	call, _ := h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 7}})
	h.advance(time.Second)
	h.expectJob(child, "starting", 1, "")
}
