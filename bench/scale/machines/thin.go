package main

import (
	"encoding/json"
	"os"
	"time"

	"github.com/gang-cluster/gang/test/fault"
)

const (
	thinningStride = 50
	// stallThreshold is the time between steps above which both steps are kept.
	stallThreshold = 500 * time.Millisecond
)

// thinHistory keeps every step of rank 0. Of another process it keeps the first step, the last, each
// thinningStride-th and those on either side of a stall, which include the ends of every rollback.
func thinHistory(records []fault.Record) (thinned []fault.Record) {
	isOmitted, previousIndexes := make([]bool, len(records)), map[int]int{}
	followsStall := make([]bool, len(records))
	for index, record := range records {
		step := record.Step
		if step == nil || step.Rank == 0 {
			continue
		}
		previous, hasPrevious := previousIndexes[step.PID]
		previousIndexes[step.PID] = index
		followsStall[index] = !hasPrevious || record.Time-records[previous].Time > stallThreshold
		if !followsStall[index] && !followsStall[previous] {
			isOmitted[previous] = records[previous].Step.Current%thinningStride != 0
		}
	}
	for index, record := range records {
		if !isOmitted[index] {
			thinned = append(thinned, record)
		}
	}
	return thinned
}

func printThinnedHistory(path string) error {
	records, err := fault.ReadHistories(path)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	for _, record := range thinHistory(records) {
		if err := encoder.Encode(record); err != nil {
			return err
		}
	}
	return nil
}
