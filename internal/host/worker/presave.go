package worker

import (
	"context"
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
		var changedBytes uint64
		for _, m := range members {
			changedBytes += m.CountChangedBytes()
		}
		if len(members) == 0 || changedBytes < j.group.GetStagingMemory().Free+minPresaveShortfall {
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

// presaveImages pins its images, because the replica hosts would otherwise collect their blocks before the cut.
func (j *job) presaveImages(current *operation, step *workerpb.Presave, result *workerpb.Result) error {
	saver := j.newSaver(current, step.Plan, step.ReplicaTimeout.AsDuration(), result)
	for index, series := range current.series {
		if series.images.snapshot != nil {
			saver.startRankImage(index, series.images, saver.newWriteFunc(series.images), func(*gangpb.SavedImage) {})
		}
	}
	return saver.tasks.Wait()
}
