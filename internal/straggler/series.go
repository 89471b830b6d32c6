package straggler

import (
	"slices"
	"sort"
	"time"

	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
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
	housekeeping
	commodityCPU
	neighborCPU
	diskQueue
	commodityThrottled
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

// getHostRates returns the host's counters for one second between two readings. ok is false if no
// time has passed between them.
func getHostRates(before, after *stragglerpb.HostSignals) (rates usage, ok bool) {
	span := float64(after.GetElapsedNanoseconds() - before.GetElapsedNanoseconds())
	if before == nil || after == nil || span <= 0 {
		return rates, false
	}
	getRate := func(from, to int64) float64 { return max(0, float64(to-from)) / span }
	rates[steal] = getRate(before.StealNanoseconds, after.StealNanoseconds)
	rates[housekeeping] = getRate(before.HousekeepingNanoseconds, after.HousekeepingNanoseconds)
	rates[commodityCPU] = getRate(before.CommodityNanoseconds, after.CommodityNanoseconds)
	// Its rounding errors cancel only if negative differences count too.
	rates[neighborCPU] = float64(after.NeighborNanoseconds-before.NeighborNanoseconds) / span
	rates[diskQueue] = getRate(before.DiskRequestNanoseconds, after.DiskRequestNanoseconds)
	if after.CommodityThrottled {
		rates[commodityThrottled] = 1
	}
	return rates, true
}

// series is one rank's recent usage. Spans that are not evidence are left out, so a window reaches
// across a pause, and frequent checkpoints do not hide a straggler.
type series struct {
	// totals are cumulative, in order of arrival. The first is the origin.
	totals []timedUsage
}

type timedUsage struct {
	arrival time.Time
	usage
}

func (s *series) add(now time.Time, u usage) {
	if len(s.totals) == 0 {
		s.totals = append(s.totals, timedUsage{})
	}
	s.totals = append(s.totals, timedUsage{now, s.totals[len(s.totals)-1].addScaled(u, 1)})
	s.totals = s.totals[s.findIndex(historySeconds):]
}

// dropAfter removes the spans that arrived after start.
func (s *series) dropAfter(start time.Time) {
	for len(s.totals) > 0 && s.totals[len(s.totals)-1].arrival.After(start) {
		s.totals = s.totals[:len(s.totals)-1]
	}
}

// findIndex returns the newest total that is at least age seconds before the last, or else 0.
func (s *series) findIndex(age float64) int {
	// The tolerance keeps jitter in the sampling times from adding a whole span.
	limit := s.totals[len(s.totals)-1].usage[elapsed] - 0.95*age
	return max(0, sort.Search(len(s.totals), func(index int) bool { return s.totals[index].usage[elapsed] > limit })-1)
}

// getRecent returns the usage of the last seconds, or of as much of them as is known.
func (s *series) getRecent(seconds float64) usage {
	if len(s.totals) == 0 {
		return usage{}
	}
	return s.totals[len(s.totals)-1].addScaled(s.totals[s.findIndex(seconds)].usage, -1)
}

// window is the rates of a whole window, then of its oldest, middle and newest third.
type window [1 + partCount]usage

const (
	whole      = 0
	partCount  = 3
	oldestPart = 1
	newestPart = partCount
)

// getWindow returns the last seconds. ok is false if the series is too short.
func (s *series) getWindow(seconds float64) (w window, ok bool) {
	last := len(s.totals) - 1
	if last < partCount {
		return w, false
	}
	first := min(s.findIndex(seconds), last-partCount)
	getSpan := func(from, to int) usage { return s.totals[to].addScaled(s.totals[from].usage, -1) }
	total := getSpan(first, last)
	if total[elapsed] < 0.9*seconds {
		return w, false
	}
	w[whole] = total.getRates()
	for part := range partCount {
		w[1+part] = getSpan(first+(last-first)*part/partCount, first+(last-first)*(part+1)/partCount).getRates()
	}
	return w, true
}
