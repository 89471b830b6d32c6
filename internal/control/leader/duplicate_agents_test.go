package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
)

// newCloneReport returns the first report of another agent process on a copy of the host's disk.
func (h *harness) newCloneReport(name string) *gangpb.HostReport {
	description := proto.CloneOf(h.agents[name].description)
	description.InstanceId = h.generateID()
	return &gangpb.HostReport{Description: description}
}

// connectRepeatedly returns the error of the first attempt that succeeds, or of the last one within duration.
func (h *harness) connectRepeatedly(report *gangpb.HostReport, duration time.Duration) (err error) {
	for end := h.now.Add(duration); h.now.Before(end); h.advance(100 * time.Millisecond) {
		if _, err = h.core.Connect(report.GetDescription().GetName(), report); err == nil {
			break
		}
	}
	h.flush()
	return err
}

func TestAgentOnAClonedDiskIsRefusedWhileTheOriginalRuns(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(1))
	name := job.GetCoordinator()
	clone := h.newCloneReport(name)
	h.expectCode(h.connectRepeatedly(clone, 5*time.Second), codes.FailedPrecondition)

	h.agents[name].state = agentPaused
	h.expectCode(h.connectRepeatedly(clone, 2*time.Second), codes.FailedPrecondition)
	h.agents[name].state = agentRunning
	h.failOver()
	h.expectCode(h.connectRepeatedly(clone, 2*time.Second), codes.FailedPrecondition)
	h.expectJob(job, "running", 1, "")
	h.expectEventCount(gangpb.EventHostFailed, 0)

	h.crash(name)
	h.check(h.connectRepeatedly(clone, 2*time.Second))
}

func TestAgentOfARebootedHostReplacesASilentSession(t *testing.T) {
	h := newHarness(t, 2)
	h.agents["host-0"].state = agentPaused
	h.check(h.connectRepeatedly(h.newCloneReport("host-0"), 2*time.Second))
}

func TestDelayedReportsOfADeadAgentDoNotMakeItsSuccessorADuplicate(t *testing.T) {
	h := newHarness(t, 2)
	previous, successor := h.agents["host-0"], h.newCloneReport("host-0")
	previous.state = agentPaused
	for range 10 {
		h.check(h.core.Report("host-0", previous.session, &gangpb.HostReport{}))
		h.expectCode(h.connectRepeatedly(successor, 500*time.Millisecond), codes.Aborted)
	}
	h.check(h.connectRepeatedly(successor, 2*time.Second))
}

func TestAgentAtAnotherAddressWaitsForTheSilentOriginal(t *testing.T) {
	for name, silenceOriginal := range map[string]func(*harness, *agent){
		"paused":          func(_ *harness, original *agent) { original.state = agentPaused },
		"between leaders": func(h *harness, original *agent) { original.state = agentPaused; h.failOver() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 2)
			job := h.run(newSpec(2 * slotsPerHost))
			clone, original := h.newCloneReport("host-1"), h.agents["host-1"]
			clone.Description.Address.Control = "host-0"
			silenceOriginal(h, original)
			h.expectCode(h.connectRepeatedly(clone, 30*time.Second), codes.Aborted)
			original.state = agentRunning
			h.expectCode(h.connectRepeatedly(clone, 2*time.Second), codes.FailedPrecondition)
			h.expectJob(job, "running", 1, "")
		})
	}
}

func TestAgentAtAnotherAddressReplacesADeadOne(t *testing.T) {
	for state, maxDelay := range map[agentState]time.Duration{agentCrashed: time.Second, agentPaused: liveness.DefaultEvictionTimeout + time.Second} {
		h := newHarness(t, 2)
		h.run(newSpec(2 * slotsPerHost))
		successor := h.newCloneReport("host-1")
		successor.Description.Address.Control = "host-0"
		h.agents["host-0"].state, h.agents["host-1"].state = agentPaused, state
		h.failOver()
		h.check(h.connectRepeatedly(successor, maxDelay))
	}
}
