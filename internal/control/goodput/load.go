package goodput

// Load that is too weak or too frequent for the detector to name still slows a job, and would lower its quiet rate. So the quiet
// time is divided by the load of the hosts, and the part with the least load gives the rate. See journal/reported-goodput.md.
const (
	loadLevelCount = 32
	cpusPerLevel   = 0.5
	// The levels that give the rate have at least minUnloadedSeconds. In less, the job's jitter would count as a loss.
	minUnloadedSeconds = 8
	// They do not reach more than maxLevelDistance above those with minShortSeconds, since such a load does more harm than the jitter.
	maxLevelDistance, minShortSeconds = 4, 3
)

// loadLevels divides quiet time by its load.
type loadLevels [loadLevelCount]struct{ seconds, callCount float64 }

func getLoadLevel(load float64) int { return int(max(0, min(load/cpusPerLevel, loadLevelCount-1))) }

func (l *loadLevels) add(other *loadLevels) {
	for index, level := range other {
		l[index].seconds += level.seconds
		l[index].callCount += level.callCount
	}
}

// countUnloadedLevels returns how many of the lowest levels give the rate. One more than necessary covers a load on a boundary.
func (l *loadLevels) countUnloadedLevels() int {
	return min(l.findLevel(minUnloadedSeconds)+2, l.findLevel(minShortSeconds)+1+maxLevelDistance, loadLevelCount)
}

// findLevel returns the lowest level up to which there are minSeconds, or loadLevelCount.
func (l *loadLevels) findLevel(minSeconds float64) int {
	var seconds float64
	for index, level := range l {
		if seconds += level.seconds; seconds >= minSeconds {
			return index
		}
	}
	return loadLevelCount
}

func (l *loadLevels) sumLevels(count int) (seconds, callCount float64) {
	for _, level := range l[:count] {
		seconds, callCount = seconds+level.seconds, callCount+level.callCount
	}
	return seconds, callCount
}

// computeUnloadedRate returns the calls a second under the least load, or 0 if there was no quiet time.
func (l *loadLevels) computeUnloadedRate() float64 {
	if seconds, callCount := l.sumLevels(l.countUnloadedLevels()); seconds > 0 {
		return callCount / seconds
	}
	return 0
}
