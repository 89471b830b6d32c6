package leader_test

import (
	"testing"
	"time"
)

func TestDirectivesOfABusyHostAreMerged(t *testing.T) {
	const jobCount = 40
	h := newHarness(t, 2)
	for range jobCount {
		h.submit(newBatchSpec("host-1"))
	}
	if count := len(h.agents["host-1"].directive.GetJobs()); count < 10 || count == jobCount {
		t.Errorf("before any time has passed, the directive has %d of %d jobs, expected the first ones only", count, jobCount)
	}
	h.advance(100 * time.Millisecond)
	if count := len(h.agents["host-1"].directive.GetJobs()); count != jobCount {
		t.Errorf("the directive has %d jobs, expected %d", count, jobCount)
	}
}
