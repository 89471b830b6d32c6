package vm

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestRestoreOmitsFreedPagesButNotRewrittenOnes(t *testing.T) {
	t.Parallel()
	const start, length = 1 << 40, 64 << 20 // as in the guest
	config := newConfig(t)
	config.FreedRanges = &FreedRanges{}
	r := launchRank(t, config, compileGuest(t, "lazily_freed.c"))
	r.waitForStep()
	config.FreedRanges.RecordAdvice([6]uint64{start, length, unix.MADV_FREE})
	r.restart()
	if actual := measureAnonymousBytes(t, r.vm.sandbox.GetInitPID()); actual > length/2 {
		t.Errorf("the restored guest has %d anonymous bytes, expected at most %d", actual, length/2)
	}
	r.expectDone()
}
