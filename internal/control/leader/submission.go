package leader

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	// MaxActiveJobs bounds the jobs that have not finished, or whose output has not been fetched.
	MaxActiveJobs      = 10_000
	uploadHostCount    = 3
	maxRequestIDLength = 128
)

// CreateJob implements gangpb.ClusterServer.CreateJob.
func (c *Core) CreateJob(caller pki.Identity, request *gangpb.CreateJobRequest) (*gangpb.CreateJobResponse, error) {
	switch slurm := request.GetSpec().GetSlurm(); {
	case slurm.GetNextRunId() != "" || slurm.GetPreviousRunId() != "" && request.GetDryRun():
		return nil, status.Error(codes.InvalidArgument, "invalid job: it has next_run_id, or previous_run_id in a dry run")
	case slurm.GetPreviousRunId() != "":
		return c.createNextRun(caller, slurm.GetPreviousRunId())
	}
	return c.createJob(caller, request)
}

func (c *Core) createJob(caller pki.Identity, request *gangpb.CreateJobRequest) (*gangpb.CreateJobResponse, error) {
	if len(request.GetRequestId()) > maxRequestIDLength {
		return nil, status.Errorf(codes.InvalidArgument, "request_id has %d bytes, above the limit of %d", len(request.GetRequestId()), maxRequestIDLength)
	}
	if err := validateSharedInputs(request.GetSpec()); err != nil {
		return nil, err
	}
	if request.GetSpec().GetKind() == gangpb.JobKind_JOB_KIND_SHARED_INPUT {
		return c.createSharedInput(caller, request.GetSpec())
	}
	activeCount, ownCount := 0, 0
	for _, j := range c.jobs {
		if request.GetRequestId() != "" && j.record.GetRequestId() == request.GetRequestId() && j.GetOwner().GetName() == caller.Name {
			c.refreshUploadHosts(j)
			return c.buildCreateResponse(caller, j), nil
		}
		if !j.mayExpire() {
			activeCount++
			if j.GetOwner().GetName() == caller.Name {
				ownCount++
			}
		}
	}
	spec, err := NormalizeSpec(request.GetSpec())
	if err != nil {
		return nil, convertSpecError(err)
	}
	if err := c.resolveConstraint(spec); err != nil {
		return nil, err
	}
	if err := checkOutboundDestinations(caller, spec); err != nil {
		return nil, err
	}
	if err := c.resolveDependencies(caller, spec); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.checkArrayMembership(caller.Name, spec), c.checkIrreplaceableJobs(caller.Name)); err != nil {
		return nil, err
	}
	owner := &gangpb.Owner{Name: caller.Name, Uid: caller.UID, Gid: caller.GID}
	if err := cmp.Or(checkActiveJobCount(activeCount, ownCount), c.newQuotaSet().checkNewJob(owner, spec)); err != nil {
		return nil, err
	}
	record := &statepb.JobRecord{RequestId: request.GetRequestId(), HasAdminPriority: caller.Role == pki.RoleAdmin, Job: &gangpb.Job{
		Spec:       spec,
		Owner:      owner,
		SubmitTime: timestamppb.New(c.now),

		OutboundNetworks:      c.outboundNetworks,
		AwaitsDependencies:    len(spec.GetAfter()) > 0,
		UnconfirmedOutputTime: c.findUnconfirmedOutputTime(spec),
	}}
	if spec.GetKind() == gangpb.JobKind_JOB_KIND_BATCH {
		record.UploadHosts, err = c.checkBatchAdmission(spec)
	} else {
		record.UploadHosts, err = c.checkGangAdmission(spec)
	}
	if err != nil {
		return nil, err
	}
	if request.GetDryRun() {
		response := &gangpb.CreateJobResponse{Job: record.GetJob()}
		response.DependencyRoots, response.DependencyOutputDirectories = c.listDependencyPaths(spec)
		return response, c.checkJointAdmission(owner, request.GetJointSpecs())
	}
	record.Job.Id, record.Sequence = c.generateJobID(), c.getNextJobSequence()
	j := c.addJob(record)
	c.assignNumber(j)
	j.addSlurmNumbers()
	c.saveJob(j)
	return c.buildCreateResponse(caller, j), nil
}

// convertSpecError returns the status for an error of NormalizeSpec.
func convertSpecError(err error) error {
	if errors.Is(err, errAboveLimit) {
		return status.Errorf(codes.ResourceExhausted, "the job can never fit: %v", err)
	}
	return status.Errorf(codes.InvalidArgument, "invalid job: %v", err)
}

// RenewUpload implements gangpb.ClusterServer.RenewUpload.
func (c *Core) RenewUpload(caller pki.Identity, reference string) error {
	j, err := c.findOwnJob(caller, reference)
	if err == nil && j.GetState() == stateUploading {
		j.waitingSince = c.uptime
	}
	return err
}

// getNextJobSequence follows the clock, so that a new job also follows those that hosts return after a restore.
func (c *Core) getNextJobSequence() uint64 {
	if len(c.jobs) == 0 {
		return c.getValueAfter(0)
	}
	return c.getValueAfter(c.jobs[len(c.jobs)-1].record.GetSequence())
}

