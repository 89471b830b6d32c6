package leader_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

const sharedGID = 100

var (
	ada = pki.Identity{Role: pki.RoleUser, Name: "ada", GID: sharedGID}
	bob = pki.Identity{Role: pki.RoleUser, Name: "bob", GID: sharedGID}
)

func (h *harness) setLimits(limits *gangpb.Limits) {
	h.t.Helper()
	h.check(h.core.SetLimits(limits, admin.Name))
	h.flush()
}

func (h *harness) limitCPUs(subject *gangpb.LimitSubject, cpuCount int32) {
	h.t.Helper()
	h.setLimits(&gangpb.Limits{Subject: subject, MaxReservedCpus: &cpuCount})
}

func (h *harness) runAs(user pki.Identity, spec *gangpb.JobSpec) *gangpb.Job {
	h.t.Helper()
	job := h.submitAs(user, spec)
	h.check(h.reportStarted(job))
	return h.commit(job)
}

func newPrioritySpec(rankCount uint32, priority int32) *gangpb.JobSpec {
	spec := newSpec(rankCount)
	spec.Priority = priority
	return spec
}

func (h *harness) expectWaitCause(job *gangpb.Job, expected gangpb.WaitCause) {
	h.t.Helper()
	if actual := h.getSummary(job).GetWaitCause(); actual != expected {
		h.t.Fatalf("wait cause is %v, expected %v", actual, expected)
	}
}

func TestJobWaitsForItsOwnersLimitAndHoldsUpNoOtherOwner(t *testing.T) {
	h := newHarness(t, 4)
	h.limitCPUs(gangpb.NewUserSubject(ada.Name), 3)
	first, large, small := h.runAs(ada, newSpec(2)), h.submitAs(ada, newSpec(3)), h.submitAs(ada, newSpec(1))
	h.failOver()
	h.advance(scheduler.MaxOvertakeTime)
	h.expectJob(large, "queued", 0, "the limit of 3 reserved CPUs for user ada")
	h.expectWaitCause(small, gangpb.WaitCause_WAIT_CAUSE_CPU_LIMIT)
	h.expectJob(h.submitAs(bob, newSpec(4)), "starting", 1, "")
	h.commitOutput(first, success)
	h.expectJob(large, "starting", 1, "")
	h.check(h.core.RemoveLimits(gangpb.NewUserSubject(ada.Name), admin.Name))
	h.flush()
	h.expectJob(small, "starting", 1, "")
}

func TestGroupLimitIsATotalAndDefaultLimitIsForEachUser(t *testing.T) {
	h := newHarness(t, 6)
	h.limitCPUs(gangpb.NewDefaultSubject(), 2)
	h.limitCPUs(gangpb.NewGroupSubject(sharedGID), 3)
	h.limitCPUs(gangpb.NewUserSubject(admin.Name), gangpb.Unlimited)
	h.runAs(ada, newSpec(2))
	h.expectJob(h.submitAs(ada, newSpec(1)), "queued", 0, "2 reserved CPUs for user ada")
	h.runAs(bob, newSpec(1))
	h.expectJob(h.submitAs(bob, newSpec(1)), "queued", 0, "3 reserved CPUs for group 100")
	h.runAs(ordinaryUser, newSpec(2))
	h.run(newSpec(4))
	expected := &gangpb.LimitStatus{
		Limits:       &gangpb.Limits{Subject: gangpb.NewGroupSubject(sharedGID), MaxReservedCpus: proto.Int32(3), MaxBatchJobs: proto.Int32(gangpb.Unlimited)},
		ReservedCpus: 3, WaitingJobs: 2,
	}
	if statuses := h.core.ListLimits(); len(statuses) != 6 || !proto.Equal(statuses[1], expected) {
		t.Errorf("the limits are %v, expected the default, then %v, then four users", statuses, expected)
	}
}

