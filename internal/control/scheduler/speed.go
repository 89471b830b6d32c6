package scheduler

import "slices"

// Shares of the median of a host's CPU class. Probes of equal virtual machines differed by up to 18% for
// arithmetic and 37% for memory, so such a difference only breaks ties.
const (
	slowComputeRatio  = 0.75
	slowMemoryRatio   = 0.5
	usualComputeRatio = 0.88
	usualMemoryRatio  = 0.7
)

// Speed is what one thread of a host achieves. A field of 0 is unknown.
type Speed struct{ Compute, MemoryBytesPerSecond float64 }

// markSlowHosts sets isSlow, speedLoss and isBelowUsualSpeed. Hosts of one machine have the speed of its fastest, because they differ only by chance.
func markSlowHosts(hosts []Host) {
	machineSpeeds := map[string]Speed{}
	for index := range hosts {
		if host := &hosts[index]; host.CPUs.Machine != "" {
			best := machineSpeeds[host.CPUs.Machine]
			machineSpeeds[host.CPUs.Machine] = Speed{max(best.Compute, host.Speed.Compute), max(best.MemoryBytesPerSecond, host.Speed.MemoryBytesPerSecond)}
		}
	}
	hostsByClass := map[string][]*Host{}
	for index := range hosts {
		host := &hosts[index]
		if speed, exists := machineSpeeds[host.CPUs.Machine]; exists {
			host.Speed = speed
		}
		if host.Speed.Compute > 0 && host.Speed.MemoryBytesPerSecond > 0 {
			hostsByClass[host.CPUClass] = append(hostsByClass[host.CPUClass], host)
		}
	}
	for _, measured := range hostsByClass {
		compute := computeMedian(measured, func(s Speed) float64 { return s.Compute })
		memory := computeMedian(measured, func(s Speed) float64 { return s.MemoryBytesPerSecond })
		for _, host := range measured {
			computeRatio, memoryRatio := host.Speed.Compute/compute, host.Speed.MemoryBytesPerSecond/memory
			host.isSlow = computeRatio < slowComputeRatio || memoryRatio < slowMemoryRatio
			if host.isSlow {
				// As in the thresholds, memory counts half.
				host.speedLoss = max(1-computeRatio, (1-memoryRatio)/2)
			}
			host.isBelowUsualSpeed = computeRatio < usualComputeRatio || memoryRatio < usualMemoryRatio
		}
	}
}

func computeMedian(hosts []*Host, getValue func(Speed) float64) float64 {
	values := make([]float64, len(hosts))
	for index, host := range hosts {
		values[index] = getValue(host.Speed)
	}
	slices.Sort(values)
	return values[len(values)/2]
}
