package scheduler

import "slices"

// A host is slow below these shares of its CPU class's median. Probes of equal hosts differ by less.
const (
	minComputeRatio = 0.85
	minMemoryRatio  = 0.65
)

// Speed is what one thread of a host achieves. A field of 0 is unknown.
type Speed struct{ Compute, MemoryBytesPerSecond float64 }

// markSlowHosts sets isSlow. Hosts of one machine have the speed of its fastest, because they differ only by chance.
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
		markBelowMedian(measured, minComputeRatio, func(s Speed) float64 { return s.Compute })
		markBelowMedian(measured, minMemoryRatio, func(s Speed) float64 { return s.MemoryBytesPerSecond })
	}
}

func markBelowMedian(hosts []*Host, minRatio float64, getValue func(Speed) float64) {
	values := make([]float64, len(hosts))
	for index, host := range hosts {
		values[index] = getValue(host.Speed)
	}
	slices.Sort(values)
	for _, host := range hosts {
		host.isSlow = host.isSlow || getValue(host.Speed) < minRatio*values[len(values)/2]
	}
}
