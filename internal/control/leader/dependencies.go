package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// MaxDependencyCount bounds the jobs that one job runs after, with each member of an ensemble counted.
const MaxDependencyCount = 1000

// maxOverlayLossCount hosts may die while they compose one input, before that counts as the cause.
const maxOverlayLossCount = 3

// maxOverlayRefusalCount hosts may lack the disk space for one input, before its job fails.
const maxOverlayRefusalCount = 3

// ClientOutputTimeout is how long after a job's end its successors wait for a client to write its output, before they inherit it.
const ClientOutputTimeout = 30 * time.Second

// The conditions of a dependency, under short names.
const (
	conditionSucceeded = gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED
	conditionEnded     = gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED
	conditionFailed    = gangpb.DependencyCondition_DEPENDENCY_CONDITION_FAILED
	conditionStarted   = gangpb.DependencyCondition_DEPENDENCY_CONDITION_STARTED
)

// overlayGeneration is that of an input that includes the output of the job's dependencies.
var overlayGeneration = &gangpb.Generation{Operation: 1}

// chainRunner advances the jobs that run after others.
type chainRunner struct {
	*termClock
	*hostSet
	*jobSet
	tasks *taskRunner
	core  chainCore
}

// chainCore is the part of Core that a chainRunner uses.
type chainCore interface {
	buildTaskView(j *job) *gangpb.Job
	isDirectoryLost(j *job) bool
	selectReplicas(j *job, sources, avoidHosts []string) ([]string, error)

	setCheckpoint(j *job, checkpoint *gangpb.Checkpoint)
	setWaitReason(j *job, reason string)
	requeueJob(j *job)
	endJob(j *job, result *gangpb.JobResult, earlierEvents ...*gangpb.Event)
	failJob(j *job, kind gangpb.CauseKind, reason string)
	saveJob(j *job, events ...*gangpb.Event)
}

// resolveDependencies replaces the references in spec.After with the IDs of jobs.
func (s *jobSet) resolveDependencies(caller pki.Identity, spec *gangpb.JobSpec) error {
	var resolved []*gangpb.Dependency
	for _, requested := range spec.GetAfter() {
		jobs, isEnsemble, err := s.findJobOrEnsemble(caller, requested.GetJob())
		if status.Code(err) == codes.PermissionDenied && requested.GetIsOrderOnly() {
			// Such a dependency reveals only the job's state, which every user can list.
			jobs[0], err = s.findJob(caller, requested.GetJob())
		}
		if err != nil {
			return status.Errorf(status.Code(err), "cannot run after %s: %s", requested.GetJob(), status.Convert(err).Message())
		}
		if !isEnsemble {
			jobs = s.expandArray(jobs[0], requested.GetJob())
		}
		for _, j := range jobs {
			if requested.GetCondition() != conditionStarted {
				j = s.findNewestRun(j)
			}
			dependency := &gangpb.Dependency{Job: j.GetId(), Condition: requested.GetCondition(), IsOrderOnly: requested.GetIsOrderOnly()}
			if dependency.WasWritten = !dependency.GetIsOrderOnly() && j.GetState().IsFinal() && !j.IsOutputUnwritten(); isEnsemble {
				dependency.Subdirectory = j.GetSpec().GetName()
			}
			resolved = append(resolved, dependency)
		}
		if len(resolved) > MaxDependencyCount {
			break
		}
	}
	// Later singletons wait for a next run, so only the startGate orders that.
	if spec.GetSlurm().GetIsSingleton() && spec.GetSlurm().GetPreviousRunId() == "" {
		resolved = append(resolved, s.listSingletonDependencies(caller, spec)...)
	}
	if len(resolved) > MaxDependencyCount {
		return status.Errorf(codes.InvalidArgument, "the job runs after more than %d jobs", MaxDependencyCount)
	}
	spec.After = resolved
	return nil
}

