package main

import (
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/test/fault"
)

func TestThinningKeepsBothSidesOfAStall(t *testing.T) {
	var records []fault.Record
	for step := 1; step <= 70; step++ {
		now := time.Duration(step) * 50 * time.Millisecond
		if step > 20 {
			now += time.Second
		}
		records = append(records, fault.Record{Time: now, Step: &fault.Step{Rank: 1, PID: 7, Previous: step - 1, Current: step}})
	}
	var steps []int
	for _, record := range thinHistory(records) {
		steps = append(steps, record.Step.Current)
	}
	if expected := []int{1, 20, 21, 50, 70}; !slices.Equal(steps, expected) {
		t.Errorf("kept the steps %v, expected %v", steps, expected)
	}
}
