package detection

import (
	"math"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// counter is an index into a usage.
type counter int

// Counters are in seconds unless their name says otherwise.
const (
	elapsed counter = iota
	insideMPI
	blocked
	onCPU
	runDelay
	callCount
	// callSpan is the time in which the callCount calls were made. Unlike elapsed it holds whole
	// steps, so their ratio is exact even for a span of two or three steps.
	callSpan
	stepCount
	fileBytes
	probeCount
	probeTime
	// The rest are of the rank's host.
	steal
	agentCPU
	// housekeeping is the part of agentCPU that can have delayed the rank.
	housekeeping
	commodityCPU
	neighborCPU
	diskQueue
	counterCount
)

// usage is what one rank and its host did in a span of time.
type usage [counterCount]float64

// addScaled returns u + factor*other.
func (u usage) addScaled(other usage, factor float64) usage {
	for c := range u {
		u[c] += factor * other[c]
	}
	return u
}

// accumulate returns the sum u after next is added to it, and older usage has decayed with the time
// constant timeConstantSeconds.
func (u usage) accumulate(next usage, timeConstantSeconds float64) usage {
	return next.addScaled(u, math.Exp(-next[elapsed]/timeConstantSeconds))
}

// moveToward returns the weighted mean of u and other, in which other has weight.
func (u usage) moveToward(other usage, weight float64) usage {
	return u.addScaled(other, weight).addScaled(u, -weight)
}

// getRates returns the usage of one second.
func (u usage) getRates() usage { return usage{}.addScaled(u, 1/u[elapsed]) }

func toSeconds(nanoseconds int64) float64 { return time.Duration(nanoseconds).Seconds() }

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// subtractSamples returns the usage between two samples. ok is false if they are not comparable.
func subtractSamples(before, after *stragglerpb.RankSample) (u usage, ok bool) {
	if before.GetEpoch() == 0 || before.GetEpoch() != after.GetEpoch() || after.ElapsedNanoseconds <= before.ElapsedNanoseconds {
		return u, false
	}
	u[elapsed] = toSeconds(after.ElapsedNanoseconds - before.ElapsedNanoseconds)
	u[insideMPI] = min(u[elapsed], toSeconds(after.MpiNanoseconds-before.MpiNanoseconds))
	u[blocked] = min(u[insideMPI], toSeconds(after.BlockedNanoseconds-before.BlockedNanoseconds))
	u[onCPU] = toSeconds(after.CpuNanoseconds - before.CpuNanoseconds)
	u[runDelay] = toSeconds(after.RunDelayNanoseconds - before.RunDelayNanoseconds)
	u[callCount] = float64(after.CallCount - before.CallCount)
	if u[callSpan] = u[elapsed]; before.CallTimeNanoseconds > 0 {
		u[callSpan] = toSeconds(after.CallTimeNanoseconds - before.CallTimeNanoseconds)
	}
	u[stepCount] = float64(after.StepCount - before.StepCount)
	u[fileBytes] = float64(after.FileBytes - before.FileBytes)
	u[probeCount] = float64(after.MemoryProbeCount - before.MemoryProbeCount)
	u[probeTime] = toSeconds(after.MemoryProbeNanoseconds - before.MemoryProbeNanoseconds)
	return u, u[elapsed] > 0 && slices.Min(u[:]) >= 0
}

// computeHostRates returns the host's counters for one second between two readings. ok is false if no
// time has passed between them.
func computeHostRates(before, after *stragglerpb.HostSignals) (rates usage, ok bool) {
	span := float64(after.GetElapsedNanoseconds() - before.GetElapsedNanoseconds())
	if before == nil || after == nil || span <= 0 {
		return rates, false
	}
	getRate := func(from, to int64) float64 { return max(0, float64(to-from)) / span }
	rates[steal] = getRate(before.StealNanoseconds, after.StealNanoseconds)
	rates[agentCPU] = getRate(before.HousekeepingNanoseconds, after.HousekeepingNanoseconds)
	rates[commodityCPU] = getRate(before.CommodityNanoseconds, after.CommodityNanoseconds)
	// Its rounding errors cancel only if negative differences count too.
	rates[neighborCPU] = float64(after.NeighborNanoseconds-before.NeighborNanoseconds) / span
	rates[diskQueue] = getRate(before.DiskRequestNanoseconds, after.DiskRequestNanoseconds)
	return rates, true
}
