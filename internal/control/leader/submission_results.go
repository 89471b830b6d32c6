package leader

import (
	"slices"
	"strings"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// The leader cannot tell when a job's checkpoint no longer has the sbatch that submitted another job: a restored
// sbatch takes a new checkpoint before it repeats its call. So the submitter keeps the result once the other job is removed.

// maxSubmissionResultCount results stay with one job. Its calls in progress cannot have submitted more.
const maxSubmissionResultCount = MaxActiveJobs

// canRun reports whether the job has not ended, or may be resumed.
func (j *job) canRun() bool { return !j.GetState().IsFinal() || j.keepsResumePoint() }

// retainSubmissionResults precedes the removal of jobs. It saves each submitter once.
func (c *Core) retainSubmissionResults(jobs ...*job) {
	var submitters []*job
	for _, j := range jobs {
		parent := c.findSubmitter(j)
		// A replay submits a job anew whose upload has failed.
		if parent == nil || !parent.canRun() || j.GetCause().GetKind() == gangpb.CauseUploadTimeout {
			continue
		}
		parent.addSubmissionResult(&statepb.SubmissionResult{
			RequestId: strings.TrimPrefix(j.record.GetRequestId(), parent.GetId()+"/"), JobId: j.GetId(), Number: j.GetNumber(),
			State: j.GetState(), Cause: j.GetCause().GetKind(), ExitCode: j.GetExitCode(), HasUnwrittenOutput: j.explainUnwrittenOutput() != "",
		})
		if !slices.Contains(submitters, parent) {
			submitters = append(submitters, parent)
		}
	}
	for _, parent := range submitters {
		c.saveJob(parent)
	}
}

// retainRequeueResult lets parent repeat a requeue after the requeued job has expired.
func (c *Core) retainRequeueResult(parent *job, requestID string, next *gangpb.Job) {
	if requestID != "" && len(requestID) <= maxRequestIDLength && parent.findSubmissionResult(requestID) == nil {
		parent.addSubmissionResult(&statepb.SubmissionResult{RequestId: requestID, JobId: next.GetId(), State: stateQueued})
		c.saveJob(parent)
	}
}

func (j *job) addSubmissionResult(result *statepb.SubmissionResult) {
	results := append(j.record.GetSubmissionResults(), result)
	j.record.SubmissionResults = results[max(len(results)-maxSubmissionResultCount, 0):]
}

// findSubmissionResult returns nil unless the job has requeued another with requestID, or submitted one that was removed since.
func (j *job) findSubmissionResult(requestID string) *statepb.SubmissionResult {
	for _, result := range j.record.GetSubmissionResults() {
		if result.GetRequestId() == requestID {
			return result
		}
	}
	return nil
}

// hasNewCalls reports whether the working copy knows more than the saved record of calls that a replay must not repeat.
func (j *job) hasNewCalls() bool {
	current, saved := j.record.GetSubmissionResults(), j.saved.GetSubmissionResults()
	return len(current) != len(saved) || len(current) > 0 && current[0].GetJobId() != saved[0].GetJobId() ||
		j.record.GetCallGeneration().Compare(j.saved.GetCallGeneration()) != 0 || !slices.Equal(j.record.GetCancelRequestIds(), j.saved.GetCancelRequestIds())
}

// listSummariesForJob returns only the result of the submission with requestID, if its job was removed.
func (c *Core) listSummariesForJob(parent *job, request *gangpb.ListJobSummariesRequest, requestID string) []*gangpb.JobSummary {
	result := parent.findSubmissionResult(requestID)
	if result == nil {
		return c.ListJobSummaries(request)
	}
	return []*gangpb.JobSummary{{
		Id: result.GetJobId(), Number: result.GetNumber(), State: result.GetState(), Cause: result.GetCause(),
		ExitCode: result.GetExitCode(), HasUnwrittenOutput: result.GetHasUnwrittenOutput(),
	}}
}
