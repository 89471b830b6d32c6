package leader

import (
	"path"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// CallForJob implements gangpb.ControlServer.CallForJob for the agent on host caller.
func (c *Core) CallForJob(caller string, request *gangpb.CallForJobRequest) (*gangpb.JobCallResult, error) {
	parent, err := c.findIncarnation(caller, request.GetJob())
	if err != nil {
		return nil, err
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
	switch call := request.GetCall().GetKind().(type) {
	case *gangpb.JobCall_List:
		result.Summaries = c.ListJobSummaries(call.List)
	case *gangpb.JobCall_Submit:
		result.Job, err = c.createChildJob(caller, user, parent, call.Submit)
	case *gangpb.JobCall_Cancel:
		err = c.CancelJob(user, call.Cancel)
	case *gangpb.JobCall_Kill:
		err = c.KillJob(user, call.Kill)
	default:
		err = status.Errorf(codes.InvalidArgument, "the call of job %s has the unknown kind %T", parent.GetId(), call)
	}
	return result, err
}

// createChildJob lets the host uploader save the input of the job, unless an earlier call has.
func (c *Core) createChildJob(uploader string, user pki.Identity, parent *job, child *gangpb.ChildJob) (*gangpb.Job, error) {
	spec, err := child.GetSpec(), error(nil)
	if spec.GetSlurm().GetPreviousRunId() == "" {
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
