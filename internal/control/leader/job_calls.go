package leader

import (
	"path"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// maxCancelRequestCount calls that have canceled one job are remembered.
const maxCancelRequestCount = 32

// CallForJob implements gangpb.ControlServer.CallForJob for the agent on host caller.
func (c *Core) CallForJob(caller string, request *gangpb.CallForJobRequest) (*gangpb.JobCallResult, error) {
	parent, err := c.findIncarnation(caller, request.GetJob())
	if err != nil {
		return nil, err
	}
	if result := c.answerClaimCall(parent, request.GetCall()); result != nil {
		return &gangpb.JobCallResult{Claim: result}, nil
	}
	owner := parent.GetOwner()
	if parent.GetSpec().GetSlurm() == nil || slices.ContainsFunc(c.revocations, func(revocation *gangpb.Revocation) bool {
		holder := revocation.GetHolder()
		return !holder.GetIsHost() && holder.GetName() == owner.GetName() && !revocation.GetTime().AsTime().Before(parent.GetSubmitTime().AsTime())
	}) {
		return nil, status.Errorf(codes.PermissionDenied, "job %s is not from sbatch, or the credentials with which %s submitted it are revoked", parent.GetId(), owner.GetName())
	}
	// Even an administrator's job has only the rights of a user.
	user, result := pki.Identity{Role: pki.RoleUser, Name: owner.GetName(), UID: owner.GetUid(), GID: owner.GetGid()}, &gangpb.JobCallResult{OwnerName: owner.GetName()}
	if call, generation := request.GetCall(), parent.GetCheckpoint().GetGeneration(); call.GetList() == nil && !call.GetSubmit().GetDryRun() &&
		parent.record.GetCallGeneration().Compare(generation) < 0 {
		parent.record.CallGeneration = generation
		c.saveJob(parent)
	}
	switch call := request.GetCall().GetKind().(type) {
	case *gangpb.JobCall_List:
		result.Summaries = c.listSummariesForJob(parent, call.List, request.GetCall().GetRequestId())
	case *gangpb.JobCall_Submit:
		result.Job, err = c.createChildJob(caller, user, parent, call.Submit)
	case *gangpb.JobCall_Cancel:
		err = c.cancelJobOnce(user, call.Cancel, request.GetCall().GetRequestId(), false)
	case *gangpb.JobCall_Kill:
		err = c.cancelJobOnce(user, call.Kill, request.GetCall().GetRequestId(), true)
	case *gangpb.JobCall_Signal:
		err = c.signalJobOnce(user, call.Signal, request.GetCall().GetRequestId())
	default:
		err = status.Errorf(codes.InvalidArgument, "the call of job %s has the unknown kind %T", parent.GetId(), call)
	}
	return result, err
}

// cancelJobOnce keeps the request's ID with the canceled job, so that a replay leaves it alone after it was resumed.
func (c *Core) cancelJobOnce(user pki.Identity, id, requestID string, isForced bool) error {
	j, err := c.findOwnJob(user, id)
	switch {
	case status.Code(err) == codes.NotFound:
		return nil // The caller has listed the job, so it has ended since.
	case err != nil || slices.Contains(j.record.GetCancelRequestIds(), requestID):
		return err
	case len(requestID) > maxRequestIDLength:
		return status.Errorf(codes.InvalidArgument, "request_id has %d bytes, above the limit of %d", len(requestID), maxRequestIDLength)
	case requestID != "":
		ids := append(j.record.GetCancelRequestIds(), requestID)
		j.record.CancelRequestIds = ids[max(len(ids)-maxCancelRequestCount, 0):]
	}
	saved := j.saved
	if err = c.cancelJob(user, j.GetId(), isForced); j.saved == saved {
		c.saveJob(j)
	}
	return err
}

func (c *Core) signalJobOnce(user pki.Identity, signal *gangpb.JobCallSignal, requestID string) error {
	isRecorded, err := c.SignalJob(user, &gangpb.SignalJobRequest{Job: signal.GetJob(), Signal: signal.GetNumber(), Target: signal.GetTarget(), RequestId: requestID})
	if status.Code(err) == codes.NotFound {
		return nil // The caller has listed the job, so it has ended since.
	} else if err == nil && !isRecorded {
		return status.Errorf(codes.Unavailable, "job %s does not run yet", signal.GetJob())
	}
	return err
}

// findSubmitter returns the job that has submitted j, or nil.
func (s *jobSet) findSubmitter(j *job) *job {
	id, _, _ := strings.Cut(j.record.GetRequestId(), "/")
	if parent := s.jobsByID[id]; parent != nil && parent.GetOwner().GetName() == j.GetOwner().GetName() {
		return parent
	}
	return nil
}

// findReplayingSubmitter returns the submitter of the ended job j, if that can return to a checkpoint from before the end.
// Its replay may ask for any field of j, so the record stays.
func (s *jobSet) findReplayingSubmitter(j *job) *job {
	parent := s.findSubmitter(j)
	if parent == nil || !parent.canRun() {
		return nil
	}
	oldest := parent.getResumePoint()
	if kept := parent.GetPreOomCheckpoint(); kept != nil && !parent.hasCalledSince(kept) {
		oldest = kept
	}
	if oldest.GetCutTime().AsTime().After(j.GetEndTime().AsTime()) {
		return nil
	}
	return parent
}

// hasCalledSince reports whether a replay from checkpoint would repeat a call of the job with another request ID.
func (j *job) hasCalledSince(checkpoint *gangpb.Checkpoint) bool {
	return checkpoint.GetGeneration().Compare(j.record.GetCallGeneration()) < 0
}

// createChildJob lets the host uploader save the input of the job, unless an earlier call has.
func (c *Core) createChildJob(uploader string, user pki.Identity, parent *job, child *gangpb.ChildJob) (*gangpb.Job, error) {
	// While a requeued job exists, its next run answers a repeated call, and may still need its input.
	previousID := child.GetSpec().GetSlurm().GetPreviousRunId()
	if result := parent.findSubmissionResult(child.GetRequestId()); result != nil && !child.GetDryRun() && c.jobsByID[previousID] == nil {
		// The empty checkpoint tells the agent that the input was saved.
		return &gangpb.Job{Id: result.GetJobId(), Number: result.GetNumber(), State: result.GetState(), Checkpoint: &gangpb.Checkpoint{}}, nil
	}
	spec, err := child.GetSpec(), error(nil)
	if previousID == "" {
		if spec, err = buildChildSpec(parent.GetSpec(), spec); err != nil {
			return nil, err
		}
	}
	request := &gangpb.CreateJobRequest{Spec: spec, RequestId: parent.GetId() + "/" + child.GetRequestId(), DryRun: child.GetDryRun()}
	response, err := c.CreateJob(user, request)
	if j := c.jobsByID[response.GetJob().GetId()]; j != nil && j.GetCause().GetKind() == gangpb.CauseUploadTimeout {
		// The parent's host failed during the earlier call, so nobody has learned of this job.
		c.removeJob(j)
		response, err = c.CreateJob(user, request)
	}
	if j := c.jobsByID[response.GetJob().GetId()]; j != nil && j.GetState() == stateUploading {
		j.record.UploadHosts, j.waitingSince = []string{uploader}, c.uptime
		c.saveJob(j)
	} else if j != nil {
		j.submission = nil // The replay of an array's submission has its full timeout.
	}
	if err == nil && previousID != "" {
		c.retainRequeueResult(parent, child.GetRequestId(), response.GetJob())
	}
	return response.GetJob(), err
}

// buildChildSpec takes from requested only what gives the child no access that parent lacks.
func buildChildSpec(parent, requested *gangpb.JobSpec) (*gangpb.JobSpec, error) {
	isWritable := func(name string) bool {
		return pathname.IsWithin(name, parent.GetWorkingDirectory()) ||
			slices.ContainsFunc(parent.GetRoots(), func(root *gangpb.Root) bool { return pathname.IsWithin(name, root.GetPath()) })
	}
	for _, root := range requested.GetRoots() {
		if !isWritable(path.Clean(root.GetPath())) {
			return nil, status.Errorf(codes.InvalidArgument, "this job cannot write %s, so neither can one that it submits; add --write to the first sbatch", root.GetPath())
		}
	}
	for _, log := range requested.GetPublishedLogs() {
		if name := path.Clean(gangpb.ExpandJobNumbers(log, 0, 0)); !isWritable(name) {
			return nil, status.Errorf(codes.InvalidArgument, "this job cannot write %s, so neither can one that it submits; add --write to the first sbatch", path.Dir(name))
		}
	}
	if requested.GetSlurm() == nil {
		return nil, status.Error(codes.InvalidArgument, "a job can submit only jobs of sbatch")
	}
	spec, requested := proto.CloneOf(parent), proto.CloneOf(requested)
	spec.HomeDirectory, spec.Priority, spec.OutboundDestinations = parent.FindHomeDirectory(), 0, nil
	spec.Name, spec.Programs, spec.Environment, spec.Slurm = requested.Name, requested.Programs, requested.Environment, requested.Slurm
	spec.CpusPerRank, spec.MemoryBytesPerRank, spec.RanksPerVm = requested.CpusPerRank, requested.MemoryBytesPerRank, requested.RanksPerVm
	spec.CheckpointInterval, spec.TimeLimit, spec.WarningSignal = requested.CheckpointInterval, requested.TimeLimit, requested.WarningSignal
	spec.BeginTime, spec.Deadline, spec.After, spec.PublishedLogs = requested.BeginTime, requested.Deadline, requested.After, requested.PublishedLogs
	spec.StackLimitBytes, spec.CoreLimitBytes, spec.Umask = requested.StackLimitBytes, requested.CoreLimitBytes, requested.Umask
	spec.Constraint, spec.ForwardStdin, spec.LogFiles = requested.Constraint, true, nil
	if ancestor := parent.FindChildDirectory(requested.GetWorkingDirectory()); ancestor != "" && ancestor == requested.GetOutputDirectory() {
		raiseWorkingDirectory(spec, ancestor)
	}
	for _, dependency := range spec.GetAfter() {
		dependency.IsOrderOnly = true
	}
	for _, program := range spec.GetPrograms() {
		if program.WorkingDirectory = requested.GetWorkingDirectory(); program.WorkingDirectory == spec.GetWorkingDirectory() {
			program.WorkingDirectory = ""
		}
	}
	return spec, nil
}

// raiseWorkingDirectory replaces the working and output directory by an ancestor in a live root, which needs no token.
func raiseWorkingDirectory(spec *gangpb.JobSpec, ancestor string) {
	spec.WorkingDirectory, spec.OutputDirectory = ancestor, ancestor
	spec.Roots = slices.DeleteFunc(spec.Roots, func(root *gangpb.Root) bool { return root.GetPath() == ancestor })
	if len(spec.OutputIdentities) > 0 {
		spec.OutputIdentities[0] = &gangpb.DirectoryIdentity{RealPath: ancestor}
	}
}
