package coordinator

import (
	"time"

	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// A checkpoint from before the ranks filled their memory saves almost no work, and the next cut is the longest of the job's life.
// So once the ranks have outgrown their checkpoint, a cut is due as soon as they stop growing, and earlier cuts predict nothing.
const (
	// The ranks have outgrown a checkpoint when they have more than outgrowthFactor times its memory.
	outgrowthFactor = 2
	// A cut of ranks that are still filling their memory saves too little of it for a direct move, and cannot tell what will
	// stay unchanged. So it waits for growthSettleTime after each growth by minGrowthBytes, up to 1/growthWaitDivisor of the interval.
	minGrowthBytes    = 64 << 20
	growthSettleTime  = 1500 * time.Millisecond
	growthWaitDivisor = 8
	// Ranks that an outage has paused seem settled, and their hosts read their size only at this interval until they grow again.
	maxMemorySampleInterval = 4 * time.Second
)

// memoryGrowth follows the peaks of the ranks' memory, so memory that is freed and filled again causes no cut.
type memoryGrowth struct {
	// peakBytes is the memory of each rank at its latest growth, and totalBytes their sum.
	peakBytes  map[uint32]uint64
	totalBytes uint64
	// savedBytes is totalBytes at the newest checkpoint's cut, or the size of its images if that is more. Those lack pages of zeros.
	savedBytes uint64
	// outgrownTime is when the ranks outgrew that checkpoint, and growthTime that of their latest growth.
	outgrownTime, growthTime time.Time
	// outageTime is that of the latest sample during an outage.
	outageTime time.Time
}

func (g *memoryGrowth) isOutgrown() bool { return g.totalBytes > outgrowthFactor*g.savedBytes }

// observeGrowth takes a sample of one of the job's ranks.
func (c *Coordinator) observeGrowth(sample *stragglerpb.RankSample) {
	g := &c.schedule.growth
	if c.isInOutage() {
		g.outageTime = c.now
	}
	if c.job.Spec.IsBatch() || sample.MemoryBytes < g.peakBytes[sample.Rank]+minGrowthBytes {
		return
	}
	if !g.isOutgrown() {
		g.outgrownTime = c.now
	}
	g.totalBytes += sample.MemoryBytes - g.peakBytes[sample.Rank]
	g.peakBytes[sample.Rank], g.growthTime = sample.MemoryBytes, c.now
	c.forgetOutgrownCuts()
}

// recordSavedMemory follows a change of the job's checkpoint. memoryBytes is memoryGrowth.totalBytes at its cut, or 0.
func (c *Coordinator) recordSavedMemory(memoryBytes uint64) {
	var imageBytes uint64
	for _, image := range c.job.Checkpoint.GetRanks() {
		imageBytes += image.GetSizeBytes()
	}
	c.schedule.growth.savedBytes, c.schedule.growth.outgrownTime = max(memoryBytes, imageBytes), c.now
	c.forgetOutgrownCuts()
}

func (c *Coordinator) forgetOutgrownCuts() {
	if c.schedule.growth.isOutgrown() {
		c.schedule.history = scheduler.CutHistory{}
	}
}

// getCutTime returns the start of the next cut that nothing has requested.
func (c *Coordinator) getCutTime() time.Time {
	s := &c.schedule
	if !s.growth.isOutgrown() {
		return s.dueTime
	}
	settledTime := getEarliest(s.growth.growthTime.Add(growthSettleTime), s.growth.outgrownTime.Add(c.getInterval()/growthWaitDivisor))
	settledTime = getLatest(settledTime, s.growth.outageTime.Add(maxMemorySampleInterval+growthSettleTime))
	if len(c.job.Checkpoint.GetRanks()) == 0 {
		return getLatest(settledTime, getEarliest(s.dueTime, s.startTime.Add(minFirstCutDelay)))
	}
	return getEarliest(settledTime, s.dueTime)
}
