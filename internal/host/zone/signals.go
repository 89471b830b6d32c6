package zone

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// signalMonitor accumulates the counters of stragglerpb.HostSignals.
type signalMonitor struct {
	elapsed, steal, neighborTime time.Duration
}

// GetSignals returns the counters with which the straggler detector explains a slow rank.
func (z *Zones) GetSignals() *stragglerpb.HostSignals {
	signals := &stragglerpb.HostSignals{
		CommodityThrottled: z.getCommodityShare() < 1,
		CommodityConfined:  z.cgroups.cpusErr == nil && !z.home.zonesOverlap && !z.config.SharedCPUs,
		SpareCoreNoise:     z.listSpareCoreNoise(), // It updates the monitor.
		Neighbors:          z.listNeighborUsage(),
	}
	signals.ComputeSpeed, signals.MemoryBytesPerSecond = z.speed.getSpeeds()
	m := &z.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	signals.ElapsedNanoseconds = int64(m.signals.elapsed)
	signals.NeighborNanoseconds = int64(m.signals.neighborTime)
	signals.StealNanoseconds = int64(m.signals.steal)
	signals.CommodityNanoseconds = int64(m.previous.commodity)
	for _, usage := range signals.Neighbors {
		// A neighbor cgroup is a suspect as the zone is, or its harm through a shared cache would have no explanation.
		if slices.Contains(z.config.NeighborCgroups, usage.Name) {
			signals.CommodityNanoseconds += usage.CpuNanoseconds
		}
	}
	signals.DiskRequestNanoseconds = int64(m.previous.diskRequests)
	if z.home.zonesOverlap {
		signals.HousekeepingNanoseconds = int64(m.previous.agent)
	}
	return signals
}

func (m *signalMonitor) addInterval(previous, current hostReading, reservedCPUs []int) {
	elapsed := current.time.Sub(previous.time)
	var steal time.Duration
	for cpu, times := range current.cpus {
		if before := previous.cpus[cpu]; slices.Contains(reservedCPUs, cpu) {
			steal = max(steal, times.steal-before.steal)
		} else {
			m.neighborTime += elapsed - (times.idle - before.idle)
		}
	}
	m.elapsed += elapsed
	m.steal += steal
	m.neighborTime -= current.agent - previous.agent
}
