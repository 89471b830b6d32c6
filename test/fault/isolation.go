package fault

import (
	"maps"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// detectionPeriod is how long after its removal a fault may still cause a restart, and how long a
	// client that watches a paused leader may take to learn of one.
	detectionPeriod = 5 * time.Second
	// switchoverPeriod is how long a migration's source is still needed after the status omits it, and
	// how much later than a placement its status may arrive.
	switchoverPeriod = time.Second
)

// restart is the end of one or more incarnations, as the client saw it. The next one can begin much
// later, if it waits for slots.
type restart struct {
	// previousTime is that of the job's previous restart, or 0.
	previousTime, time time.Duration
	// The client saw the incarnations from first to last end at once.
	first, last uint64
}

func (j *jobHistory) listRestarts() (restarts []restart) {
	var previous restart
	for _, record := range j.statuses {
		status := record.Status
		ended := max(status.Incarnation, 1) - 1
		if status.State == gangpb.JobState_JOB_STATE_RECOVERING.String() && len(status.Hosts) == 0 {
			ended = status.Incarnation
		}
		if ended > previous.last {
			previous = restart{previousTime: previous.time, time: record.Time, first: previous.last + 1, last: ended}
			restarts = append(restarts, previous)
		}
	}
	return restarts
}

// checkIsolation requires a cause for each restart: a client's request, or a fault of a host that the
// ended incarnation used. It also requires that the client was told of a restart for each rollback.
func (c *checker) checkIsolation(job *jobHistory, rollbacks []rollback) {
	restarts := job.listRestarts()
	for _, r := range restarts {
		isRequested := slices.ContainsFunc(job.operations, func(record Record) bool {
			return record.Operation.Name == OperationRestart && record.Operation.StartTime <= r.time && r.time <= c.getDeadline(record.Time, detectionPeriod)
		})
		if !isRequested && !slices.ContainsFunc(c.faults, func(fault Record) bool { return c.isAffected(job, fault, r, rollbacks) }) {
			c.addViolation(PromiseIsolation, "job %d restarted at %v with no fault on its hosts that outlasted its wait: %s", job.number, r.time, job.getStatus(r.time).Reason)
		}
	}
	rollbackCounts := map[int]uint64{}
	for _, r := range rollbacks {
		var endedCount uint64
		for _, other := range restarts {
			if other.time <= c.getDeadline(r.time, detectionPeriod) {
				endedCount = other.last
			}
		}
		if rollbackCounts[r.rank]++; rollbackCounts[r.rank] > endedCount {
			c.addViolation(PromiseIsolation, "job %d rank %d rolled back at %v without a restart", job.number, r.rank, r.time)
		}
	}
}

// isAffected reports whether fault was in effect at the restart, and the ended incarnation had used
// one of its hosts while it lasted.
func (c *checker) isAffected(j *jobHistory, fault Record, r restart, rollbacks []rollback) bool {
	if fault.Fault.IsLatent {
		return j.hasReadDamage(fault, r)
	}
	if !c.isInEffect(fault, r.time) || !isWaitOver(fault, r.time) || len(fault.Fault.Hosts) == 0 {
		return false
	}
	startTime, endTime := fault.Time-switchoverPeriod, min(r.time, c.getDeadline(fault.Fault.EndTime, switchoverPeriod))
	// A client that watches a paused leader misses statuses, so the observers' evidence counts too.
	// It ends at the first rollback since the fault, because later steps show a new placement.
	stepEndTime := endTime
	if index := slices.IndexFunc(rollbacks, func(r rollback) bool { return r.time >= fault.Time }); index >= 0 {
		stepEndTime = min(endTime, rollbacks[index].time)
	}
	hosts := slices.Concat(j.listReportedHosts(r, startTime, endTime), j.listObservedHosts(r, startTime, stepEndTime))
	if fault.Fault.includesAny(hosts) {
		return true
	}
	if j.hasRun(r) {
		return false
	}
	// A restore also needs the holders of its images. They count only if the job has had ranks or its
	// coordinator on them during the fault, so the failure of a mere replica host gives no exemption.
	earlierHosts := j.listReportedHosts(restart{first: 1, last: r.last}, startTime, endTime)
	holders := slices.DeleteFunc(j.listHolders(r.time), func(host string) bool { return !slices.Contains(earlierHosts, host) })
	// A fault of all hosts hits every placement, even one that the client never saw.
	isEveryHostFaulty := len(c.slotCounts) > 0 && !slices.ContainsFunc(slices.Collect(maps.Keys(c.slotCounts)), func(host string) bool { return !fault.Fault.includes(host) })
	return isEveryHostFaulty || fault.Fault.includesAny(holders)
}

func (c *checker) isInEffect(fault Record, now time.Duration) bool {
	return fault.Time <= now && now <= c.getDeadline(fault.Fault.EndTime, detectionPeriod)
}

func (f *Fault) includes(host string) bool { return slices.Contains(f.Hosts, host) }

func (f *Fault) includesAny(hosts []string) bool { return slices.ContainsFunc(hosts, f.includes) }

// hasReadDamage reports whether a job that existed at a latent fault restarted for a lost block, and the
// ended incarnation ran on the damaged host or was restoring from it. That takes a fault of the other holder too.
func (j *jobHistory) hasReadDamage(fault Record, r restart) bool {
	hosts := j.listReportedHosts(r, fault.Time, r.time)
	if !j.hasRun(r) {
		hosts = append(hosts, j.listHolders(r.time)...)
	}
	return j.hasExistedAt(fault) && fault.Time <= r.time && fault.Fault.includesAny(hosts) &&
		j.getStatus(r.time).Cause == gangpb.CauseImageLost
}

func (j *jobHistory) hasExistedAt(fault Record) bool {
	return j.statuses[0].Time <= fault.Fault.EndTime
}

// hasRun reports whether the client or an observer saw the ended incarnation run.
func (j *jobHistory) hasRun(r restart) bool {
	return len(j.listObservedHosts(r, 0, r.time)) > 0 || slices.ContainsFunc(j.statuses, func(record Record) bool {
		return r.includes(record.Status) && record.Status.State == gangpb.JobState_JOB_STATE_RUNNING.String()
	})
}

func (r restart) includes(status *Status) bool {
	return r.first <= status.Incarnation && status.Incarnation <= r.last && len(status.Hosts) > 0
}

// listReportedHosts returns the hosts of the ended incarnation's ranks and coordinator in the given
// period. A migration's destination counts only if the client never saw whether it got the ranks.
func (j *jobHistory) listReportedHosts(r restart, startTime, endTime time.Duration) (hosts []string) {
	for index, record := range j.statuses {
		isLast := index+1 == len(j.statuses) || !r.includes(j.statuses[index+1].Status)
		if !r.includes(record.Status) || record.Time >= endTime || !isLast && j.statuses[index+1].Time <= startTime {
			continue
		}
		if hosts = append(hosts, record.Status.Hosts...); isLast {
			hosts = append(hosts, record.Status.Destination)
		}
	}
	return hosts
}

// listObservedHosts returns the hosts of the steps in the given period, without those of processes
// that ran before the previous restart.
func (j *jobHistory) listObservedHosts(r restart, startTime, endTime time.Duration) (hosts []string) {
	isStale := map[process]bool{}
	for _, record := range j.steps {
		if key := record.Step.getProcess(); record.Time < r.previousTime {
			isStale[key] = true
		} else if !isStale[key] && startTime <= record.Time && record.Time < endTime {
			hosts = append(hosts, key.host)
		}
	}
	return hosts
}
