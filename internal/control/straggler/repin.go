package straggler

import (
	"fmt"
	"time"

	"github.com/gang-cluster/gang/internal/control/straggler/detection"
)

// maxNoiseRatio is the most noise that a rank's new core or host may have, relative to what the rank loses.
const maxNoiseRatio = 0.75

// startRepin asks the host for quieter cores if other work takes some of its ranks' CPUs.
func (m *Mitigator) startRepin(now time.Time, host *hostState) (isStarted bool) {
	if host.repinBackoff.isActive(now) || m.isMovingFrom(host) {
		return false
	}
	e, spareNoise := host.episode, m.detector.GetSignals(host.name).GetSpareCoreNoise()
	if e.worst.Cause != detection.CauseCPU || !e.worst.IsDedicated || len(spareNoise) == 0 {
		return false
	}
	// System work gathers on the spare cores, and leaves one to a rank. An undisturbed rank shows that it does.
	if m.countQuietRanks(e) == 0 && float64(spareNoise[0]) > maxNoiseRatio*e.worst.LostShare {
		return false
	}
	host.attempt = m.startAttempt(now, e, Action{Kind: Repin, Host: host.name, Ranks: m.listAffectedRanks(e), Reason: e.worst.String()})
	return true
}

func (m *Mitigator) finishRepin(now time.Time, host *hostState, a *attempt, isEffective bool) {
	// If the noise has followed the ranks, or has more cores than the host can offer, the next remedy gets its turn.
	if host.hasStraggler {
		host.repinBackoff = host.repinBackoff.extend(now, moveHorizon)
	} else {
		host.repinBackoff = backoff{}
	}
	m.reportEffect(now, a, isEffective, fmt.Sprintf("re-pinning %s on %s", formatRanks(a.action.Ranks), host.name), "")
}
