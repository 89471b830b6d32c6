package straggler

// The noisiest host sets the job's pace, so what a remedy gains on one depends on the others.

const (
	// Hosts whose stalls are within comparableStallRatio of each other hide each other's remedies.
	comparableStallRatio = 1.5
	// With comparable noise on more than maxNoisyHostShare of its hosts, a job would meet it on any other too.
	maxNoisyHostShare = 0.7
)

// countOtherNoisyHosts returns how many hosts other than name stall the job about as much as stallShare, and clearly more.
func (m *Mitigator) countOtherNoisyHosts(name string, stallShare float64) (comparableCount, noisierCount int) {
	for _, other := range m.hosts {
		switch {
		case other.name == name || other.episode == nil:
		case other.episode.worst.StallShare > comparableStallRatio*stallShare:
			noisierCount++
		case comparableStallRatio*other.episode.worst.StallShare >= stallShare:
			comparableCount++
		}
	}
	return comparableCount, noisierCount
}

func (m *Mitigator) hasOtherNoisyHost(name string, stallShare float64) bool {
	comparableCount, noisierCount := m.countOtherNoisyHosts(name, stallShare)
	return comparableCount+noisierCount > 0
}

// isHiddenByOtherHosts reports whether the job's pace cannot show what a has gained.
func (m *Mitigator) isHiddenByOtherHosts(a *attempt) bool {
	if a.action.Kind == Throttle || a.action.Kind == Repin {
		return m.hasOtherNoisyHost(a.action.Host, a.worst.StallShare)
	}
	// Among many jittery hosts, some other one always becomes noisy or noisier after a move. That move has gained nothing.
	comparableCount, noisierCount := m.countOtherNoisyHosts(a.action.Host, a.worst.StallShare)
	return a.hadOtherNoisyHost && comparableCount > 0 && noisierCount == 0
}
