package leader

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// `scontrol requeue` runs a job's script again in a new job, its next run, which then takes the job's place.

const restartCountVariable = "SLURM_RESTART_COUNT"

// createNextRun is CreateJob for a request with SlurmJob.previous_run_id. A job has one next run, which every call returns.
func (c *Core) createNextRun(caller pki.Identity, reference string) (*gangpb.CreateJobResponse, error) {
	previous, err := c.findOwnJob(caller, reference)
	if err != nil {
		return nil, err
	}
	isNextRun := func(j *job) bool { return j.GetSpec().GetSlurm().GetPreviousRunId() == previous.GetId() }
	if index := slices.IndexFunc(c.jobs, isNextRun); index >= 0 {
		next := c.jobs[index]
		if previous.isReplaced() || !next.GetState().IsFinal() {
			c.refreshUploadHosts(next)
			return c.buildCreateResponse(caller, next), nil
		}
		c.removeJob(next) // Its upload has failed.
	}
	if err := checkRepeatable(previous); err != nil {
		return nil, err
	}
	owner := previous.GetOwner()
	identity := pki.Identity{Role: pki.RoleUser, Name: owner.GetName(), UID: owner.GetUid(), GID: owner.GetGid()}
	if len(previous.GetSpec().GetOutboundDestinations()) > 0 || previous.record.GetHasAdminPriority() {
		identity.Role = pki.RoleAdmin // An administrator has chosen these settings.
	}
	return c.createJob(identity, &gangpb.CreateJobRequest{Spec: buildNextRunSpec(previous)})
}

func checkRepeatable(j *job) error {
	var reason string
	switch slurm := j.GetSpec().GetSlurm(); {
	case slurm == nil || slurm.GetIsFromSrun():
		reason = "sbatch did not submit it"
	case slurm.GetNoRequeue():
		reason = "it was submitted with --no-requeue"
	case j.isReplaced():
		reason = "it has been requeued as job " + slurm.GetNextRunId()
	case j.GetStartTime() == nil:
		reason = "it has not started"
	default:
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "cannot requeue job %d: %s", j.GetNumber(), reason)
}

func buildNextRunSpec(previous *job) *gangpb.JobSpec {
	spec := proto.CloneOf(previous.GetSpec())
	slurm := spec.GetSlurm()
	slurm.PreviousRunId, slurm.RestartCount, slurm.IsHeld = previous.GetId(), slurm.GetRestartCount()+1, false
	spec.After = []*gangpb.Dependency{{Job: previous.GetId(), Condition: conditionEnded, IsOrderOnly: true}}
	spec.Environment = slices.DeleteFunc(spec.Environment, func(entry string) bool { return strings.HasPrefix(entry, restartCountVariable+"=") })
	spec.Environment = append(spec.Environment, fmt.Sprintf("%s=%d", restartCountVariable, slurm.GetRestartCount()))
	return spec
}

// isReplaced reports whether the job's next run has its number.
func (j *job) isReplaced() bool { return j.GetSpec().GetSlurm().GetNextRunId() != "" }

// findNewestRun returns the run that has the number which j had, unless that run was removed.
func (s *jobSet) findNewestRun(j *job) *job {
	if next := s.jobsByID[j.GetSpec().GetSlurm().GetNextRunId()]; next != nil {
		return s.findNewestRun(next)
	}
	return j
}

// followRequeues lets an ended job that is resumed wait for the runs that have replaced its dependencies meanwhile.
func (s *jobSet) followRequeues(spec *gangpb.JobSpec) {
	for _, dependency := range spec.GetAfter() {
		if earlier := s.jobsByID[dependency.GetJob()]; earlier != nil && dependency.GetCondition() != conditionStarted && earlier.GetId() != spec.GetSlurm().GetPreviousRunId() {
			dependency.Job = s.findNewestRun(earlier).GetId()
		}
	}
}

// unlinkRun precedes the removal of j. If that is between two runs, each then refers to the other.
func (c *Core) unlinkRun(j *job) {
	slurm := j.GetSpec().GetSlurm()
	if previous, next := c.jobsByID[slurm.GetPreviousRunId()], c.jobsByID[slurm.GetNextRunId()]; previous != nil && next != nil {
		previous.Spec.Slurm.NextRunId, next.Spec.Slurm.PreviousRunId = next.GetId(), previous.GetId()
		c.saveJob(previous)
		c.saveJob(next)
	}
}

// isCurrentRun is false for a job that is replaced, and for a next run that has not replaced its previous one.
func (s *jobSet) isCurrentRun(j *job) bool {
	previous := s.jobsByID[j.GetSpec().GetSlurm().GetPreviousRunId()]
	return !j.isReplaced() && (previous == nil || previous.isReplaced())
}

// replacePreviousRuns completes the requeue of each job whose next run is queued.
func (c *Core) replacePreviousRuns() {
	for _, next := range c.jobs {
		if id := next.GetSpec().GetSlurm().GetPreviousRunId(); id != "" && next.GetState() == stateQueued {
			if previous := c.jobsByID[id]; previous != nil && !previous.isReplaced() {
				c.replaceRun(previous, next)
			}
		}
	}
}

// replaceRun marks previous last. After any prefix of its changes, the next term restores the numbers and repeats it.
func (c *Core) replaceRun(previous, next *job) {
	for _, j := range c.jobs {
		// As in Slurm, a job that the failure of previous has canceled stays so.
		if j == next || !j.GetAwaitsDependencies() || j.GetState().IsFinal() {
			continue
		}
		isChanged := false
		for _, dependency := range j.GetSpec().GetAfter() {
			if dependency.GetJob() == previous.GetId() && dependency.GetCondition() != conditionStarted {
				dependency.Job, isChanged = next.GetId(), true
			}
		}
		if isChanged {
			c.saveJob(j)
		}
	}
	// After a restore, next may have the job's number already. That is the lower one.
	previous.Number, next.Number = max(next.GetNumber(), previous.GetNumber()), min(next.GetNumber(), previous.GetNumber())
	c.jobsByNumber[previous.GetNumber()], c.jobsByNumber[next.GetNumber()] = previous, next
	// A repeated submission gets the run that has the number.
	next.record.RequestId = previous.record.GetRequestId()
	c.saveJob(next)
	previous.Spec.Slurm.NextRunId, previous.record.RequestId = next.GetId(), ""
	if !previous.GetState().IsFinal() {
		reason := "it was requeued as job " + next.GetId()
		c.stopJob(previous, &gangpb.JobResult{State: stateCanceled, ExitCode: exitCodeCanceled, Reason: reason, Cause: &gangpb.Cause{Kind: gangpb.CauseCanceled}})
	}
	c.saveJob(previous)
}
