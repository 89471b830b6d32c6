package leader

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/internal/base/pki"
)

// jobSet holds every job that has a record. Its methods change no job.
type jobSet struct {
	jobs         []*job // by sequence
	jobsByID     map[string]*job
	jobsByNumber map[uint64]*job
	// lastJobNumber is the highest number that a job has had.
	lastJobNumber uint64
	// staleDiskJobs wait for refreshDiskCharges.
	staleDiskJobs []*job
	claims        claimTable
}

// findJob resolves an ID, a name or a number. A name selects the caller's newest job that has it, or else,
// unless it is a job's number, the newest job of anyone.
func (s *jobSet) findJob(caller pki.Identity, reference string) (*job, error) {
	found := s.jobsByID[reference]
	if found != nil {
		return found, nil
	}
	for _, j := range slices.Backward(s.jobs) {
		if j.GetSpec().GetName() != reference {
			continue
		}
		if mayControl(caller, j) && caller.Name == j.GetOwner().GetName() {
			return j, nil
		}
		found = cmp.Or(found, j)
	}
	if found = cmp.Or(s.findJobByNumber(reference), found); found == nil {
		return nil, status.Errorf(codes.NotFound, "job %q does not exist", reference)
	}
	return found, nil
}

// findOwnJob is findJob for calls that change the job.
func (s *jobSet) findOwnJob(caller pki.Identity, reference string) (*job, error) {
	j, err := s.findJob(caller, reference)
	if err == nil && isSharedInput(j.Job) {
		return nil, status.Errorf(codes.FailedPrecondition, "%s is a shared input, which is removed with the last job that has it", j.GetId())
	}
	if err == nil && !mayControl(caller, j) {
		return nil, status.Errorf(codes.PermissionDenied, "job %s belongs to %s, not to %s", j.GetId(), j.GetOwner().GetName(), caller.Name)
	}
	return j, err
}
