package zone

import (
	"testing"
	"time"
)

func TestServiceTimeIsNoNoiseAndNoiseEndsTheService(t *testing.T) {
	config := newConfig(t)
	config.CPUs, config.ReservedCPUCount = []int{0, 1}, 1
	zones := mustOpen(t, config, nil)
	slot := &Slot{zones: zones, indexes: []int{0}}
	monitor, now := loadMonitor{zones: zones}, time.Unix(1000, 0)
	// The slot's CPU is never idle.
	advance := func(serviceShare float64) {
		const step = 100 * time.Millisecond
		for range 10 {
			now = now.Add(step)
			slot.AddServiceTime(time.Duration(serviceShare * float64(step)))
			monitor.addReadingLocked(loadReading{hostReading: hostReading{time: now, cpus: map[int]cpuTimes{0: {}}}, slots: map[*Slot]time.Duration{slot: slot.GetCPUTime()}})
		}
	}
	if advance(1); monitor.recentNoise[0] > 0.01 || slot.isNoisy.Load() {
		t.Errorf("a service thread gives the noise %v, expected none", monitor.recentNoise[0])
	}
	if advance(0.5); slot.AcceptsServiceThread() || !slot.isNoisy.Load() {
		t.Errorf("the slot accepts a service thread under the noise %v", monitor.recentNoise[0])
	}
}