// listSingletonDependencies returns one for each job of caller that has the name of spec, and may still run or change files.
func (s *jobSet) listSingletonDependencies(caller pki.Identity, spec *gangpb.JobSpec) (dependencies []*gangpb.Dependency) {
	for _, j := range s.jobs {
		if j.GetOwner().GetName() == caller.Name && j.GetSpec().GetName() == spec.GetName() && !isSharedInput(j.Job) && !j.hasRunEnded() {
			dependencies = append(dependencies, &gangpb.Dependency{Job: j.GetId(), Condition: conditionEnded, IsOrderOnly: true})
		}
	}
	return dependencies
}

// meetsCondition reports whether j has done what dependency waits for.
func (s *jobSet) meetsCondition(j *job, dependency *gangpb.Dependency) bool {
	isOrderOnly := dependency.GetIsOrderOnly()
	// Any other dependent inherits the files that are not written.
	hasEnded := s.hasEnded(j) || !isOrderOnly && j.GetState().IsFinal() && s.havePreviousRunsEnded(j)
	hasSucceeded := j.GetState() == stateSucceeded && (!isOrderOnly || j.explainUnwrittenOutput() == "")
	switch dependency.GetCondition() {
	case conditionStarted:
		return j.GetStartTime() != nil || j.GetState().IsFinal()
	case conditionEnded:
		return hasEnded
	case conditionFailed:
		return hasEnded && !hasSucceeded
	default:
		return hasEnded && hasSucceeded
	}
}

// findJobOrEnsemble is findOwnJob, except that reference may also be the ID or name of an ensemble.
func (s *jobSet) findJobOrEnsemble(caller pki.Identity, reference string) (jobs []*job, isEnsemble bool, err error) {
	var ensemble *gangpb.Ensemble
	candidates := s.jobs
	if s.jobsByID[reference] != nil {
		candidates = nil
	}
	for _, j := range candidates {
		switch own := j.GetSpec().GetEnsemble(); {
		case j.GetOwner().GetName() != caller.Name:
		case j.GetSpec().GetName() == reference:
			ensemble, jobs = nil, nil
		case own != nil && own.GetId() == ensemble.GetId():
			jobs = append(jobs, j)
		case own != nil && (own.GetId() == reference || own.GetName() == reference):
			ensemble, jobs = own, []*job{j}
		}
	}
	if ensemble == nil {
		j, err := s.findOwnJob(caller, reference)
		return []*job{j}, false, err
	}
	if len(jobs) != int(ensemble.GetMemberCount()) {
		return nil, false, status.Errorf(codes.FailedPrecondition, "%d of the %d members of ensemble %s exist", len(jobs), ensemble.GetMemberCount(), ensemble.GetName())
	}
	return jobs, true, nil
}

// isStoppedByDependency reports whether the job is queued again once its dependencies are.
func (j *job) isStoppedByDependency() bool {
	return j.GetCause().GetKind() == gangpb.CauseDependencyFailed
}

// canChainContinue reports whether j was stopped by dependencies that can all still succeed. results caches the answers.
func (s *jobSet) canChainContinue(j *job, results map[dependencyKey]bool) bool {
	if !j.isStoppedByDependency() {
		return false
	}
	if _, isKnown := results[j.dependencyKey]; !isKnown {
		results[j.dependencyKey] = !slices.ContainsFunc(j.GetSpec().GetAfter(), func(dependency *gangpb.Dependency) bool {
			earlier := s.jobsByID[dependency.GetJob()]
			if earlier != nil && dependency.GetCondition() != conditionSucceeded {
				return earlier.GetState() == stateSucceeded && !s.meetsCondition(earlier, dependency)
			}
			if earlier != nil && earlier.isStoppedByDependency() {
				return !s.canChainContinue(earlier, results)
			}
			return earlier == nil || earlier.GetState().IsFinal() && earlier.GetState() != stateSucceeded && !earlier.isResumable()
		})
	}
	return results[j.dependencyKey]
}

// findDependent returns a job that still needs the output of j, or one of its owner that needs its result. It may return nil.
func (s *jobSet) findDependent(j *job) *job {
	examined, canContinue := dependencyKeySet{}, map[dependencyKey]bool{}
	for _, other := range s.jobs {
		if other.GetAwaitsDependencies() && (!other.GetState().IsFinal() || j.GetState() == stateSucceeded && s.canChainContinue(other, canContinue)) && examined.addJob(other) &&
			slices.ContainsFunc(other.GetSpec().GetAfter(), func(dependency *gangpb.Dependency) bool {
				return dependency.GetJob() == j.GetId() && (!dependency.GetIsOrderOnly() || other.GetOwner().GetName() == j.GetOwner().GetName())
			}) {
			return other
		}
	}
	return nil
}

