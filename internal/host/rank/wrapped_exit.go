package rank

import (
	"fmt"
	"syscall"

	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// checkWrappedPrograms keeps a frozen VM whose program has died below a wrapper script from replacing a
// checkpoint that can be resumed. The wrapper may run on, and start the program again, until the job is held.
func (r *Rank) checkWrappedPrograms() error {
	for _, m := range r.members {
		if pid := m.channels.session.GetUnfinalizedPID(); pid != 0 && !r.frozen.HasLiveProcess(pid) {
			if r.group.hold.isDue() {
				r.reportWrappedExit(m)
			}
			return fmt.Errorf("the MPI process of rank %d has ended without calling MPI_Finalize", m.rank)
		}
	}
	return nil
}

// checkHostKills keeps a frozen VM that has lost a process to its host's lack of memory from being saved or moved.
func (r *Rank) checkHostKills() error {
	for _, m := range r.listSlotMembers() {
		if m.slot.WasKilledBelowLimit() {
			r.reportWrappedExit(m)
			return fmt.Errorf("the host ran out of memory, and killed a process of rank %d", m.rank)
		}
	}
	return nil
}

// reportWrappedExit fails the rank as the exit of its wrapper would.
func (r *Rank) reportWrappedExit(m *member) {
	status := sandbox.ExitStatus{Code: 1}
	if r.wasOOMKilled(m) {
		status = sandbox.ExitStatus{Signal: syscall.SIGKILL}
	}
	r.mu.Lock()
	exit := r.describeMemberExitLocked(m, status, sandbox.Leftovers{})
	r.mu.Unlock()
	if r.publishExit(exit) {
		r.group.config.OnExit()
	}
}
