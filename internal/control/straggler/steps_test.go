package straggler

import (
	"testing"
	"time"
)

func TestSlowerStepIsNotComparedWithTheEarlierOne(t *testing.T) {
	s := newSimulation(1, 4, 2, true)
	startStep := func(guestPID uint64, workSeconds float64) {
		s.getWork = func(int, int) float64 { return workSeconds }
		for _, rank := range s.ranks {
			rank.sample.Epoch, rank.sample.GuestPid = guestPID, guestPID
		}
	}
	startStep(400, 0.05)
	s.run(onset)
	startStep(500, 0.1)
	s.disturbHost("host-1", 0, disturbance{outsideCPUs: 2})
	if s.run(20 * time.Second); len(s.listDetections()) > 0 {
		t.Fatalf("detections are %v, expected none for harmless load", s.listDetections())
	}
	s.disturbHost("host-2", 0, disturbance{cpu: 1})
	if s.run(5 * time.Second); len(s.listDetections()) == 0 {
		t.Error("no rank of the second step was named under CPU noise")
	}
}

func TestIdleSlotsAreNoStragglers(t *testing.T) {
	s := newSimulation(1, 4, 2, true)
	s.idleWriterCount, s.ranks[6].sample.Epoch, s.ranks[7].sample.Epoch = 2, 0, 0
	s.run(onset)
	s.getWork = func(int, int) float64 { return 0.1 }
	s.disturbHost("host-3", 0, disturbance{outsideCPUs: 2})
	if s.run(20 * time.Second); len(s.listDetections()) > 0 {
		t.Errorf("detections are %v, expected none for load beside idle slots", s.listDetections())
	}
}
