package guest

import (
	"testing"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

func TestOnlyWaitingLoopsOfTestsHaveCycles(t *testing.T) {
	const probeCount = 10
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		program := mpi.Compile(t, "testdata/test_loop.c")
		for loop, isWaiting := range map[string]bool{"spin": true, "sleep": true, "search": false, "deadline": false} {
			t.Run(loop, func(t *testing.T) {
				job, pages := newTimedJob(t, mpi, 1, true, program, loop)
				var changeCount int
				var state CallState
				sampleUntil(t, job, pages, func([]*stragglerpb.RankSample) bool {
					previous := state
					if state = pages[0].ReadCallState(); state.CallCount > 0 && state.CallMark != previous.CallMark {
						changeCount++
					}
					return isWaiting && state.TestCycleCount >= probeCount || !isWaiting && changeCount >= 2*probeCount
				})
				if !isWaiting && state.TestCycleCount != 0 {
					t.Errorf("the loop has %d cycles, expected none", state.TestCycleCount)
				}
			})
		}
	})
}
