package worker_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func TestRankThatIgnoresSIGTERMIsKilledAfterTheGracePeriod(t *testing.T) {
	const gracePeriod = 50 * time.Millisecond
	h := newHarness(t, longInterval)
	start := time.Now()
	h.runSteps(h.a, 2, &workerpb.Command{Step: &workerpb.Command_Stop{Stop: &workerpb.Stop{GracePeriod: durationpb.New(gracePeriod)}}})
	if state, elapsed := h.a.getRank(0).getState(), time.Since(start); state.lastSignal != syscall.SIGTERM || !state.isKilled || elapsed < gracePeriod {
		t.Errorf("rank is %+v after %v, expected SIGTERM, and a kill after at least %v", state, elapsed, gracePeriod)
	}
}

func TestClosedJobLeavesNoScratchFiles(t *testing.T) {
	h := newHarness(t, longInterval)
	// The fake ranks create no files.
	h.check(os.MkdirAll(filepath.Join(h.a.scratchDirectory, "job.1", "ranks"), 0o700))
	h.a.Host.Close()
	if entries, err := os.ReadDir(h.a.scratchDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the scratch directory has %v (error: %v), expected no entry", entries, err)
	}
}

func TestRepeatedAssignmentDoesNotRunAJobTwice(t *testing.T) {
	h := newHarness(t, longInterval)
	rank := h.a.getRank(0)
	h.runSteps(h.a, 2, &workerpb.Command{Step: &workerpb.Command_Stop{Stop: &workerpb.Stop{}}})
	h.a.Assign([]*gangpb.JobIncarnation{h.getIncarnation()})
	h.expectFailure(h.execute(h.a, h.addFence(1, h.newPrepare())), workerpb.Stale)
	if actual := h.a.getRank(0); actual != rank {
		t.Errorf("rank 0 is a new one, %+v, expected the stopped one", actual.getState())
	}
}
