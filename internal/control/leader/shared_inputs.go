package leader

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// A shared input is a large input file that all jobs of one user read from one image. Its record is a job
// that succeeds with its upload, so it is repaired, verified and recovered like an output. Jobs name it by
// its digest, and it exists as long as a job of its owner does so.

const (
	maxSharedInputCount = 128
	sharedInputName     = "(shared input)"
)

func isSharedInput(record *gangpb.Job) bool {
	return record.GetSpec().GetKind() == gangpb.JobKind_JOB_KIND_SHARED_INPUT
}

func validateSharedInputs(spec *gangpb.JobSpec) error {
	digests := spec.GetSharedInputs()
	if len(digests) > maxSharedInputCount || slices.ContainsFunc(digests, func(digest []byte) bool { return len(digest) != sha256.Size }) {
		return status.Errorf(codes.InvalidArgument, "invalid job: shared_inputs must have at most %d digests of %d bytes", maxSharedInputCount, sha256.Size)
	}
	return nil
}

// inputIndex holds the records of each shared input, the newest first. There are several if it was
// uploaded again while its copies were unavailable.
type inputIndex map[sharedInputKey][]*job

func (index inputIndex) add(j *job) {
	if isSharedInput(j.Job) {
		index[j.getSharedInputKey()] = append([]*job{j}, index[j.getSharedInputKey()]...)
	}
}

func (index inputIndex) remove(j *job) {
	if !isSharedInput(j.Job) {
		return
	}
	key := j.getSharedInputKey()
	if index[key] = slices.DeleteFunc(index[key], func(other *job) bool { return other == j }); len(index[key]) == 0 {
		delete(index, key)
	}
}

func (c *Core) listInputRecords(owner string, digest []byte) []*job {
	return c.inputs[sharedInputKey{owner, string(digest)}]
}

// countAvailableCopies counts the holders of the shared input j that answer. A holder from a backup
// counts only once it is verified, because it may have deleted the input since.
func (c *Core) countAvailableCopies(j *job) (count int) {
	for key, image := range iterateJobImages(j.Job) {
		for _, name := range listHolderHosts(image) {
			isDoubtful := j.predatesRestore(key.getGeneration()) && j.verifications[heldCopy{key, name}].isRequired
			if !isDoubtful && !c.hostsByName[name].isUnresponsive() {
				count++
			}
		}
	}
	return min(count, requiredCopyCount)
}

// findSharedInput returns the most available record of owner's shared input with digest that is uploaded
// and not lost, or nil.
func (c *Core) findSharedInput(owner string, digest []byte) (best *job) {
	for _, j := range c.listInputRecords(owner, digest) {
		if j.GetState() == stateSucceeded && !c.isDirectoryLost(j) && (best == nil || c.countAvailableCopies(j) > c.countAvailableCopies(best)) {
			best = j
		}
	}
	return best
}

// markInputReadersStale schedules directives for the hosts that may be reading a shared input.
func (c *Core) markInputReadersStale() {
	for _, j := range c.jobs {
		if j.isPlaced() && len(j.GetSpec().GetSharedInputs()) > 0 {
			c.staleHosts[j.GetCoordinator()] = true
		}
	}
}

// failIfSharedInputIsLost is failIfLost for the job's shared inputs.
func (c *Core) failIfSharedInputIsLost(j *job) bool {
	isLost := c.checkSharedInputs(j) != nil
	if isLost {
		c.endJob(j, &gangpb.JobResult{
			State: stateFailed, ExitCode: exitCodeFailure, Cause: buildLossCause(j.GetCheckpoint(), directoryImage),
			Reason: "every copy of a shared input is lost to wiped or damaged disks, until another job uploads the same large file",
		})
	}
	return isLost
}

// createSharedInput returns the caller's shared input with the digest in spec, and creates one if none has
// all of its copies available or is being uploaded.
func (c *Core) createSharedInput(caller pki.Identity, spec *gangpb.JobSpec) (*gangpb.CreateJobResponse, error) {
	if len(spec.GetSharedInputs()) != 1 {
		return nil, status.Errorf(codes.InvalidArgument, "invalid shared input: %d digests, expected 1", len(spec.GetSharedInputs()))
	}
	digest := spec.GetSharedInputs()[0]
	if j := c.findSharedInput(caller.Name, digest); j != nil && c.countAvailableCopies(j) >= c.countRequiredCopies(spec) {
		return c.buildCreateResponse(caller, j), nil
	}
	for _, j := range c.listInputRecords(caller.Name, digest) {
		if j.GetState() == stateUploading {
			c.refreshUploadHosts(j)
			return c.buildCreateResponse(caller, j), nil
		}
	}
	if !c.listReferencedInputs()[sharedInputKey{caller.Name, string(digest)}] {
		return nil, status.Errorf(codes.FailedPrecondition, "no job of %s has the shared input %x", caller.Name, digest)
	}
	uploadHosts := c.selectUploadHosts(nil)
	if len(uploadHosts) == 0 {
		return nil, c.newUploadError("no host is ready")
	}
	j := c.addJob(&statepb.JobRecord{Sequence: c.getNextJobSequence(), UploadHosts: uploadHosts, Job: &gangpb.Job{
		Id:         c.generateJobID(),
		Spec:       &gangpb.JobSpec{Name: sharedInputName, Kind: spec.GetKind(), SharedInputs: [][]byte{digest}},
		Owner:      &gangpb.Owner{Name: caller.Name, Uid: caller.UID, Gid: caller.GID},
		SubmitTime: timestamppb.New(c.now),
	}})
	c.saveJob(j)
	return c.buildCreateResponse(caller, j), nil
}

