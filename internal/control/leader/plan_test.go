package leader_test

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestCutWaitsForAnotherJobsCut(t *testing.T) {
	h := newHarness(t, 2)
	first, second := h.run(newSpec(1)), h.run(newSpec(1))
	getDelay := func(job *gangpb.Job, canWait bool) time.Duration {
		plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job), CanWait: canWait})
		h.check(err)
		return plan.GetDelay().AsDuration()
	}
	if firstDelay, secondDelay := getDelay(first, true), getDelay(second, true); firstDelay != 0 || secondDelay <= 0 {
		t.Errorf("delays are %v and %v, expected only the second job to wait", firstDelay, secondDelay)
	}
	h.commit(first)
	if delay := getDelay(second, true); delay != 0 {
		t.Errorf("delay is %v after the other job's commit, expected 0", delay)
	}
	if delay := getDelay(first, false); delay != 0 {
		t.Errorf("delay is %v for a cut that cannot wait, expected 0", delay)
	}
}

func TestMoveAvoidsAHostThatHadAStraggler(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(1))
	selectDestination := func(operation uint64) string {
		response, err := h.core.ReserveMigration(job.GetCoordinator(), &gangpb.ReserveMigrationRequest{
			Job: getFence(job), Migration: &gangpb.Migration{Operation: operation, Ranks: []uint32{0}},
		})
		h.check(err)
		return response.GetMigration().GetDestination()
	}
	first := selectDestination(1)
	event := &gangpb.Event{Type: gangpb.EventStragglerDetected, Job: job.GetId(), Host: first}
	h.core.PublishEvents(job.GetCoordinator(), &gangpb.EventBatch{Events: []*gangpb.Event{event}})
	if second := selectDestination(2); second == first {
		t.Errorf("destination is still %s, which had a straggler", first)
	}
}