// dropMetDependencies precedes the removal of jobs, which other users' jobs may wait for but cannot keep. It saves each of those once.
func (r *chainRunner) dropMetDependencies(jobs ...*job) {
	removed := map[string]*job{}
	for _, j := range jobs {
		removed[j.GetId()] = j
	}
	isUnaffected := dependencyKeySet{}
	for _, other := range r.jobs {
		if !other.GetAwaitsDependencies() || isUnaffected[other.dependencyKey] {
			continue
		}
		isMet := func(dependency *gangpb.Dependency) bool {
			j := removed[dependency.GetJob()]
			return j != nil && j.GetOwner().GetName() != other.GetOwner().GetName() && dependency.GetIsOrderOnly() &&
				(dependency.GetCondition() == conditionEnded || r.meetsCondition(j, dependency))
		}
		if slices.ContainsFunc(other.GetSpec().GetAfter(), isMet) {
			other.Spec.After = slices.DeleteFunc(other.Spec.After, isMet)
			r.core.saveJob(other)
		} else {
			isUnaffected.addJob(other)
		}
	}
}

// explainFailedDependency returns why the dependencies of spec will not succeed, or "".
func (r *chainRunner) explainFailedDependency(spec *gangpb.JobSpec) string {
	for _, dependency := range spec.GetAfter() {
		switch earlier := r.jobsByID[dependency.GetJob()]; {
		case earlier == nil:
			return fmt.Sprintf("it runs after job %s, which was removed", dependency.GetJob())
		case earlier.GetState() == stateSucceeded && dependency.GetCondition() == conditionFailed && r.hasEnded(earlier) && !r.meetsCondition(earlier, dependency):
			return fmt.Sprintf("it runs after a failure of %s, which succeeded", earlier.formatReference())
		case dependency.GetCondition() != conditionSucceeded:
		case earlier.isStoppedByDependency():
			return earlier.GetReason()
		case earlier.GetState() == stateSucceeded && dependency.GetIsOrderOnly():
			if reason := earlier.explainUnwrittenOutput(); reason != "" {
				return fmt.Sprintf("it runs after %s, and %s", earlier.formatReference(), reason)
			}
		case earlier.GetState() == stateSucceeded && r.core.isDirectoryLost(earlier):
			return fmt.Sprintf("it runs after %s, of whose output no copy remains", earlier.formatReference())
		case earlier.GetState() == stateFailed || earlier.GetState() == stateCanceled:
			reason := fmt.Sprintf("it runs after %s, which ended as %s", earlier.formatReference(), earlier.GetState().FormatName())
			if earlier.isResumable() {
				reason += fmt.Sprintf("; `gang resume %s` continues the chain", earlier.GetId())
			}
			return reason
		}
	}
	return ""
}

// advanceChains stops, requeues or prepares the jobs that await dependencies. A job follows its
// dependencies in c.jobs, so one pass covers a whole chain.
func (r *chainRunner) advanceChains() {
	// These have only results that change no job's state. A change of a dependency in this pass requests another.
	staysStopped, waitReasons := dependencyKeySet{}, map[dependencyKey]string{}
	for _, j := range r.jobs {
		if !j.GetAwaitsDependencies() || j.GetState() != stateQueued && !j.isStoppedByDependency() {
			continue
		}
		if reason, isKnown := waitReasons[j.dependencyKey]; isKnown && j.GetState() == stateQueued {
			r.core.setWaitReason(j, reason)
			continue
		} else if staysStopped[j.dependencyKey] && j.GetState() != stateQueued {
			continue
		}
		switch failure := r.explainFailedDependency(j.GetSpec()); {
		case failure != "" && j.GetState() == stateQueued:
			r.core.endJob(j, &gangpb.JobResult{State: stateCanceled, ExitCode: exitCodeFailure, Reason: failure, Cause: &gangpb.Cause{Kind: gangpb.CauseDependencyFailed}})
		case failure != "":
			staysStopped.addJob(j)
		case j.isStoppedByDependency():
			r.followRequeues(j.GetSpec())
			r.core.requeueJob(j)
			r.core.saveJob(j)
			fallthrough
		case r.tasks.isTaskIdle(&j.task):
			if j.task.recordLostHost(); len(j.task.lostHosts) < maxOverlayLossCount {
				reason := r.prepareInput(j)
				// A job that inherits output may also wait for its own input.
				if r.core.setWaitReason(j, reason); reason != "" && j.GetSpec().HasOnlyOrderDependencies() {
					waitReasons[j.dependencyKey] = reason
				}
			} else {
				r.core.failJob(j, gangpb.CauseCannotRun, fmt.Sprintf("the hosts %v failed while they added the output of the jobs that it runs after to its input", j.task.lostHosts))
			}
		}
	}
}

