package rank

import (
	"slices"

	"github.com/gang-cluster/gang/internal/host/step"
)

// countRecordedTaskFailures returns the failures that the slot's server has seen, also before a restore.
func (m *member) countRecordedTaskFailures() uint64 {
	return m.earlierTaskFailureCount.Load() + m.timing.CountTaskFailures()
}

// countFrozenTaskFailures includes a failure that the server has not seen yet, such as that of a model below a wrapper script.
func (r *Rank) countFrozenTaskFailures(m *member) uint64 {
	if !r.getSpec().RunsOnce {
		return 0
	}
	count := m.countRecordedTaskFailures()
	serverPID := int(r.ListPIDs()[uint32(m.rank)])
	hasEndedTask := slices.ContainsFunc(m.timing.ListMPIProcessIDs(), func(pid int32) bool { return !r.frozen.HasLiveProcess(pid) })
	if hasEndedTask || serverPID != 0 && step.HasUnreapedFailure(serverPID) {
		count++
	}
	return count
}

// CountTaskFailures implements worker.TaskFailureCounter.
func (r *Rank) CountTaskFailures() (count uint64) {
	for _, m := range r.members {
		count += m.countRecordedTaskFailures()
	}
	return count
}

// CountTaskFailures implements worker.TaskFailureCounter.
func (s *snapshot) CountTaskFailures() uint64 { return s.taskFailureCount }
