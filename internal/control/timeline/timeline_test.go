package timeline

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

var origin = time.Unix(1_200_000, 0)

// recordRun samples two ranks of three every 100 ms. Steps take 50 ms. Rank 0 is inside MPI for 60%
// of the time, and rank 1 waits for a CPU for 30%.
func recordRun(duration time.Duration) *Recorder {
	recorder := NewRecorder(3)
	for elapsed := time.Duration(0); elapsed <= duration; elapsed += 100 * time.Millisecond {
		total, stepCount := int64(elapsed), int64(elapsed/(50*time.Millisecond))
		recorder.Observe(origin.Add(elapsed), &stragglerpb.RankSample{Rank: 0, Epoch: 1, ElapsedNanoseconds: total, MpiNanoseconds: total / 10 * 6, StepCount: stepCount}, false)
		recorder.Observe(origin.Add(elapsed), &stragglerpb.RankSample{Rank: 1, Epoch: 2, ElapsedNanoseconds: total, RunDelayNanoseconds: total / 10 * 3, StepCount: stepCount}, false)
	}
	return recorder
}

func TestColumnsHoldEachRanksShares(t *testing.T) {
	columns := recordRun(5*time.Second).GetTimeline(time.Minute, origin.Add(2*time.Second)).Columns
	if len(columns) != 3 {
		t.Fatalf("%d columns, expected 3", len(columns))
	}
	for _, column := range columns {
		if !bytes.Equal(column.ComputePercents, []byte{40, 100, UnknownPercent}) || !bytes.Equal(column.DelayPercents, []byte{0, 30, UnknownPercent}) ||
			math.Abs(column.StepSeconds-0.05) > 1e-9 {
			t.Errorf("unexpected column %v", column)
		}
	}
}

func TestHistoryIsBoundedAtEveryResolution(t *testing.T) {
	recorder := recordRun(13 * time.Hour)
	for span, expected := range map[time.Duration]time.Duration{0: time.Second, time.Hour: 10 * time.Second, 48 * time.Hour: 2 * time.Minute} {
		timeline := recorder.GetTimeline(span, time.Time{})
		if actual := timeline.ColumnDuration.AsDuration(); actual != expected || len(timeline.Columns) != maxColumnCount {
			t.Errorf("span %v: %d columns of %v, expected %d of %v", span, len(timeline.Columns), actual, maxColumnCount, expected)
		}
	}
}

func TestNewEpochAndCorruptCountersStayInRange(t *testing.T) {
	recorder := NewRecorder(2)
	for index, sample := range []*stragglerpb.RankSample{
		{Rank: 0, Epoch: 1, ElapsedNanoseconds: 1}, {Rank: 0, Epoch: 2, ElapsedNanoseconds: 1000},
		{Rank: 1, Epoch: 1, ElapsedNanoseconds: 1}, {Rank: 1, Epoch: 1, ElapsedNanoseconds: 1000, MpiNanoseconds: 1 << 60, StepCount: -5},
		{Rank: 0},
	} {
		recorder.Observe(origin.Add(time.Duration(index)*250*time.Millisecond), sample, false)
	}
	if column := recorder.GetTimeline(0, time.Time{}).Columns[0]; !bytes.Equal(column.ComputePercents, []byte{UnknownPercent, 0}) || column.StepSeconds != 0 {
		t.Errorf("unexpected column %v", column)
	}
}

func TestStoppedRankIsUnknown(t *testing.T) {
	recorder := NewRecorder(1)
	for elapsed := time.Duration(0); elapsed <= time.Second; elapsed += 100 * time.Millisecond {
		recorder.Observe(origin.Add(elapsed), &stragglerpb.RankSample{Epoch: 1, ElapsedNanoseconds: int64(elapsed)}, true)
	}
	if column := recorder.GetTimeline(0, time.Time{}).Columns[0]; column.ComputePercents[0] != UnknownPercent {
		t.Errorf("column is %v, expected an unknown rank", column)
	}
}