// prepareInput starts the overlay of the job's input if it can, and returns the reason for which the job waits.
func (r *chainRunner) prepareInput(j *job) string {
	request := &gangpb.OverlayInputRequest{Generation: overlayGeneration}
	var overlays []*gangpb.Dependency
	for _, dependency := range r.bypassCanceledDependencies(j.GetSpec().GetAfter(), map[*job]bool{}) {
		earlier := r.jobsByID[dependency.GetJob()]
		if !r.meetsCondition(earlier, dependency) {
			return joinClauses("; ", "waiting for "+earlier.formatReference(), earlier.explainAwaitedClient())
		}
		if !dependency.GetIsOrderOnly() && j.hasLiveBase() && r.expectsOutputSoon(earlier) {
			return "waiting until the output of " + earlier.formatReference() + " is written"
		}
		if dependency.GetIsOrderOnly() || earlier.GetState() != stateSucceeded && earlier.GetCheckpoint().GetId() == 0 && !earlier.hasInheritedInput() {
			continue
		}
		if r.core.isDirectoryLost(earlier) {
			r.core.failJob(j, gangpb.CauseImageLost, fmt.Sprintf("it runs after %s, of whose output no copy remains", earlier.formatReference()))
			return ""
		}
		overlays = append(overlays, dependency)
		if directory := r.findUnreachableDirectoryImage(earlier); directory != nil {
			return fmt.Sprintf("waiting for a host that holds the output of %s: %s", earlier.formatReference(), formatAwaitedHolders(directory))
		}
	}
	if len(overlays) == 0 {
		r.releaseDependent(j, "no longer waits for the jobs that it runs after")
		return ""
	}
	const preparing = "adding the output of the jobs that it runs after to its input"
	if !r.hasReached(j.task.retryAt) {
		return j.waitReason
	}
	target := r.tasks.selectTaskHost(&j.task, j.GetCheckpoint().GetDirectory())
	if j.task.refusalCount > 0 {
		target = r.findHostWithMostDiskSpace(r.listHostNames(func(h *host) bool { return h.isSchedulable() && !slices.Contains(j.task.failedHosts, h.name) }))
	}
	if target == nil {
		j.task.failedHosts = nil
		return cmp.Or(j.waitReason, preparing)
	}
	if !r.tasks.hasTaskCapacity(target, &j.task) {
		return preparing
	}
	var err error
	if request.Plan, err = r.planOverlay(j, target); err != nil {
		return status.Convert(err).Message()
	}
	request.Job = r.core.buildTaskView(j)
	request.Job.Spec.After = overlays
	hasUnwrittenChanges := map[*job]bool{}
	for _, dependency := range overlays {
		view := r.core.buildTaskView(r.jobsByID[dependency.GetJob()])
		view.Spec = &gangpb.JobSpec{WorkingDirectory: view.GetSpec().GetWorkingDirectory(), OutputDirectory: getRealOutputDirectory(view.GetSpec())}
		view.HasUnfetchedOutput = r.hasUnwrittenChanges(r.jobsByID[dependency.GetJob()], hasUnwrittenChanges)
		request.Dependencies = append(request.Dependencies, view)
	}
	r.tasks.startTask(&j.task, target, request, func(result CallResult) { r.completeOverlay(j, target, result) })
	return preparing
}

