package leader

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// GetJob implements gangpb.ClusterServer.GetJob.
func (c *Core) GetJob(caller pki.Identity, reference string) (*gangpb.Job, error) {
	j, err := c.findJob(caller, reference)
	if err != nil {
		return nil, err
	}
	return c.buildView(caller, j), nil
}

// ListJobs implements gangpb.ClusterServer.ListJobs. Jobs are in order of creation.
func (c *Core) ListJobs(activeOnly bool) []*gangpb.Job {
	var views []*gangpb.Job
	for _, j := range c.jobs {
		if activeOnly && j.GetState().IsFinal() || isSharedInput(j.Job) {
			continue
		}
		view := c.buildBaseView(j)
		hideSecrets(view)
		hideSharedInputs(view)
		view.RetainedCheckpoint, view.PreOomCheckpoint, view.PreStallCheckpoint = nil, nil, nil
		if view.GetCheckpoint() != nil {
			view.Checkpoint = copyShallow(view.GetCheckpoint())
			view.Checkpoint.Ranks, view.Checkpoint.Directory, view.Checkpoint.Logs, view.Checkpoint.HostFiles = nil, nil, nil, nil
			view.Checkpoint.DirectoryVolumes = nil
		}
		views = append(views, view)
	}
	abbreviateSpecs(views)
	return views
}

// abbreviateSpecs keeps a list within one message. Above maxListedSpecBytes, each spec that exceeds an equal
// share loses its fields of unbounded size.
func abbreviateSpecs(views []*gangpb.Job) {
	const maxListedSpecBytes = 32 << 20
	totalBytes := 0
	for _, view := range views {
		totalBytes += proto.Size(view.GetSpec())
	}
	if totalBytes <= maxListedSpecBytes {
		return
	}
	for _, view := range views {
		if proto.Size(view.GetSpec()) <= maxListedSpecBytes/len(views) {
			continue
		}
		spec := copyShallow(view.GetSpec())
		program := &gangpb.Program{Path: truncateText(spec.GetPrograms()[0].GetPath(), MaxNameLength)}
		for _, listed := range spec.GetPrograms() {
			program.RankCount += listed.GetRankCount()
		}
		program.Arguments = []string{program.GetPath(), "..."}
		spec.PathEntries, spec.DataDirectories, spec.UsedPaths, spec.NamedPaths, spec.SecretPaths = nil, nil, nil, nil, nil
		spec.Programs, spec.Mounts, spec.Roots, spec.After, spec.OutputIdentities = []*gangpb.Program{program}, nil, nil, nil, nil
		spec.WorkingDirectory, spec.OutputDirectory = truncateText(spec.GetWorkingDirectory(), maxReasonLength), truncateText(spec.GetOutputDirectory(), maxReasonLength)
		view.Spec = spec
	}
}

// buildView returns the job as caller may see it.
func (c *Core) buildView(caller pki.Identity, j *job) *gangpb.Job {
	view := c.buildFullView(j)
	if caller.Role != pki.RoleAgent {
		view.StepHistory = j.stepHistory
	}
	switch h := c.hostsByName[caller.Name]; {
	case caller.Role == pki.RoleAgent && h != nil && h.jobs[j.GetId()] != nil:
	case mayControl(caller, j):
		view.NetworkSecret = nil
	default:
		hideSecrets(view)
		if caller.Role != pki.RoleAgent {
			hideSharedInputs(view)
		}
	}
	return view
}

func (c *Core) buildFullView(j *job) *gangpb.Job {
	view := c.buildBaseView(j)
	names := slices.Concat(listRankHosts(view), []string{view.GetCoordinator()}, view.GetMigration().ListDestinations())
	for _, image := range iterateImages(view.GetCheckpoint()) {
		names = append(names, listHolderHosts(image)...)
	}
	view.SharedInputs = c.listSharedInputs(j)
	for _, input := range view.SharedInputs {
		names = append(names, listHolderHosts(input.GetImage())...)
	}
	view.Addresses = c.collectAddresses(names, j.saved.GetUploadHosts())
	// A suspect of an earlier failure must not rank with a host that is known to be silent now.
	suspects := slices.DeleteFunc(slices.Collect(maps.Keys(view.Addresses)), func(name string) bool {
		return !c.hostsByName[name].isUnresponsive() && !c.hostsByName[name].avoidsDisk()
	})
	if len(suspects) == 0 {
		suspects = c.listSuspects(j)
	}
	for name, address := range view.Addresses {
		if slices.Contains(suspects, name) {
			view.Addresses[name] = &gangpb.HostAddress{Control: address.GetControl(), Stream: address.GetStream(), IsSuspect: true}
		}
	}
	return view
}

