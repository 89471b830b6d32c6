package leader_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func TestPassExaminesEqualDependenciesOnce(t *testing.T) {
	const taskCount = 200
	countAllocations := func(dependencyCount int) float64 {
		h, earlier, later := newHarness(t, 2), newSpec(1), newSpec(1)
		earlier.BeginTime = timestamppb.New(h.now.Add(time.Hour))
		h.addQueuedJobs(h.submit(earlier), taskCount-1, admin.Name)
		for _, job := range h.core.ListJobs(false)[:dependencyCount] {
			later.After = append(later.After, &gangpb.Dependency{Job: job.GetId(), IsOrderOnly: true})
		}
		dependent := h.submit(later)
		h.addQueuedJobs(dependent, taskCount-1, admin.Name)
		return testing.AllocsPerRun(5, func() {
			h.check(h.core.UpdateJob(admin, &gangpb.UpdateJobRequest{Job: h.core.ListJobSummaries(&gangpb.ListJobSummariesRequest{Numbers: []uint64{1}})[0].GetId(), Priority: new(int32(h.generateNumber() % 10))}))
			h.advance(leader.TickInterval)
		})
	}
	if few, many := countAllocations(1), countAllocations(taskCount); many > few+taskCount {
		t.Errorf("a pass makes %v allocations with %d dependencies for each task, and %v with one", many, taskCount, few)
	}
}
