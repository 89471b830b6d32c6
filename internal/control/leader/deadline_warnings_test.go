package leader_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

func (h *harness) newDeadlineSpec(timeLimit, timeLeft time.Duration, after ...string) *gangpb.JobSpec {
	spec := newSpecAfter(after...)
	spec.Programs[0].RankCount, spec.TimeLimit, spec.Deadline = 3, durationpb.New(timeLimit), timestamppb.New(h.now.Add(timeLeft))
	return spec
}

func TestDeadlineIsAtRiskBehindTheQueueAndDependencies(t *testing.T) {
	h := newHarness(t, 2)
	running := h.run(h.newDeadlineSpec(time.Hour, 61*time.Minute))
	second, third := h.submit(h.newDeadlineSpec(time.Hour, 121*time.Minute)), h.submit(h.newDeadlineSpec(time.Hour, 179*time.Minute))
	dependent := h.submit(h.newDeadlineSpec(time.Minute, 120*time.Minute, second.GetId()))
	expectRisks := func(expected ...bool) {
		t.Helper()
		h.advance(5 * time.Second)
		for index, job := range []*gangpb.Job{running, second, third, dependent} {
			if actual := h.getJob(job.GetId()).GetIsDeadlineAtRisk(); actual != expected[index] {
				t.Errorf("job %d has is_deadline_at_risk %t", index, actual)
			}
		}
	}
	expectRisks(false, false, true, true)
	h.failOver()
	expectRisks(false, false, true, true)
	h.expectEventCount(gangpb.EventDeadlineAtRisk, 2)
	h.commitOutput(running, success)
	expectRisks(false, false, false, false)
}

func TestTimeWithoutRunningPutsADeadlineAtRisk(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(h.newDeadlineSpec(time.Hour, time.Hour+20*time.Second))
	h.advance(30 * time.Second)
	h.expectEventCount(gangpb.EventDeadlineAtRisk, 0)
	h.check(h.core.RestartJob(admin, job.GetId()))
	h.advance(25 * time.Second)
	h.expectEventCount(gangpb.EventDeadlineAtRisk, 1)
}
