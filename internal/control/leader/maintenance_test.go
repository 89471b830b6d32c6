package leader_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// newRackHarness returns five hosts. The first two are in rack a, and hosts 1 and 2 have the label fast.
func newRackHarness(t *testing.T) *harness {
	h := newHarness(t, 5)
	for index, name := range h.names {
		h.restart(name, false)
		description := h.agents[name].description
		if description.Rack = "b"; index < 2 {
			description.Rack = "a"
		}
		if index == 1 || index == 2 {
			description.Labels = []string{"fast"}
		}
	}
	h.advance(time.Second)
	return h
}

func constrain(spec *gangpb.JobSpec, constraint string) *gangpb.JobSpec {
	spec.Constraint = constraint
	return spec
}

func (h *harness) startDrain(request *gangpb.StartDrainRequest) {
	h.t.Helper()
	_, err := h.core.StartDrain(admin.Name, request)
	h.check(err)
	h.flush()
}

func (h *harness) expectHostStates(expected string) {
	h.t.Helper()
	var states []string
	for _, host := range h.core.ListHosts() {
		states = append(states, host.GetState().FormatName())
	}
	if actual := strings.Join(states, " "); actual != expected {
		h.t.Fatalf("the hosts are %s, expected %s", actual, expected)
	}
}

func (h *harness) expectHosts(job *gangpb.Job, expected ...string) {
	h.t.Helper()
	if actual := slices.Compact(slices.Sorted(slices.Values(append(listHosts(job), job.GetCoordinator())))); !slices.Equal(actual, expected) {
		h.t.Fatalf("the job uses %v, expected %v", actual, expected)
	}
}

func TestUnmetConstraintIsRefusedWithItsCause(t *testing.T) {
	h := newRackHarness(t)
	for _, test := range []struct {
		spec    *gangpb.JobSpec
		code    codes.Code
		message string
	}{
		{constrain(newSpec(1), "gpu"), codes.ResourceExhausted, `no host meets the constraint "gpu"; the hosts' labels: fast`},
		{constrain(newSlurmSpec(), "gpu"), codes.ResourceExhausted, "no host meets"},
		{constrain(newSpec(5), "fast"), codes.ResourceExhausted, "its constraint is not met by 3 hosts"},
		{constrain(newBatchSpec("host-0"), "fast"), codes.ResourceExhausted, "host host-0 does not meet"},
		{constrain(newSpec(1), "fast&"), codes.InvalidArgument, "expected a label"},
	} {
		_, err := h.trySubmit(test.spec)
		h.expectRefusal(err, test.code, test.message)
	}
}

func TestClusterWithoutLabelsDropsOnlySlurmConstraints(t *testing.T) {
	h := newHarness(t, 2)
	h.expectJob(h.submit(constrain(newSlurmSpec(), "[haswell|knl]")), "starting", 1, "")
	_, err := h.trySubmit(constrain(newSpec(1), "haswell"))
	h.expectRefusal(err, codes.ResourceExhausted, "labels: none")
}

func TestChildJobHasItsOwnConstraint(t *testing.T) {
	for parentConstraint, expected := range map[string]string{"": "fast", "fast": ""} {
		h := newRackHarness(t)
		child, err := h.callForJob(h.run(constrain(newSlurmSpec(), parentConstraint)), newSubmitCall(constrain(newSlurmSpec(), expected)))
		h.check(err)
		if actual := child.GetSpec().GetConstraint(); actual != expected {
			t.Errorf("the child's constraint is %q, expected %q", actual, expected)
		}
	}
}

func TestConstraintHoldsThroughMovesRestartsAndPreemption(t *testing.T) {
	h := newRackHarness(t)
	job := h.run(constrain(newSpec(4), "fast"))
	h.expectHosts(job, "host-1", "host-2")
	for destination, message := range map[string]string{"host-3": "host host-3 does not meet", "": `only hosts that meet the constraint "fast"`} {
		_, err := h.core.CheckMigration(admin, &gangpb.MigrateRankRequest{Job: job.GetId(), Destination: destination})
		h.expectRefusal(err, codes.ResourceExhausted, message)
	}
	// A job that waits for the labeled hosts does not keep an equal one off the others.
	queued := h.expectJob(h.submit(constrain(newSpec(2), "fast")), "queued", 0, "constraint")
	h.expectJob(h.submit(newSpec(2)), "starting", 1, "")
	h.check(h.core.KillJob(admin, queued.GetId()))

	h.crash("host-2")
	h.advance(time.Second)
	h.failOver()
	h.advance(5 * time.Second)
	h.expectJob(job, "recovering", 1, "its constraint is not met by 3 hosts")
	h.restart("host-2", false)
	h.advance(time.Second)
	job = h.expectJob(job, "recovering", 2, "")
	h.check(h.reportStarted(job))

	urgent := h.submit(constrain(newUrgentSpec(2), "fast"))
	h.completeSuspension(job)
	h.advance(time.Second)
	h.expectHosts(h.getJob(urgent.GetId()), "host-1")
	h.expectJob(job, "suspended", 2, "constraint")
}

func TestBatchJobsFollowTheirOwnConstraints(t *testing.T) {
	h := newRackHarness(t)
	h.check(h.core.SetDraining("host-1", true))
	job := h.startBatchJob(constrain(newBatchSpec(""), "fast"))
	h.expectHosts(job, "host-2")
	h.startDrain(&gangpb.StartDrainRequest{Host: "host-2"})
	h.expectJob(job, "running", 1, `only hosts that meet the constraint "fast"`)
	h.expectJob(h.submit(constrain(newBatchSpec(""), "fast")), "queued", 0, "constraint")
	h.expectJob(h.submit(newBatchSpec("")), "starting", 1, "")
}

