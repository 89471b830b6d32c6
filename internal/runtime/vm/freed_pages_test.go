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

func TestPrecopyOmitsFreedPages(t *testing.T) {
	t.Parallel()
	const start, length = 1 << 40, 64 << 20 // as in the guest
	for _, isDirect := range []bool{false, true} {
		config := newConfig(t)
		config.FreedRanges = &FreedRanges{}
		r := launchRank(t, config, compileGuest(t, "lazily_freed.c"))
		r.waitForStep()
		config.FreedRanges.RecordAdvice([6]uint64{start, length, unix.MADV_FREE})
		if r.vm.ForkBase(); isDirect {
			r.vm.DeferMemory(true)
		}
		restoration := r.loadPrecopy()
		if actual := measureAnonymousBytes(t, restoration.vm.sandbox.GetInitPID()); actual > length/2 {
			t.Errorf("with isDirect=%v, the destination has %d anonymous bytes, expected at most %d", isDirect, actual, length/2)
		}
		r.loadLastImage(restoration)
		r.vm.Kill()
		r.finishRestore(restoration)
		r.expectDone()
	}
}
