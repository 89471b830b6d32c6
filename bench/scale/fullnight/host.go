package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nightplan"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// leadTime is how long before an episode the detector starts to receive the host's samples.
	leadTime = 15 * time.Second
	// spareCoreCount cores of the commodity zone can be exchanged for a rank's.
	spareCoreCount = 1
	// averageTimeConstant is that of package zone.
	averageTimeConstant = 10 * time.Minute
)

type noiseKind int

const (
	// noiseCPU slows one slot. The other kinds slow the whole host.
	noiseCPU noiseKind = iota
	noiseCache
	noiseIO
	noiseKindCount
)

// slowdowns are indexed by noiseKind. 0.2 makes a rank 20% slower.
type slowdowns [noiseKindCount]float64

func (s slowdowns) getFactor() float64 { return 1 + min(1, s[noiseCPU]+s[noiseCache]+s[noiseIO]) }

func (s slowdowns) getCoreNoise() float64 { return 1 - 1/(1+s[noiseCPU]) }

type episode struct {
	nightplan.Episode
	kind noiseKind
	slot int
}

type resource int

const (
	disk resource = iota
	linkIn
	linkOut
	resourceCount
)

type host struct {
	*scheduler.Host
	stragglers scheduler.StragglerHistory
	// episodes are those that have not ended, in the order of their start. current is a prefix.
	episodes, current []episode
	// throttleShare is the share of its demand that the commodity zone gets from throttleStart until throttleEnd.
	throttleStart, throttleEnd time.Duration
	throttleShare              float64
	rebootEnd                  time.Duration
	isSlotTaken                []bool
	// periodBytes counts the transfers of this checkpoint interval, and peakBytes of the busiest.
	periodBytes, peakBytes [resourceCount]float64
	loads                  []backgroundLoad
	busyUntil              [resourceCount]time.Duration
}

// addEpisodes gives the hosts, which are in the order of the plan, their episodes.
func (n *night) addEpisodes(hosts []*host, episodes []nightplan.Episode) {
	random := rand.New(rand.NewPCG(n.seed, 2))
	for _, e := range episodes {
		kind := map[string]noiseKind{harness.KindCPU: noiseCPU, harness.KindCache: noiseCache, harness.KindMemory: noiseCache, harness.KindIO: noiseIO}[e.Kind]
		if n.isCPUNoiseOnly {
			kind = noiseCPU
		}
		h := hosts[e.HostIndex]
		h.episodes = append(h.episodes, episode{Episode: e, kind: kind, slot: random.IntN(n.slotCount)})
	}
}

// updateNoise is called once a second. As on a real host, only CPU noise counts as Noise.
func (h *host) updateNoise(now time.Duration) {
	count := 0
	for count < len(h.episodes) && h.episodes[count].Start <= now {
		if h.episodes[count].End <= now {
			h.episodes = slices.Delete(h.episodes, count, count+1)
		} else {
			count++
		}
	}
	h.current = h.episodes[:count]
	var meanNoise, freeNoise, freeCount float64
	for slot := 0; slot < len(h.isSlotTaken) && count > 0; slot++ {
		noise := h.getSlowdowns(now, slot).getCoreNoise()
		meanNoise += noise / float64(len(h.isSlotTaken))
		if !h.isSlotTaken[slot] {
			freeNoise, freeCount = freeNoise+noise, freeCount+1
		}
	}
	h.HiddenLoss = h.stragglers.GetHiddenLoss()
	h.EpisodeCount, h.SinceStraggler = h.stragglers.CountEpisodes(origin.Add(now)), h.stragglers.GetTimeSinceStraggler(origin.Add(now))
	h.NeighborCPUs, h.DiskQueueLength = h.countNeighborCPUs(now), h.getDiskQueueLength(now)
	h.Noise = max(meanNoise, freeNoise/max(1, freeCount))
	h.AverageNoise += (meanNoise - h.AverageNoise) / averageTimeConstant.Seconds()
}

