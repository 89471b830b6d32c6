package leader

import (
	"errors"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// While a job waits, the leader plans its restart. Admissions and migrations leave the plan's spare slots free, and
// their hosts fetch the ranks' images. The restart then follows the plan. No VM is loaded before the restart, which
// thus uses the newest checkpoint like any other. A job that must restart now may take the slots.

// standbyPlanInterval bounds how often the restart of a job that is not overdue is planned.
const standbyPlanInterval = time.Second

// standby is the planned restart of a job that waits, or that saves its checkpoint to leave a host.
type standby struct {
	// hosts is indexed by VM. It is nil if the job would first preempt others, or cannot restart.
	hosts []string
	// spareSlots has the host of each slot that the plan needs beyond the job's own.
	spareSlots []string
	// lostHosts were suspected when it was planned.
	lostHosts []*host
	// err is why the job cannot restart, or nil.
	err error
}

// updateStandby replaces the job's standby, in the ledger and in cluster.
func (c *Core) updateStandby(cluster *scheduler.Cluster, j *job, evidence *silence) {
	cluster.Release(j.wait.standby.spareSlots, j.getDemand())
	// The hosts of the previous plan are fetching the images already, so it stands unless a lost host has returned.
	preferredHosts := j.wait.standby.hosts
	if preferredHosts == nil || slices.ContainsFunc(j.wait.standby.lostHosts, (*host).isLive) {
		preferredHosts = listRankHosts(j.Job)
	}
	planned := standby{lostHosts: evidence.hosts}
	planned.hosts, planned.err = c.planRestart(cluster, j, preferredHosts, evidence.links)
	planned.spareSlots = j.listSpareSlots(planned.hosts)
	cluster.Reserve(planned.spareSlots, j.getDemand())
	c.setStandby(j, planned)
	j.wait.planAt = c.uptime + standbyPlanInterval
}

// listSpareSlots returns those of hosts, one for each slot, that are beyond the job's own.
func (j *job) listSpareSlots(hosts []string) (spareSlots []string) {
	ownCounts := countNames(listRankHosts(j.Job))
	for _, name := range hosts {
		if ownCounts[name]--; ownCounts[name] < 0 {
			spareSlots = append(spareSlots, name)
		}
	}
	return spareSlots
}

func (c *Core) setStandby(j *job, next standby) {
	charge := func(names []string, sign int) {
		for _, name := range names {
			if h := c.hostsByName[name]; h != nil {
				h.spare = h.spare.Add(j.getDemand(), sign)
			}
		}
	}
	charge(j.wait.standby.spareSlots, -1)
	charge(next.spareSlots, +1)
	if !slices.Equal(j.wait.standby.hosts, next.hosts) {
		c.markDiskChargesStale(j)
	}
	j.wait.standby = next
}

// planRestart returns the hosts on which the job would restart now, without both ends of any of links.
// It returns no hosts and no error if the job would first preempt others. It charges the disks of cluster.
func (c *Core) planRestart(cluster *scheduler.Cluster, j *job, preferredHosts []string, links []*statepb.Link) ([]string, error) {
	if reason := c.findBlockingReason(j); reason != "" {
		return nil, errors.New(reason)
	}
	links = slices.Concat(links, c.listBrokenLinks(j))
	request, released := c.buildRequest(j), cluster.Clone()
	request.PreviousHosts, request.AvoidHosts = preferredHosts, mergeNames(rankLinkEnds(links), j.record.GetSuspectHosts())
	released.Release(listRankHosts(j.Job), request.Demand)
	hosts, err := released.Place(request)
	if err == nil {
		if link := findUsedLink(links, hosts); link != nil {
			return nil, newLinkError(link)
		}
		cluster.ReserveDisks(hosts, request)
		return hosts, nil
	}
	if len(c.selectVictims(released, c.listPlacedJobs(), j, request)) > 0 {
		return nil, nil
	}
	return nil, errors.New(c.mentionFullDisks(err.Error()))
}

// recoverWithSpareSlots is recoverJobs with the spare slots of waiting jobs free. A standby that has lost a slot is dropped.
func (c *Core) recoverWithSpareSlots(cluster *scheduler.Cluster, recovering, waiting []*job) {
	if len(recovering) == 0 {
		return
	}
	for _, j := range waiting {
		cluster.Release(j.wait.standby.spareSlots, j.getDemand())
	}
	unheld := c.recoverJobs(cluster, recovering)
	for _, j := range waiting {
		if hasFreeSlots(unheld, j.wait.standby.spareSlots, j.getDemand()) {
			unheld.Reserve(j.wait.standby.spareSlots, j.getDemand())
			cluster.Reserve(j.wait.standby.spareSlots, j.getDemand())
		} else {
			c.setStandby(j, standby{})
			j.wait.planAt = 0
		}
	}
}

func hasFreeSlots(cluster *scheduler.Cluster, slots []string, demand scheduler.Resources) bool {
	for name, count := range countNames(slots) {
		if h := cluster.FindHost(name); h == nil || h.CountFreeSlots(demand) < int(count) {
			return false
		}
	}
	return true
}

// getPlannedHost returns where the VM with this index runs or is to restart, or "".
func (j *job) getPlannedHost(index imageName) string {
	switch {
	case j.wait.standby.hosts != nil:
		return j.wait.standby.hosts[index]
	case j.isPlaced():
		return j.GetRanks()[index].GetHost()
	case j.restartHosts != nil:
		return j.restartHosts[index]
	}
	return ""
}

// findStandbyHost returns the host that must fetch image for the planned restart of a job that stands still, or nil.
func (r *repairer) findStandbyHost(j *job, key imageKey, image *gangpb.SavedImage) *host {
	planned := j.wait.standby.hosts
	if planned == nil || !j.wait.isStopped || key.name < 0 || key.findCheckpoint(j.Job) != j.GetCheckpoint() || planned[key.name] == j.GetRanks()[key.name].GetHost() {
		return nil
	}
	if h := r.hostsByName[planned[key.name]]; h != nil && h.isSchedulable() && r.uptime >= h.avoidCopiesUntil && !slices.Contains(listHolderHosts(image), h.name) {
		return h
	}
	return nil
}

// fetchStandbyImages starts the copies for planned restarts. They replace a slower copy of the same image, and no repair
// counts against their limit. One that is still in progress at the restart continues, so that its blocks are not collected.
func (r *repairer) fetchStandbyImages() {
	r.cancelCopies(func(pending *imageCopy) bool {
		if pending.isUrgent {
			return pending.hosts[0] != pending.job.getPlannedHost(pending.image.name)
		}
		return r.findStandbyHost(pending.job, pending.image, pending.findImage()) != nil
	})
	for _, j := range r.jobs {
		if j.wait.standby.hosts == nil {
			continue
		}
		for key, image := range iterateJobImages(j.saved.GetJob()) {
			destination := r.findStandbyHost(j, key, image)
			if destination == nil || r.copies.contains(j, key) {
				continue
			}
			busy := slices.DeleteFunc(slices.Clone(r.copies), func(pending *imageCopy) bool { return !pending.isUrgent }).listBusyHosts()
			sources := r.listLiveHolders(image)
			if !slices.Contains(busy, destination.name) && slices.ContainsFunc(sources, func(name string) bool { return !slices.Contains(busy, name) }) {
				r.startCopy(j, key, image, destination, sources)
			}
		}
	}
}
