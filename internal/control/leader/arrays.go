package leader

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// sbatch submits the tasks of an array one by one. None starts before all exist, so whatever a task does with
// the array's number applies to all of them. Until then, the first task has ArrayTask.awaited_task_count.

// ArraySubmissionTimeout is how long an incomplete array waits for a further task, before its tasks are canceled.
const ArraySubmissionTimeout = 5 * time.Minute

// arraySubmission is the number of tasks that an incomplete array has, and the times at which it reached that.
type arraySubmission struct {
	taskCount                int
	uptime, submitterRunTime time.Duration
}

type arrayKey struct {
	owner     string
	jobNumber uint64
}

// getArrayTask returns nil unless the job is a member of an array.
func (j *job) getArrayTask() *gangpb.ArrayTask { return j.GetSpec().GetSlurm().GetArray() }

func (j *job) getArrayKey() arrayKey {
	return arrayKey{j.GetOwner().GetName(), j.getArrayTask().GetJobNumber()}
}

func (s *jobSet) listArrayTasks(key arrayKey) (tasks []*job) {
	for _, j := range s.jobs {
		if j.getArrayKey() == key {
			tasks = append(tasks, j)
		}
	}
	return tasks
}

// expandArray returns the newest runs of all tasks if reference selects j by the number of its array, and otherwise j.
func (s *jobSet) expandArray(j *job, reference string) []*job {
	if key := j.getArrayKey(); key.jobNumber != 0 && reference == strconv.FormatUint(key.jobNumber, 10) && reference != j.GetSpec().GetName() {
		return slices.DeleteFunc(s.listArrayTasks(key), func(task *job) bool { return !s.isCurrentRun(task) })
	}
	return []*job{j}
}

// findArrayEnds returns the task of each array that has ended last, or nil for an array that has not ended.
func (s *jobSet) findArrayEnds() map[arrayKey]*job {
	ends := map[arrayKey]*job{}
	for _, j := range s.jobs {
		if j.getArrayTask() == nil {
			continue
		}
		switch last, isKnown := ends[j.getArrayKey()]; {
		case !j.GetState().IsFinal() || j.IsDeliveryPending():
			ends[j.getArrayKey()] = nil
		case !isKnown || last != nil && compareEndTimes(last, j) <= 0:
			ends[j.getArrayKey()] = j
		}
	}
	return ends
}

// checkArrayMembership refuses a job of owner that would join another user's array, or one that was given up.
func (s *jobSet) checkArrayMembership(owner string, spec *gangpb.JobSpec) error {
	number := spec.GetSlurm().GetArray().GetJobNumber()
	if number == 0 {
		return nil
	}
	tasks := s.listArrayTasks(arrayKey{owner, number})
	if len(tasks) == 0 {
		return status.Errorf(codes.InvalidArgument, "invalid job: %s has no array with the number %d", owner, number)
	}
	for _, task := range tasks {
		if task.GetState() == stateCanceled && task.GetCause().GetKind() == gangpb.CauseUploadTimeout {
			return status.Errorf(codes.FailedPrecondition, "array %d was canceled: %s", number, task.GetReason())
		}
	}
	return nil
}

// completeArrays releases each array whose tasks are all submitted, and cancels each one whose submitter has gone.
func (c *Core) completeArrays() {
	for _, first := range c.jobs {
		awaitedCount := int(first.getArrayTask().GetAwaitedTaskCount())
		if awaitedCount == 0 {
			continue
		}
		tasks, submittedCount := c.listArrayTasks(first.getArrayKey()), 0
		for _, task := range tasks {
			if task.GetCheckpoint() != nil {
				submittedCount++
			}
		}
		// The sbatch of an unfinished job continues after any outage or suspension, so only that job's running time counts.
		parent, runTime := c.findSubmitter(first), time.Duration(0)
		isInJob := parent != nil && !parent.GetState().IsFinal()
		if isInJob {
			runTime = c.getRunTime(parent)
		}
		if first.submission == nil || first.submission.taskCount != submittedCount {
			first.submission = &arraySubmission{taskCount: submittedCount, uptime: c.uptime, submitterRunTime: runTime}
		}
		if submittedCount < awaitedCount {
			if !c.hasReached(first.submission.uptime+ArraySubmissionTimeout) || isInJob && runTime < first.submission.submitterRunTime+ArraySubmissionTimeout {
				continue
			}
			c.cancelIncompleteArray(tasks, fmt.Sprintf("sbatch submitted %d of the %d tasks, and was then silent for %v", submittedCount, awaitedCount, ArraySubmissionTimeout))
		}
		first.getArrayTask().AwaitedTaskCount = 0
		c.saveJob(first)
	}
}

func (c *Core) cancelIncompleteArray(tasks []*job, reason string) {
	for _, task := range tasks {
		if !task.GetState().IsFinal() {
			c.stopJob(task, &gangpb.JobResult{State: stateCanceled, ExitCode: exitCodeFailure, Reason: reason, Cause: &gangpb.Cause{Kind: gangpb.CauseUploadTimeout}})
		}
	}
}
