package straggler

import "time"

// Estimates that hold until the job has measured its own.
const (
	defaultBytesPerSecond = 1e9
	// A checkpoint that stores less than this on each host measures latency, not bandwidth.
	minMeasuredBytes = 64 << 20
	// Before the first checkpoint, this share of a rank's memory is taken to be changing.
	defaultChangingShare = 0.25
	minFixedCost         = 50 * time.Millisecond
	// A longer checkpoint pause is due to the copy of all ranks' memory, or to an accident.
	maxFixedCost = 500 * time.Millisecond
	// A job on 256 hosts takes 6 to 9 s to restart.
	restartCostPerHost = 20 * time.Millisecond
	fixedRestartCost   = 3 * time.Second
	// A noisy source also slows the copy, but is never assumed to slow it more than this.
	maxSourceSlowdown = 20
	// One migration counts as at most this many times its prediction. A far higher cost, as when the
	// managers stall, would prevent the later migrations that could correct it.
	maxCostRatio = 4
)

// costModel predicts the job time that a remedy loses.
type costModel struct {
	bytesPerSecond float64 // of one host
	// changingBytes is what one rank rewrites between checkpoints. Pre-copy cannot get ahead of
	// it, so it is an upper bound on the bytes that move while the job is stopped.
	changingBytes float64
	imageBytes    float64 // of the average rank; 0 before the first checkpoint
	// fixedCost is the time to stop and resume the whole job, which grows with its hosts.
	fixedCost time.Duration
	// correction is the ratio of actual to modeled cost in the job's recent migrations.
	correction float64
}

func newCostModel(memoryBytesPerRank uint64) costModel {
	return costModel{bytesPerSecond: defaultBytesPerSecond, changingBytes: defaultChangingShare * float64(memoryBytesPerRank), fixedCost: minFixedCost, correction: 1}
}

func (c *costModel) noteCheckpoint(sizeBytesByRank []uint64, storedBytes uint64, duration, pause time.Duration, hostCount int) {
	if len(sizeBytesByRank) == 0 {
		return
	}
	c.fixedCost = max(minFixedCost, min(pause, maxFixedCost))
	rankCount := float64(len(sizeBytesByRank))
	c.imageBytes = 0
	for _, size := range sizeBytesByRank {
		c.imageBytes += float64(size) / rankCount
	}
	// storedBytes includes the job directory, which does not move.
	c.changingBytes = min(float64(storedBytes)/rankCount, c.imageBytes)
	if hostBytes := float64(storedBytes) / float64(max(hostCount, 1)); hostBytes >= minMeasuredBytes && duration > 0 {
		// One checkpoint can be slow for reasons that a migration does not share, such as a busy disk.
		c.bytesPerSecond = max(hostBytes/duration.Seconds(), c.bytesPerSecond/2)
	}
}

func (c *costModel) noteMigration(predicted, actual time.Duration) {
	if predicted > 0 && actual > 0 {
		// Halfway, because one migration is a noisy measurement.
		c.correction *= (1 + min(actual.Seconds()/predicted.Seconds(), maxCostRatio)) / 2
	}
}

// predictMigration returns the cost of moving rankCount ranks from a host that leaves a rank only
// 1-lostShare of its time.
func (c *costModel) predictMigration(rankCount int, lostShare float64) time.Duration {
	copySeconds := float64(rankCount) * c.changingBytes / c.bytesPerSecond / max(1-lostShare, 1.0/maxSourceSlowdown)
	return toDuration(c.correction * (c.fixedCost.Seconds() + copySeconds))
}

// predictBlackout returns the time for the changing bytes, at the rate of a pre-copy of whole images.
func (c *costModel) predictBlackout(precopyTime time.Duration) time.Duration {
	return toDuration(precopyTime.Seconds() * c.changingBytes / c.imageBytes)
}

// predictRestart returns the cost of a restart on hostCount hosts that fetches the images of rankCount ranks.
func (c *costModel) predictRestart(rankCount, hostCount int, workAtRisk time.Duration) time.Duration {
	return fixedRestartCost + time.Duration(hostCount)*restartCostPerHost + workAtRisk + toDuration(float64(rankCount)*c.imageBytes/c.bytesPerSecond)
}
