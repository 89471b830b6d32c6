package leader_test

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// modelJob is what a user knows by one number. The model takes only the states of its runs from the leader.
type modelJob struct {
	number uint64
	// runs has the newest last.
	runs         []*modelRun
	dependencies []modelDependency
	array        *modelArray
	name         string
	isSingleton  bool
	beginTime    time.Time
}

type modelRun struct {
	// record is as of the last check, and stays after the run's removal.
	record    *gangpb.Job
	isRemoved bool
	// writtenEndTime is that of the end whose files a host or a client has written.
	writtenEndTime time.Time
	// mayStart is cleared by a cancellation, and set again by a resume.
	mayStart bool
}

type modelDependency struct {
	job       *modelJob
	condition gangpb.DependencyCondition
}

type modelArray struct {
	tasks                  []*modelJob
	taskCount, maxRunCount int
}

func (r *modelRun) String() string {
	return fmt.Sprintf("%s (%s, removed: %t, unwritten files: %t)", r.record.GetId(), r.record.GetState().FormatName(), r.isRemoved, r.hasUnwrittenFiles())
}

func (j *modelJob) getNewestRun() *modelRun { return j.runs[len(j.runs)-1] }

func (r *modelRun) hasUnwrittenFiles() bool {
	return !r.isRemoved && r.record.GetState().IsFinal() && r.record.GetCheckpoint().GetId() > 0 && !r.writtenEndTime.Equal(r.record.GetEndTime().AsTime())
}

func (r *modelRun) mayWriteFiles() bool {
	return !r.isRemoved && len(r.record.GetRanks()) > 0 || r.hasUnwrittenFiles()
}

func (j *modelJob) hasEnded() bool {
	return !slices.ContainsFunc(j.runs, func(r *modelRun) bool { return !r.isRemoved && !r.record.GetState().IsFinal() || r.hasUnwrittenFiles() })
}

func (d modelDependency) isMet() bool {
	hasSucceeded := d.job.getNewestRun().record.GetState() == gangpb.JobState_JOB_STATE_SUCCEEDED
	switch d.condition {
	case gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED:
		return d.job.hasEnded() && hasSucceeded
	case gangpb.DependencyCondition_DEPENDENCY_CONDITION_FAILED:
		return d.job.hasEnded() && !hasSucceeded
	}
	return d.job.hasEnded()
}

// countActiveJobs returns how many of jobs run or have files that are not written.
func countActiveJobs(jobs []*modelJob) (count int) {
	for _, j := range jobs {
		if slices.ContainsFunc(j.runs, (*modelRun).mayWriteFiles) {
			count++
		}
	}
	return count
}

// checkModel takes the stored records, and compares what has happened since its last call with the model.
func (w *workflowRun) checkModel() {
	w.updateStoredJobs()
	previous := map[*modelRun]*gangpb.Job{}
	for _, j := range w.jobs {
		for _, r := range j.runs {
			previous[r] = r.record
			if record := w.stored.jobs[r.record.GetId()]; record != nil {
				r.record = record.GetJob()
			} else if !r.isRemoved && !w.mayRemoveFiles && (!r.record.GetState().IsFinal() || r.hasUnwrittenFiles()) {
				w.fail("job %d has expired before its end", j.number)
			} else {
				r.isRemoved = true
			}
		}
	}
	for _, j := range w.jobs {
		for _, r := range j.runs {
			if before := previous[r]; len(before.GetRanks()) == 0 && len(r.record.GetRanks()) > 0 {
				w.checkStart(j, r, before)
			}
		}
		first := j.runs[0]
		if previous[first].GetAwaitsDependencies() && !first.record.GetAwaitsDependencies() {
			for _, dependency := range j.dependencies {
				if !dependency.isMet() {
					w.fail("job %d is released after %v, although job %d with the runs %v does not meet %v", j.number, first.record.GetSpec().GetAfter(), dependency.job.number, dependency.job.runs, dependency.condition)
				}
			}
		}
	}
	w.checkSummaries()
}