func (h *host) isNoiseNear(now time.Duration) bool {
	return len(h.episodes) > 0 && h.episodes[0].Start <= now+leadTime
}

func (h *host) hasCommodityWork() bool {
	return slices.ContainsFunc(h.current, func(e episode) bool { return e.IsCommodity })
}

// removeCommodityWork moves the batch jobs to a host without ranks, and returns the time for which they run on there.
func (h *host) removeCommodityWork(now time.Duration) (remainingTime time.Duration) {
	for index := range h.current {
		if e := &h.current[index]; e.IsCommodity && e.End > now {
			remainingTime, e.End = max(remainingTime, e.End-now), now
		}
	}
	return remainingTime
}

// throttle applies an action to the one batch job, whose demand is one CPU.
func (h *host) throttle(now, delay time.Duration, action straggler.Action) {
	if h.throttleEnd <= now {
		h.throttleStart = now + delay
	}
	h.throttleEnd, h.throttleShare = now+action.Duration, cmp.Or(action.Restraint.Cpus, 1)
}

func (h *host) getCommodityShare(now time.Duration) float64 {
	if h.throttleStart <= now && now < h.throttleEnd {
		return h.throttleShare
	}
	return 1
}

// getSlowdowns assumes that cpusets keep the commodity zone off the reserved CPUs.
func (h *host) getSlowdowns(now time.Duration, slot int) (result slowdowns) {
	for _, e := range h.current {
		switch {
		case e.kind == noiseCPU && (e.IsCommodity || e.slot != slot):
		case e.IsCommodity:
			result[e.kind] = max(result[e.kind], e.Slowdown*h.getCommodityShare(now))
		default:
			result[e.kind] = max(result[e.kind], e.Slowdown)
		}
	}
	return result
}

// takeSlot returns the quietest free slot.
func (h *host) takeSlot(now time.Duration) int {
	best := -1
	for slot, isTaken := range h.isSlotTaken {
		if !isTaken && (best < 0 || h.getSlowdowns(now, slot)[noiseCPU] < h.getSlowdowns(now, best)[noiseCPU]) {
			best = slot
		}
	}
	h.isSlotTaken[best] = true
	return best
}

func (h *host) getDiskQueueLength(now time.Duration) float64 {
	return 10 * h.getSlowdowns(now, -1)[noiseIO]
}

// countNeighborCPUs gives one CPU each to the batch job and to cache noise from outside.
func (h *host) countNeighborCPUs(now time.Duration) (cpuCount float64) {
	if h.hasCommodityWork() {
		cpuCount = h.getCommodityShare(now)
	}
	if slices.ContainsFunc(h.current, func(e episode) bool { return !e.IsCommodity && e.kind == noiseCache }) {
		cpuCount++
	}
	return cpuCount
}

// advanceSignals returns the host's signals one tick after previous.
func (h *host) advanceSignals(now time.Duration, previous *stragglerpb.HostSignals) *stragglerpb.HostSignals {
	signals := &stragglerpb.HostSignals{
		ElapsedNanoseconds: previous.GetElapsedNanoseconds() + int64(tick), CommodityNanoseconds: previous.GetCommodityNanoseconds(),
		DiskRequestNanoseconds: previous.GetDiskRequestNanoseconds() + int64(float64(tick)*h.getDiskQueueLength(now)),
		NeighborNanoseconds:    previous.GetNeighborNanoseconds() + int64(float64(tick)*h.countNeighborCPUs(now)), CommodityConfined: true,
	}
	for slot, isTaken := range h.isSlotTaken {
		if !isTaken {
			signals.SpareCoreNoise = append(signals.SpareCoreNoise, float32(h.getSlowdowns(now, slot).getCoreNoise()))
		}
	}
	slices.Sort(signals.SpareCoreNoise)
	if h.hasCommodityWork() {
		signals.CommodityNanoseconds += int64(float64(tick) * h.getCommodityShare(now))
		signals.Neighbors = []*stragglerpb.NeighborUsage{{Name: "analytics", CpuNanoseconds: signals.CommodityNanoseconds}}
	}
	return signals
}
