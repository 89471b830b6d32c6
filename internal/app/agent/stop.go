package agent

import (
	"sync/atomic"
	"time"
)

const (
	// A stopping agent without jobs waits for no leader that has been silent for leaderAbsenceTimeout.
	leaderAbsenceTimeout = 8 * time.Second
	// With jobs it waits for managerRestartTimeout. A longer wait would delay each shutdown that also stops the managers.
	managerRestartTimeout = time.Minute
	stopPollInterval      = 20 * time.Millisecond
)

// stopState is what decides when an agent that was asked to stop does so.
type stopState struct {
	isRequested atomic.Bool
	// isPermitted and hasJobs are from the newest directive. Batch jobs that must stay on the host do not count.
	isPermitted, hasJobs atomic.Bool
	// hasSession is set from a session's first directive to its end.
	hasSession atomic.Bool
}

// handOverJobs returns once the leader has moved or saved the host's jobs, or cannot, or after timeout.
func (a *agent) handOverJobs(timeout time.Duration) {
	if timeout == 0 {
		return
	}
	a.stop.isRequested.Store(true)
	a.health.reportSoon()
	if a.stop.hasJobs.Load() {
		a.config.Logger.Info("handing the host's jobs over before the stop", "timeout", timeout)
	}
	for startTime := time.Now(); !a.mayStop() && a.ctx.Err() == nil; time.Sleep(stopPollInterval) {
		if !a.expectsLeader() || time.Since(startTime) >= timeout {
			if a.stop.hasJobs.Load() {
				a.config.Logger.Warn("stopping before the host's jobs are saved", "has_leader", a.stop.hasSession.Load(), "timeout", timeout)
			}
			return
		}
	}
}

// mayStop also waits for the VMs of ranks that have moved away, which their migration needs for a moment after its commit.
func (a *agent) mayStop() bool {
	return a.stop.isPermitted.Load() && (a.stop.hasJobs.Load() || a.zones.GetLoad().GetReservedCpusUsed() == 0)
}

// expectsLeader reports whether the wait for the leader's permission goes on. A host with jobs waits for the managers' return,
// because no checkpoint commits without them. Without jobs, the permission is not worth an election.
func (a *agent) expectsLeader() bool {
	absence := time.Since(a.getLeaderContactTime())
	isRecent := absence < leaderAbsenceTimeout
	switch {
	case a.stop.hasJobs.Load():
		return absence < managerRestartTimeout || a.stop.hasSession.Load()
	case a.stop.isPermitted.Load():
		return isRecent || a.stop.hasSession.Load()
	}
	return isRecent && a.stop.hasSession.Load()
}
