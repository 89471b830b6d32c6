package worker

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// beginCapture takes snapshots of all ranks in a cut, and of the moving ones in a migration.
func (j *job) beginCapture(current *operation, step *workerpb.Freeze) error {
	for _, rank := range step.MovingRanks {
		current.movingRanks = append(current.movingRanks, int(rank))
	}
	members := j.listMembers()
	if current.isCut() {
		if current.omitsRanks = step.OmitsRanks; current.omitsRanks {
			return forEachMember(current.ctx, members, func(ctx context.Context, m *member) error { return m.flushFiles(ctx) })
		}
		current.beginCheckpointSeries(members)
	}
	for _, m := range members {
		if series := current.series[m.index]; series != nil {
			series.images.discard() // A migration's last scan only measures.
			series.signalSequence = m.deliveredSignal
		} else if slices.Contains(current.movingRanks, m.index) {
			return fmt.Errorf("rank %d was not pre-copied in operation %d", m.index, current.number)
		}
	}
	return forEachMember(current.ctx, members, func(ctx context.Context, m *member) error {
		var writer sparse.Writer
		if series := current.series[m.index]; series != nil {
			writer = series.images
		}
		return m.BeginCapture(ctx, current.movingRanks, writer)
	})
}

// finishCapture closes unused host files only if isAlone, because a migration may be using any.
func (j *job) finishCapture(current *operation, isAlone bool, result *workerpb.Result) error {
	if j.shared != nil && current.isCut() {
		current.cleanups = append(current.cleanups, func() { j.releaseSharedSnapshots(current) })
		if err := j.shared.takeSnapshots(); err != nil {
			return err
		}
	}
	if current.isCut() {
		if err := j.captureVolume(current); err != nil {
			return err
		}
	}
	if j.stopped || current.omitsRanks {
		return nil
	}
	err := forEachMember(current.ctx, j.listMembers(), func(ctx context.Context, m *member) error {
		snapshot, counters, err := m.FinishCapture(ctx)
		if err != nil {
			return err
		}
		current.update(func() { result.Counters = append(result.Counters, counters...) })
		if snapshot == nil {
			return nil
		}
		if observer, ok := snapshot.(OOMObserver); ok && observer.FollowsOOMKill() {
			current.update(func() { result.FollowsOomKill = true })
		}
		current.update(func() { result.TaskFailureCount += countTaskFailures(snapshot) })
		series := current.series[m.index]
		series.images.snapshot = snapshot
		if current.isCut() {
			return nil
		}
		return exportImage(ctx, current, series, result)
	})
	if err == nil && !current.isCut() {
		err = j.exportVolume(current, true, result)
	}
	if err == nil && current.isCut() && isAlone {
		j.retainHostFiles(current)
	}
	if failure := j.getFailure(); failure != nil {
		return failure
	}
	return err
}

// releaseSharedSnapshots follows the end of a cut. After an abort, files and messages wait for another.
func (j *job) releaseSharedSnapshots(current *operation) {
	if j.shared.discard(); !current.isCommitted {
		j.shared.files.RecordAbortedCut()
		wake(j.reportDue)
	}
}

func (j *job) saveImages(current *operation, command *workerpb.Command, result *workerpb.Result) error {
	step := command.GetSave()
	if step.IsLocal {
		return j.writeRankImages(current)
	}
	saver := j.newSaver(current, command.Sequence, step.Plan, step.ReplicaTimeout.AsDuration(), result)
	saver.keepsImages = true
	for index, series := range current.series {
		write := saver.newWriteFunc(series.images)
		if series.isWritten {
			write = func(context.Context, string) (*store.Image, uint64, error) {
				image, err := series.images.base.Reopen()
				return image, series.storedBytes, err
			}
		}
		saver.startRankImage(index, series.images, write, func(image *gangpb.SavedImage) {
			result.Images = append(result.Images, series.describeImage(image))
		})
	}
	saver.startVolume()
	if j.shared != nil {
		saver.startSharedImage("job directory", j.shared.directoryImages, saver.newDirectoryWriteFunc(j.shared), &result.Directory)
		saver.startSharedImage("logs", j.shared.logImages, saver.newWriteFunc(j.shared.logImages), &result.Logs)
		if archiver := j.shared.hostFiles; !j.stopped && !current.omitsRanks {
			archiver.images.snapshot = &archiveSnapshot{archiver: archiver, save: step}
			saver.startSharedImage("host files", archiver.images, saver.newWriteFunc(archiver.images), &result.HostFiles)
		}
	}
	return saver.tasks.Wait()
}

// writeRankImages writes the snapshots of the ranks to the local store, and frees their previous bases.
func (j *job) writeRankImages(current *operation) error {
	j.config.Store.CollectJob(j.id)
	var tasks errgroup.Group
	for index, series := range current.series {
		if series.images.snapshot == nil {
			continue // The second Save reports it.
		}
		tasks.Go(func() (err error) {
			series.storedBytes, err = series.images.writeSnapshot(current.ctx, "")
			series.isWritten = err == nil
			return j.wrapRankError(index, classifyStoreError(err))
		})
	}
	defer j.config.Store.CollectJob(j.id)
	return tasks.Wait()
}