func (w *workflowRun) checkStart(j *modelJob, r *modelRun, before *gangpb.Job) {
	namesakes := slices.DeleteFunc(slices.Clone(w.jobs), func(other *modelJob) bool { return other.name != j.name || !other.isSingleton })
	switch {
	case before.GetState() == gangpb.JobState_JOB_STATE_SUCCEEDED || !r.mayStart || r != j.getNewestRun():
		w.fail("job %d starts a run that has succeeded, is canceled or is replaced", j.number)
	case r.record.GetAwaitsDependencies() || w.now.Before(j.beginTime):
		w.fail("job %d starts before its dependencies or its begin time", j.number)
	case slices.ContainsFunc(j.runs[:len(j.runs)-1], (*modelRun).mayWriteFiles):
		w.fail("job %d starts while an earlier run may write files", j.number)
	case j.array != nil && (len(j.array.tasks) < j.array.taskCount || countActiveJobs(j.array.tasks) > j.array.maxRunCount):
		w.fail("job %d starts in an array that is incomplete or at its limit", j.number)
	case j.isSingleton && countActiveJobs(namesakes) > 1:
		w.fail("job %d starts beside another singleton with its name", j.number)
	}
}

func (w *workflowRun) checkSummaries() {
	summaries := map[uint64]*gangpb.JobSummary{}
	for _, summary := range w.core.ListJobSummaries(&gangpb.ListJobSummariesRequest{}) {
		if summaries[summary.GetNumber()] != nil {
			w.fail("two jobs have the number %d", summary.GetNumber())
		}
		summaries[summary.GetNumber()] = summary
	}
	for _, j := range w.jobs {
		summary, newest := summaries[j.number], j.getNewestRun()
		delete(summaries, j.number)
		switch hasEnded := summary.GetState().IsFinal() && !summary.GetIsCompleting(); {
		case newest.isRemoved && summary == nil:
		case summary.GetId() != newest.record.GetId():
			w.fail("number %d lists %v, expected run %s", j.number, summary, newest.record.GetId())
		case hasEnded != j.hasEnded():
			w.fail("job %d is listed as %v, expected that it has ended: %t", j.number, summary, j.hasEnded())
		}
	}
	for number, summary := range summaries {
		if summary.GetOwner().GetName() == admin.Name {
			w.fail("nobody has submitted job %d: %v", number, summary)
		}
	}
}

// placementFields of statepb.JobRecord and gangpb.Job belong to an incarnation or to the restore itself. A restore must keep all others.
var placementFields = []protoreflect.Name{
	"job", "version", "restored_version", "restored_incarnation", "commit_restored_incarnation", "save_time", "state_time", "run_time", "usage",
	"previous_hosts", "recent_coordinators", "cpu_class", "resumed_incarnation", "stopped_seconds", "incarnation", "ranks", "coordinator", "network_secret",
}

// checkRestoredRecord compares each field of a record before and after a restore.
func (w *workflowRun) checkRestoredRecord(before, after *statepb.JobRecord) {
	expected, job := proto.CloneOf(before), before.GetJob()
	switch {
	case job.GetStopRequest().GetState() == gangpb.JobState_JOB_STATE_CANCELED && !job.GetState().IsFinal():
		if after.GetJob().GetState() != gangpb.JobState_JOB_STATE_CANCELED {
			w.fail("a restore has lost the cancellation of %v", job)
		}
		return
	case !job.GetState().IsFinal():
		expected.Job.State, expected.Job.Reason = gangpb.JobState_JOB_STATE_SUSPENDED, after.GetJob().GetReason()
		if job.GetCheckpoint().GetId() == 0 {
			expected.Job.StartTime = after.GetJob().GetStartTime() // It has saved nothing of that start.
		}
	case job.IsDeliveryPending() && after.GetJob().GetOutputDelivery() == nil:
		expected.Job.OutputDelivery = nil // A client writes the output instead.
	}
	for _, pair := range [][2]proto.Message{{expected, after}, {expected.GetJob(), after.GetJob()}} {
		first, second := pair[0].ProtoReflect(), pair[1].ProtoReflect()
		for index := range first.Descriptor().Fields().Len() {
			field := first.Descriptor().Fields().Get(index)
			if !slices.Contains(placementFields, field.Name()) && !first.Get(field).Equal(second.Get(field)) {
				w.fail("a restore has changed %s of job %d:\n%v\n%v", field.Name(), job.GetNumber(), before, after)
			}
		}
	}
}
