package main

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
)

const (
	spareShare = 0.1
	// With one spare host, the hot one would soon be the only destination.
	minSpareCount = 2
	// cpusPerPoolCPU is the product's default ratio of a host's CPUs to its unreserved ones.
	cpusPerPoolCPU = 4

	minHostCount     = 4
	maxRankMebibytes = 256
	targetJobCount   = 4
)

// imbalancePeriods give the jobs different outputs. Each divides calibrationStepCount.
var imbalancePeriods = []int{200, 300, 150, 120, 100, 600}

// layout divides a machine. A host has one reserved CPU, and all hosts share a pool of CPUs for
// their commodity zones and checkpoint work. Hosts are identified by index: job j starts on those
// from j*rankCount, and the last ones are spare.
type layout struct {
	// reservedCPUs is by host index.
	reservedCPUs, poolCPUs             []int
	hostCount                          int
	jobCount, rankCount, rankMebibytes int
	// hasLinks: the hosts are separate machines.
	hasLinks bool
}

// divideHosts returns a layout of at most maxHostCount hosts, without CPUs.
func divideHosts(maxHostCount int) (l layout) {
	spareCount := max(minSpareCount, int(math.Ceil(spareShare*float64(maxHostCount))))
	l.rankCount = max(2, (maxHostCount-spareCount)/targetJobCount)
	l.jobCount = (maxHostCount - spareCount) / l.rankCount
	l.hostCount = l.jobCount*l.rankCount + spareCount
	return l
}

func newLayout(cpus []int, memoryBytes uint64) (layout, error) {
	if len(cpus) <= minHostCount {
		return layout{}, fmt.Errorf("%d CPUs are available, expected more than %d", len(cpus), minHostCount)
	}
	l := divideHosts(len(cpus) - len(cpus)/cpusPerPoolCPU)
	l.reservedCPUs, l.poolCPUs = cpus[:l.hostCount], cpus[l.hostCount:]
	// A rank's memory also exists in staging memory and, as two copies of two cuts, in the page cache.
	l.rankMebibytes = min(maxRankMebibytes, int(memoryBytes>>20)/(8*l.hostCount))
	return l, nil
}

// newSeparateLayout is the layout as one of hostCount machines sees it: whichever host it is, its
// reserved CPU is its last. Interrupts and other programs favor the first.
func newSeparateLayout(cpus []int, hostCount int) (layout, error) {
	l := divideHosts(hostCount)
	if len(cpus) < 2 || hostCount < minHostCount || l.hostCount != hostCount {
		return layout{}, fmt.Errorf("--machines is %d and %d CPUs are available, expected %d and at least 2", hostCount, len(cpus), max(l.hostCount, minHostCount))
	}
	last := len(cpus) - 1
	l.reservedCPUs, l.poolCPUs, l.rankMebibytes, l.hasLinks = slices.Repeat(cpus[last:], hostCount), cpus[:last], maxRankMebibytes, true
	return l, nil
}

// listHostCPUs returns a host's CPUs, the reserved one first.
func (l layout) listHostCPUs(hostIndex int) []int {
	return slices.Concat(l.reservedCPUs[hostIndex:hostIndex+1], l.poolCPUs)
}

// listInitialHosts returns the host index of each rank of a job that has not moved.
func (l layout) listInitialHosts(jobIndex int) []int {
	hostIndexes := make([]int, l.rankCount)
	for rank := range hostIndexes {
		hostIndexes[rank] = jobIndex*l.rankCount + rank
	}
	return hostIndexes
}

func getJobName(jobIndex int) string { return "ocean-" + strconv.Itoa(jobIndex) }

func countSteps(duration time.Duration) int { return int(duration / stepTime) }

// listModelArguments returns the options of a job. With the sweep, the storm and the messages, a
// step takes about stepTime on the CPU for which the model's --step-ms is calibrated.
func (l layout) listModelArguments(jobIndex, stepCount int) []string {
	arguments := []string{
		"--steps", strconv.Itoa(stepCount), "--step-ms", "43",
		"--imbalance-percent", "10", "--imbalance-period", strconv.Itoa(imbalancePeriods[jobIndex%len(imbalancePeriods)]),
		"--memory-mib", strconv.Itoa(l.rankMebibytes), "--dirty-percent", "40", "--sweep-mib", "6",
		"--report-interval", "100", "--history-interval", "1200", "--timestamps", "--work-times",
	}
	if l.hasLinks {
		// The fewest round trips that the model allows.
		arguments = append(arguments, "--solver-iterations", "4")
	}
	return arguments
}
