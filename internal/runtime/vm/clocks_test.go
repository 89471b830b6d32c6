package vm

import "testing"

// The guest has no guest library, like a static program. From the second restore on, a reading that began before
// the cut would get the new time namespace's offset, which is lower by the time for which the guest was stopped.
func TestMonotonicClockDoesNotGoBackInInterruptedReading(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{
		"signal handlers": {"handlers"}, "ignored SIGTRAP": {"polling", "trap"}, "both": {"handlers", "trap"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := launchRank(t, newConfig(t), append([]string{compileGuest(t, "interrupted_clocks.c")}, arguments...)...)
			r.waitForStep()
			r.restart()
			for range 4 {
				r.superviseAndFreeze()
				r.releaseStep()
				r.waitForStep()
				r.restart()
				r.releaseStep()
				r.waitForStep()
			}
			r.expectDone()
		})
	}
}
