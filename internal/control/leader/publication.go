package leader

import (
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

const (
	// publicationRetryDelay follows the failure of a publication on maxDeliveryHostCount hosts.
	publicationRetryDelay = 10 * time.Second
	maxPublishedPathCount = 256
)

// publicationTask is a hostTask that writes the published files of a job that has not ended.
type publicationTask struct {
	hostTask
	checkpointID uint64
}

func validatePublication(spec *gangpb.JobSpec) error {
	paths := slices.Concat(spec.GetPublishedPaths(), spec.GetPublishedLogs())
	if len(paths) > maxPublishedPathCount {
		return fmt.Errorf("it has %d published paths, above the limit of %d", len(paths), maxPublishedPathCount)
	}
	for _, name := range paths {
		if !path.IsAbs(name) || name != path.Clean(name) || containsNUL(name) {
			return fmt.Errorf("published path %q is not a clean, absolute path", name)
		}
	}
	return nil
}

func (j *job) needsPublicationByHost() bool {
	return j.NeedsPublication() && !j.IsPublishedByClient() && !j.predatesRestore(j.GetCheckpoint().GetGeneration())
}

// publishCheckpoints has hosts write the published files of the newest checkpoints, one checkpoint of a job at a time. No commit waits for that.
func (d *deliverer) publishCheckpoints() {
	for _, j := range d.jobs {
		task := &j.publication.hostTask
		switch {
		case !j.needsPublicationByHost():
			d.tasks.cancelTask(task)
		case d.tasks.isTaskIdle(task) && d.hasReached(task.retryAt) && d.findUnreachableDirectoryImage(j) == nil:
			task.queue = "publications of " + j.GetOwner().GetName()
			if target := d.tasks.selectTaskHost(task, j.GetCheckpoint().GetDirectory()); target == nil {
				task.failedHosts = nil
			} else if d.tasks.hasTaskCapacity(target, task) {
				d.startPublication(j, target)
			}
		}
	}
}

func (d *deliverer) startPublication(j *job, target *host) {
	view, previous := d.core.buildTaskView(j), j.GetPublication()
	request := &gangpb.DeliverOutputRequest{Job: view, UnwrittenAncestors: d.listUnwrittenAncestors(j), PublishesOpenFiles: j.PublishesOpenFiles()}
	view.Publication = &gangpb.Publication{Sequence: previous.GetSequence(), CheckpointId: previous.GetCheckpointId()}
	if earlier := j.GetPreOomCheckpoint(); earlier != nil {
		// A resume may go back to it.
		view.PreOomCheckpoint = &gangpb.Checkpoint{CutTime: earlier.GetCutTime()}
	}
	j.publication.checkpointID = view.GetCheckpoint().GetId()
	requeueTime := j.GetRequeueTime()
	d.tasks.startTask(&j.publication.hostTask, target, request, func(result CallResult) {
		// The job may have ended, and have been removed or resumed, since the last pass.
		if !j.GetState().IsFinal() && proto.Equal(j.GetRequeueTime(), requeueTime) && j.GetPublication() == previous {
			d.completePublication(j, target, view.GetCheckpoint(), result)
		}
	})
}

func (d *deliverer) completePublication(j *job, target *host, checkpoint *gangpb.Checkpoint, result CallResult) {
	if result.Err != nil {
		d.handlePublicationError(j, target, result.Err)
		return
	}
	d.recordPublication(j, target.name, checkpoint, result.Delivery)
}

// confirmClientPublication ignores a publication that is outdated.
func (d *deliverer) confirmClientPublication(j *job, checkpointID uint64, written *gangpb.ClientPublication) {
	isNew := checkpointID > j.GetPublication().GetCheckpointId() && checkpointID <= j.GetCheckpoint().GetId()
	if isNew && j.IsPublishedByClient() && !j.GetState().IsFinal() && proto.Equal(j.GetRequeueTime(), written.GetRequeueTime()) {
		checkpoint := &gangpb.Checkpoint{Id: checkpointID, CutTime: written.GetCutTime(), CommitTime: j.GetCheckpoint().GetCommitTime()}
		checkpoint.TimeAccount = j.GetCheckpoint().GetTimeAccount() // That of a later checkpoint only lengthens a wait.
		d.recordPublication(j, "", checkpoint, &gangpb.DeliverOutputResponse{
			FileCount: written.GetFileCount(), SizeBytes: written.GetSizeBytes(), Warnings: written.GetWarnings(), IsPartial: len(written.GetWarnings()) > 0,
			PublishedSequence: written.GetPublishedSequence(), BlockingPath: written.GetBlockingPath(), UnwrittenPaths: written.GetUnwrittenPaths(), LogCount: written.GetLogCount(),
		})
	}
}

// recordPublication takes an empty hostName for a client.
func (d *deliverer) recordPublication(j *job, hostName string, checkpoint *gangpb.Checkpoint, written *gangpb.DeliverOutputResponse) {
	previous, writer := j.GetPublication(), "the client"
	if hostName != "" {
		writer = "host " + hostName
	}
	j.publication = publicationTask{}
	d.extendRenameClaims(j, written)
	j.Publication = &gangpb.Publication{
		CheckpointId: checkpoint.GetId(), Sequence: written.GetPublishedSequence(), IsPartial: previous.GetIsPartial() || written.GetIsPartial(),
		Warnings:       mergeWarnings(previous.GetWarnings(), written.GetWarnings()),
		UnwrittenPaths: dirformat.CoverPaths(slices.Concat(previous.GetUnwrittenPaths(), written.GetUnwrittenPaths())), UnwrittenSequence: previous.GetUnwrittenSequence(),
	}
	if written.GetFileCount() > written.GetLogCount() {
		j.record.PublishedFileCheckpointId = checkpoint.GetId()
	}
	if len(written.GetUnwrittenPaths()) > 0 {
		j.Publication.UnwrittenSequence = written.GetPublishedSequence()
	}
	if blockingPath := written.GetBlockingPath(); blockingPath != "" {
		j.Publication.Reason = truncateText(fmt.Sprintf("later files wait for %q, which the job has opened for writing again", blockingPath), maxReasonLength)
		j.Publication.BlockedTime, j.Publication.BlockedUnpausedTime = previous.GetBlockedTime(), previous.GetBlockedUnpausedTime()
		if previous.GetBlockedUnpausedTime() == nil || written.GetPublishedSequence() > previous.GetSequence() {
			j.Publication.BlockedTime, j.Publication.BlockedUnpausedTime = checkpoint.GetCutTime(), durationpb.New(checkpoint.GetTimeAccount().GetUnpausedTime())
		}
	}
	if written.GetFileCount() == 0 && len(written.GetWarnings()) == 0 {
		d.core.saveJob(j)
		return
	}
	d.core.saveJob(j, &gangpb.Event{
		Type: gangpb.EventOutputPublished, Host: hostName,
		Message: fmt.Sprintf("%s published %s of checkpoint %d of %s", writer, humanize.IBytes(written.GetSizeBytes()), checkpoint.GetId(), j.formatReference()),
		Numbers: map[string]float64{
			"checkpoint": float64(checkpoint.GetId()), "file_count": float64(written.GetFileCount()), "size_bytes": float64(written.GetSizeBytes()),
			"warning_count": float64(len(written.GetWarnings())), "delay_seconds": d.now.Sub(checkpoint.GetCommitTime().AsTime()).Seconds(),
		},
	})
}

// handlePublicationError tries other hosts, without limit. The job's record says why once several have failed.
func (d *deliverer) handlePublicationError(j *job, target *host, err error) {
	task := &j.publication.hostTask
	if status.Code(err) == codes.Unavailable {
		task.recordUnavailableHost(target.name)
		if j.GetCheckpoint().GetId() == j.publication.checkpointID {
			task.retryAt = d.uptime + taskRetryDelay
		}
		return
	}
	task.failedHosts, task.hasStalled = append(task.failedHosts, target.name), task.hasStalled || status.Code(err) == codes.DeadlineExceeded
	if len(task.failedHosts) < maxDeliveryHostCount && d.tasks.selectTaskHost(task, j.GetCheckpoint().GetDirectory()) != nil {
		return
	}
	task.failedHosts, task.retryAt = nil, d.uptime+publicationRetryDelay
	if j.GetPublication().GetHasFailed() {
		return
	}
	failed := &gangpb.Publication{}
	proto.Merge(failed, j.GetPublication())
	failed.HasFailed, failed.Reason = true, truncateText(fmt.Sprintf("host %s: %s", target.name, status.Convert(err).Message()), maxReasonLength)
	j.Publication = failed
	d.core.saveJob(j, &gangpb.Event{
		Type:    gangpb.EventOutputNotWritten,
		Message: fmt.Sprintf("no host has published checkpoint %d of %s, and hosts keep trying: %s", j.publication.checkpointID, j.formatReference(), failed.GetReason()),
	})
}

// buildPublicationView adds the outstanding call to the saved state of the job's publication.
func (j *job) buildPublicationView(saved *gangpb.Publication) *gangpb.Publication {
	if j.publication.call == 0 {
		return saved
	}
	view := &gangpb.Publication{Host: j.publication.host.name, PendingCheckpointId: j.publication.checkpointID}
	proto.Merge(view, saved)
	return view
}

// mergeWarnings returns the first distinct warnings of the lists, beginning with the first conflict.
func mergeWarnings(lists ...[]string) (merged []string) {
	const notice = "further warnings are not shown"
	all := slices.Concat(lists...)
	if index := slices.IndexFunc(all, dirformat.IsConflict); index >= 0 {
		all = slices.Insert(all, 0, all[index])
	}
	for _, warning := range all {
		if warning = truncateText(warning, maxReasonLength); slices.Contains(merged, warning) {
			continue
		}
		if len(merged) == maxDeliveryWarningCount {
			return append(merged, notice)
		}
		merged = append(merged, warning)
	}
	return merged
}
