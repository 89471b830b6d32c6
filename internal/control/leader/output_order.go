package leader

import (
	"path"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// directorySet finds output directories that are equal or nested. A key is a member if its value is true, and otherwise contains one.
type directorySet map[string]bool

// listOutputPaths returns the paths by which the outputs of any two jobs are ordered.
func listOutputPaths(spec *gangpb.JobSpec) []string {
	paths := []string{spec.GetOutputDirectory()}
	for _, identity := range spec.GetOutputIdentities() {
		paths = append(paths, identity.GetRealPath())
	}
	return slices.DeleteFunc(paths, func(name string) bool { return !path.IsAbs(name) })
}

// listChainPaths adds the roots, which order only related jobs: many others merely read the same data through a link.
func listChainPaths(spec *gangpb.JobSpec) []string {
	paths := listOutputPaths(spec)
	for _, root := range spec.GetRoots() {
		paths = append(paths, root.GetPath())
	}
	return paths
}

func (s directorySet) addPaths(paths []string) {
	for _, name := range paths {
		s[path.Clean(name)] = true
		for ; name != "/"; name = path.Dir(name) {
			if parent := path.Dir(name); !s[parent] {
				s[parent] = false
			}
		}
	}
}

func (s directorySet) overlapsAny(paths []string) bool {
	return slices.ContainsFunc(paths, func(name string) bool {
		_, overlaps := s[path.Clean(name)]
		for ; !overlaps && name != "/"; name = path.Dir(name) {
			overlaps = s[path.Dir(name)]
		}
		return overlaps
	})
}

// listOverlappingOutputs returns the selected jobs that have ended with an output that overlaps that of spec, in the order of their ends.
func (s *jobSet) listOverlappingOutputs(spec *gangpb.JobSpec, listPaths func(*gangpb.JobSpec) []string, isSelected func(*job) bool) (jobs []*job) {
	directories := directorySet{}
	directories.addPaths(listPaths(spec))
	for _, other := range s.jobs {
		if other.GetState().IsFinal() && other.GetCheckpoint().GetId() > 0 && isSelected(other) && directories.overlapsAny(listPaths(other.GetSpec())) {
			jobs = append(jobs, other)
		}
	}
	slices.SortStableFunc(jobs, compareEndTimes)
	return jobs
}

// findAncestors returns the IDs of the jobs that spec runs after, directly or not. A job follows its dependencies in c.jobs.
func (s *jobSet) findAncestors(spec *gangpb.JobSpec) map[string]bool {
	isAncestor := map[string]bool{}
	addDependencies := func(spec *gangpb.JobSpec) {
		for _, dependency := range spec.GetAfter() {
			isAncestor[dependency.GetJob()] = true
		}
	}
	addDependencies(spec)
	examined := dependencyKeySet{}
	for _, other := range slices.Backward(s.jobs) {
		if isAncestor[other.GetId()] && examined.addJob(other) {
			addDependencies(other.GetSpec())
		}
	}
	return isAncestor
}

// hasPendingAncestor reports whether the delivery of a job that j runs after, directly or not, is pending. results caches the answers.
func (s *jobSet) hasPendingAncestor(j *job, results map[dependencyKey]bool) bool {
	if _, isKnown := results[j.dependencyKey]; !isKnown {
		results[j.dependencyKey] = slices.ContainsFunc(j.GetSpec().GetAfter(), func(dependency *gangpb.Dependency) bool {
			earlier := s.jobsByID[dependency.GetJob()]
			return earlier != nil && (earlier.IsDeliveryPending() || s.hasPendingAncestor(earlier, results))
		})
	}
	return results[j.dependencyKey]
}

// hasUnwrittenChanges reports whether the output of j, or of a job whose output it has inherited, is not at its true paths. results caches the answers.
func (s *jobSet) hasUnwrittenChanges(j *job, results map[*job]bool) bool {
	if _, isKnown := results[j]; !isKnown {
		results[j] = j.IsOutputUnwritten() || slices.ContainsFunc(j.GetSpec().GetAfter(), func(dependency *gangpb.Dependency) bool {
			earlier := s.jobsByID[dependency.GetJob()]
			return earlier != nil && !dependency.GetIsOrderOnly() && s.hasUnwrittenChanges(earlier, results)
		})
	}
	return results[j]
}

// findDescendants returns the IDs of the jobs that run after j, directly or not.
func (s *jobSet) findDescendants(j *job) map[string]bool {
	isDescendant := map[string]bool{j.GetId(): true}
	for _, other := range s.jobs {
		if slices.ContainsFunc(other.GetSpec().GetAfter(), func(dependency *gangpb.Dependency) bool { return isDescendant[dependency.GetJob()] }) {
			isDescendant[other.GetId()] = true
		}
	}
	delete(isDescendant, j.GetId())
	return isDescendant
}

// findUnconfirmedOutputTime returns the value of Job.UnconfirmedOutputTime for a job whose input is read now.
func (s *jobSet) findUnconfirmedOutputTime(spec *gangpb.JobSpec) *timestamppb.Timestamp {
	isAncestor := s.findAncestors(spec)
	jobs := s.listOverlappingOutputs(spec, listOutputPaths, func(other *job) bool {
		return !isAncestor[other.GetId()] && (other.IsDeliveryPending() || other.IsDelivered() && !other.GetOutputDelivery().GetIsConfirmed())
	})
	if len(jobs) == 0 {
		return nil
	}
	return jobs[len(jobs)-1].GetEndTime()
}

// listUnwrittenAncestors returns the value of DeliverOutputRequest.UnwrittenAncestors.
func (s *jobSet) listUnwrittenAncestors(j *job) []*gangpb.Job {
	isAncestor := s.findAncestors(j.GetSpec())
	return buildOutputViews(s.listOverlappingOutputs(j.GetSpec(), listChainPaths, func(other *job) bool {
		return isAncestor[other.GetId()] && other.IsOutputUnwritten() && !other.IsDelivered()
	}))
}

// ListRelatedOutputs implements gangpb.ClusterServer.ListRelatedOutputs.
func (c *Core) ListRelatedOutputs(caller pki.Identity, request *gangpb.ListRelatedOutputsRequest) (*gangpb.ListRelatedOutputsResponse, error) {
	j, err := c.findOwnJob(caller, request.GetJob())
	if err != nil {
		return nil, err
	}
	isAncestor, isDescendant, isAwaited := c.findAncestors(j.GetSpec()), c.findDescendants(j), map[string]bool{}
	for _, id := range request.GetAwaitedJobIds() {
		isAwaited[id] = true
	}
	var earlier, successors []*job
	isEarlier := j.GetState().IsFinal()
	for _, other := range c.listOverlappingOutputs(j.GetSpec(), listChainPaths, func(other *job) bool { return other.GetOwner().GetName() == j.GetOwner().GetName() }) {
		switch id := other.GetId(); {
		case other == j:
			isEarlier = false
		case isDescendant[id]:
			successors = append(successors, other)
		case isEarlier && !other.IsDelivered() && (isAwaited[id] || isAncestor[id] && other.IsOutputUnwritten() || other.GetOutputDelivery().GetIsStalled()):
			earlier = append(earlier, other)
		}
	}
	return &gangpb.ListRelatedOutputsResponse{EarlierJobs: buildOutputViews(earlier), Successors: buildOutputViews(successors)}, nil
}

// buildOutputViews returns what identifies the output of each job.
func buildOutputViews(jobs []*job) (views []*gangpb.Job) {
	for _, j := range jobs {
		views = append(views, &gangpb.Job{
			Id: j.GetId(), State: j.GetState(), Owner: j.GetOwner(), SubmitTime: j.GetSubmitTime(),
			Spec: &gangpb.JobSpec{OutputDirectory: j.GetSpec().GetOutputDirectory()}, HasUnfetchedOutput: j.GetHasUnfetchedOutput(),
			Checkpoint:     &gangpb.Checkpoint{Id: j.GetCheckpoint().GetId(), Generation: j.GetCheckpoint().GetGeneration()},
			OutputDelivery: &gangpb.OutputDelivery{State: j.GetOutputDelivery().GetState(), IsStalled: j.GetOutputDelivery().GetIsStalled()},
		})
	}
	return views
}
