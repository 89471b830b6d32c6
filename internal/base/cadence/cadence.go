// Package cadence aligns periodic work to the wall clock.
//
// Waking an idle Go process costs more CPU time than most periodic work does, so an agent's timers
// expire together. Where hosts' clocks agree, their messages to one receiver share a wake-up too.
// Nothing else depends on the clock: a jump only shifts the phase.
package cadence

import "time"

// Quantum is the time between two instants at which timers expire.
const Quantum = 100 * time.Millisecond

// After is time.After with the expiry rounded down to a multiple of Quantum, or of a shorter delay.
// A loop that waits for a multiple or a divisor of Quantum has exactly that period.
func After(delay time.Duration) <-chan time.Time {
	return time.After(alignDelay(time.Now(), delay))
}

func alignDelay(now time.Time, delay time.Duration) time.Duration {
	return now.Add(delay).Truncate(min(delay, Quantum)).Sub(now)
}
