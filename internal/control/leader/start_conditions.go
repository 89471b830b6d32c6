package leader

import (
	"errors"
	"fmt"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// maxSlurmTextLength bounds each text of a gangpb.SlurmJob, which every listing includes.
const maxSlurmTextLength = 1024

// startGate defers queued jobs for their begin times and for their groups, during one pass over the queue.
type startGate struct {
	*termClock
	jobs *jobSet
	// memberCounts has, by group, the members that have started and not ended, or have passed the gate.
	memberCounts map[groupKey]uint32
	// resumedCounts has the members that have started and are queued again. They pass before those that have never started.
	resumedCounts map[groupKey]uint32
	// isIncomplete has the arrays whose tasks are still being submitted.
	isIncomplete map[arrayKey]bool
}

// groupKey names jobs of which only some may run at once: an array, or one owner's jobs with the name of a singleton.
type groupKey struct {
	arrayKey
	name string
}

// groupLimit applies to the start of a job.
type groupLimit struct {
	key   groupKey
	count uint32
	cause gangpb.WaitCause
}

func (j *job) listGroups() [2]groupKey {
	return [2]groupKey{{arrayKey: j.getArrayKey()}, {arrayKey: arrayKey{owner: j.GetOwner().GetName()}, name: j.GetSpec().GetName()}}
}

func (j *job) listGroupLimits() (limits []groupLimit) {
	if count := j.getArrayTask().GetMaxRunningCount(); count > 0 {
		limits = append(limits, groupLimit{j.listGroups()[0], count, gangpb.WaitCause_WAIT_CAUSE_ARRAY_LIMIT})
	}
	if j.GetSpec().GetSlurm().GetIsSingleton() {
		limits = append(limits, groupLimit{j.listGroups()[1], 1, gangpb.WaitCause_WAIT_CAUSE_DEPENDENCY})
	}
	return limits
}

func (l groupLimit) describe() string {
	if l.key.jobNumber == 0 {
		return "it is a singleton, and another job with its name has not ended"
	}
	return fmt.Sprintf("array %d runs at most %d jobs at once", l.key.jobNumber, l.count)
}

func (c *Core) newStartGate() startGate {
	gate := startGate{termClock: &c.termClock, jobs: &c.jobSet, memberCounts: map[groupKey]uint32{}, resumedCounts: map[groupKey]uint32{}, isIncomplete: map[arrayKey]bool{}}
	for _, j := range c.jobs {
		if j.GetStartTime() != nil && !j.hasRunEnded() {
			counts := gate.memberCounts
			if j.GetState() == stateQueued {
				counts = gate.resumedCounts
			}
			for _, key := range j.listGroups() {
				counts[key]++
			}
		}
		if j.getArrayTask().GetAwaitedTaskCount() > 0 {
			gate.isIncomplete[j.getArrayKey()] = true
		}
	}
	return gate
}

// checkJob returns why a queued job must wait, or WAIT_CAUSE_NONE and "".
func (g startGate) checkJob(j *job) (gangpb.WaitCause, string) {
	if j.GetState() != stateQueued {
		return gangpb.WaitCause_WAIT_CAUSE_NONE, ""
	}
	hasStarted, limits := j.GetStartTime() != nil, j.listGroupLimits()
	if begin := j.GetSpec().GetBeginTime(); begin != nil && !hasStarted && !g.hasReachedTime(begin) {
		return gangpb.WaitCause_WAIT_CAUSE_BEGIN_TIME, "waiting for its begin time, " + begin.AsTime().Format(time.RFC3339)
	}
	if key := j.getArrayKey(); g.isIncomplete[key] {
		return gangpb.WaitCause_WAIT_CAUSE_DEPENDENCY, fmt.Sprintf("waiting until all tasks of array %d are submitted", key.jobNumber)
	}
	if parent := g.jobs.findSubmitter(j); parent != nil && !hasStarted && g.jobs.awaitsOtherJob(parent) {
		return gangpb.WaitCause_WAIT_CAUSE_DEPENDENCY, "waiting until another job has published a directory that its submitter has seen"
	}
	for _, limit := range limits {
		if count := g.memberCounts[limit.key]; count >= limit.count || !hasStarted && count+g.resumedCounts[limit.key] >= limit.count {
			return limit.cause, limit.describe()
		}
	}
	for _, limit := range limits {
		if g.memberCounts[limit.key]++; hasStarted {
			g.resumedCounts[limit.key]--
		}
	}
	return gangpb.WaitCause_WAIT_CAUSE_NONE, ""
}

// deferJob reports whether gate keeps the job out of the queue, and records why.
func (c *Core) deferJob(gate startGate, j *job) bool {
	cause, reason := gate.checkJob(j)
	if reason == "" && j.deferral == cause {
		return false
	}
	// The time until then gives the job no precedence in the queue.
	j.deferral, j.waitingSince = cause, c.uptime
	c.setWaitReason(j, reason)
	return reason != ""
}

func validateStartConditions(spec *gangpb.JobSpec) error {
	slurm := spec.GetSlurm()
	for _, dependency := range spec.GetAfter() {
		condition := dependency.GetCondition()
		if _, isKnown := gangpb.DependencyCondition_name[int32(condition)]; !isKnown || condition == conditionStarted && !dependency.GetIsOrderOnly() {
			return fmt.Errorf("the dependency on %s has condition %v, which is unknown or needs is_order_only", dependency.GetJob(), condition)
		}
	}
	switch begin, deadline := spec.GetBeginTime(), spec.GetDeadline(); {
	case begin != nil && !begin.IsValid() || deadline != nil && !deadline.IsValid():
		return errors.New("begin_time or deadline is outside the years 1 to 9999")
	case begin != nil && spec.GetNoQueue():
		return errors.New("it has both begin_time and no_queue, but it must wait for its begin time")
	case begin != nil && deadline != nil && !begin.AsTime().Before(deadline.AsTime()):
		return fmt.Errorf("begin_time %s is not before deadline %s", begin.AsTime().Format(time.RFC3339), deadline.AsTime().Format(time.RFC3339))
	case max(len(slurm.GetPartition()), len(slurm.GetAccount()), len(slurm.GetComment()), len(slurm.GetCommand())) > maxSlurmTextLength:
		return fmt.Errorf("its partition, account, comment or script path has more than %d bytes", maxSlurmTextLength)
	}
	return nil
}
