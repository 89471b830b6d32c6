package leader

import (
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// Ranks and repairs go to the hosts that are schedulable. A cut sends second copies to any other host with a working disk
// if it must, so such a host counts among the two that a job needs. A drain needs repairs, and relies on none of those.

func (h *host) mayHoldCopies() bool {
	return h.isLive() && !h.isStopping() && !h.isDiskFull() && !h.avoidsDisk()
}

// mayHoldNewJobs excludes a draining host, whose drain only a job that has lost hosts may delay.
func (h *host) mayHoldNewJobs() bool { return h.mayHoldCopies() && !h.isDraining() }

// staysInService reports whether a drain of other hosts may rely on the host.
func (h *host) staysInService() bool {
	return !h.isAbsent() && h.isInService() && !h.isDrainScheduled()
}

// checkHostCount returns why the hosts that include selects are too few for checkpoints, or "".
func (s *hostSet) checkHostCount(include func(*host) bool) string {
	count := 0
	for _, h := range s.hosts {
		if include(h) {
			if count++; count == requiredCopyCount {
				return ""
			}
		}
	}
	return fmt.Sprintf("checkpoints need %d hosts; available hosts: %d", requiredCopyCount, count)
}

// checkCopyHosts returns why the job could not save a checkpoint if it started now, or "".
func (s *hostSet) checkCopyHosts(j *job) string {
	if isActive(j.Job) {
		return s.checkHostCount((*host).mayHoldCopies)
	}
	return s.checkHostCount((*host).mayHoldNewJobs)
}

// listNeededHosts returns those of candidates that one job cannot run without. A queued job can wait for other jobs to end.
func (c *Core) listNeededHosts(candidates []*host) []*host {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(h *host) bool { return !h.isLive() || h.isDraining() || h.isStopping() })
	if len(candidates) == 0 {
		return nil
	}
	// A host that is only between sessions, as after a failover, is about to be available.
	with := c.buildCluster(func(h *host) bool { return slices.Contains(candidates, h) || !h.isUnresponsive() && h.isInService() })
	isChecked := map[queuedShape]bool{}
	for _, j := range c.jobs {
		var cluster *scheduler.Cluster
		if j.needsHosts() {
			cluster = releaseOwnSlots(with, j)
		} else if j.GetState() != stateQueued && !j.isPreempted() || j.isBatch() {
			continue
		} else if shape := j.getQueuedShape(); !isChecked[shape] {
			isChecked[shape], cluster = true, with.CloneEmpty()
		} else {
			continue
		}
		if needed := selectRequiredHosts(cluster, c.buildRequest(j), candidates); needed != nil {
			return needed
		}
	}
	return nil
}

// selectRequiredHosts returns a subset of candidates with which request fits in cluster, and from which no host can be left out.
func selectRequiredHosts(cluster *scheduler.Cluster, request scheduler.Request, candidates []*host) []*host {
	fitsWith := func(included []*host) bool {
		isOmitted := map[string]bool{}
		for _, h := range candidates {
			isOmitted[h.name] = !slices.Contains(included, h)
		}
		_, err := cluster.CloneWithout(isOmitted).Place(request)
		return err == nil
	}
	if fitsWith(nil) || !fitsWith(candidates) {
		return nil
	}
	required := candidates
	for index := len(required) - 1; index >= 0; index-- {
		if fewer := slices.Delete(slices.Clone(required), index, index+1); fitsWith(fewer) {
			required = fewer
		}
	}
	return required
}

// queuedShape decides whether a job fits on idle hosts.
type queuedShape struct {
	vmCount    int
	demand     scheduler.Resources
	constraint string
	// savedID is the ID of a job with a checkpoint, which has its own CPU class and sizes.
	savedID string
}

func (j *job) getQueuedShape() queuedShape {
	shape := queuedShape{vmCount: j.GetSpec().CountVMs(), demand: j.getDemand(), constraint: j.GetSpec().GetConstraint()}
	if j.getRequiredCPUClass() != nil {
		shape.savedID = j.GetId()
	}
	return shape
}
