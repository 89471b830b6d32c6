package vm

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

func TestArmedTimerIsFoundWithoutDisturbingTheWait(t *testing.T) {
	t.Parallel()
	for mode, expected := range map[string]bool{"none": false, "alarm": true, "socket": true} {
		r := launchRank(t, newConfig(t), compileGuest(t, "background_timer.c"), mode)
		r.waitForStep()
		for range 3 {
			for call, _ := procfs.ReadWaitingCall(r.vm.pid); call.Arguments[2] != 1 || call.Number != unix.SYS_READ && call.Number != unix.SYS_EPOLL_WAIT; {
				check(t, r.ctx.Err())
				time.Sleep(time.Millisecond)
				call, _ = procfs.ReadWaitingCall(r.vm.pid)
			}
			if actual := r.vm.hasArmedTimer([]int{r.vm.getMainGuestPID()}); actual != expected {
				t.Errorf("with the timer %q, hasArmedTimer returned %v, expected %v", mode, actual, expected)
			}
		}
		if mode != "socket" {
			r.restart()
			r.releaseStep()
			r.expectOutput("done\n")
		}
	}
}