// finishSharedInput follows the commit of its upload. Like an output, its checkpoint has an ID above 0.
func (c *Core) finishSharedInput(j *job) {
	c.changeJobState(j, triggerFinishSharedInput)
	j.EndTime, j.Checkpoint.Id, j.record.UploadHosts = timestamppb.New(c.now), 1, nil
	c.saveJob(j)
}

// listSharedInputs describes the job's shared inputs. One that is lost or not uploaded has no image.
func (c *Core) listSharedInputs(j *job) (inputs []*gangpb.SharedInput) {
	if isSharedInput(j.Job) {
		return nil
	}
	for _, digest := range j.GetSpec().GetSharedInputs() {
		input := &gangpb.SharedInput{}
		if record := c.findSharedInput(j.GetOwner().GetName(), digest); record != nil {
			input.JobId, input.Image = record.GetId(), record.saved.GetJob().GetCheckpoint().GetDirectory()
		}
		inputs = append(inputs, input)
	}
	return inputs
}

// checkSharedInputs returns an error unless each of the job's shared inputs is stored.
func (c *Core) checkSharedInputs(j *job) error {
	for index, input := range c.listSharedInputs(j) {
		if input.GetImage() == nil {
			return fmt.Errorf("its shared input %x is not uploaded", j.GetSpec().GetSharedInputs()[index])
		}
	}
	return nil
}

type sharedInputKey struct{ owner, digest string }

func (j *job) getSharedInputKey() sharedInputKey {
	return sharedInputKey{j.GetOwner().GetName(), string(j.GetSpec().GetSharedInputs()[0])}
}

func (c *Core) listReferencedInputs() map[sharedInputKey]bool {
	isReferenced := map[sharedInputKey]bool{}
	for _, j := range c.jobs {
		if isSharedInput(j.Job) || j.GetState().IsFinal() && j.GetCheckpoint() == nil {
			continue
		}
		for _, digest := range j.GetSpec().GetSharedInputs() {
			isReferenced[sharedInputKey{j.GetOwner().GetName(), string(digest)}] = true
		}
	}
	return isReferenced
}

// expireSharedInputs removes those that no job needs. An upload lasts as long as the jobs that wait for it.
func (c *Core) expireSharedInputs() {
	var inputs []*job
	for _, j := range c.jobs {
		if isSharedInput(j.Job) {
			inputs, j.waitingSince = append(inputs, j), c.uptime
		}
	}
	// After a restore, hosts may still report the jobs that need an input.
	if len(inputs) == 0 || c.isRestorePending {
		return
	}
	isReferenced := c.listReferencedInputs()
	for _, j := range inputs {
		if !isReferenced[j.getSharedInputKey()] && !c.mayBeNeededByUnknownJob(j) || c.isSuperseded(j) {
			c.removeJob(j)
		}
	}
}

// isSuperseded reports whether another record of the shared input has all of its copies, and no host may be reading this one.
func (c *Core) isSuperseded(input *job) bool {
	owner, digest := input.GetOwner().GetName(), input.GetSpec().GetSharedInputs()[0]
	best := c.findSharedInput(owner, digest)
	if input.GetState() == stateUploading || best == nil || best == input || c.countAvailableCopies(best) < requiredCopyCount {
		return false
	}
	return !slices.ContainsFunc(c.jobs, func(j *job) bool {
		return (j.isPlaced() || j.task.call != 0) && j.GetOwner().GetName() == owner &&
			slices.ContainsFunc(j.GetSpec().GetSharedInputs(), func(other []byte) bool { return bytes.Equal(other, digest) })
	})
}

// hideSharedInputs removes the digests, with which another user could confirm a guess of the contents.
func hideSharedInputs(view *gangpb.Job) {
	view.Spec = copyShallow(view.GetSpec())
	view.Spec.SharedInputs, view.SharedInputs = nil, nil
}

// findUnreachableInput returns the job's input, or one of its shared inputs, if no live host holds it.
func (c *Core) findUnreachableInput(j *job) *gangpb.SavedImage {
	images := []*gangpb.SavedImage{j.GetCheckpoint().GetDirectory()}
	for _, input := range c.listSharedInputs(j) {
		images = append(images, input.GetImage())
	}
	for _, image := range images {
		if image != nil && !slices.ContainsFunc(listHolderHosts(image), c.isHostLive) {
			return image
		}
	}
	return nil
}
