package leader

import (
	"cmp"
	"slices"

	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// A job with largeJobHostCount hosts sends its coordinator so many reports, lines and file operations that
// they slow the ranks beside it. A smaller one gains more from a job directory on the host of rank 0.
const largeJobHostCount = 16

// selectCoordinator returns the coordinator's host for an incarnation with one entry of rankHosts for
// each VM. A coordinator reserves nothing, so a spare host that gets one remains free for ranks.
func (c *Core) selectCoordinator(j *job, rankHosts []string) string {
	holders := listHolderHosts(j.GetCheckpoint().GetDirectory())
	shared := rankHosts[0]
	if index := slices.IndexFunc(holders, func(name string) bool { return slices.Contains(rankHosts, name) }); index >= 0 {
		shared = holders[index]
	}
	if j.isBatch() {
		return shared
	}
	rankCounts := countNames(rankHosts)
	isLarge := len(rankCounts) >= largeJobHostCount
	if !isLarge && c.hostsByName[shared].hasCPUForAgent() {
		return shared
	}
	candidates := c.listCoordinatorCandidates(j, func(h *host) bool {
		if isLarge {
			return rankCounts[h.name] > 0 || h.used.CPUs == 0
		}
		return rankCounts[h.name] == 0 && h.used.CPUs == 0 && h.getMachine() != c.hostsByName[shared].getMachine()
	})
	if len(candidates) == 0 {
		return shared
	}
	countBusyCPUs := func(h *host) int64 { return h.used.CPUs + int64(rankCounts[h.name])*j.getDemand().CPUs }
	return slices.MinFunc(candidates, func(a, b *host) int {
		return cmp.Or(
			cmp.Compare(countBusyCPUs(a), countBusyCPUs(b)),
			// The coordinator serves the job directory, and another host must first fetch it.
			scheduler.CompareTrueFirst(slices.Contains(holders, a.name), slices.Contains(holders, b.name)),
			cmp.Compare(len(a.jobs), len(b.jobs)),
			scheduler.CompareTrueFirst(c.getRack(a.name) == c.getRack(rankHosts[0]), c.getRack(b.name) == c.getRack(rankHosts[0])),
		)
	}).name
}

// listCoordinatorCandidates returns the hosts that include selects, except those that may have caused
// the job's recent failures, do not meet its constraint, or drain before its end.
func (c *Core) listCoordinatorCandidates(j *job, include func(*host) bool) []*host {
	avoided, needs := c.listSuspects(j), c.getHostNeeds(j)
	for _, link := range c.listBrokenLinks(j) {
		avoided = append(avoided, link.GetHosts()...)
	}
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool {
		return !h.isSchedulable() || slices.Contains(avoided, h.name) || !include(h) || !needs.Constraint.IsMetBy(h.getLabels()) || needs.Outlasts(c.getDrainDelay(h))
	})
}

// hasCPUForAgent reports whether the host has a CPU outside its reserved zone.
func (h *host) hasCPUForAgent() bool {
	description := h.record.GetDescription()
	return len(description.GetCpus()) == 0 || len(description.GetCpus()) > int(description.GetReservedCpuCount())
}

func (h *host) getMachine() string { return getCPUSet(h.record.GetDescription()).Machine }
