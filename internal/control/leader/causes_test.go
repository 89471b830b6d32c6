package leader_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestRestartNamesTheHostWhoseFailureBrokeAConnection(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(4))
	failed := listHosts(job)[slices.IndexFunc(listHosts(job), func(name string) bool { return name != job.GetCoordinator() })]
	request := &gangpb.RequestRestartRequest{Job: getFence(job), Reason: "EOF", Cause: &gangpb.Cause{Kind: gangpb.CauseConnectionLost}}
	h.check(h.core.RequestRestart(job.GetCoordinator(), request))
	h.crash(failed)
	h.advance(time.Second)
	job = h.expectJob(job, "recovering", 2, "host "+failed+" failed")
	event := h.stored.events[slices.IndexFunc(h.stored.events, func(event *gangpb.Event) bool { return event.GetType() == gangpb.EventJobRestarted })]
	if expected := (&gangpb.Cause{Kind: gangpb.CauseHostFailed, Host: failed}); !proto.Equal(job.GetCause(), expected) || !proto.Equal(event.GetCause(), expected) {
		t.Errorf("the job's cause is %v and the event's %v, expected %v", job.GetCause(), event.GetCause(), expected)
	}
	h.check(h.reportStarted(job))
	if cause := h.getJob(job.GetId()).GetCause(); cause != nil {
		t.Errorf("a running job has cause %v, expected none", cause)
	}
}

func TestHostWithFullDiskGetsNoRanksOrCopies(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(2))
	full := job.GetCheckpoint().GetDirectory().GetHolders()[1].GetHost()
	h.agents[full].load = &gangpb.HostLoad{IsDiskFull: true}
	h.advance(time.Second)
	h.check(h.core.RestartJob(admin, job.GetId()))
	h.advance(time.Second)
	job = h.commit(h.expectJob(job, "recovering", 2, ""))
	for _, image := range job.GetCheckpoint().ListImages() {
		if slices.ContainsFunc(image.GetHolders(), func(holder *gangpb.Holder) bool { return holder.GetHost() == full }) {
			t.Errorf("holders are %v, expected none on %s", image.GetHolders(), full)
		}
	}
}

func TestHostWithLowDiskGetsRanksOnlyIfOthersHaveNoRoom(t *testing.T) {
	for _, lowHost := range []string{"host-1", "host-2", "host-3"} {
		h := newHarness(t, 4)
		h.agents[lowHost].load = &gangpb.HostLoad{IsDiskLow: true}
		h.advance(time.Second)
		for index := range 4 {
			job := h.run(newSpec(2))
			if isOnLowHost := job.FindRankHost(0) == lowHost || job.FindRankHost(1) == lowHost; isOnLowHost != (index == 3) {
				t.Errorf("job %d has the ranks %v, expected only the last job on %s", index, job.GetRanks(), lowHost)
			}
		}
	}
}

func TestJobWaitsForAFullDiskInsteadOfRestartingOnIt(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(4))
	h.agents["host-1"].load = &gangpb.HostLoad{IsDiskFull: true}
	h.advance(time.Second)
	h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job), SuspectHosts: []string{"host-1"}}))
	h.advance(time.Minute)
	h.expectJob(job, "recovering", 1, "the disk of host host-1 is full")
	h.agents["host-1"].load = &gangpb.HostLoad{}
	h.advance(2 * time.Second)
	h.expectJob(job, "recovering", 2, "")
}
