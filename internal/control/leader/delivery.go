package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	// After maxDeliveryHostCount hosts could not write an output, it is left to a client.
	maxDeliveryHostCount = 3
	// maxDeliveryWarningCount keeps a job's record small.
	maxDeliveryWarningCount = 10
	// Hosts repeat a delivery to a file system that does not answer after stalledRetryDelay, until maxStalledPeriod after the job's end.
	stalledRetryDelay = 30 * time.Second
	maxStalledPeriod  = 24 * time.Hour
)

// deliverer has hosts write the outputs of ended jobs.
type deliverer struct {
	*termClock
	*hostSet
	*jobSet
	tasks    *taskRunner
	core     deliveryCore
	cleanups []*originalsCleanup
}

// deliveryCore is the part of Core that a deliverer uses. It cannot change the state of a job or host.
type deliveryCore interface {
	buildTaskView(j *job) *gangpb.Job
	isDirectoryLost(j *job) bool
	record(change *statepb.Change, events ...*gangpb.Event)
	saveJob(j *job, events ...*gangpb.Event)
}

// requestDelivery lets a host write the output of a job that has just ended. The caller saves the job.
func (j *job) requestDelivery() {
	if len(j.GetSpec().GetOutputIdentities()) > 0 && j.GetCheckpoint().GetId() > 0 {
		j.OutputDelivery = &gangpb.OutputDelivery{State: gangpb.DeliveryState_DELIVERY_STATE_PENDING}
	}
}

// deliverOutputs has hosts write the pending outputs. Those of one owner for overlapping directories are written one at a time,
// in the order in which the jobs ended, so that a job's files replace those of the job that it ran after. Owners do not wait for
// each other, because a user can delay their own output at will.
func (d *deliverer) deliverOutputs() {
	d.runCleanups()
	var pending []*job
	for _, j := range d.jobs {
		if j.GetOutputDelivery().GetApplied() != nil {
			d.discardRecord(j)
		} else if j.IsDeliveryPending() {
			pending = append(pending, j)
		}
	}
	slices.SortStableFunc(pending, compareEndTimes)
	var chains deliveryQueue
	outputsByOwner, pendingAncestors := map[string]*deliveryQueue{}, map[dependencyKey]bool{}
	for _, j := range pending {
		owner := j.GetOwner().GetName()
		if outputsByOwner[owner] == nil {
			outputsByOwner[owner] = &deliveryQueue{}
		}
		isBusy, isStalled := outputsByOwner[owner].addDelivery(j, listOutputPaths(j.GetSpec()))
		if isChainBusy, isChainStalled := chains.addDelivery(j, listChainPaths(j.GetSpec())); isChainBusy && d.hasPendingAncestor(j, pendingAncestors) {
			isBusy, isStalled = true, isStalled || isChainStalled
		}
		if !isBusy {
			d.deliverOutput(j)
		} else if isStalled {
			d.markDeliveryStalled(j, "an earlier output for the directory is stalled")
		}
	}
}

// deliveryQueue has the paths of the deliveries that precede the next one. The zero value is empty.
type deliveryQueue struct{ busy, stalled directorySet }

// addDelivery reports whether paths overlap those of an earlier delivery, and of one that is stalled.
func (q *deliveryQueue) addDelivery(j *job, paths []string) (isBusy, isStalled bool) {
	if q.busy == nil {
		q.busy, q.stalled = directorySet{}, directorySet{}
	}
	isBusy, isStalled = q.busy.overlapsAny(paths), q.stalled.overlapsAny(paths)
	if q.busy.addPaths(paths); j.GetOutputDelivery().GetIsStalled() {
		q.stalled.addPaths(paths)
	}
	return isBusy, isStalled
}

func (d *deliverer) deliverOutput(j *job) {
	directory := j.GetCheckpoint().GetDirectory()
	switch {
	case !d.tasks.isTaskIdle(&j.task) || !d.hasReached(j.task.retryAt):
	case d.core.isDirectoryLost(j):
		d.failDelivery(j, "no copy of it remains")
	case d.findUnreachableDirectoryImage(j) == nil:
		j.task.queue = "output of " + j.GetOwner().GetName()
		if target := d.tasks.selectTaskHost(&j.task, directory); target == nil {
			j.task.failedHosts = nil
		} else if d.tasks.hasTaskCapacity(target, &j.task) {
			request := &gangpb.DeliverOutputRequest{Job: d.core.buildTaskView(j), UnwrittenAncestors: d.listUnwrittenAncestors(j)}
			// The VMs of a job that has ended at a checkpoint have files in their home directories.
			request.Job.Checkpoint.Ranks, request.Job.Spec.HomeDirectory = j.GetCheckpoint().GetRanks(), j.GetSpec().FindHomeDirectory()
			if published := j.GetPublication(); j.MayPublish() {
				request.Job.Publication = &gangpb.Publication{Sequence: published.GetSequence(), UnwrittenPaths: published.GetUnwrittenPaths(), UnwrittenSequence: published.GetUnwrittenSequence()}
			}
			d.tasks.startTask(&j.task, target, request, func(result CallResult) { d.completeDelivery(j, target, result) })
		}
	}
}

// markDeliveryStalled lets a client write an output that hosts keep trying to write.
func (d *deliverer) markDeliveryStalled(j *job, reason string) {
	if !j.GetOutputDelivery().GetIsStalled() {
		j.OutputDelivery = &gangpb.OutputDelivery{State: gangpb.DeliveryState_DELIVERY_STATE_PENDING, IsStalled: true, Reason: reason}
		d.core.saveJob(j)
	}
}

