package detection

// This file holds the formulas of the detector. Each usage is a rate, so its times are shares of
// wall time.

const (
	// minCPUShare keeps ratios finite for a rank that hardly runs.
	minCPUShare = 0.02

	// minOutputBytesPerSecond is above the rate of a log.
	minOutputBytesPerSecond = 64 << 10
)

// getLostCPU returns the time in which the rank was runnable and a neighbor had it.
func (u *usage) getLostCPU() float64 { return max(0, u[runDelay]-u[housekeeping]) }

// getContention returns the factor by which neighbors stretch the rank's CPU time.
func (u *usage) getContention() float64 { return 1 + u.getLostCPU()/max(u[onCPU], minCPUShare) }

// getWakeUpDelay returns the run-queue delay after blocks in MPI, which counts both as runnable and as blocked.
func (u *usage) getWakeUpDelay() float64 {
	return min(u[runDelay], max(0, u[onCPU]+u[runDelay]+u[blocked]-1))
}

// getPollingDelay estimates the part of the run-queue delay that fell into the rest of the time inside MPI calls.
func (u *usage) getPollingDelay() float64 {
	wakeUp, polling := u.getWakeUpDelay(), u[insideMPI]-u[blocked]
	return (u[runDelay] - wakeUp) * min(1, polling/max(u[onCPU]+u[runDelay]-wakeUp, minCPUShare))
}

// getBusy returns the time in which the rank did not wait for other ranks.
func (u *usage) getBusy() float64 {
	return min(1, 1-u[insideMPI]+u.getWakeUpDelay()+u.getPollingDelay())
}

// getWork returns the time that the rank needed for its own work, had it never been in a run
// queue. That includes steal time, which is known only for a host, in steps of 10 ms.
func (u *usage) getWork() float64 { return max(minCPUShare, u.getBusy()-u[runDelay]) }

// getSleep returns the time in which the rank slept outside MPI, as it does in file I/O.
func (u *usage) getSleep() float64 { return max(0, 1-u[blocked]-u[onCPU]-u[runDelay]-u[steal]) }

// getWorkRatio returns the rank's work per unit of progress, relative to that in quiet. It is 1 if
// either span has no progress, as when the rank is frozen.
func (u *usage) getWorkRatio(quiet *usage) float64 {
	if u.getPace() <= 0 || quiet.getPace() <= 0 {
		return 1
	}
	return u.getWork() / u.getPace() / (quiet.getWork() / quiet.getPace())
}

// getProbeSeconds returns the mean time of a memory probe, or 0 if there was none.
func (u *usage) getProbeSeconds() float64 {
	if u[probeCount] <= 0 {
		return 0
	}
	return u[probeTime] / u[probeCount]
}

// getProbeRatio returns the time of a memory probe relative to that in quiet, or 1 if either has none.
func (u *usage) getProbeRatio(quiet *usage) float64 {
	if u.getProbeSeconds() <= 0 || quiet.getProbeSeconds() <= 0 {
		return 1
	}
	return u.getProbeSeconds() / quiet.getProbeSeconds()
}

// getPace returns the rank's progress, in MPI calls a second.
func (u *usage) getPace() float64 {
	if u[callSpan] <= 0 {
		return 0
	}
	return u[callCount] / u[callSpan]
}

// isOutputPhase reports whether more file data, per unit of progress, accounts for the rank's work.
// Under I/O noise, the same bytes take longer.
func (u *usage) isOutputPhase(quiet *usage) bool {
	if u[callCount] <= 0 || quiet[callCount] <= 0 {
		return false
	}
	quietBytes := quiet[fileBytes] / quiet[callCount] * u[callCount]
	return u[fileBytes] > quietBytes*(1+u.getWorkRatio(quiet))/2+minOutputBytesPerSecond
}
