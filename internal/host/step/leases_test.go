package step

import (
	"encoding/gob"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gang-cluster/gang/internal/host/step/slots"
)

// runStep waits for the step's lease, and holds it while run runs.
func runStep(s *leaseServer, taskCount int, run func()) {
	reader, writer := io.Pipe()
	step := &leasedStep{request: slots.Request{TaskCount: taskCount}, conn: &connection{encoder: gob.NewEncoder(writer)}, requestTime: time.Now()}
	s.update(func() { s.steps = append(s.steps, step) })
	_ = gob.NewDecoder(reader).Decode(&leaseReply{})
	run()
	s.update(func() {
		s.steps = slices.DeleteFunc(s.steps, func(other *leasedStep) bool { return other == step })
		s.table.Release(step.lease)
	})
}

func newLeaseServer() *leaseServer {
	return &leaseServer{table: slots.NewTable(slots.Layout{SlotCount: 2, SlotsPerNode: 2, CPUsPerSlot: 1})}
}

func TestSmallStepsDoNotStarveAWideOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepTime = time.Minute
		s, startTime, hasStarted := newLeaseServer(), time.Now(), make(chan struct{})
		repeatSmallSteps := func() {
			for time.Since(startTime) < 60*stepTime {
				runStep(s, 1, func() { time.Sleep(stepTime) })
			}
		}
		go repeatSmallSteps()
		time.Sleep(stepTime / 2)
		go repeatSmallSteps()
		go runStep(s, 2, func() { close(hasStarted) })
		<-hasStarted
		if waitTime := time.Since(startTime); waitTime > 20*stepTime {
			t.Errorf("the wide step started after %v, expected at most %v", waitTime, 20*stepTime)
		}
		time.Sleep(70 * stepTime)
	})
}

func TestRunningStepMayWaitForStepsBehindAWideOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount = 1000
		s, startTime := newLeaseServer(), time.Now()
		runStep(s, 1, func() {
			go runStep(s, 2, func() {})
			for range stepCount {
				runStep(s, 1, func() { time.Sleep(time.Second) })
			}
		})
		if duration, limit := time.Since(startTime), stepCount*time.Second*3/2; duration > limit {
			t.Errorf("the steps took %v, expected at most %v", duration, limit)
		}
	})
}
