package fault

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
)

const (
	// maxSlotWait bounds the time for which a job waits although slots exist. A start takes about a second.
	maxSlotWait = 30 * time.Second
	// hostsPerSpare is the number of hosts of which admission keeps one free.
	hostsPerSpare = 20
)

func (s Shape) getVMSize() int { return max(s.RanksPerVM, 1) }

// countPlaceableVMs returns how many VMs of the shape fit into the free slots of the hosts that meet its constraint.
func (s Shape) countPlaceableVMs(freeSlots map[string]int) (vmCount int) {
	for host, slotCount := range freeSlots {
		if len(s.Hosts) == 0 || slices.Contains(s.Hosts, host) {
			vmCount += max(slotCount, 0) / s.getVMSize()
		}
	}
	return vmCount
}

// listSampleTimes returns the start of period, and the time of each status and fault in it.
func (c *checker) listSampleTimes(period Period) []time.Duration {
	first, _ := slices.BinarySearch(c.changeTimes, period.StartTime)
	last, _ := slices.BinarySearch(c.changeTimes, period.EndTime+1)
	return append([]time.Duration{period.StartTime}, c.changeTimes[first:last]...)
}

// getRecoveryTime returns the first time from startTime on at which all nodes served.
func (c *checker) getRecoveryTime(startTime time.Duration) time.Duration {
	index, _ := slices.BinarySearch(c.recoveryTimes, startTime)
	if index == len(c.recoveryTimes) {
		return math.MaxInt64
	}
	return c.recoveryTimes[index]
}

// listQuarantinedHosts returns the hosts that were quarantined in period after a fault of their own. The leader may measure a
// link only after the recovery from its fault. A recovery right after a quarantine may rest on an older list of hosts.
func (c *checker) listQuarantinedHosts(period Period) (hosts []string) {
	for _, record := range c.quarantines {
		hasHadFault := slices.ContainsFunc(c.faults, func(fault Record) bool {
			return fault.Time <= record.Time && fault.Fault.includes(record.QuarantinedHost)
		})
		if hasHadFault && record.Time <= period.EndTime && period.StartTime < c.getRecoveryTime(c.getDeadline(record.Time, switchoverPeriod)) {
			hosts = append(hosts, record.QuarantinedHost)
		}
	}
	return hosts
}

// countFreeSlots returns, by host in service, the slots that no selected job uses for its ranks or its migration.
func (c *checker) countFreeSlots(now time.Duration, isSelected func(*jobHistory) bool) map[string]int {
	freeSlots := maps.Clone(c.slotCounts)
	for _, host := range c.listQuarantinedHosts(Period{now, now}) {
		delete(freeSlots, host)
	}
	for _, job := range c.jobs {
		if status := job.getStatus(now); job.isSubmitted(now) && !job.shape.isBatch() && isSelected(job) {
			for _, host := range status.VMHosts {
				freeSlots[host] -= job.shape.getVMSize()
			}
			delete(freeSlots, status.Destination)
		}
	}
	return freeSlots
}

// isWaitingForSlots is also true for a job that has lost a silent host, and cannot restart without it.
func (s *Status) isWaitingForSlots() bool {
	isUnplaced := len(s.Hosts) == 0 && (s.State == gangpb.JobState_JOB_STATE_QUEUED.String() || s.State == gangpb.JobState_JOB_STATE_RECOVERING.String())
	return isUnplaced || strings.Contains(s.Reason, "cannot restart elsewhere")
}

func (c *checker) listWaitingJobs(now time.Duration) (jobs []*jobHistory) {
	for _, job := range c.jobs {
		if job.isSubmitted(now) && !job.shape.isBatch() && job.getStatus(now).isWaitingForSlots() {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// checkSlotWaits bounds each uninterrupted period in which the job waits although it could start.
func (c *checker) checkSlotWaits(job *jobHistory) {
	if job.shape.isBatch() || len(job.statuses) == 0 {
		return
	}
	// The job has waited since waitTime, and its slots have existed since availableTime.
	var waitTime, availableTime time.Duration
	var isWaiting, isAvailable bool
	limit := maxSlotWait
	for _, now := range c.listSampleTimes(Period{job.statuses[0].Time, min(job.lifetime.EndTime, c.changeTimes[len(c.changeTimes)-1])}) {
		if isAvailable && now > c.getDeadline(availableTime, limit) {
			c.addViolation(PromiseRecovery, "job %d waited from %v to %v although slots existed for it, expected at most %v: %s",
				job.number, availableTime, now, limit, job.getStatus(availableTime).Reason)
			return
		}
		status := job.getStatus(now)
		if !isWaiting {
			waitTime = now
		}
		if !isAvailable {
			availableTime, limit = now, maxSlotWait
			if len(status.Hosts) > 0 {
				// The job may wait for its silent host for as long as it has work at risk.
				limit += min(job.shape.Interval, liveness.DefaultEvictionTimeout)
			}
		}
		isWaiting = status.isWaitingForSlots()
		isAvailable = isWaiting && c.canStart(job, waitTime, now)
	}
}

// canStart reports whether the job fits on the hosts without a fault, and so does each job that may go before it. A job that has
// lost a host also has a claim on the slots of the queued jobs that have started since waitTime.
func (c *checker) canStart(job *jobHistory, waitTime, now time.Duration) bool {
	isQueued := func(j *jobHistory) bool { return j.getStatus(now).State == gangpb.JobState_JOB_STATE_QUEUED.String() }
	freeSlots := c.countFreeSlots(now, func(other *jobHistory) bool {
		hasOvertaken := !isQueued(job) && other.getStatus(c.getDeadline(waitTime, switchoverPeriod)).Incarnation == 0
		return other != job && !hasOvertaken
	})
	for _, fault := range c.faults {
		if fault.Time <= now && now < c.getRecoveryTime(fault.Fault.EndTime) {
			// A fault without hosts may be one of the managers. Any fault may take the spare slots that admission needs.
			if len(fault.Fault.Hosts) == 0 || isQueued(job) {
				return false
			}
			maps.DeleteFunc(freeSlots, func(host string, _ int) bool { return fault.Fault.includes(host) })
		}
	}
	if isQueued(job) && (len(c.accounts) > 0 || len(c.slotCounts) >= hostsPerSpare) {
		// The history does not show when a limit or the spare hosts keep a job in the queue.
		return false
	}
	return !slices.ContainsFunc(c.listWaitingJobs(now), func(other *jobHistory) bool {
		isBlocked := other.shape.countPlaceableVMs(freeSlots)*other.shape.getVMSize() < other.shape.RankCount ||
			strings.Contains(other.getStatus(now).Reason, "waiting for a host that holds")
		return isBlocked && (isQueued(job) || !isQueued(other))
	})
}

// isSubmitted reports whether the job's `gang run` has started and not exited at now.
func (j *jobHistory) isSubmitted(now time.Duration) bool {
	return j.lifetime.StartTime <= now && now < j.lifetime.EndTime
}