// buildTaskView returns what the host of a hostTask needs of the job.
func (c *Core) buildTaskView(j *job) *gangpb.Job {
	view := c.buildFullView(j)
	hideSecrets(view)
	checkpoint := copyShallow(view.GetCheckpoint())
	checkpoint.Ranks = nil
	return &gangpb.Job{
		Id: view.GetId(), Spec: view.GetSpec(), Owner: view.GetOwner(), State: view.GetState(),
		SubmitTime: view.GetSubmitTime(), IsResumable: view.GetIsResumable(), FollowsUnconfirmedOutput: view.GetFollowsUnconfirmedOutput(),
		UnconfirmedOutputTime: view.GetUnconfirmedOutputTime(), MayHaveNewerOutput: view.GetMayHaveNewerOutput(),
		Checkpoint: checkpoint, SharedInputs: view.GetSharedInputs(), Addresses: view.GetAddresses(), HasUnfetchedOutput: view.GetHasUnfetchedOutput(),
		RetainedCheckpoint: abbreviateToCutTime(view.GetRetainedCheckpoint()), PreOomCheckpoint: abbreviateToCutTime(view.GetPreOomCheckpoint()),
	}
}

// abbreviateToCutTime keeps what a transfer needs to know of a checkpoint from which the job may resume.
func abbreviateToCutTime(checkpoint *gangpb.Checkpoint) *gangpb.Checkpoint {
	if checkpoint == nil {
		return nil
	}
	return &gangpb.Checkpoint{CutTime: checkpoint.GetCutTime()}
}

func (c *Core) buildBaseView(j *job) *gangpb.Job {
	view := copyShallow(j.saved.GetJob())
	view.Progress, view.TimeAccount, view.IsResumable = j.progress, c.buildTimeAccount(j), j.isResumable()
	view.MayHaveNewerOutput = view.GetState() != stateSucceeded && j.predatesRestore(view.GetCheckpoint().GetGeneration())
	view.OutputDelivery, view.StoppedSeconds = j.buildDeliveryView(view.GetOutputDelivery()), c.getStoppedSeconds(j)
	view.Publication, view.EffectivePriority = j.buildPublicationView(view.GetPublication()), c.getPrecedence(j).Priority
	if view.GetState() == stateSuspended && view.GetPreemptedBy() != "" {
		view.Reason = fmt.Sprintf("preempted by job %s, and resumes when there is room", view.GetPreemptedBy())
	}
	view.Reason = joinClauses("; ", view.GetReason(), cmp.Or(j.wait.reason, j.waitReason, j.disk.waitReason, c.explainBlockedDrain(j)))
	if checkpoint := view.GetCheckpoint(); view.GetState().IsFinal() && checkpoint.GetDirectory() != nil && c.isDirectoryLost(j) {
		view.IsOutputLost, view.Reason = true, joinClauses("; ", view.GetReason(), "no copy of the output remains on the hosts")
	}
	return view
}

func hideSecrets(view *gangpb.Job) {
	view.NetworkSecret = nil
	view.Spec = copyShallow(view.GetSpec())
	view.Spec.Environment, view.Spec.NamedPaths = nil, nil
}

// copyShallow returns a message that shares the values of message's fields.
func copyShallow[M proto.Message](message M) M {
	result := message.ProtoReflect().New()
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		result.Set(field, value)
		return true
	})
	return result.Interface().(M)
}

// ListHosts implements gangpb.ClusterServer.ListHosts. Hosts are in order of name.
func (c *Core) ListHosts() []*gangpb.Host {
	views := make([]*gangpb.Host, len(c.hosts))
	for index, h := range c.hosts {
		views[index] = h.buildView()
	}
	return views
}

// GetHost returns one entry of ListHosts.
func (c *Core) GetHost(name string) (*gangpb.Host, error) {
	h, err := c.findHost(name)
	if err != nil {
		return nil, err
	}
	return h.buildView(), nil
}

// buildView shows a host that has not reported in this term as down, since its description may be
// that of an earlier agent process.
func (h *host) buildView() *gangpb.Host {
	view := &gangpb.Host{
		Description:             h.record.GetDescription(),
		Load:                    h.load,
		ReservedCpusUsed:        uint32(h.used.CPUs + h.spare.CPUs),
		ReservedMemoryBytesUsed: uint64(h.used.MemoryBytes + h.spare.MemoryBytes),
		BatchJobCount:           uint32(h.batch.JobCount),
		Quarantine:              h.record.GetQuarantine(),
		Maintenance:             h.record.GetMaintenance(),
		Faults:                  h.health.faults,
	}
	for _, j := range h.listJobs() {
		if j.GetCoordinator() == h.name && j.GetSpec().GetKind() == gangpb.JobKind_JOB_KIND_MPI {
			view.CoordinatedJobs = append(view.CoordinatedJobs, j.GetId())
		}
	}
	switch {
	case h.isSuspected():
		view.State, view.Load = gangpb.HostState_HOST_STATE_SUSPECTED, nil
	case h.isDown() || !h.liveness.isConfirmed:
		view.State, view.Load = gangpb.HostState_HOST_STATE_DOWN, nil
	case h.isStopping():
		view.State = gangpb.HostState_HOST_STATE_STOPPING
	case h.record.GetDrain() == drainInProgress:
		view.State = gangpb.HostState_HOST_STATE_DRAINING
	case h.record.GetDrain() == drainComplete:
		view.State = gangpb.HostState_HOST_STATE_DRAINED
	case h.isQuarantined():
		view.State = gangpb.HostState_HOST_STATE_QUARANTINED
	default:
		view.State = gangpb.HostState_HOST_STATE_READY
	}
	return view
}