// hasInheritedInput reports whether the job's checkpoint is an input that has the changes of the jobs that it runs after.
func (j *job) hasInheritedInput() bool {
	return j.GetCheckpoint().GetGeneration().Compare(overlayGeneration) == 0
}

// bypassCanceledDependencies adds, for each job that ended before it had inherited any output, a dependency on the end of each job that it runs after.
func (s *jobSet) bypassCanceledDependencies(dependencies []*gangpb.Dependency, isBypassed map[*job]bool) (all []*gangpb.Dependency) {
	for _, dependency := range dependencies {
		earlier := s.jobsByID[dependency.GetJob()]
		if earlier == nil {
			continue
		}
		if all = append(all, dependency); dependency.GetIsOrderOnly() || !earlier.GetAwaitsDependencies() || !earlier.GetState().IsFinal() || isBypassed[earlier] {
			continue
		}
		isBypassed[earlier] = true
		var inherited []*gangpb.Dependency
		for _, indirect := range earlier.GetSpec().GetAfter() {
			if !indirect.GetIsOrderOnly() {
				inherited = append(inherited, &gangpb.Dependency{Job: indirect.GetJob(), Condition: conditionEnded, Subdirectory: indirect.GetSubdirectory()})
			}
		}
		all = append(all, s.bypassCanceledDependencies(inherited, isBypassed)...)
	}
	return all
}

// expectsOutputSoon reports whether a host or a client is about to write the output of earlier. A successor with a live base waits for that,
// because an inherited copy would hide the appends of other jobs and each later change.
func (r *chainRunner) expectsOutputSoon(earlier *job) bool {
	return earlier.IsDeliveryExpected() ||
		earlier.awaitsClient() && !r.hasReachedTime(timestamppb.New(earlier.GetEndTime().AsTime().Add(ClientOutputTimeout)))
}

func (r *chainRunner) planOverlay(j *job, target *host) (*gangpb.CheckpointPlan, error) {
	if r.countRequiredCopies(j.GetSpec()) == 1 {
		return &gangpb.CheckpointPlan{}, nil
	}
	replicas, err := r.core.selectReplicas(j, []string{target.name}, j.task.failedHosts)
	if err != nil {
		return nil, err
	}
	return &gangpb.CheckpointPlan{DirectoryReplica: replicas[0], Addresses: r.collectAddresses(replicas)}, nil
}

func (r *chainRunner) completeOverlay(j *job, target *host, result CallResult) {
	err := result.Err
	if err == nil {
		err = r.validateCopies(j, result.Checkpoint)
	}
	reason := "the output of the jobs that it runs after cannot be added to its input: " + status.Convert(err).Message()
	if status.Code(err) == codes.ResourceExhausted {
		j.task.refusalCount++
	}
	switch {
	case j.task.refusalCount >= maxOverlayRefusalCount:
		j.task.refusalCount = 0
		r.core.failJob(j, gangpb.CauseDiskFull, reason)
	case status.Code(err) == codes.InvalidArgument:
		r.core.failJob(j, gangpb.CauseCannotRun, reason)
	case err != nil:
		j.task.failedHosts, j.task.retryAt = append(j.task.failedHosts, target.name), r.uptime+taskRetryDelay
		r.core.setWaitReason(j, truncateText(reason, maxReasonLength))
	default:
		r.core.setCheckpoint(j, result.Checkpoint)
		r.releaseDependent(j, "has the output of the jobs that it runs after")
	}
}

// releaseDependent lets the job start. clause continues a sentence about it.
func (r *chainRunner) releaseDependent(j *job, clause string) {
	j.AwaitsDependencies, j.waitReason, j.waitingSince = false, "", r.uptime
	r.core.saveJob(j, &gangpb.Event{
		Type:    gangpb.EventDependenciesMet,
		Message: fmt.Sprintf("%s %s, and can start", j.formatReference(), clause),
		Numbers: map[string]float64{"dependency_count": float64(len(j.GetSpec().GetAfter()))},
	})
}
