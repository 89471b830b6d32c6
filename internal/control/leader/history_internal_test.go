package leader

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestStepHistoryCoversANightInBoundedSpace(t *testing.T) {
	var history *gangpb.StepHistory
	start := time.Unix(1e9, 0)
	for elapsed := time.Duration(0); elapsed < 10*time.Hour; elapsed += 5 * time.Second {
		isSuspended, stepTime := elapsed/time.Hour == 7, 50*time.Millisecond
		if elapsed/time.Hour == 2 {
			stepTime *= 2
		}
		if !isSuspended {
			history = addStepSample(history, start.Add(elapsed), &gangpb.JobProgress{StepTime: durationpb.New(stepTime)})
		}
	}
	if count := len(history.StepSeconds); count > maxHistoryColumnCount || count < maxHistoryColumnCount/2 {
		t.Fatalf("%d columns, expected %d to %d", count, maxHistoryColumnCount/2, maxHistoryColumnCount)
	}
	for elapsed, expected := range map[time.Duration]float64{0: 0.05, 150 * time.Minute: 0.1, 450 * time.Minute: 0, 599 * time.Minute: 0.05} {
		if actual := history.StepSeconds[elapsed/history.ColumnDuration.AsDuration()]; math.Abs(float64(actual)-expected) > 1e-6 {
			t.Errorf("the step after %v is %v s, expected %v", elapsed, actual, expected)
		}
	}
}

func TestCheckpointsDoNotDisplaceAnIncident(t *testing.T) {
	log, jobs := newEventLog(nil), map[string]*job{}
	log.append(&gangpb.Event{Type: gangpb.EventJobRestarted, Job: "j0"})
	for index := range MaxEventCount + MaxJobEventCount {
		id := fmt.Sprint("j", index%200)
		jobs[id] = &job{}
		log.append(&gangpb.Event{Type: gangpb.EventCheckpointCommitted, Job: id, Message: fmt.Sprint(index)})
	}
	log.trim(jobs)
	if !slices.ContainsFunc(log.events, func(event *gangpb.Event) bool { return !event.IsRoutine() }) || len(log.events) != 1+MaxRoutineEventCount {
		t.Errorf("%d events remain, and the oldest is %v; expected the restart and %d checkpoints", len(log.events), log.events[0], MaxRoutineEventCount)
	}
}
