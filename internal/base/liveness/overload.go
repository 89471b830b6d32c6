package liveness

import "time"

const (
	// overloadPeerCount peers that were silent together, and all returned, show an overload.
	overloadPeerCount = 3
	// overloadRetention is how long such evidence extends the timeout.
	overloadRetention = 30 * time.Second
	// silenceMargin is the ratio of the extended timeout to the silence that was seen.
	silenceMargin = 3
)

// Overload extends an observer's timeout while its peers are slow rather than dead. A failed host or
// rack does not return, and a paused host returns alone, so neither delays a later verdict.
// Times are uptimes. The zero value has seen nothing.
type Overload struct {
	// returns are the newest ends of long silences, oldest first.
	returns [overloadPeerCount]peerReturn
	// expiries holds, by factor, the time until which evidence demands that factor.
	expiries [MaxFactor + 1]time.Duration
}

type peerReturn struct {
	time, silence time.Duration
}

// RecordAnswer records that a peer answered at now, after silence. timeout is not extended.
func (o *Overload) RecordAnswer(now, silence, timeout time.Duration) {
	if silence < timeout/2 {
		return
	}
	copy(o.returns[:], o.returns[1:])
	o.returns[overloadPeerCount-1] = peerReturn{now, silence}
	shortest := silence
	for _, other := range o.returns {
		if other.time-other.silence >= o.returns[0].time {
			return
		}
		shortest = min(shortest, other.silence)
	}
	factor := 2
	for factor < MaxFactor && time.Duration(factor)*timeout < silenceMargin*shortest {
		factor *= 2
	}
	o.expiries[factor] = now + overloadRetention
}

// GetFactor returns the factor of the timeout at now: 1, 2, 4 or MaxFactor.
func (o *Overload) GetFactor(now time.Duration) time.Duration {
	factor := MaxFactor
	for factor > 1 && o.expiries[factor] <= now {
		factor /= 2
	}
	return time.Duration(factor)
}
