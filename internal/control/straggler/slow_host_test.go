package straggler

import (
	"testing"
	"time"
)

func TestRankWithMoreWorkStaysOnAHostWhoseProbesVary(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.getWork = func(rank, _ int) float64 { return map[bool]float64{false: 0.05, true: 0.07}[rank == 2] }
	for round := range 40 {
		for _, signals := range s.signals {
			signals.ComputeSpeed, signals.MemoryBytesPerSecond = 1e9, 1e10
		}
		// Its memory is always slower, and its arithmetic in three of four rounds.
		if s.signals["host-2"].MemoryBytesPerSecond *= 0.63; round%4 > 0 {
			s.signals["host-2"].ComputeSpeed *= 0.82
		}
		s.run(8 * time.Second)
	}
	if len(s.events) > 0 {
		t.Errorf("%d events, expected none; the first is %v", len(s.events), s.events[0])
	}
}
