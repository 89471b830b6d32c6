package scheduler

import (
	"fmt"
	"slices"
)

// BlockedRecovery is a job that has lost hosts and cannot restart yet. Admit gives no host that it can use to a job
// that does not outrank it: a part of a slot that is free now may be a whole one later.
type BlockedRecovery struct {
	ID      string
	Request Request
	Precedence
}

// AddBlockedRecovery applies to the later calls of Admit.
func (c *Cluster) AddBlockedRecovery(recovery BlockedRecovery) {
	// An equal entry keeps the same jobs off the same hosts.
	if !slices.ContainsFunc(c.recoveries, func(other BlockedRecovery) bool {
		return other.Precedence == recovery.Precedence && other.Request.usesSameHosts(&recovery.Request)
	}) {
		c.recoveries = append(c.recoveries, recovery)
	}
}

func (r *Request) usesSameHosts(other *Request) bool {
	isSameClass := r.CPUClass == other.CPUClass || r.CPUClass != nil && other.CPUClass != nil && *r.CPUClass == *other.CPUClass
	return isSameClass && r.Demand == other.Demand && r.Constraint == other.Constraint
}

// listEarlierRequests returns the requests of the recoveries that go before a job with precedence.
func (c *Cluster) listEarlierRequests(precedence Precedence) (requests []*Request) {
	for index := range c.recoveries {
		if recovery := &c.recoveries[index]; !precedence.Outranks(recovery.Precedence) && !slices.ContainsFunc(requests, recovery.Request.usesSameHosts) {
			requests = append(requests, &recovery.Request)
		}
	}
	return requests
}

// explainEarlierRecovery names a recovery that keeps job off one of its hosts, or returns "".
func (c *Cluster) explainEarlierRecovery(job *QueuedJob) string {
	for _, recovery := range c.recoveries {
		if job.Outranks(recovery.Precedence) {
			continue
		}
		for index := range c.hosts {
			if host := &c.hosts[index]; recovery.Request.canUse(host) && job.Request.canUse(host) {
				return fmt.Sprintf("the recovery of job %s goes first", recovery.ID)
			}
		}
	}
	return ""
}

// ReserveFreeSlots charges every free slot that request could use, and returns their number.
func (c *Cluster) ReserveFreeSlots(request Request) (slotCount int) {
	for index := range c.hosts {
		if host := &c.hosts[index]; request.permitsHost(host) {
			count := host.CountFreeSlots(request.Demand)
			host.Used, slotCount = host.Used.Add(request.Demand, count), slotCount+count
		}
	}
	return slotCount
}
