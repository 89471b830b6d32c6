package liveness

import "time"

// Timeouts are all limits on silence. They count uptime. Agents report to the leader every 500 ms, so a
// pause of 0.8 s makes a silence of at most 1.3 s. See journal/host-failure-detection.md.
type Timeouts struct {
	// Failure is the silence after which the leader declares a host down, a coordinator restarts its job,
	// a host gives up a peer's streams or transfers, and an agent leaves its session.
	Failure time.Duration
	// Suspicion is the silence after which the leader pings a host and gives it no new work, a coordinator
	// names it beside one that has failed, and an agent tries another manager.
	Suspicion time.Duration
	// Ping bounds one ping or link probe of the leader.
	Ping time.Duration
	// Session is the time without a report after which a host is down, even if it answers pings.
	Session time.Duration
	// FailoverGrace is the time that agents have to find a new leader.
	FailoverGrace time.Duration
	// MassSilenceGrace is the time that the remaining hosts have once most answer again.
	MassSilenceGrace time.Duration
	// Candidate is the least time that a migration waits for its destination, and the destination for a peer.
	Candidate time.Duration
	// MinReplica and MaxReplica bound the silence after which a cut starts over with another replica host.
	MinReplica, MaxReplica time.Duration
}

// ComputeTimeouts derives all timeouts from the failure timeout, which Extend may have extended.
func ComputeTimeouts(failure time.Duration) Timeouts {
	return Timeouts{
		Failure:          failure,
		Suspicion:        failure / 2,
		Ping:             failure / 3,
		Session:          failure * 10 / 3,
		FailoverGrace:    failure * 4 / 3,
		MassSilenceGrace: failure * 2 / 3,
		Candidate:        failure / 2,
		MinReplica:       failure * 2 / 5,
		MaxReplica:       failure * 3,
	}
}

// Extend returns the failure timeout of an observer that has its own reason to extend the configured one
// by factor, while current is in force. Both may stem from one overload, so the longer applies and not
// their product.
func Extend(configured, current, factor time.Duration) time.Duration {
	return max(current, configured*min(factor, MaxFactor))
}
