package scheduler

import (
	"cmp"
	"slices"
)

// CPUSet identifies a host's reserved CPUs. Hosts of one machine that share their CPUs have equal values.
type CPUSet struct {
	Machine  string
	FirstCPU int32
}

// deferSharedCPUs moves each candidate behind those whose CPUs fewer earlier candidates share. Two
// ranks on one CPU slow a job more than most noise, and slow each other alike, so that neither is
// named as a straggler.
func deferSharedCPUs(candidates []candidate) {
	counts := make(map[CPUSet]int, len(candidates))
	for index := range candidates {
		host := &candidates[index]
		if host.CPUs != (CPUSet{}) {
			host.sharerCount = counts[host.CPUs]
			counts[host.CPUs]++
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.sharerCount, b.sharerCount) })
}
