package rank

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

func TestWaitState(t *testing.T) {
	for name, test := range map[string]struct {
		phase, restoredPhase   guest.Phase
		hasSteps, hasNoProcess bool
		// These are added for each inspection interval.
		callCount, blockCount, byteCount     uint64
		userTicks, systemTicks, otherTicks   int64
		testCount, cycleCount, progressCount uint64
		computeTime                          time.Duration
		fileBytes                            int64
		directoryWait                        time.Duration
		hasBytesInFlight                     bool
		expected                             stragglerpb.WaitState
	}{
		"blocks in one call":                     {phase: guest.PhaseInsideMPI, blockCount: 1, userTicks: 2, otherTicks: 1, expected: waitWaiting},
		"polls in one call":                      {phase: guest.PhaseInsideMPI, userTicks: 120, systemTicks: 80, expected: waitWaiting},
		"is frozen in one call":                  {phase: guest.PhaseInsideMPI, expected: waitWaiting},
		"is restored within a call":              {restoredPhase: guest.PhaseInsideMPI, blockCount: 1, expected: waitWaiting},
		"has finalized":                          {phase: guest.PhaseFinalized, userTicks: 200, expected: waitFinished},
		"is a slot without a step":               {hasSteps: true, hasNoProcess: true, expected: waitFinished},
		"is a slot of a killed step":             {phase: guest.PhaseInsideMPI, hasSteps: true, hasNoProcess: true, expected: waitFinished},
		"waits in a step":                        {phase: guest.PhaseInsideMPI, hasSteps: true, blockCount: 1, expected: waitWaiting},
		"begins the next step":                   {phase: guest.PhaseFinalized, hasSteps: true},
		"runs a script's serial part":            {phase: guest.PhaseFinalized, hasSteps: true, hasNoProcess: true, otherTicks: 200},
		"sleeps or reads its input":              {phase: guest.PhaseComputing},
		"has made no call yet":                   {},
		"has left the restored call":             {phase: guest.PhaseComputing, restoredPhase: guest.PhaseInsideMPI},
		"completes calls":                        {phase: guest.PhaseInsideMPI, callCount: 1, blockCount: 1},
		"receives a long message":                {phase: guest.PhaseInsideMPI, blockCount: 1, byteCount: 1},
		"is checkpointed in a call":              {phase: guest.PhaseInsideMPI, blockCount: 1, fileBytes: 4096, directoryWait: time.Millisecond, expected: waitWaiting},
		"writes with MPI-IO":                     {phase: guest.PhaseInsideMPI, fileBytes: 1 << 20},
		"waits for a slow write":                 {phase: guest.PhaseInsideMPI, directoryWait: time.Second},
		"retransmits":                            {phase: guest.PhaseInsideMPI, blockCount: 1, hasBytesInFlight: true},
		"computes in another thread":             {phase: guest.PhaseInsideMPI, blockCount: 1, otherTicks: 100},
		"spins around a test":                    {phase: guest.PhaseComputing, testCount: 9, cycleCount: 1, userTicks: 200, computeTime: 300 * time.Millisecond, expected: waitWaiting},
		"tests in a loop that changes its state": {phase: guest.PhaseInsideMPI, testCount: 9, userTicks: 200},
		"computes on the heap between tests":     {phase: guest.PhaseComputing, testCount: 9, cycleCount: 1, userTicks: 200, computeTime: 1500 * time.Millisecond},
		"sends between tests":                    {phase: guest.PhaseComputing, testCount: 9, cycleCount: 1, progressCount: 1},
		"tests while a message arrives":          {phase: guest.PhaseComputing, testCount: 9, cycleCount: 1, byteCount: 1},
		"computes in a reduction":                {phase: guest.PhaseInsideMPI, userTicks: 199, systemTicks: 1},
	} {
		var tracker waitTracker
		tracker.restoredPhase.Store(int32(test.restoredPhase))
		var actual stragglerpb.WaitState
		for round := range int64(4) {
			call := guest.CallState{Phase: test.phase, CallMark: uint64(round) * (test.callCount + test.testCount), BlockMark: uint64(round) * test.blockCount}
			call.CallCount, call.TestCycleCount = uint64(round)*test.progressCount, uint64(round)*test.cycleCount
			actual = tracker.update(time.Unix(1, 0).Add(time.Duration(round)*inspectionInterval), call, test.hasSteps, func() inspection {
				return inspection{
					hasMPIProcess: !test.hasNoProcess, fileBytes: round * test.fileBytes, directoryWait: time.Duration(round) * test.directoryWait, streamMark: uint64(round) * test.byteCount, hasBytesInFlight: test.hasBytesInFlight,
					userTicks: round * test.userTicks, systemTicks: round * test.systemTicks, otherTicks: round * test.otherTicks, computeTime: time.Duration(round) * test.computeTime,
				}
			})
		}
		if actual != test.expected {
			t.Errorf("a rank that %s has %v, expected %v", name, actual, test.expected)
		}
	}
}
