package goodput

// Load that is too weak or too frequent for the detector to name still slows a job, and would lower its quiet rate. So the quiet
// time is divided by the load of the hosts, and the part with the least load gives the rate. See journal/reported-goodput.md.
const (
	loadLevelCount = 32
	cpusPerLevel   = 0.5
	// The levels that give the rate have at least minUnloadedSeconds. In less, the job's jitter would count as a loss.
	minUnloadedSeconds = 8
)

// loadMeter divides the quiet time of a period by its load.
type loadMeter struct {
	levels [loadLevelCount]struct{ seconds, callCount float64 }
	// level is that of the latest interval.
	level int
	// previousLevelCount is the result of countUnloadedLevels in the previous period, or 0.
	previousLevelCount int
}

func (m *loadMeter) addTime(seconds, load float64) {
	m.level = int(max(0, min(load/cpusPerLevel, loadLevelCount-1)))
	m.levels[m.level].seconds += seconds
}

func (m *loadMeter) addCalls(callCount float64) { m.levels[m.level].callCount += callCount }

// countUnloadedLevels returns how many of the lowest levels give the rate. One more than necessary covers a load on a boundary.
func (m *loadMeter) countUnloadedLevels() int {
	var seconds float64
	for index, level := range m.levels {
		if seconds += level.seconds; seconds >= minUnloadedSeconds {
			return min(index+2, loadLevelCount)
		}
	}
	return loadLevelCount
}

func (m *loadMeter) sumLevels(count int) (seconds, callCount float64) {
	for _, level := range m.levels[:count] {
		seconds, callCount = seconds+level.seconds, callCount+level.callCount
	}
	return seconds, callCount
}

// computeUnloadedRate returns the calls a second under the least load, or 0 if there was no quiet time.
func (m *loadMeter) computeUnloadedRate() float64 {
	if seconds, callCount := m.sumLevels(m.countUnloadedLevels()); seconds > 0 {
		return callCount / seconds
	}
	return 0
}

// sumUnloadedSeconds returns the time with no more load than gave the previous period its rate.
func (m *loadMeter) sumUnloadedSeconds() float64 {
	count := m.countUnloadedLevels()
	if m.previousLevelCount > 0 {
		count = m.previousLevelCount
	}
	seconds, _ := m.sumLevels(count)
	return seconds
}

func (m *loadMeter) closePeriod() {
	*m = loadMeter{level: m.level, previousLevelCount: m.countUnloadedLevels()}
}
