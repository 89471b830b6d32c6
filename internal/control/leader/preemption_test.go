package leader_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

var (
	ordinaryUser = pki.Identity{Role: pki.RoleUser, Name: "ordinary"}
	// dutyUser is in the harness's Config.PreemptingUsers.
	dutyUser = pki.Identity{Role: pki.RoleUser, Name: "duty"}
)

func TestPriorityOfAUserOrdersTheQueueButPreemptsNoOtherUser(t *testing.T) {
	h := newHarness(t, 2)
	h.setLimits(&gangpb.Limits{Subject: gangpb.NewDefaultSubject(), MaxPriority: proto.Int32(gangpb.Unlimited)})
	running := h.run(newSpec(4))
	earlier, urgent := h.submit(newSpec(4)), h.submitAs(ordinaryUser, newUrgentSpec(4))
	h.advance(2 * time.Second)
	h.expectEventCount(gangpb.EventJobPreempted, 0)
	h.commitOutput(running, success)
	h.expectJob(urgent, "starting", 1, "")
	h.expectJob(earlier, "queued", 0, "")
}

func TestUserPreemptsOwnJobs(t *testing.T) {
	h := newHarness(t, 2)
	own := h.submitAs(ordinaryUser, newSpec(2))
	h.check(h.reportStarted(own))
	own, other := h.commit(own), h.run(newSpec(2))
	urgent := h.submitAs(ordinaryUser, newUrgentSpec(2))
	h.completeSuspension(own)
	h.expectJob(urgent, "starting", 1, "")
	h.expectJob(other, "running", 1, "")
}

func TestListedUserPreemptsFromBehindAJobThatMayNot(t *testing.T) {
	h := newHarness(t, 2)
	victim := h.run(newSpec(4))
	h.submitAs(ordinaryUser, newUrgentSpec(2))
	urgent := h.submitAs(dutyUser, newUrgentSpec(2))
	h.completeSuspension(victim)
	h.expectJob(urgent, "starting", 1, "")
}

func TestAdministratorsPriorityPreemptsUntilTheOwnerChangesIt(t *testing.T) {
	for _, lastCaller := range []pki.Identity{admin, ordinaryUser} {
		h := newHarness(t, 2)
		h.run(newSpec(4))
		request := &gangpb.UpdateJobRequest{Job: h.submitAs(ordinaryUser, newUrgentSpec(2)).GetId(), Priority: proto.Int32(0)}
		h.check(h.core.UpdateJob(admin, request))
		request.Priority = proto.Int32(2)
		h.check(h.core.UpdateJob(lastCaller, request))
		h.flush()
		h.failOver()
		h.advance(2 * time.Second)
		if isPreempting := len(listCalls[*gangpb.CheckpointRequest](h)) > 0; isPreempting != (lastCaller == admin) {
			t.Errorf("preemption is %v after %s set the priority", isPreempting, lastCaller.Name)
		}
	}
}
