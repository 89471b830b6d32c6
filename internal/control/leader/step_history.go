package leader

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// maxHistoryColumnCount bounds a job's step history at about 1.5 KiB.
const maxHistoryColumnCount = 256

// addStepSample returns a new history, because views and records share the old one.
func addStepSample(history *gangpb.StepHistory, now time.Time, progress *gangpb.JobProgress) *gangpb.StepHistory {
	if progress.GetStepTime().AsDuration() <= 0 || progress.GetHeld() {
		return history
	}
	if history == nil {
		history = &gangpb.StepHistory{StartTime: timestamppb.New(now), ColumnDuration: durationpb.New(time.Second)}
	}
	next := copyShallow(history)
	next.StepSeconds, next.SampleCounts = slices.Clone(next.StepSeconds), slices.Clone(next.SampleCounts)
	// A new leader's clock may be behind the start.
	age := max(now.Sub(next.GetStartTime().AsTime()), 0)
	for age/next.GetColumnDuration().AsDuration() >= maxHistoryColumnCount {
		next = halveResolution(next)
	}
	addToColumn(next, int(age/next.GetColumnDuration().AsDuration()), float32(progress.GetStepTime().AsDuration().Seconds()), 1)
	return next
}

func halveResolution(history *gangpb.StepHistory) *gangpb.StepHistory {
	coarse := &gangpb.StepHistory{StartTime: history.GetStartTime(), ColumnDuration: durationpb.New(2 * history.GetColumnDuration().AsDuration())}
	for index, count := range history.GetSampleCounts() {
		if count > 0 {
			addToColumn(coarse, index/2, history.GetStepSeconds()[index], count)
		}
	}
	return coarse
}

func addToColumn(history *gangpb.StepHistory, index int, meanSeconds float32, sampleCount uint32) {
	for len(history.SampleCounts) <= index {
		history.StepSeconds, history.SampleCounts = append(history.StepSeconds, 0), append(history.SampleCounts, 0)
	}
	history.SampleCounts[index] += sampleCount
	history.StepSeconds[index] += (meanSeconds - history.StepSeconds[index]) * float32(sampleCount) / float32(history.SampleCounts[index])
}