func TestScheduledDrainSurvivesFailoverAndRestore(t *testing.T) {
	h := newRackHarness(t)
	request := &gangpb.StartDrainRequest{Rack: "a", Reason: "new switch", StartTime: timestamppb.New(h.now.Add(time.Minute))}
	h.startDrain(request)
	h.startDrain(request)
	h.expectEventCount(gangpb.EventHostDrainScheduled, 2)
	h.check(h.core.SetDraining("host-1", false))
	h.flush()
	h.failOver()
	h.restoreManagers(h.takeBackup())
	h.advance(50 * time.Second)
	h.expectHostStates("ready ready ready ready ready")
	h.advance(10 * time.Second)
	h.expectHostStates("drained ready ready ready ready")
	if maintenance := h.core.ListHosts()[0].GetMaintenance(); maintenance.GetReason() != "new switch" || maintenance.GetUser() != admin.Name {
		t.Errorf("maintenance is %v, expected the request's reason and user", maintenance)
	}
}

func TestJobsThatOutlastADrainPreferOtherHosts(t *testing.T) {
	h := newRackHarness(t)
	h.startDrain(&gangpb.StartDrainRequest{Rack: "a", StartTime: timestamppb.New(h.now.Add(time.Hour))})
	h.expectHosts(h.submit(newSpec(6)), "host-2", "host-3", "host-4")
	h.expectHosts(h.submit(newSpec(2)), "host-0")
	pinned := newBatchSpec("host-1")
	h.expectJob(h.submit(pinned), "queued", 0, "host host-1 drains from")
	pinned.TimeLimit = durationpb.New(59 * time.Minute)
	h.expectJob(h.submit(pinned), "starting", 1, "")
}

func TestRefusedRackDrainChangesNoHost(t *testing.T) {
	h := newRackHarness(t)
	h.run(newSpec(10))
	h.check(h.core.SetDraining("host-0", true))
	for _, test := range []struct {
		request *gangpb.StartDrainRequest
		code    codes.Code
		message string
	}{
		{&gangpb.StartDrainRequest{Rack: "b"}, codes.FailedPrecondition, "cannot drain rack b: checkpoints need 2 hosts; remaining hosts: 1"},
		{&gangpb.StartDrainRequest{Rack: "c"}, codes.NotFound, `no host is in rack "c"`},
		{&gangpb.StartDrainRequest{}, codes.InvalidArgument, "exactly one"},
		{&gangpb.StartDrainRequest{Rack: "a", Reason: "a\nb"}, codes.InvalidArgument, "one line"},
		{&gangpb.StartDrainRequest{Rack: "a", EvictionTimeout: durationpb.New(-1)}, codes.InvalidArgument, "eviction timeout"},
	} {
		_, err := h.core.StartDrain(admin.Name, test.request)
		h.expectRefusal(err, test.code, test.message)
	}
	h.expectHostStates("draining ready ready ready ready")
}

func TestEvictionSavesAJobThatHasNoRoom(t *testing.T) {
	h := newRackHarness(t)
	job := h.run(newSpec(10))
	h.startDrain(&gangpb.StartDrainRequest{Rack: "a", EvictionTimeout: durationpb.New(time.Minute)})
	h.failOver()
	h.advance(59 * time.Second)
	if calls := listCalls[*gangpb.CheckpointRequest](h); len(calls) > 0 {
		t.Fatalf("calls before the eviction time: %v", calls)
	}
	h.advance(3 * time.Second)
	h.completeSuspension(job)
	h.expectJob(job, "recovering", 1, "no work lost")
	for range 20 {
		h.completeCopies()
		h.advance(leader.TickInterval)
	}
	h.expectHostStates("drained drained ready ready ready")
}

func TestEvictionEndsABatchJobThatCannotBeSaved(t *testing.T) {
	for requeues, expectedState := range map[bool]string{false: "failed", true: "recovering"} {
		h := newRackHarness(t)
		spec := newBatchSpec("host-0")
		spec.Requeues = requeues
		job := h.startBatchJob(spec)
		h.startDrain(&gangpb.StartDrainRequest{Host: "host-0", EvictionTimeout: durationpb.New(0)})
		for range 4 {
			h.expectJob(job, "running", 1, "")
			call, _ := getOnlyCall[*gangpb.CheckpointRequest](h)
			h.answer(call, leader.CallResult{Err: errors.New("its state cannot be saved")})
			h.advance(31 * time.Second)
		}
		h.expectJob(job, expectedState, 1, "evicted the job, which could not be saved")
	}
}

func TestCoordinatorOnItsOwnHostMeetsTheConstraint(t *testing.T) {
	h := newHarness(t, 4)
	for index, name := range h.names {
		h.restart(name, false)
		description := h.agents[name].description
		// With every CPU reserved, the coordinator prefers an idle machine.
		description.Cpus, description.Address = []int32{0, 1}, &gangpb.HostAddress{Control: name + ":7410"}
		if h.agents[name+":7410"] = h.agents[name]; index >= 2 {
			description.Labels = []string{"fast"}
		}
	}
	h.advance(time.Second)
	h.expectHosts(h.submit(constrain(newSpec(2), "fast")), "host-2", "host-3")
}
