package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	// FinishedJobRetention is how long a finished job and its output are kept. Output that no client
	// has fetched is kept until one does, or removes the job.
	FinishedJobRetention = 7 * 24 * time.Hour
	// MaxFinishedJobs bounds the finished jobs of each kind, and apart from them the resumable ones, so
	// that batch jobs displace no output and successes displace no checkpoint.
	MaxFinishedJobs = 1000
	// MaxIrreplaceableJobs bounds the finished jobs of one user that no newer ones displace. It refuses further jobs.
	MaxIrreplaceableJobs = 5000
	// maxRemovedEventCount keeps a change within one etcd transaction.
	maxRemovedEventCount = 100
)

// ConfirmOutput implements gangpb.ClusterServer.ConfirmOutput.
func (c *Core) ConfirmOutput(caller pki.Identity, request *gangpb.ConfirmOutputRequest) error {
	j, err := c.findOwnJob(caller, request.GetJob())
	if err == nil && request.GetPublication() != nil {
		c.delivery.confirmClientPublication(j, request.GetCheckpointId(), request.GetPublication())
		return nil
	}
	if err != nil || j.GetCheckpoint().GetId() != request.GetCheckpointId() {
		return err
	}
	if conflict := request.GetConflict(); conflict != "" && request.GetIsInOutputDirectory() {
		j.ClientConflict = truncateText(conflict, maxReasonLength)
		c.saveJob(j)
	}
	if request.GetIsInOutputDirectory() && j.GetOutputDelivery().GetIsStalled() {
		c.tasks.resetTask(&j.task)
		j.OutputDelivery = &gangpb.OutputDelivery{State: gangpb.DeliveryState_DELIVERY_STATE_WRITTEN}
	}
	if request.GetIsInOutputDirectory() && request.GetIsPartial() && j.awaitsClient() {
		c.delivery.failDelivery(j, "a client could not write all of it to its paths")
	}
	isElsewhere := j.IsOutputUnwritten() && !request.GetIsInOutputDirectory() && j.GetSpec().GetOutputDirectory() != ""
	if isElsewhere && j.IsDeliveryPending() {
		return nil // The delivery decides whether the output is written.
	}
	if isResultUnconfirmed(j.Job) || j.IsOutputUnwritten() {
		if !request.GetIsPartial() {
			j.FetchedCheckpointId, j.IsFetchedElsewhere = request.GetCheckpointId(), isElsewhere
		}
		if j.GetOutputDelivery().GetState() == gangpb.DeliveryState_DELIVERY_STATE_WRITTEN {
			j.OutputDelivery.IsConfirmed = true
		}
		j.HasUnfetchedOutput, j.HasOnlyLogs, j.waitingSince = j.GetHasUnfetchedOutput() && request.GetIsPartial(), false, c.uptime
		c.saveJob(j)
	}
	return err
}

// isResultUnconfirmed reports whether no client has seen how the job ended.
func isResultUnconfirmed(record *gangpb.Job) bool {
	delivery := record.GetOutputDelivery()
	return record.GetHasUnfetchedOutput() || record.GetHasOnlyLogs() ||
		delivery.GetState() == gangpb.DeliveryState_DELIVERY_STATE_WRITTEN && !delivery.GetIsConfirmed()
}

// RemoveJob implements gangpb.ClusterServer.RemoveJob.
func (c *Core) RemoveJob(caller pki.Identity, reference string) error {
	j, err := c.findOwnJob(caller, reference)
	if err != nil {
		return err
	}
	if !j.GetState().IsFinal() {
		return newStateError("remove", j)
	}
	if dependent := c.findDependent(j); dependent != nil {
		return status.Errorf(codes.FailedPrecondition, "cannot remove job %s: %s runs after it and needs its output", j.GetId(), dependent.formatReference())
	}
	if parent := c.findReplayingSubmitter(j); parent != nil {
		return status.Errorf(codes.FailedPrecondition, "cannot remove job %s: %s would submit it again after a restart; wait for that job's next checkpoint, or remove it first", j.GetId(), parent.formatReference())
	}
	c.chains.dropMetDependencies(j)
	c.retainSubmissionResults(j)
	c.removeJob(j)
	return nil
}

