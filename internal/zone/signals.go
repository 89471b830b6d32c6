package zone

import (
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
)

// signalMonitor accumulates the counters of stragglerpb.HostSignals. They are read for each report,
// so unlike loadMonitor it reads nothing for each slot.
type signalMonitor struct {
	mu                           sync.Mutex
	previous                     hostReading
	elapsed, steal, neighborTime time.Duration
}

// GetSignals returns the counters with which the straggler detector explains a slow rank.
func (z *Zones) GetSignals() *stragglerpb.HostSignals {
	signals := &stragglerpb.HostSignals{
		DiskRequestNanoseconds: int64(z.counters.readDiskRequestTime()),
		CommodityThrottled:     z.throttle.getShare() < 1,
		CommodityConfined:      z.cgroups.cpusErr == nil && !z.layout.zonesOverlap && !z.config.SharedCPUs,
	}
	m := &z.signals
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.previous.time) >= minUpdateInterval {
		m.addReadingLocked(z.readHost(), z.layout.reserved)
	}
	signals.ElapsedNanoseconds = int64(m.elapsed)
	signals.NeighborNanoseconds = int64(m.neighborTime)
	signals.StealNanoseconds = int64(m.steal)
	signals.CommodityNanoseconds = int64(m.previous.commodity)
	if z.layout.zonesOverlap {
		signals.HousekeepingNanoseconds = int64(m.previous.agent)
	}
	return signals
}

func (m *signalMonitor) addReadingLocked(current hostReading, reservedCPUs []int) {
	elapsed := current.time.Sub(m.previous.time)
	var steal time.Duration
	for cpu, times := range current.cpus {
		if before := m.previous.cpus[cpu]; slices.Contains(reservedCPUs, cpu) {
			steal = max(steal, times.steal-before.steal)
		} else {
			m.neighborTime += elapsed - (times.idle - before.idle)
		}
	}
	m.elapsed += elapsed
	m.steal += steal
	m.neighborTime -= current.agent - m.previous.agent
	m.previous = current
}
