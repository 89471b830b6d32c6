package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// minPresaveShortfall is the lack of staging memory from which a presave is worth its delay of the cut.
// The pause writes a smaller excess to the local disk in about a second.
const minPresaveShortfall = 256 << 20

const (
	// An observation and prestaging each wait for one sweep, and for at most these shares of the time until the hold.
	observationTimeDivisor = 4
	prestagingTimeDivisor  = 2
	// The coordinator reserves a third of the interval for the first cuts, and for later ones as much as those took. So a wait
	// that is limited to half of that third cannot outgrow its reservation.
	maxSweepIntervalDivisor = 6
)

// ScannedSnapshot is a Snapshot from Rank.Presave or Prestager.ScanForPrestaging.
type ScannedSnapshot interface {
	// GetUnsampledBytes returns the memory that no earlier snapshot had seen.
	GetUnsampledBytes() uint64
	// ObserveSweep returns when a second scan can tell the memory that keeps changing from the rest, or at deadline.
	ObserveSweep(ctx context.Context, deadline time.Time)
	// OmitPagesBeyond leaves all but about maxBytes of the changes to the cut.
	OmitPagesBeyond(maxBytes uint64)
}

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
	members := j.listMembers()
	if !current.isObserved {
		current.releaseSeries()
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

// observeMemory lets each rank make one sweep over its changing memory between two scans.
func (j *job) observeMemory(current *operation) error {
	if len(current.series) == 0 || current.hasFinalScan {
		return current.ctx.Err()
	}
	var observers sync.WaitGroup
	deadline := j.computeSweepDeadline(observationTimeDivisor)
	for _, series := range current.series {
		if scanned, ok := series.images.snapshot.(ScannedSnapshot); ok {
			observers.Go(func() { scanned.ObserveSweep(current.ctx, deadline) })
		}
	}
	select {
	case <-time.After(workerpb.ObservationTime):
	case <-current.ctx.Done():
	}
	observers.Wait()
	current.isObserved = true
	return current.ctx.Err()
}

// computeSweepDeadline returns how long a cut may wait for a sweep: 1/divisor of the time until the hold.
func (j *job) computeSweepDeadline(divisor time.Duration) time.Time {
	j.mu.Lock()
	defer j.mu.Unlock()
	now := time.Now()
	workAtRisk, remaining, _ := j.sequencer.GetWorkAtRisk(now)
	return now.Add(min(remaining/divisor, (workAtRisk+remaining)/maxSweepIntervalDivisor))
}

// presaveImages pins its images provisionally, because the replica hosts would otherwise collect their blocks before the cut.
func (j *job) presaveImages(current *operation, command *workerpb.Command, result *workerpb.Result) error {
	step := command.GetPresave()
	saver := j.newSaver(current, command.Sequence, step.Plan, step.ReplicaTimeout.AsDuration(), result)
	saver.isProvisional = true
	spareBytes := j.measureSpareBytes(current, step.Plan)
	for index, series := range current.series {
		if scanned, ok := series.images.snapshot.(ScannedSnapshot); ok {
			scanned.OmitPagesBeyond(spareBytes)
		}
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
// A host that stores second copies leaves half of its free space to them. Those that an earlier Presave step has sent are part of that half.
func (j *job) measureSpareBytes(current *operation, plan *gangpb.CheckpointPlan) uint64 {
	_, freeBytes := j.config.Store.GetUsage()
	if slices.Contains(plan.RankReplicas, j.config.Name) || len(j.config.Store.ListJobs()) > 1 {
		var ownImages []*store.Image
		for _, series := range current.series {
			if series.images.base != nil {
				ownImages = append(ownImages, series.images.base)
			}
		}
		freeBytes = min(freeBytes, (freeBytes+j.config.Store.CountProvisionalBytes(j.id, ownImages))/2)
	}
	return freeBytes - min(freeBytes, current.changedBytes)
}