func TestJobThatCannotWaitForALimitIsRefused(t *testing.T) {
	h, noQueueSpec := newHarness(t, 4), newSpec(1)
	noQueueSpec.NoQueue = true
	h.setLimits(&gangpb.Limits{Subject: gangpb.NewUserSubject(ada.Name), MaxReservedCpus: proto.Int32(2), MaxBatchJobs: proto.Int32(0)})
	_, err := h.trySubmitAs(ada, newSpec(3))
	h.expectRefusal(err, codes.ResourceExhausted, "can never fit: it needs 3, which exceeds the limit of 2 reserved CPUs for user ada")
	_, err = h.trySubmitAs(ada, newBatchSpec(""))
	h.expectRefusal(err, codes.ResourceExhausted, "the limit of 0 batch jobs")
	_, err = h.core.CreateJob(ada, &gangpb.CreateJobRequest{Spec: noQueueSpec, DryRun: true, JointSpecs: []*gangpb.JobSpec{newSpec(2), noQueueSpec}})
	h.expectRefusal(err, codes.ResourceExhausted, "cannot start now")
	h.runAs(ada, newSpec(2))
	_, err = h.trySubmitAs(ada, noQueueSpec)
	h.expectRefusal(err, codes.ResourceExhausted, "cannot start now")
}

func TestInvalidLimitsAreRefused(t *testing.T) {
	h := newHarness(t, 0)
	for message, request := range map[string]*gangpb.Limits{
		"has 0 bytes":        {MaxPriority: proto.Int32(1)},
		"control character":  {Subject: gangpb.NewUserSubject("a\n"), MaxPriority: proto.Int32(1)},
		"sets no limit":      {Subject: gangpb.NewDefaultSubject()},
		"cannot be negative": {Subject: gangpb.NewGroupSubject(0), MaxBatchJobs: proto.Int32(-1)},
	} {
		h.expectRefusal(h.core.SetLimits(request, admin.Name), codes.InvalidArgument, message)
	}
}

func TestLowerLimitBlocksAResumeButNoRecoveryOrMove(t *testing.T) {
	h, batchSpec := newHarness(t, 4), newBatchSpec("")
	batchSpec.Requeues = true
	job, batch := h.run(newSpec(2)), h.startBatchJob(batchSpec)
	h.setLimits(&gangpb.Limits{Subject: gangpb.NewDefaultSubject(), MaxReservedCpus: proto.Int32(1), MaxBatchJobs: proto.Int32(0)})
	h.migrate(job, []uint32{0}, 1)
	for _, restarted := range []*gangpb.Job{job, batch} {
		h.check(h.core.RequestRestart(restarted.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(restarted)}))
		h.advance(time.Second)
		h.expectJob(restarted, "recovering", 2, "")
	}
	h.check(h.reportStarted(h.getJob(job.GetId())))
	h.commitOutput(h.getJob(job.GetId()), failure)
	h.check(h.update(job, &gangpb.UpdateJobRequest{Resume: true}))
	h.expectJob(job, "queued", 2, "it needs 2, which exceeds the limit of 1 reserved CPU")
	h.expectJob(h.submit(newSpec(1)), "starting", 1, "")
}

func TestRecoveringJobKeepsItsPartOfTheLimit(t *testing.T) {
	h := newHarness(t, 3)
	h.limitCPUs(gangpb.NewUserSubject(ada.Name), 6)
	job, later := h.runAs(ada, newSpec(6)), h.submitAs(ada, newSpec(1))
	h.crash("host-2")
	// The recovery cannot fit, and has stopped holding its previous slots.
	h.advance(11 * time.Minute)
	h.expectJob(job, "recovering", 1, "")
	h.expectJob(later, "queued", 0, "the limit of 6 reserved CPUs")
}

func TestBatchJobLimit(t *testing.T) {
	h := newHarness(t, 2)
	h.setLimits(&gangpb.Limits{Subject: gangpb.NewGroupSubject(sharedGID), MaxBatchJobs: proto.Int32(1)})
	first, second := h.submitAs(ada, newBatchSpec("")), h.submitAs(bob, newBatchSpec(""))
	h.expectJob(second, "queued", 0, "the limit of 1 batch job for group 100")
	h.expectWaitCause(second, gangpb.WaitCause_WAIT_CAUSE_BATCH_JOB_LIMIT)
	h.expectJob(h.submitAs(bob, newSpec(1)), "starting", 1, "")
	h.check(h.core.EndJob(first.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(first), Result: failure}))
	h.flush()
	h.expectJob(second, "starting", 1, "")
}

