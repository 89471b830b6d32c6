package zone

import (
	"slices"
	"testing"
	"time"
)

func TestWeightIsRaisedForLongerWhileCompetitionReturns(t *testing.T) {
	var control weightControl
	var raisedSeconds []int
	for second := range 40 {
		if control.update(time.Unix(int64(1000+second), 0), slices.Contains([]int{2, 7, 30}, second)) {
			raisedSeconds = append(raisedSeconds, second)
		}
	}
	if expected := []int{2, 3, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 30, 31, 32, 33}; !slices.Equal(raisedSeconds, expected) {
		t.Errorf("the weight is raised in seconds %v, expected %v", raisedSeconds, expected)
	}
}

func TestLittleNoiseIsCompetitionOnlyIfForeignWorkFillsTheCommodityCPUs(t *testing.T) {
	config := newConfig(t)
	config.CPUs = []int{0, 1}
	for commodityShare, expected := range map[time.Duration]bool{0: true, 1: false} {
		monitor := loadMonitor{zones: mustOpen(t, config, nil)}
		for second := range time.Duration(5) {
			// CPU 0 has 15% of noise, and CPU 1 is never idle.
			monitor.addReadingLocked(loadReading{hostReading: hostReading{
				time: time.Unix(int64(second), 0), cpus: map[int]cpuTimes{0: {idle: second * 850 * time.Millisecond}, 1: {}}, commodity: commodityShare * second * time.Second,
			}})
		}
		if actual := monitor.hasCompetition([]int{0}); actual != expected {
			t.Errorf("with a commodity share of %d on CPU 1, hasCompetition is %t, expected %t", commodityShare, actual, expected)
		}
	}
}
