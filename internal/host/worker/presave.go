package worker

import (
	"context"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// minPresaveShortfall is the lack of staging memory from which a presave is worth its delay of the cut.
// The pause writes a smaller excess to the local disk in about a second.
const minPresaveShortfall = 256 << 20

// StagingMemory describes the staging memory of a host, in bytes.
type StagingMemory struct {
	Capacity, Free uint64
	// Demand is the memory that the ranks of all jobs use.
	Demand uint64
}

func (s StagingMemory) mayOverflow() bool { return s.Demand >= s.Capacity+minPresaveShortfall }

// scanForPresave selects what can be saved while the ranks run, if a cut would overflow staging memory.
// A rank that cannot be scanned is left to the cut.
func (j *job) scanForPresave(current *operation) error {
	if err := j.checkNoDetachedSave(); err != nil {
		return err
	}
	members := j.listMembers()
	if len(current.series) == 0 {
		current.changedBytes = 0
		for _, m := range members {
			current.changedBytes += m.CountChangedBytes()
		}
		if len(members) == 0 || current.changedBytes < j.group.GetStagingMemory().Free+minPresaveShortfall {
			return nil
		}
	}
	current.beginCheckpointSeries(members)
	return forEachMember(current.ctx, members, func(ctx context.Context, m *member) error {
		snapshot, err := m.Presave(ctx, m.images)
		if err != nil {
			j.logger.Debug("presave skips a rank", "rank", m.index, "error", err)
			return ctx.Err()
		}
		m.images.snapshot = snapshot
		return nil
	})
}

func observeMemory(current *operation) error {
	if len(current.series) > 0 {
		select {
		case <-time.After(workerpb.ObservationTime):
		case <-current.ctx.Done():
		}
	}
	return current.ctx.Err()
}

// presaveImages pins its images provisionally, because the replica hosts would otherwise collect their blocks before the cut.
func (j *job) presaveImages(current *operation, command *workerpb.Command, result *workerpb.Result) error {
	step := command.GetPresave()
	saver := j.newSaver(current, command.Sequence, step.Plan, step.ReplicaTimeout.AsDuration(), result)
	saver.pin = j.config.pinProvisionally
	spareBytes := j.measureSpareBytes(current, step.Plan)
	for index, series := range current.series {
		if pendingBytes := series.images.countPendingBytes(); pendingBytes > spareBytes {
			j.logger.Debug("presave skips a rank for lack of disk space", "rank", index, "bytes", pendingBytes, "spare_bytes", spareBytes)
			series.images.discard()
		} else if series.images.snapshot != nil {
			spareBytes -= pendingBytes
			saver.startRankImage(index, series.images, saver.newWriteFunc(series.images), func(*gangpb.SavedImage) {})
		}
	}
	return saver.tasks.Wait()
}

// measureSpareBytes returns how much a presave may store, so that the cut fits even if it replaces every presaved page.
// A host that stores second copies leaves half of its free space to them.
func (j *job) measureSpareBytes(current *operation, plan *gangpb.CheckpointPlan) uint64 {
	_, freeBytes := j.config.Store.GetUsage()
	if slices.Contains(plan.RankReplicas, j.config.Name) || len(j.config.Store.ListJobs()) > 1 {
		freeBytes /= 2
	}
	return freeBytes - min(freeBytes, current.changedBytes)
}