func TestJobFromAJobIsLimited(t *testing.T) {
	h, spec := newHarness(t, 3), newSlurmSpec()
	h.limitCPUs(gangpb.NewUserSubject(ada.Name), 1)
	spec.Programs[0].RankCount = 2
	_, err := h.callForJob(h.runAs(ada, newSlurmSpec()), newSubmitCall(spec))
	h.expectRefusal(err, codes.ResourceExhausted, "for user ada")
}

func TestDefaultPriorityLimitOrdersOnlyTheOwnersJobs(t *testing.T) {
	h := newHarness(t, 2)
	running := h.run(newSpec(4))
	earlier, low, high := h.submitAs(bob, newSpec(4)), h.submitAs(ada, newPrioritySpec(4, 5)), h.submitAs(ada, newPrioritySpec(4, math.MaxInt32))
	for _, next := range []*gangpb.Job{earlier, high, low} {
		h.commitOutput(running, success)
		running = h.expectJob(next, "starting", 1, "")
		h.check(h.reportStarted(running))
	}
}

func TestPriorityAboveTheLimitDoesNotProtectAJob(t *testing.T) {
	h := newHarness(t, 2)
	other, capped := h.runAs(bob, newSpec(3)), h.runAs(ada, newPrioritySpec(1, 1_000_000))
	urgent := h.submitAs(dutyUser, newUrgentSpec(1))
	h.completeSuspension(capped)
	h.expectJob(urgent, "starting", 1, "")
	h.expectJob(other, "running", 1, "")
	h.expectJob(capped, "suspended", 1, "preempted")
}

func TestPriorityLimitIsTheFirstOfUserGroupAndDefault(t *testing.T) {
	h := newHarness(t, 2)
	job := h.submitAs(ada, newSpec(1))
	h.check(h.core.UpdateJob(ada, &gangpb.UpdateJobRequest{Job: job.GetId(), Priority: proto.Int32(9)}))
	expectPriority := func(expected int32) {
		t.Helper()
		if actual := h.getJob(job.GetId()).GetEffectivePriority(); actual != expected {
			t.Fatalf("the effective priority is %d, expected %d", actual, expected)
		}
	}
	expectPriority(0)
	for index, subject := range []*gangpb.LimitSubject{gangpb.NewDefaultSubject(), gangpb.NewGroupSubject(sharedGID), gangpb.NewUserSubject(ada.Name)} {
		h.setLimits(&gangpb.Limits{Subject: subject, MaxPriority: new(int32(3 - index))})
		h.limitCPUs(subject, 4)
		expectPriority(int32(3 - index))
	}
	h.restoreManagers(h.takeBackup())
	expectPriority(1)
	h.check(h.update(job, &gangpb.UpdateJobRequest{Priority: proto.Int32(9)}))
	expectPriority(9)
}

func TestOwnerWithFewerCPUsGoesFirst(t *testing.T) {
	h := newHarness(t, 2)
	first := h.runAs(ada, newSpec(2))
	h.runAs(ada, newSpec(2))
	third, later := h.submitAs(ada, newSpec(2)), h.submitAs(bob, newSpec(2))
	h.commitOutput(first, success)
	h.expectJob(later, "starting", 1, "")
	h.expectJob(third, "queued", 0, "")
}

func TestOwnerWithFewerCPUsDoesNotStarveALargeJob(t *testing.T) {
	h := newHarness(t, 2)
	h.runAs(ada, newSpec(1))
	small, large := h.runAs(bob, newSpec(3)), h.submitAs(ada, newSpec(3))
	h.advance(scheduler.MaxOvertakeTime + time.Second)
	h.submitAs(bob, newSpec(3))
	h.commitOutput(small, success)
	h.expectJob(large, "starting", 1, "")
}

func TestFullQueueOfOneUserLeavesRoomForOthers(t *testing.T) {
	h := newHarness(t, 2)
	h.runAs(ada, newSpec(4))
	h.addQueuedJobs(h.submitAs(ada, newSpec(4)), leader.MaxActiveJobs-2, ada.Name)
	_, err := h.trySubmitAs(ada, newSpec(1))
	h.expectRefusal(err, codes.ResourceExhausted, "limit of 10000 jobs")
	h.submitAs(bob, newSpec(1))
	if !slices.ContainsFunc(h.core.ListLimits(), func(status *gangpb.LimitStatus) bool { return status.GetLimits().GetSubject().GetUser() == bob.Name }) {
		t.Error("the limits omit a user with a queued job")
	}
}
