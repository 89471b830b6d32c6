package straggler

import "slices"

// This file holds the formulas of the detector. Each usage is a rate, so its times are shares of
// wall time. All ranks of a job advance at one pace, so those shares compare their time per step.

const (
	// minCPUShare keeps ratios finite for a rank that hardly runs.
	minCPUShare = 0.02

	// A rank on shared CPUs always waits for other ranks, and by an amount that varies. Its
	// contention must exceed the baseline by this factor.
	minSharedContentionRatio = 1.3

	// minOutputBytesPerSecond is above the rate of a log.
	minOutputBytesPerSecond = 64 << 10

	// The rises in host signals that can explain slower computation.
	minCommodityRise    = 0.3 // CPUs
	minIOStallRise      = 0.2 // share of time
	minLatencyRatio     = 1.3 // to the host's own history and to other hosts
	minPeerLatencyRatio = 1.6 // to other hosts alone, whose memory may be faster by nature
)

// Cause is what slows a rank.
type Cause string

// The causes, from the most direct evidence to the least.
const (
	// CauseCPU: the rank waits for its CPU.
	CauseCPU Cause = "cpu"
	// CauseMemory: the rank computes more slowly, and the host's memory latency is high.
	CauseMemory Cause = "memory"
	// CauseIO: the rank sleeps longer outside MPI for the same bytes, and the host's I/O stalls.
	CauseIO Cause = "io"
	// CauseCommodity: the rank slowed down as the commodity zone became busy. That can be a
	// coincidence, which only a throttle can rule out.
	CauseCommodity Cause = "commodity"
)

func (c Cause) describe() string {
	return map[Cause]string{
		CauseCPU:       "other work takes its CPU",
		CauseMemory:    "the host's memory is slow",
		CauseIO:        "it waits for the host's disk",
		CauseCommodity: "it slowed down as the commodity zone became busy",
	}[c]
}

// getLostCPU returns the time in which the rank wanted a CPU and a neighbor had it.
func (u usage) getLostCPU() float64 { return max(0, u[runDelay]-u[housekeeping]) + u[steal] }

// getContention returns the factor by which neighbors stretch the rank's CPU time.
func (u usage) getContention() float64 { return 1 + u.getLostCPU()/max(u[onCPU], minCPUShare) }

// getDelayInsideMPI estimates the part of the run-queue delay that fell inside MPI calls.
func (u usage) getDelayInsideMPI() float64 {
	runnable := u[onCPU] + u[runDelay]
	// The wait after a wake-up counts both as runnable and as blocked.
	wakeUp := min(u[runDelay], max(0, runnable+u[blocked]-1))
	polling := u[insideMPI] - u[blocked]
	return wakeUp + (u[runDelay]-wakeUp)*min(1, polling/max(runnable-wakeUp, minCPUShare))
}

// getBusy returns the time in which the rank did not wait for other ranks. The busiest rank sets
// the job's pace.
func (u usage) getBusy() float64 { return min(1, 1-u[insideMPI]+u.getDelayInsideMPI()) }

// getWork returns the time that the rank needed for its own work, had it always had a CPU.
func (u usage) getWork() float64 { return max(minCPUShare, u.getBusy()-u[runDelay]-u[steal]) }

// getSleep returns the time in which the rank slept outside MPI, as it does in file I/O.
func (u usage) getSleep() float64 { return max(0, 1-u[blocked]-u[onCPU]-u[runDelay]-u[steal]) }

// getWorkRatio returns the rank's work per unit of progress, relative to that in quiet. It is 1 if
// either span has no progress, as when the rank is frozen.
func (u usage) getWorkRatio(quiet usage) float64 {
	if u.getPace() <= 0 || quiet.getPace() <= 0 {
		return 1
	}
	return u.getWork() / u.getPace() / (quiet.getWork() / quiet.getPace())
}

// getProbeSeconds returns the mean time of a memory probe, or 0 if there was none.
func (u usage) getProbeSeconds() float64 {
	if u[probeCount] <= 0 {
		return 0
	}
	return u[probeTime] / u[probeCount]
}

// getPace returns the rank's progress, in MPI calls a second.
func (u usage) getPace() float64 {
	if u[callSpan] <= 0 {
		return 0
	}
	return u[callCount] / u[callSpan]
}

// isOutputPhase reports whether more file data, per unit of progress, accounts for the rank's work.
// Under I/O noise, the same bytes take longer.
func (u usage) isOutputPhase(quiet usage) bool {
	if u[callCount] <= 0 || quiet[callCount] <= 0 {
		return false
	}
	quietBytes := quiet[fileBytes] / quiet[callCount] * u[callCount]
	return u[fileBytes] > quietBytes*(1+u.getWorkRatio(quiet))/2+minOutputBytesPerSecond
}

// explainSlowWork returns the host signal that has risen since quiet, or "" if none has.
// peerLatency is the memory latency of the job's other hosts, or 0.
func (u usage) explainSlowWork(quiet usage, peerLatency float64) Cause {
	switch {
	case u.isOutputPhase(quiet):
		return ""
	case quiet.getProbeSeconds() > 0 && u.getProbeSeconds() >= minLatencyRatio*max(quiet.getProbeSeconds(), peerLatency):
		return CauseMemory
	case u[diskQueue]-quiet[diskQueue] >= minIOStallRise && u.getSleep()-quiet.getSleep() >= minStallShare:
		return CauseIO
	case u[commodityCPU]-quiet[commodityCPU] >= minCommodityRise:
		return CauseCommodity
	}
	return ""
}

// getQuantile returns the element of values at that fraction of their sorted order, rounded down.
// It sorts values, which must not be empty.
func getQuantile(values []float64, fraction float64) float64 {
	slices.Sort(values)
	return values[int(fraction*float64(len(values)-1))]
}