func (c *Core) removeJob(j *job, events ...*gangpb.Event) {
	c.unlinkRun(j)
	cleanup := c.delivery.requestCleanup(j)
	c.jobs = slices.DeleteFunc(c.jobs, func(other *job) bool { return other == j })
	delete(c.jobsByID, j.GetId())
	delete(c.jobsByNumber, j.GetNumber())
	c.inputs.remove(j)
	c.markDiskChargesStale(j)
	c.tasks.resetTask(&j.task)
	c.tasks.resetTask(&j.publication.hostTask)
	if c.isRestorePending {
		c.removedSinceRestore[j.GetId()] = true
	}
	c.recordRemoval(j.GetId(), c.removedUsage.addJob(j.saved), cleanup, events...)
	c.effects.ChangedJobs = append(c.effects.ChangedJobs, j.GetId())
}

// buildRetention returns what the host must do with its data of a stored job.
func (c *Core) buildRetention(h *host, jobID string) *gangpb.Retention {
	j := c.jobsByID[jobID]
	retention := &gangpb.Retention{JobId: jobID, IsRestorePending: c.isRestorePending}
	if j == nil {
		retention.Remove, retention.IsUnknown = !c.isRestorePending && c.isRemoved(jobID), !c.isRemoved(jobID)
		return retention
	}
	saved := j.saved.GetJob()
	retention.IsRestored = j.predatesRestore(saved.GetCheckpoint().GetGeneration()) || c.foreignRecordHosts[h.name]
	if slices.Contains(listRecordHolders(saved), h.name) {
		retention.RecordVersion = j.saved.GetVersion()
	}
	if !c.isRestorePending && c.passReleaseGate(j, h) {
		retention.Floor, retention.DeletesRecord = getRetentionFloor(saved), retention.GetRecordVersion() == 0
		describeReleases(retention, j.saved, h.name)
	}
	return retention
}

func (c *Core) expireRecords() {
	c.expireJobs(slices.Concat(
		c.listExpiredJobs((*job).isBatch),
		c.listExpiredJobs(func(j *job) bool { return !j.isBatch() && j.keepsResumePoint() }),
		c.listExpiredJobs(func(j *job) bool { return !j.isBatch() && !j.keepsResumePoint() })))
	c.expireSharedInputs()
	c.expireJoinTokens()
	c.expireRemovals()
	for sequences := range slices.Chunk(c.events.trim(c.jobsByID), maxRemovedEventCount) {
		c.record(&statepb.Change{RemovedEvents: sequences})
	}
}

func (j *job) mayExpire() bool {
	return j.GetState().IsFinal() && !j.GetHasUnfetchedOutput() && !j.IsDeliveryPending()
}

