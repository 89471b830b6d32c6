package harness

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

// Steps holds the end of each step of shallow_water, in order.
type Steps []time.Time

// ParseSteps reads the lines of --timestamps, and ignores all others.
func ParseSteps(stderr string) Steps {
	var steps Steps
	for line := range strings.Lines(stderr) {
		var step, seconds, microseconds int64
		if _, err := fmt.Sscanf(line, "step %d time %d.%d", &step, &seconds, &microseconds); err == nil {
			steps = append(steps, time.Unix(seconds, 1000*microseconds))
		}
	}
	slices.SortFunc(steps, time.Time.Compare)
	return steps
}

// ParseWorkSeconds returns the work of each step after step 0, from the lines of --work-times. A rank's CPU clock can
// jump when it is restored, so a value that is implausible beside its predecessor repeats that.
func ParseWorkSeconds(stderr string) (workSeconds []float64) {
	const maxFactor = 3
	for line := range strings.Lines(stderr) {
		var step int
		var instant, seconds float64
		if _, err := fmt.Sscanf(line, "step %d time %f work %g", &step, &instant, &seconds); err != nil || step == 0 {
			continue
		}
		if last := len(workSeconds) - 1; last >= 0 && (seconds > maxFactor*workSeconds[last] || maxFactor*seconds < workSeconds[last]) {
			seconds = workSeconds[last]
		}
		workSeconds = append(workSeconds, seconds)
	}
	return workSeconds
}

// GetRange returns the steps that ended from start to end.
func (s Steps) GetRange(start, end time.Time) Steps {
	first := s.findIndex(start)
	return s[first:max(first, s.findIndex(end))]
}

func (s Steps) findIndex(instant time.Time) int {
	return sort.Search(len(s), func(index int) bool { return !s[index].Before(instant) })
}

// ListSeconds returns the times between the steps.
func (s Steps) ListSeconds() []float64 {
	var seconds []float64
	for index := 1; index < len(s); index++ {
		seconds = append(seconds, s[index].Sub(s[index-1]).Seconds())
	}
	return seconds
}

// GetMeanSeconds returns the mean time between the steps, or NaN if there are fewer than two.
func (s Steps) GetMeanSeconds() float64 {
	if len(s) < 2 {
		return math.NaN()
	}
	return s[len(s)-1].Sub(s[0]).Seconds() / float64(len(s)-1)
}

// GetLostSeconds returns how much longer than stepSeconds the steps took that overlap start to end.
func (s Steps) GetLostSeconds(start, end time.Time, stepSeconds float64) float64 {
	first, last := max(s.findIndex(start)-1, 0), min(s.findIndex(end), len(s)-1)
	if last <= first {
		return 0
	}
	return max(0, s[last].Sub(s[first]).Seconds()-float64(last-first)*stepSeconds)
}

// GetQuantile returns the least of values that is not below that fraction of them, or NaN if there are none.
func GetQuantile(values []float64, fraction float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[max(0, int(math.Ceil(fraction*float64(len(values))))-1)]
}

// GetTail returns as much of a command's output as an error should quote.
func GetTail(output []byte) []byte { return output[max(0, len(output)-1000):] }
