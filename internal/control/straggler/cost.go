package straggler

import (
	"cmp"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// Estimates that hold until the job has measured its own.
const (
	defaultBytesPerSecond = 1e9
	// A checkpoint that stores less than this on each host measures latency, not bandwidth.
	minMeasuredBytes = 64 << 20
	// Before the first checkpoint, this share of a VM's memory is taken to be changing.
	defaultChangingShare = 0.25
	// fixedMigrationCost stops and resumes the job. fixedRestartCost starts its VMs and connects them.
	fixedMigrationCost = 100 * time.Millisecond
	fixedRestartCost   = 5 * time.Second
	// precopySlowdown is how many times as long a byte takes in a pre-copy as in a blackout. A pre-copy is paced,
	// passes two stores and lacks the CPUs of the ranks. journal/direct-moves.md has the measurements.
	precopySlowdown = 3
	// From minProbedHostBytes of memory on a host, a move's cost depends enough on the links to measure them.
	minProbedHostBytes = 1 << 30
)

// costModel estimates the job time that a move loses. For a migration, that only decides whether a
// pre-copy starts, which measures the cost before the job stops.
type costModel struct {
	// saveBytesPerSecond is the rate of one host in the last save. Saves are paced, so a migration is at
	// least as fast, and linkBytesPerSecond is the best that a probe has measured, or 0.
	saveBytesPerSecond, linkBytesPerSecond float64
	hasMeasuredSave                        bool
	// changingBytes is what one VM rewrites between checkpoints. Pre-copy cannot get ahead of it.
	changingBytes float64
	vmCount       int     // of the last checkpoint
	imageBytes    float64 // of the average VM; 0 before the first checkpoint
	// residentBytes is a moving average of the memory that a VM uses. It exceeds imageBytes if the VM has grown since the checkpoint.
	residentBytes float64
	// measuredCost is the blackout for each VM that a pre-copy has predicted or a move has had since the last
	// checkpoint, or 0. measuredDirectCost is the same for a direct move.
	measuredCost, measuredDirectCost time.Duration
}

func newCostModel(memoryBytesPerVM uint64) costModel {
	return costModel{saveBytesPerSecond: defaultBytesPerSecond, changingBytes: defaultChangingShare * float64(memoryBytesPerVM)}
}

func (c *costModel) recordCheckpoint(sizeBytesByVM []uint64, storedBytes uint64, duration time.Duration, hostCount int) {
	if len(sizeBytesByVM) == 0 {
		return
	}
	vmCount := float64(len(sizeBytesByVM))
	c.imageBytes, c.measuredCost, c.measuredDirectCost = 0, 0, 0
	for _, size := range sizeBytesByVM {
		c.imageBytes += float64(size) / vmCount
	}
	// storedBytes includes the job directory, which does not move.
	c.changingBytes, c.vmCount = min(float64(storedBytes)/vmCount, c.imageBytes), len(sizeBytesByVM)
	if hostBytes := float64(storedBytes) / float64(max(hostCount, 1)); hostBytes >= minMeasuredBytes && duration > 0 {
		c.saveBytesPerSecond, c.hasMeasuredSave = hostBytes/duration.Seconds(), true
	}
}

func (c *costModel) recordPresave(presavedBytes uint64) {
	c.changingBytes = max(0, c.changingBytes-float64(presavedBytes)/float64(max(c.vmCount, 1)))
}

func (c *costModel) recordLinkProbe(bytesPerSecond float64) {
	if bytesPerSecond >= workerpb.FastLinkBytesPerSecond {
		bytesPerSecond = max(bytesPerSecond, defaultBytesPerSecond)
	}
	c.linkBytesPerSecond = max(c.linkBytesPerSecond, bytesPerSecond)
}

// observeMemory takes one of the sampleCount samples that the job reports in each interval.
func (c *costModel) observeMemory(vmBytes uint64, sampleCount int) {
	c.residentBytes += (float64(vmBytes) - c.residentBytes) / float64(sampleCount)
}

func (c *costModel) recordMeasurement(measured MoveMeasurement, vmCount int, isDirect bool) {
	c.recordBlackout(measured.PredictedBlackout, vmCount, isDirect)
	c.linkBytesPerSecond = max(c.linkBytesPerSecond, measured.BytesPerSecond)
}

func (c *costModel) recordBlackout(blackout time.Duration, vmCount int, isDirect bool) {
	if cost := blackout / time.Duration(vmCount); isDirect {
		c.measuredDirectCost = cost
	} else {
		c.measuredCost = cost
	}
}

func (c *costModel) predictMigration(vmCount int) time.Duration {
	if c.measuredCost > 0 {
		return time.Duration(vmCount) * c.measuredCost
	}
	return c.predictBlackout(float64(vmCount) * c.changingBytes)
}

// predictDirectMigration returns the blackout of a move without a pre-copy.
func (c *costModel) predictDirectMigration(vmCount int) time.Duration {
	if c.measuredDirectCost > 0 {
		return time.Duration(vmCount) * c.measuredDirectCost
	}
	return max(c.predictMigration(vmCount), c.predictBlackout(float64(vmCount)*(c.getMemoryBytes()-c.getSavedStableBytes())))
}

func (c *costModel) getMemoryBytes() float64 { return max(c.imageBytes, c.residentBytes) }

// getSavedStableBytes returns the memory of one VM that a destination can read from the last checkpoint.
func (c *costModel) getSavedStableBytes() float64 { return max(0, c.imageBytes-c.changingBytes) }

// predictPreparation returns the least time from the start of a migration until its blackout.
func (c *costModel) predictPreparation(vmCount int, isDirect bool) time.Duration {
	if isDirect {
		return c.predictTransfer(float64(vmCount) * c.getSavedStableBytes())
	}
	return c.predictTransfer(float64(vmCount) * max(0, c.getMemoryBytes()-c.changingBytes))
}

func (c *costModel) predictBlackout(byteCount float64) time.Duration {
	return fixedMigrationCost + c.predictTransfer(byteCount)
}

func (c *costModel) predictTransfer(byteCount float64) time.Duration {
	bytesPerSecond := cmp.Or(c.linkBytesPerSecond, defaultBytesPerSecond)
	if c.hasMeasuredSave {
		bytesPerSecond = max(bytesPerSecond, c.saveBytesPerSecond)
	}
	return toDuration(byteCount / bytesPerSecond)
}

// predictRestart returns the cost of a restart that fetches the images of vmCount VMs.
func (c *costModel) predictRestart(vmCount int, lostWork time.Duration) time.Duration {
	byteCount := float64(vmCount) * c.imageBytes
	return fixedRestartCost + lostWork + max(toDuration(byteCount/c.saveBytesPerSecond), c.predictTransfer(byteCount))
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return toDuration(factor * duration.Seconds())
}