// listExpiredJobs returns the finished jobs that include selects and that are due, in the order of their ends.
// A job must also have been finished for an hour of this term to expire by age, so that a clock that is briefly wrong deletes no output.
func (c *Core) listExpiredJobs(include func(*job) bool) []*job {
	// The tasks of an array count as if they had ended with the last.
	arrayEnds := c.findArrayEnds()
	findLast := func(j *job) *job {
		if j.getArrayTask() == nil {
			return j
		}
		return arrayEnds[j.getArrayKey()]
	}
	var finished []*job
	for _, j := range c.jobs {
		if j.mayExpire() && !isSharedInput(j.Job) && include(j) && findLast(j) != nil {
			finished = append(finished, j)
		}
	}
	slices.SortStableFunc(finished, func(a, b *job) int {
		return cmp.Or(compareEndTimes(findLast(a), findLast(b)), cmp.Compare(findLast(a).record.GetSequence(), findLast(b).record.GetSequence()))
	})
	newerCounts := map[string]int{}
	for _, j := range finished {
		if j.hasSavedWork() {
			newerCounts[j.GetOwner().GetName()]++
		}
	}
	var expired []*job
	groupEnd := 0
	for index, j := range finished {
		for groupEnd = max(groupEnd, index+1); groupEnd < len(finished) && findLast(finished[groupEnd]) == findLast(j); {
			groupEnd++
		}
		newerCount := len(finished) - groupEnd
		if owner := j.GetOwner().GetName(); j.hasSavedWork() {
			// Only other saved work of the same user displaces it.
			newerCounts[owner]--
			newerCount = newerCounts[owner]
		}
		isOld := c.now.Sub(findLast(j).GetEndTime().AsTime()) > FinishedJobRetention && c.uptime-j.waitingSince > time.Hour
		if (isOld || newerCount >= MaxFinishedJobs && !j.isIrreplaceable()) && c.findReplayingSubmitter(j) == nil && c.findDependent(j) == nil {
			expired = append(expired, j)
		}
	}
	return expired
}

// expireJobs keeps each task that did not succeed, or whose files are in conflict, for as long as another task of its array stays, because the rest
// would pass for an array that succeeded. Tasks that succeeded may go first, so that one kept task does not keep 1,000 records.
func (c *Core) expireJobs(expired []*job) {
	if len(expired) == 0 {
		return
	}
	remainingCounts := map[arrayKey]int{}
	for _, j := range c.jobs {
		remainingCounts[j.getArrayKey()]++
	}
	for _, j := range expired {
		remainingCounts[j.getArrayKey()]--
	}
	expired = slices.DeleteFunc(expired, func(j *job) bool {
		return j.getArrayTask() != nil && (j.GetState() != stateSucceeded || j.explainUnwrittenOutput() != "") && remainingCounts[j.getArrayKey()] > 0
	})
	if len(expired) > 0 {
		c.chains.dropMetDependencies(expired...)
		c.retainSubmissionResults(expired...)
	}
	for _, j := range expired {
		c.expireJob(j)
	}
}

// hasSavedWork reports whether the finished job has work that no client is known to have a copy of.
func (j *job) hasSavedWork() bool {
	return j.GetCheckpoint().GetId() > 0 && (j.keepsResumePoint() || j.GetState() == stateCanceled)
}

// isIrreplaceable reports whether the finished job has a cut from which it can continue, or output that nobody has fetched.
func (j *job) isIrreplaceable() bool {
	return j.keepsResumePoint() && len(j.getResumePoint().GetRanks()) > 0 || j.AwaitsFetch()
}

// checkIrreplaceableJobs refuses a new job of owner, who has MaxIrreplaceableJobs that only expire by age.
func (c *Core) checkIrreplaceableJobs(owner string) error {
	count := 0
	for _, j := range c.jobs {
		if j.GetOwner().GetName() == owner && j.mayExpire() && j.isIrreplaceable() {
			count++
		}
	}
	if count >= MaxIrreplaceableJobs {
		return status.Errorf(codes.ResourceExhausted, "%s has %d failed or canceled jobs with a checkpoint or unfetched output, and the limit is %d; `gang remove` some", owner, count, MaxIrreplaceableJobs)
	}
	return nil
}

// expireJob records an event if the job has saved work.
func (c *Core) expireJob(j *job) {
	var events []*gangpb.Event
	if j.hasSavedWork() {
		events = append(events, &gangpb.Event{
			Type: gangpb.EventJobExpired, Job: j.GetId(),
			Message: fmt.Sprintf("%s job %s (%s) expired, and its checkpoint and output were deleted", j.GetState().FormatName(), j.GetId(), j.GetSpec().GetName()),
		})
	}
	c.removeJob(j, events...)
}