// generateJobID returns a random ID. A counter would repeat IDs after the managers are restored
// from a backup, while the hosts' stores still have data under them.
func (c *Core) generateJobID() string {
	for {
		if id := "j" + hex.EncodeToString(c.generateBytes(5)); c.jobsByID[id] == nil {
			return id
		}
	}
}

func (c *Core) buildCreateResponse(caller pki.Identity, j *job) *gangpb.CreateJobResponse {
	return &gangpb.CreateJobResponse{Job: c.buildView(caller, j), UploadHosts: j.saved.GetUploadHosts()}
}

// refreshUploadHosts replaces the upload hosts that have failed, if the job still needs any.
func (c *Core) refreshUploadHosts(j *job) {
	if j.GetState() != stateUploading {
		return
	}
	live := slices.DeleteFunc(slices.Clone(j.record.GetUploadHosts()), func(name string) bool { return !c.isHostLive(name) || c.hostsByName[name].avoidsDisk() })
	if names := c.selectUploadHosts(live); len(names) > 0 && !slices.Equal(names, j.record.GetUploadHosts()) {
		j.record.UploadHosts = names
		c.saveJob(j)
	}
}

func (c *Core) submitJob(j *job) {
	c.changeJobState(j, triggerSubmit)
	j.waitingSince = c.uptime
	c.saveJob(j, &gangpb.Event{
		Type:    gangpb.EventJobSubmitted,
		Message: fmt.Sprintf("%s submitted job %s (%s)", j.GetOwner().GetName(), j.GetId(), j.GetSpec().GetName()),
		Numbers: map[string]float64{"rank_count": float64(j.GetSpec().CountRanks()), "number": float64(j.GetNumber())},
	})
	if j.GetSpec().GetSlurm().GetIsHeld() && !j.isBatch() {
		c.suspendJob(j)
	}
}

func (c *Core) newUploadError(reason string) error {
	code := codes.ResourceExhausted
	if slices.ContainsFunc(c.hosts, (*host).isUndecided) {
		// The client tries again. Agents need seconds to leave a leader that is paused or cut off.
		code = codes.Unavailable
	}
	return status.Errorf(code, "the job's input cannot be saved now: %s", reason)
}

// checkCanEverFit refuses a request that would not fit even if every host were up and idle.
func (c *Core) checkCanEverFit(request scheduler.Request) error {
	everyHost := c.buildCluster(func(*host) bool { return true }).CloneEmpty()
	if reason := c.checkHostCount(func(*host) bool { return true }); reason != "" {
		return status.Errorf(codes.ResourceExhausted, "the job can never fit: %s", reason)
	}
	request.Disk = scheduler.DiskNeed{} // Space may be freed.
	if _, err := everyHost.Place(request); err != nil {
		return status.Errorf(codes.ResourceExhausted, "the job can never fit: %v", err)
	}
	return nil
}

// checkGangAdmission refuses an MPI job that cannot fit. Otherwise it returns the upload hosts.
func (c *Core) checkGangAdmission(spec *gangpb.JobSpec) (uploadHosts []string, err error) {
	request := buildAdmissionRequest(spec)
	cluster := c.buildCluster((*host).isSchedulable)
	placement, err := cluster.Place(request)
	reason := c.checkHostCount((*host).mayHoldNewJobs)
	if reason == "" && cluster.CountHosts() == 0 {
		reason = "no host is ready"
	}
	if err != nil || reason != "" {
		if err := c.checkCanEverFit(request); err != nil {
			return nil, err
		}
	}
	if reason != "" {
		return nil, c.newUploadError(reason)
	}
	if err != nil && spec.GetNoQueue() {
		return nil, status.Errorf(codes.ResourceExhausted, "the job cannot start now: %v", err)
	}
	// The first host of the placement is the likely coordinator, which needs the input anyway.
	return c.selectUploadHosts(placement[:min(len(placement), 1)]), nil
}

// selectUploadHosts returns preferred, followed by random hosts. The last has the most free disk space, if
// that of the others is less.
func (c *Core) selectUploadHosts(preferred []string) []string {
	names := slices.Clone(preferred)
	first := int(c.random.Uint64() % uint64(len(c.hosts)+1))
	for _, h := range slices.Concat(c.hosts[first:], c.hosts[:first]) {
		if len(names) < uploadHostCount && h.isSchedulable() && !slices.Contains(names, h.name) {
			names = append(names, h.name)
		}
	}
	if len(names) > max(1, len(preferred)) {
		if best := c.findHostWithMostDiskSpace(slices.Concat(names, c.listHostNames((*host).isSchedulable))); !slices.Contains(names, best.name) {
			names[len(names)-1] = best.name
		}
	}
	return names
}

// findUpload fences a call from the agent on host caller that stores a job's input.
func (c *Core) findUpload(caller, jobID string) (*job, error) {
	j := c.jobsByID[jobID]
	if j == nil || j.GetState().IsFinal() && j.GetCheckpoint() == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "job %s no longer waits for its input", jobID)
	}
	if !slices.Contains(j.record.GetUploadHosts(), caller) {
		return nil, status.Errorf(codes.PermissionDenied, "host %s is not an upload host of job %s", caller, jobID)
	}
	return j, nil
}