// handleDeliveryError decides whether another host tries. DeadlineExceeded stands for a file system that does not answer.
func (d *deliverer) handleDeliveryError(j *job, target *host, err error) {
	j.task.failedHosts = append(j.task.failedHosts, target.name)
	if status.Code(err) == codes.DeadlineExceeded {
		j.task.stalledHost, j.task.hasStalled = target.name, true
	}
	switch {
	case len(j.task.failedHosts) < maxDeliveryHostCount && d.tasks.selectTaskHost(&j.task, j.GetCheckpoint().GetDirectory()) != nil:
	case j.task.stalledHost != "" && d.now.Sub(j.GetEndTime().AsTime()) < maxStalledPeriod:
		d.markDeliveryStalled(j, fmt.Sprintf("the directory's file system does not answer on host %s", j.task.stalledHost))
		j.task.failedHosts, j.task.stalledHost, j.task.retryAt = nil, "", d.uptime+stalledRetryDelay
	default:
		d.failDelivery(j, fmt.Sprintf("host %s: %s", target.name, status.Convert(err).Message()))
	}
}

// buildDeliveryView adds the writing host to the saved state of the job's delivery.
func (j *job) buildDeliveryView(saved *gangpb.OutputDelivery) *gangpb.OutputDelivery {
	if saved.GetState() != gangpb.DeliveryState_DELIVERY_STATE_PENDING || j.task.call == 0 {
		return saved
	}
	view := copyShallow(saved)
	view.Host = j.task.host.name
	return view
}

func (d *deliverer) completeDelivery(j *job, target *host, result CallResult) {
	if status.Code(result.Err) == codes.Unavailable {
		// A host has failed, which says nothing about the directory.
		j.task.retryAt = d.uptime + taskRetryDelay
		j.task.recordUnavailableHost(target.name)
		return
	}
	if result.Err != nil {
		d.handleDeliveryError(j, target, result.Err)
		return
	}
	written := result.Delivery
	j.OutputDelivery = &gangpb.OutputDelivery{
		State: gangpb.DeliveryState_DELIVERY_STATE_PENDING, Warnings: mergeWarnings(j.GetPublication().GetWarnings(), written.GetWarnings()),
		Applied: &gangpb.AppliedOutput{
			Host: target.name, FileCount: written.GetFileCount(), SizeBytes: written.GetSizeBytes(), WarningCount: uint64(len(written.GetWarnings())), IsPartial: written.GetIsPartial(),
		},
	}
	if !written.GetHasKeptRecord() {
		d.finishDelivery(j)
		return
	}
	j.task.failedHosts = nil
	d.core.saveJob(j)
}

// discardRecord has a host delete the record of an applied output. That follows the saving of the result, which a repetition could no longer find.
func (d *deliverer) discardRecord(j *job) {
	if !d.tasks.isTaskIdle(&j.task) || !d.hasReached(j.task.retryAt) {
		return
	}
	// Other hosts may lack the directory.
	j.task.queue = "cleanup of " + j.GetOwner().GetName()
	target := d.tasks.selectTaskHost(&j.task, &gangpb.SavedImage{Holders: []*gangpb.Holder{{Host: j.GetOutputDelivery().GetApplied().GetHost()}}})
	if target == nil {
		d.finishDelivery(j)
	} else if d.tasks.hasTaskCapacity(target, &j.task) {
		d.tasks.startTask(&j.task, target, buildCleanupRequest(j), func(result CallResult) {
			j.task.failedHosts = append(j.task.failedHosts, target.name)
			if status.Code(result.Err) != codes.Unavailable || len(j.task.failedHosts) == maxDeliveryHostCount {
				d.finishDelivery(j)
			}
		})
	}
}

// finishDelivery ends the delivery of an applied output.
func (d *deliverer) finishDelivery(j *job) {
	written := j.GetOutputDelivery().GetApplied()
	j.OutputDelivery = &gangpb.OutputDelivery{State: gangpb.DeliveryState_DELIVERY_STATE_WRITTEN, Warnings: j.GetOutputDelivery().GetWarnings()}
	j.HasUnfetchedOutput, j.waitingSince = j.GetHasUnfetchedOutput() && written.GetIsPartial(), d.uptime
	d.core.saveJob(j, &gangpb.Event{
		Type: gangpb.EventOutputWritten, Host: written.GetHost(),
		Message: fmt.Sprintf("host %s wrote %s of output of %s to %s", written.GetHost(), humanize.IBytes(written.GetSizeBytes()), j.formatReference(), j.GetSpec().GetOutputDirectory()),
		Numbers: map[string]float64{
			"file_count": float64(written.GetFileCount()), "size_bytes": float64(written.GetSizeBytes()), "warning_count": float64(written.GetWarningCount()),
		},
	})
}

func (d *deliverer) failDelivery(j *job, reason string) {
	reason = truncateText(reason, maxReasonLength)
	j.OutputDelivery = &gangpb.OutputDelivery{State: gangpb.DeliveryState_DELIVERY_STATE_FAILED, Reason: reason}
	d.core.saveJob(j, &gangpb.Event{
		Type:    gangpb.EventOutputNotWritten,
		Message: fmt.Sprintf("no host wrote the output of %s, which is left to `gang wait` or `gang fetch`: %s", j.formatReference(), reason),
	})
}
