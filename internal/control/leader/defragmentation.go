package leader

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// A recovery may lack slots only because other jobs' ranks have split them, or run on the only hosts that it can use.
// Those ranks then move live. One plan runs at a time, so that no two undo each other.

const (
	defragmentationInterval = time.Second
	// defragmentationRetryDelay follows a failed move, which may have frozen its job.
	defragmentationRetryDelay = 30 * time.Second
)

type defragmentation struct {
	// movingJobs got a request from the newest plan.
	movingJobs []*job
	// planAt is the earliest uptime of the next plan.
	planAt time.Duration
}

// defragmentSlots starts moves for the first blocked job that they would let fit. cluster has the held slots reserved.
func (c *Core) defragmentSlots(cluster *scheduler.Cluster) {
	state := &c.defragmentation
	state.movingJobs = slices.DeleteFunc(state.movingJobs, func(j *job) bool { return j.drainCall == 0 && j.vacatedSlots == nil })
	if len(c.blockedJobs) == 0 || len(state.movingJobs) > 0 || !c.hasReached(state.planAt) {
		return
	}
	state.planAt = c.uptime + defragmentationInterval
	movable := c.listMovableJobs()
	for _, j := range c.blockedJobs {
		if j.isPlaced() && !j.wait.isStopped {
			continue
		}
		released := releaseOwnSlots(cluster, j)
		released.Release(c.listHeldSlots(j), j.getDemand())
		if moves := released.PlanDefragmentation(c.buildRequest(j), movable); moves != nil {
			c.startMoves(moves)
			return
		}
	}
}

func (c *Core) listMovableJobs() (movable []scheduler.MovableJob) {
	for _, j := range c.jobs {
		if j.GetState() != stateRunning || j.isBatch() || j.GetMigration() != nil || j.drainCall != 0 || j.wait.isActive || j.isLeavingSince(c.uptime) || c.uptime < j.defragmentAt {
			continue
		}
		migration := scheduler.MigrationRequest{RankCount: 1, Demand: j.getDemand(), CPUClass: j.record.GetCpuClass(), HostNeeds: c.getHostNeeds(j)}
		for _, size := range j.listImageSizes() {
			migration.RankSize = scheduler.ImageSize{Bytes: max(migration.RankSize.Bytes, size.Bytes), ChangeBytes: max(migration.RankSize.ChangeBytes, size.ChangeBytes)}
		}
		movable = append(movable, scheduler.MovableJob{ID: j.GetId(), Hosts: listRankHosts(j.Job), Migration: migration})
	}
	return movable
}

// startMoves starts the first of each job's moves. The next plan has the others again.
func (c *Core) startMoves(moves []scheduler.Move) {
	for _, move := range moves {
		j := c.jobsByID[move.Job.ID]
		if j.drainCall != 0 {
			continue
		}
		request := &gangpb.MigrateRequest{Job: j.buildFence(), Ranks: j.GetSpec().ListVMRanks(uint32(move.Rank)), Destination: move.Destination}
		c.defragmentation.movingJobs = append(c.defragmentation.movingJobs, j)
		j.drainCall = c.startCall(c.hostsByName[j.GetCoordinator()], request, drainCallTimeout, func(result CallResult) {
			if j.drainCall, c.defragmentation.planAt = 0, 0; result.Err != nil {
				j.defragmentAt = c.uptime + defragmentationRetryDelay
			}
			c.requestReconcile()
		})
	}
}
