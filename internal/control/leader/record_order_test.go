package leader_test

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestRecordOfACommitIsCopiedBeforeOthers(t *testing.T) {
	h := newHarness(t, 2)
	var jobs []*gangpb.Job
	for range 3 {
		jobs = append(jobs, h.run(newSpec(1)))
	}
	for _, job := range jobs {
		agent := h.agents[job.GetCoordinator()]
		agent.isDiskStalled = true
		h.commitOutput(job, success)
		if first := agent.directive.GetRetention()[0].GetJobId(); first != job.GetId() {
			t.Errorf("the first entry is that of job %s, expected %s", first, job.GetId())
		}
		agent.isDiskStalled = false
		h.advance(time.Second)
	}
}
